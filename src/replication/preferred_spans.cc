#include "replication/preferred_spans.h"

#include "model/replica_order.h"
#include "storage/lsm/lsm_tree.h"

namespace widecore::replication {
namespace {

storage::SpanList list_table_spans(const cluster::ClusterMetadata& metadata, TableId table_id) {
  storage::SpanList spans;
  for (const auto& [keyspace_name, keyspace] : metadata.get_schema().keyspaces) {
    if (std::ranges::none_of(keyspace->tables, [&](const auto& entry) {
          return entry.second->table_id == table_id;
        })) {
      continue;
    }
    const auto replica_map = metadata.find_replica_map(keyspace_name);
    if (replica_map == nullptr) continue;
    for (const auto& [first, last] :
         list_preferred_spans(*replica_map, metadata.get_local_node_id())) {
      // A range of one token holds too little data to need files of its own.
      if (first != last) spans.push_back({first, last});
    }
  }
  return spans;
}

}  // namespace

void publish_preferred_spans(cluster::ClusterService& cluster, storage::Store& store) {
  const auto publish_spans = [&cluster, &store](const auto&...) {
    store.get_tree().set_expected_reads([&cluster](TableId table_id) {
      return list_table_spans(*cluster.get_metadata(), table_id);
    });
  };
  publish_spans();
  cluster.add_metadata_listener(publish_spans);
}

}  // namespace widecore::replication
