#include "cql/execution/system_table_reader.h"

#include <algorithm>
#include <map>

#include "base/assert.h"
#include "cql/execution/cell_collector.h"
#include "model/key_codec.h"
#include "model/result_builder.h"

namespace widecore::cql {
namespace {

constexpr size_t kMaxScannedPartitionCount = 128;

using RowsByPosition = std::map<std::string, const SystemRow*>;

ByteBuffer encode_partition(const TableSchema& table, const RowsByPosition& rows) {
  const WriteTimes times{.liveness = {.timestamp = 0}};
  ByteBuffer data;
  append_header(data);
  EntryWriter writer(data);
  for (const auto& [position, row] : rows) {
    ValueArena arena;
    CellCollector collector(times, arena);
    for (const ColumnSchema& column : table.get_regular_columns()) {
      if (const auto& value = (*row)[&column - table.columns.data()]) {
        collector.add_value(column, *value);
      }
    }
    writer.append_row(position, times.liveness, collector.get_cells());
  }
  writer.finish();
  return data;
}

}  // namespace

SystemTableReader::SystemTableReader(const TableSchema& table, std::span<const SystemRow> rows) {
  std::map<std::pair<Token, std::string>, RowsByPosition> rows_by_key;
  for (const SystemRow& row : rows) {
    std::vector<Bytes> components;
    components.reserve(table.partition_key_count);
    for (size_t index = 0; index < table.partition_key_count; ++index) {
      components.emplace_back(*row[index]);
    }
    ByteBuffer key;
    const Result<> status = append_partition_key(key, components);
    WIDECORE_ASSERT(status, "table={}: {}", table.name, status.error().message);
    ByteBuffer position;
    for (const ColumnSchema& column : table.get_clustering_columns()) {
      append_key_component(position, column.type, column.is_descending,
                           *row[&column - table.columns.data()]);
    }
    position.push_back(kRowSuffix);
    rows_by_key[{compute_token(key), std::string(key.view())}].emplace(position.view(), &row);
  }
  for (const auto& [key, partition_rows] : rows_by_key) {
    partitions_.push_back(
        {ByteBuffer(key.second), key.first, encode_partition(table, partition_rows)});
  }
}

ReadResult SystemTableReader::read_partition(const ReadCommand& command) const {
  const auto partition = std::ranges::find(partitions_, command.key.bytes,
                                           [](const Partition& item) { return item.key.view(); });
  ReadResult result;
  if (partition != partitions_.end()) select_from_partition(command, partition->data, result);
  return result;
}

ScanResult SystemTableReader::scan_partitions(const ScanCommand& command) const {
  ScanResult result;
  for (const Partition& partition : partitions_) {
    if (partition.token > command.last_token ||
        std::pair(partition.token, partition.key.view()) <=
            std::pair(command.first_token, command.after_key)) {
      continue;
    }
    if (result.partitions.size() == kMaxScannedPartitionCount) {
      result.has_more = true;
      break;
    }
    result.partitions.push_back({partition.token, std::string(partition.key.view())});
    select_from_partition({.slice = command.slice}, partition.data,
                          result.partitions.back().result);
  }
  return result;
}

}  // namespace widecore::cql
