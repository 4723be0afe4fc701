#pragma once

#include <algorithm>
#include <vector>

#include "model/ids.h"

namespace widecore::storage {

// Tells dropped tables from those that exist or that this node has not heard of yet.
class LiveTables {
 public:
  LiveTables() = default;
  LiveTables(std::vector<TableId> live_ids, TableId next_id)
      : live_ids_(std::move(live_ids)), next_id_(next_id) {
    std::ranges::sort(live_ids_);
  }

  bool is_dropped(TableId table_id) const {
    return table_id < next_id_ && !std::ranges::binary_search(live_ids_, table_id);
  }

 private:
  std::vector<TableId> live_ids_;
  TableId next_id_;
};

}  // namespace widecore::storage
