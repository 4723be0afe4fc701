#pragma once

#include <optional>
#include <vector>

#include "model/placement.h"
#include "model/read_command.h"
#include "replication/replication_options.h"
#include "replication/request_trace.h"

namespace widecore::replication {

// One partition of a MultiRead.
struct KeyRead {
  Bytes key;
  Token token = 0;
  // Set when the read has ended, to a result or an error of Coordinator::read().
  std::optional<Result<ReadResult>> result{};
  // If not 0, `result` is empty because the partition had this size: see expected_result_bytes.
  size_t discarded_bytes = 0;
  RequestTrace trace{};
};

// The same slice of several partitions of one table. Each key succeeds or fails by itself.
struct MultiRead {
  static constexpr size_t kMaxKeyCount = 1024;

  ReadCommand make_command(size_t index) const {
    ReadCommand key_command = command;
    key_command.key = {command.key.table_id, keys[index].token, keys[index].key};
    return key_command;
  }

  // Ends the read of key `index`, unless it has ended before.
  void store_result(size_t index, Result<ReadResult> result) {
    KeyRead& read = keys[index];
    if (read.result) return;
    if (result && result->partition.size() > 2 * expected_result_bytes &&
        !(index == 0 && retains_first_result)) [[unlikely]] {
      read.discarded_bytes = result->partition.size();
      *result = {};
    }
    read.result = std::move(result);
  }

  const ReplicaMap* replica_map = nullptr;
  ReadCommand command;     // Of its key, only the table id is used.
  RequestOptions options;  // Without `trace`, `view` and `required_replica_mask`.
  // What the caller has reserved for each key. A result of over twice this size is discarded on the
  // core that reads it, because a read returns a whole row whatever its byte limit is.
  size_t expected_result_bytes = kDefaultByteLimit;
  // If set, the first key's result is never discarded, so that the caller makes progress.
  bool retains_first_result = true;
  // If set, the caller uses the results of the other keys when one times out.
  bool allows_partial_results = false;
  // If set, its parts and their responses do not wait to share a send with other messages.
  bool is_expedited = false;
  std::vector<KeyRead> keys{};  // At most kMaxKeyCount.
};

}  // namespace widecore::replication
