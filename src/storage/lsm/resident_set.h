#pragma once

#include "storage/lsm/table_version.h"

namespace widecore::storage {

// Decides which runs are kept in memory: upper runs, smallest first, while they fit the budget.
// Every run costs a lookup one read, so the smallest save the most reads for each byte.
class ResidentSet {
 public:
  explicit ResidentSet(const ResidentBudget& budget) : budget_(budget) {}

  // Makes the next select_runs() release the chunks of a new SSTable unless it selects them.
  void track_sstable(const std::shared_ptr<SSTable>& sstable) { sstables_.push_back(sstable); }
  // Selects the chunks that should be resident, and releases all others.
  void select_runs(const TableMap& tables);
  // Reads one selected chunk that is not resident. Returns false if there is none, or no capacity.
  Task<Result<bool>> load_missing_chunk();

 private:
  const ResidentBudget& budget_;
  std::vector<std::weak_ptr<SSTable>> sstables_;
  size_t loaded_count_ = 0;  // This prefix of sstables_ has no missing chunk.
};

}  // namespace widecore::storage
