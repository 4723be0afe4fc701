#include "server/sstable_formats.h"

#include "convergence/purge/purge_gate.h"
#include "model/compression_option.h"

namespace widecore::server {

std::optional<storage::SSTableFormat> SSTableFormatSelector::operator()(TableId table_id) {
  if (cluster_->get_metadata() == nullptr) return std::nullopt;
  const Schema& schema = cluster_->get_metadata()->get_schema();
  if (!convergence::are_all_nodes_upgraded(schema)) return storage::SSTableFormat{.version = 1};
  if (schema.feature_level < 1) return storage::SSTableFormat{.version = 2};
  if (std::exchange(change_count_, schema.change_count) != schema.change_count) {
    compressions_.clear();
    for (const auto& [keyspace_name, keyspace] : schema.keyspaces) {
      for (const auto& [table_name, table] : keyspace->tables) {
        compressions_[table->table_id] = get_compression(table->options);
      }
    }
  }
  const auto table = compressions_.find(table_id);
  return storage::SSTableFormat{schema.feature_level < 3 ? 3U : 4U, table == compressions_.end()
                                                                        ? Compression::automatic
                                                                        : table->second};
}

}  // namespace widecore::server
