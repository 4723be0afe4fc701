#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "model/read_command.h"

namespace widecore::replication {

// Iterates the partitions of several scan results in (token, key) order, up to the earliest
// partition at which one of them stopped: what lies beyond it is not known from all inputs.
class ScanMerger {
 public:
  // The inputs' versions of one partition. They point into the merger and may be moved from.
  using Versions = absl::InlinedVector<ScannedPartition*, 3>;

  explicit ScanMerger(std::vector<ScanResult> inputs);

  // Returns false at the end.
  bool read_next(Versions& versions);
  // True once read_next() has returned the partition at which an input stopped.
  bool has_more() const { return has_more_; }

 private:
  struct Cursor {
    ScannedPartition* next;
    ScannedPartition* end;
    bool has_more;
  };

  std::vector<ScanResult> inputs_;
  std::vector<Cursor> cursors_;  // A min-heap of the inputs that have partitions left.
  bool has_more_ = false;
};

// Collects partitions, in order, within the total limits of a scan command.
class ScanPage {
 public:
  // `command` must outlive the page.
  explicit ScanPage(const ScanCommand& command) : command_(command) {}

  // True if a total limit is reached, or the last partition is incomplete.
  bool is_full() const { return result_.has_more; }
  bool is_empty() const { return result_.partitions.empty(); }
  uint32_t get_remaining_row_count() const { return command_.row_limit - row_count_; }
  uint32_t get_remaining_bytes() const { return command_.byte_limit - byte_count_; }

  // Requires !is_full(). Rows beyond the total row limit are cut off.
  void append_partition(ScannedPartition partition);
  // `has_more` tells that partitions after the last one were not examined.
  ScanResult finish(bool has_more);

 private:
  const ScanCommand& command_;
  ScanResult result_;
  uint32_t row_count_ = 0;
  size_t byte_count_ = 0;
};

}  // namespace widecore::replication
