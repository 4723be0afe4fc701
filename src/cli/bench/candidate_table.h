#pragma once

#include <atomic>
#include <vector>

#include "cli/bench/options.h"
#include "cli/bench/zipf.h"
#include "client/session.h"

// The candidate ads of `bid-ranking`. A candidate is one row, whose version is the timestamp of its
// last write, and whose value is a function of its id and version.
namespace widecore::cli::bench {

using CandidateId = int64_t;

inline constexpr size_t kCandidateValueBytes = 100;

ByteBuffer make_candidate_value(CandidateId id, int64_t version);

// The newest acknowledged version of each candidate. Thread-safe.
class CandidateTracker {
 public:
  explicit CandidateTracker(uint32_t candidate_count) : versions_(candidate_count) {}

  int64_t get_version(CandidateId id) const { return versions_[id]; }
  void acknowledge_write(CandidateId id, int64_t version);

 private:
  std::vector<std::atomic<int64_t>> versions_;
};

// Checks the candidates of one bid. Construct it before their read is sent.
class CandidateChecker {
 public:
  // `ids` ascend. Unless `requires_fresh_rows`, any written version or none is right.
  CandidateChecker(const CandidateTracker& tracker, std::span<const CandidateId> ids,
                   bool requires_fresh_rows);

  // `row` is (candidate_id, version, value). Rows may come in any order.
  // Errors of both: corruption, which names the wrong candidate.
  Result<> check_row(std::span<const client::Value> row);
  Result<> check_completeness() const;

 private:
  const std::span<const CandidateId> ids_;
  const bool requires_fresh_rows_;
  std::vector<int64_t> min_versions_;
  std::vector<bool> is_returned_;
};

// One thread's access to the table of candidates. The constructor's arguments must outlive it.
class CandidateTable {
 public:
  struct ReadOutcome {
    Result<> status;
    Result<> check;  // Fails for a wrong answer.
  };

  CandidateTable(const BenchOptions& options, CandidateTracker& tracker, client::Session& session);

  // Requires the keyspace. With `options.reloads` it drops the table first.
  static Task<Result<>> create_table(const BenchOptions& options, client::Session& session);
  Task<Result<>> prepare_statements();

  // Returns the distinct candidates of one bid, in ascending order.
  std::vector<CandidateId> draw_candidates(Random& random) const;
  CandidateId draw_written_candidate(Random& random) const {
    return written_candidates_.draw_index(random);
  }
  Task<ReadOutcome> read_candidates(std::vector<CandidateId> ids, bool requires_fresh_rows);
  Task<Result<>> write_candidate(CandidateId id);

  // These are unmeasured, and retry. A row outside the ids records how many are completely loaded.
  Task<Result<>> load_candidate(CandidateId id);
  Task<Result<uint32_t>> read_loaded_count();
  Task<Result<>> write_loaded_count(uint32_t candidate_count);

 private:
  Task<Result<client::ResultSet>> write_row(CandidateId id, int64_t version,
                                            client::RequestOptions options);
  Task<Result<client::ResultSet>> read_rows(std::span<const CandidateId> ids,
                                            client::RequestOptions options);

  const BenchOptions& options_;
  CandidateTracker& tracker_;
  client::Session& session_;
  const ZipfDistribution read_candidates_;
  const ZipfDistribution written_candidates_;
  const client::RequestOptions request_options_;
  client::PreparedStatement insert_;
  client::PreparedStatement single_select_;
  client::PreparedStatement list_select_;
};

}  // namespace widecore::cli::bench
