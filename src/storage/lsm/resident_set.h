#pragma once

#include <array>

#include "storage/lsm/table_part.h"

namespace widecore::storage {

// Returns the memory that the chunks of `run` occupy if it is resident.
uint64_t measure_resident_size(const Run& run);

// Decides which upper runs are kept in memory: those of the read parts while they fit the budget,
// and those of the standby parts in memory that the read parts are far from needing. Every run
// costs a lookup one read, so the smallest come first: they save the most reads for each byte.
class ResidentSet {
 public:
  explicit ResidentSet(const ResidentBudget& budget) : budget_(budget) {}

  // Makes the next select_runs() release the chunks of a new SSTable unless it selects them.
  void track_sstable(const std::shared_ptr<SSTable>& sstable) { tracked_.push_back(sstable); }
  // Selects the chunks that should be resident, and releases all others. The standby parts get what
  // the read parts leave of `standby_budget_fraction` of the budget.
  void select_runs(const TablePartList& parts, double standby_budget_fraction);
  // Tells whether a new run of about `size_bytes` with `role` would be selected.
  bool has_capacity_for(ReadRole role, uint64_t size_bytes) const;
  // The memory of the selected chunks, whether or not they are loaded.
  uint64_t get_selected_bytes() const;
  // Reads one selected chunk of `role` that is not resident. Returns false if there is none, or no
  // capacity.
  Task<Result<bool>> load_missing_chunk(ReadRole role);

 private:
  struct Selection {
    std::vector<std::weak_ptr<SSTable>> sstables;
    size_t loaded_count = 0;  // This prefix of `sstables` has no missing chunk.
    uint64_t max_bytes = 0;
    uint64_t selected_bytes = 0;
  };

  void select_role(const TablePartList& parts, ReadRole role, uint64_t max_bytes);

  const ResidentBudget& budget_;
  std::vector<std::weak_ptr<SSTable>> tracked_;  // All that may have resident chunks.
  std::array<Selection, 2> selections_;          // By role.
};

}  // namespace widecore::storage
