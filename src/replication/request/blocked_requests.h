#pragma once

#include <map>

#include "cluster/cluster_service.h"

namespace widecore::replication {

// Lets requests wait for the release of blocked tables. A waiting request keeps the admission
// memory that all tables share, so only one request at a time waits for a long hold. One instance
// per core.
class BlockedRequests {
 public:
  explicit BlockedRequests(cluster::ClusterService& cluster) : cluster_(cluster) {}

  // Returns false if the table is still blocked at `deadline`, or the request may wait no longer.
  Task<bool> wait_for_release(TableId table_id, MonotonicTime deadline);

 private:
  Task<> erase_after_release(TableId table_id);

  cluster::ClusterService& cluster_;
  // Until its entry's time, any number of requests may wait for a blocked table.
  std::map<TableId, MonotonicTime> shared_deadlines_;
  bool has_long_waiter_ = false;
};

}  // namespace widecore::replication
