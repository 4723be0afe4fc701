#pragma once

#include <string>
#include <vector>

#include "base/block_pool.h"
#include "cql/execution/paging_state.h"
#include "cql/execution/row_decoder.h"
#include "cql/execution/row_filter.h"

namespace widecore::cql {

struct PageOptions {
  uint32_t page_size = kNoRowLimit;  // kNoRowLimit: the result is not paged.
  uint32_t limit = kNoRowLimit;      // What earlier pages have left of LIMIT.
  uint32_t per_partition_limit = kNoRowLimit;
  // A page ends at this size. An unpaged result that reaches it is an error.
  size_t byte_limit = 0;
  bool skips_metadata = false;
};

// Turns the read results of a SELECT into one page in wire format. It filters, groups, aggregates,
// sorts and limits rows, and does no I/O:
//
//   for each partition, until is_page_complete():
//     begin_partition(key)
//     while needs_partition_rows(): consume_result(the read of get_slice() from get_boundary())
//   finish_page()
//
// Errors of all functions: invalid_argument: a selector failed, or the result is too large.
//                          stale_metadata: a stored value has a newer type than the plan.
class PageBuilder : public PoolAllocated {
 public:
  // All arguments must outlive the builder. The Rows body replaces the content of `output`.
  PageBuilder(const SelectPlan& plan, RowFilter& filter, EvaluationContext& context,
              const PageOptions& options, WallSeconds now, ByteBuffer& output);

  // `key` must stay valid until the next partition begins or the page is finished.
  void begin_partition(Bytes key);
  void resume_partition(const PagingState& state);
  // With `is_widened`, `result` answers get_slice() without its groups and with a higher row limit.
  Result<> consume_result(const ReadResult& result, bool is_widened = false);
  // After costly rows, consume_result() returns early so that its caller can yield. The caller then
  // passes the same result to resume_result() until this is false.
  bool is_result_suspended() const { return is_result_suspended_; }
  Result<> resume_result(const ReadResult& result);

  // The end of the rows, between two partitions.
  struct Checkpoint {
    size_t output_size = 0;
    uint32_t row_count = 0;
  };
  Checkpoint get_checkpoint() const { return {output_.size(), row_count_}; }
  // Ends the current partition without its rows. `checkpoint` is from before its begin_partition().
  // Requires an unpaged plan without aggregates or sorting.
  void discard_partition(Checkpoint checkpoint);

  size_t get_output_size() const { return output_.size(); }
  bool is_page_complete() const { return is_page_complete_; }
  bool needs_partition_rows() const { return !is_page_complete_ && !is_partition_finished_; }
  // The rows that were read but are deleted or expired, and the deleted ranges.
  uint32_t get_dead_row_count() const { return dead_row_count_; }
  // Where reading of the current partition stopped.
  Bytes get_boundary() const { return boundary_; }
  // The slice for the next read of the current partition, or else of a new one.
  Slice get_slice(Bytes ranges) const;
  // What get_slice() returns for a new builder with these arguments.
  static Slice get_first_slice(const SelectPlan& plan, const RowFilter& filter,
                               const PageOptions& options, Bytes ranges);
  // How many live rows of all partitions the page can still use.
  uint32_t get_row_demand() const;

  // Completes the page short of its size: at once, or else with the open group. It never completes
  // a page without rows, which drivers take for the end of the result.
  void end_page_early();
  // `has_more_partitions` tells whether any partition follows the current one.
  Result<> finish_page(bool has_more_partitions);

 private:
  struct SortEntry {
    std::string clustering_prefix;
    size_t offset = 0;
    size_t size = 0;
  };

  // These return false once no further row of the read result may be consumed.
  bool consume_entry(const EntryCursor& entry);
  bool consume_row(Bytes position);
  bool aggregate_row(Bytes position);
  bool close_group();
  bool count_partition_row();
  bool emit_row(Bytes position);
  bool append_plain_row(Bytes position);
  bool append_computed_row(Bytes position);
  bool record_error(Error error);
  bool check_user_types();
  bool check_row_size(size_t size_bytes, Bytes position);
  // Returns nothing if the row is consumed as usual, and otherwise the result of consume_row().
  std::optional<bool> check_omissions(Bytes position);

  // Emits the rows from `entry` on that RowTranscoder accepts and that reach no limit.
  void transcode_rows(EntryCursor& entry, const ByteBuffer& source);
  bool test_filter(std::span<const uint32_t> unknown_inputs = {});
  void open_group(Bytes position, std::span<const Value> inputs);
  void finish_partition();
  void set_boundary_past(Bytes prefix);
  void sort_rows();

  const SelectPlan& plan_;
  RowFilter& filter_;
  EvaluationContext& context_;
  const PageOptions options_;
  const WallSeconds now_;
  ByteBuffer& output_;
  RowDecoder decoder_;
  const size_t bound_buffer_count_;  // The arena's buffers that outlive a row.
  size_t rows_offset_ = 0;
  uint32_t row_count_ = 0;
  uint32_t max_row_count_ = 0;
  bool is_page_complete_ = false;
  Result<> status_;

  // The current partition.
  Bytes key_;
  ByteBuffer boundary_;
  uint32_t remaining_partition_limit_ = 0;
  bool is_partition_finished_ = true;
  bool has_partition_rows_ = false;
  bool has_static_values_ = false;
  // The read result has only the first row of each group that is live to a replica.
  bool is_result_grouped_ = false;
  // Without aggregates and such a result: the group that has had its row, within the read result.
  Bytes emitted_group_prefix_;

  // The unconsumed entries of the read result: in the second member if the plan is reversed.
  EntryCursor next_entry_{Bytes()};
  std::vector<EntryCursor> reversed_entries_;
  bool is_result_suspended_ = false;

  // The open group of a query with aggregates.
  bool has_open_group_ = false;
  Bytes group_prefix_;
  ByteBuffer group_position_;            // That of its first row.
  ByteBuffer group_inputs_;              // Those of its first row, as [value]s.
  std::vector<bool> is_input_selected_;  // By a selector, outside an aggregate.
  std::vector<Accumulator> accumulators_;

  std::vector<SortEntry> sort_entries_;
  uint32_t dead_row_count_ = 0;
};

}  // namespace widecore::cql
