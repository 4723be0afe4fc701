#pragma once

#include <functional>
#include <span>

#include "replication/batched_read.h"
#include "replication/key_read.h"
#include "replication/routing/replica_directory.h"

namespace widecore::replication {

using KeyIndexes = std::vector<uint32_t>;  // Into MultiRead::keys, ascending.

// Executes keys of a MultiRead as ordinary reads of this node, so each has the guarantees of
// Coordinator::read(). One instance per core.
class LocalMultiReader {
 public:
  // Coordinator::start_read() of this core.
  using StartFunction = std::function<std::optional<Task<Result<ReadResult>>>(BatchedRead&)>;

  LocalMultiReader(ReplicaDirectory& directory, StartFunction start_read)
      : directory_(directory), start_read_(std::move(start_read)) {}

  void connect_cores(std::vector<LocalMultiReader*> readers_by_core) {
    readers_by_core_ = std::move(readers_by_core);
  }

  // For keys of which this node is a replica. It sends one message to each core that owns any.
  // There they enter ReadBatcher together, and so share their checks. Until the task ends, nothing
  // else may access these keys.
  Task<> read_on_owning_cores(MultiRead& read, KeyIndexes indexes);
  // For any keys. Each is routed by itself. Other tasks of this core may end them meanwhile.
  Task<> read_keys(MultiRead& read, std::span<const uint32_t> indexes);

 private:
  Task<> relay_keys(CoreId core, MultiRead& read, std::span<const uint32_t> indexes);

  ReplicaDirectory& directory_;
  StartFunction start_read_;
  std::vector<LocalMultiReader*> readers_by_core_;
};

}  // namespace widecore::replication
