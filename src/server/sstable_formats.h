#pragma once

#include <absl/container/flat_hash_map.h>

#include "cluster/cluster_service.h"
#include "storage/sstable/sstable.h"

namespace widecore::server {

// Derives the format of a core's new SSTables from each table's `compression` option.
class SSTableFormatSelector {
 public:
  explicit SSTableFormatSelector(const cluster::ClusterService& cluster) : cluster_(&cluster) {}

  std::optional<storage::SSTableFormat> operator()(TableId table_id);

 private:
  const cluster::ClusterService* cluster_;
  std::optional<uint64_t> change_count_;  // Of the schema that `compressions_` is from.
  absl::flat_hash_map<TableId, Compression> compressions_;  // It is never iterated.
};

}  // namespace widecore::server
