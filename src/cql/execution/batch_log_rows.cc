#include "cql/execution/batch_log_rows.h"

#include "model/key_codec.h"
#include "model/partition_writer.h"
#include "model/read_command.h"

namespace widecore::cql {

void append_number_component(ByteBuffer& position, int64_t number) {
  char bytes[sizeof(number)];
  store_big_endian(bytes, number);
  append_key_component(position, {TypeKind::bigint}, /*is_descending=*/false,
                       {bytes, sizeof(bytes)});
}

void append_time_range(ByteBuffer& ranges, int64_t first_time, int64_t end_time) {
  ByteBuffer start;
  ByteBuffer end;
  append_number_component(start, first_time);
  append_number_component(end, end_time);
  append_range(ranges, {start, end});
}

void append_row_range(ByteBuffer& ranges, Bytes position) {
  const Bytes prefix = get_row_prefix(position);
  append_range(ranges, {prefix, std::string(prefix) + kAfterSuffix});
}

ByteBuffer encode_row(Bytes position, std::span<Cell> cells, Tombstone tombstone) {
  ByteBuffer partition;
  append_header(partition);
  EntryWriter writer(partition);
  writer.append_row(position, {}, cells, tombstone);
  writer.finish();
  return partition;
}

std::vector<std::shared_ptr<const TableSchema>> list_batch_logs(const Schema& schema) {
  std::vector<std::shared_ptr<const TableSchema>> tables;
  for (const auto& [name, keyspace] : schema.keyspaces) {
    const auto table = keyspace->tables.find(kBatchLogTableName);
    if (table != keyspace->tables.end()) tables.push_back(table->second);
  }
  return tables;
}

}  // namespace widecore::cql
