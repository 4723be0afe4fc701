#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "model/schema.h"
#include "runtime/task.h"

// The value of a row of a batch log. Its bytes are borrowed.
namespace widecore::cql {

struct StoredMutation {
  Bytes keyspace;
  Bytes table;
  TableId table_id;
  Bytes key;
  Bytes partition;
  // The alias through which the table is written. Only feature level 5 has aliases.
  std::optional<Uuid> alias_uuid;
  // Only between encode_batch() and decode_batch(): the index of an earlier mutation, whose key and
  // partition this one has instead of its own.
  std::optional<uint32_t> source_index;
  WIDECORE_FIELDS(keyspace, table, table_id, key, partition, alias_uuid, source_index)
};

struct StoredBatch {
  WallSeconds creation_time = 0;
  std::vector<StoredMutation> mutations;
  // The coordinator's datacenter if the batch runs at LOCAL_QUORUM. Earlier releases omit it.
  std::optional<std::string> local_datacenter;
  // For the mutations with a `source_index`, by the ids of the source's table and of their own: the
  // column ids that differ.
  std::map<std::pair<TableId, TableId>, std::map<ColumnId, ColumnId>> column_ids;
  WIDECORE_FIELDS(creation_time, mutations, local_datacenter, column_ids)

  // The result is valid as long as this batch or a copy of it.
  Bytes retain_buffer(ByteBuffer buffer) {
    return *buffers.emplace_back(std::make_shared<const ByteBuffer>(std::move(buffer)));
  }
  std::vector<std::shared_ptr<const ByteBuffer>> buffers;
};

// Stores a mutation that an alias writes to several tables once, if all nodes can decode that.
// `schema` must outlive the task.
Task<ByteBuffer> encode_batch(StoredBatch batch, const Schema& schema);
// The result points into `value`. Errors: corruption.
Task<Result<StoredBatch>> decode_batch(Bytes value);

}  // namespace widecore::cql
