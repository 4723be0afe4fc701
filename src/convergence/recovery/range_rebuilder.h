#pragma once

#include <set>
#include <string>
#include <tuple>

#include "convergence/recovery/disk_verifier.h"
#include "convergence/recovery/recovery_context.h"
#include "convergence/streaming/stream_planner.h"

namespace widecore::convergence {

// Copies lost data from all of its other replicas: discard what may hold purged rows, fence, copy.
// Ranges whose replicas are all up proceed while others wait.
class RangeRebuilder {
 public:
  RangeRebuilder(RecoveryContext& context, DiskVerifier& verifier)
      : context_(context), verifier_(verifier) {}

  void start();

  // Rebuilds every loss from the replicas that are up, even if they are not all, or none.
  // Returns the number of spans for which a replica was missing, or too few were intact.
  Task<Result<size_t>> accept_data_loss();

  // Why the last round left losses.
  const std::string& get_wait_reason() const { return wait_reason_; }

 private:
  using JobKey = std::tuple<TableId, Token, Token, uint32_t>;

  // One loss, within one ring range, and the replicas to copy it from.
  struct Job {
    Loss loss;
    ReplicatedSpan range;
    std::vector<NodeId> sources;
    MetadataEpoch placement_epoch;
    bool has_all_sources = false;
    // The sources that must have lost nothing, because the copy relies on them alone.
    std::vector<NodeId> complete_sources;
    // The processes that were intact at their fences.
    std::map<NodeId, uint64_t> intact_boot_ids;
    bool is_discarded = false;  // By discard_gained_spans() or discard_held_spans().
    // The operator has accepted that some quorum has no intact replica.
    bool has_lost_quorum = false;

    bool may_miss_writes() const { return !has_all_sources || has_lost_quorum; }
    JobKey get_key() const { return {loss.table_id, loss.span.first, loss.span.last, loss.core}; }
  };

  Task<> run_rebuild_loop();
  // Returns the number of jobs that may have missed writes.
  Task<Result<size_t>> run_round(bool accepts_data_loss);
  Task<Result<>> import_storage_losses();
  // Errors: not_ready: the local schema may lack a table that has lost data.
  Result<> check_tables_are_known() const;
  void remove_redundant_sources(Job& job) const;
  // Whether `absent` is suspended, and an intact source has received all local data since then.
  bool can_omit_replica(const Job& job, NodeId absent) const;
  // Sets Job::complete_sources. Errors: not_ready: the copy could miss an acknowledged write.
  Result<> select_complete_sources(Job& job) const;
  // Sets Job::intact_boot_ids. Errors: not_ready: a quorum of this replica has no intact one.
  Result<> require_intact_quorums(Job& job) const;
  Task<std::vector<Job>> plan_jobs(bool accepts_data_loss);
  Task<Result<>> request_repairs_with_omitted_replicas(const std::vector<Job>& jobs);
  Task<Result<>> fence_sources(const std::set<NodeId>& sources);
  bool needs_discard(const Loss& loss) const;
  std::vector<NodeId> list_intact_sources(const Job& job) const;
  // Records the spans of the `jobs` that have no intact source in the purge state.
  Task<> record_permanent_losses(const std::vector<Job>& jobs);
  Task<Result<>> discard_damaged_data(std::vector<Job>& jobs, bool accepts_data_loss);
  Task<Result<>> discard_gained_spans(std::vector<Job>& jobs);
  Task<> discard_held_spans(std::vector<Job>& jobs);
  // Returns false if the span may hold the last copy of an acknowledged write.
  Task<Result<bool>> discard_if_safe(const Job& job);
  Task<Result<>> discard_span(const Loss& loss);
  Task<Result<>> run_core_jobs(uint32_t core, const std::vector<Job>& jobs, StreamPlanner& streams);
  Task<Result<>> run_job(const Job& job, StreamPlanner& streams);

  RecoveryContext& context_;
  DiskVerifier& verifier_;
  Semaphore round_mutex_{1};
  WaitGroup barrier_attempt_;            // Only the ranges with a suspended replica wait for it.
  uint64_t round_gain_count_ = 0;        // RecoveryState::gain_count when the round began.
  bool has_planned_all_losses_ = false;  // The last round had a job for each loss.
  // The unfinished jobs that record_permanent_losses() has recorded.
  std::set<JobKey> recorded_jobs_;
  MonotonicTime next_publication_time_;
  std::string& wait_reason_ = context_.rebuild_wait_reason;
  Counter& rebuilt_spans_ = register_counter("widecore_recovery_rebuilt_spans_total",
                                             "Lost spans that were copied from other replicas.");
};

}  // namespace widecore::convergence
