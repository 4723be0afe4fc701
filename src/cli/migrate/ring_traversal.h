#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "cli/migrate/table_reader.h"
#include "runtime/synchronization.h"

namespace widecore::migrate {

// Whether a request that failed with `code` may succeed later.
bool is_transient(ErrorCode code);

// Processes all token ranges concurrently, limits the rate, prints the progress, and saves it in
// the checkpoint file, which it removes after a complete traversal.
class RingTraversal {
 public:
  // Processes the rest of `cursor`, and advances `completed_token` over what needs no repetition.
  // After a transient error it is called again with a cursor that follows `completed_token`.
  using RangeFunction = std::function<Task<Result<>>(ScanCursor cursor, Token& completed_token)>;
  using CheckFunction = std::function<Task<Result<>>()>;
  using RowFunction = std::function<void(Row&)>;

  // The keys, with their tokens, whose processing ends after that of their range, and a timestamp.
  using DeferredRows = std::map<std::pair<Token, std::vector<std::string>>, int64_t>;

  // The writes to one range that are not idempotent, and that any run has sent.
  struct SentWrites {
    Token max_token = kMinToken;
    uint32_t attempt_count = 0;  // The calls of the RangeFunction that have sent any.
    WIDECORE_FIELDS(max_token, attempt_count)
  };

  // A checkpoint with another `identity` is refused, and one whose rows `target` has lost is
  // ignored.
  RingTraversal(const MigrationOptions& options, std::string identity, TableReader& source,
                TableReader& target)
      : options_(options), source_(source), target_(target), checkpoint_{std::move(identity)} {}

  void extend_identity(std::string_view suffix) { checkpoint_.identity += suffix; }
  // `check_source` must succeed before the first checkpoint is saved, so a resumed run omits it.
  Task<Result<>> process_ranges(RangeFunction process_range, CheckFunction check_source = nullptr);
  // Call after each page. It waits for the rate limit, and fails once another range has failed.
  Task<Result<>> record_rows(size_t row_count);
  // Reads the rest of `cursor`, with the retries and the rate limit of a traversal.
  Task<Result<>> scan_rows(PageFunction read_page, ScanCursor cursor, RowFunction visit_row,
                           bool is_rate_limited = true);
  // Likewise for all ranges, concurrently. It prints its progress.
  Task<Result<>> scan_ring(PageFunction read_page, RowFunction visit_row, bool is_rate_limited);
  SentWrites get_sent_writes(const ScanCursor& cursor) const;
  // The checkpoint file has `writes` after a success.
  Task<Result<>> save_sent_writes(const ScanCursor& cursor, SentWrites writes);
  // They are part of the checkpoint.
  DeferredRows& get_deferred_rows() { return checkpoint_.deferred_rows; }
  uint64_t get_row_count() const { return row_count_; }

 private:
  struct Checkpoint {
    std::string identity;
    DeferredRows deferred_rows;
    std::vector<SentWrites> sent_writes;  // By range.
    std::vector<Token> completed_tokens;  // By range.
    WIDECORE_FIELDS(identity, deferred_rows, sent_writes, completed_tokens)
  };

  // Returns whether the traversal resumes.
  Task<Result<bool>> load_checkpoint();
  Task<Result<>> save_checkpoint();
  Task<Result<bool>> check_oldest_row_is_in_target(ScanCursor cursor);
  Task<> run_worker(const RangeFunction& process_range);
  Task<Result<>> wait_for_rate_limit(size_t row_count);
  double compute_completed_percent() const;

  const MigrationOptions& options_;
  TableReader& source_;
  TableReader& target_;
  Checkpoint checkpoint_;
  Semaphore checkpoint_mutex_{1};
  size_t next_range_index_ = 0;
  uint64_t row_count_ = 0;
  MonotonicTime next_page_time_;
  Result<> status_;
};

}  // namespace widecore::migrate
