#include "server/sstable_formats.h"

#include "model/compression_option.h"
#include "model/features.h"

namespace widecore::server {

std::optional<storage::SSTableFormat> SSTableFormatSelector::operator()(TableId table_id) {
  if (cluster_->get_metadata() == nullptr) return std::nullopt;
  const Schema& schema = cluster_->get_metadata()->get_schema();
  if (std::exchange(change_count_, schema.change_count) != schema.change_count) {
    compressions_.clear();
    for (const auto& [keyspace_name, keyspace] : schema.keyspaces) {
      for (const auto& [table_name, table] : keyspace->tables) {
        compressions_[table->table_id] = get_compression(table->options);
      }
    }
  }
  const auto table = compressions_.find(table_id);
  storage::SSTableFormat format{.compression = table == compressions_.end() ? Compression::automatic
                                                                            : table->second};
  if (is_feature_enabled(schema, Feature::timestamp_floors)) {
    format.version = storage::SSTableIndex::kLatestFormatVersion;
  }
  return format;
}

}  // namespace widecore::server
