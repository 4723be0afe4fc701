#pragma once

#include <deque>
#include <functional>
#include <set>

#include "backup/cluster/segment_job.h"

namespace widecore::backup {

struct BackupProgress {
  size_t finished_segment_count = 0;
  size_t segment_count = 0;
  BackupTotals totals;
};

// Called on core 0, at most about once in a second.
using BackupProgressListener = std::function<void(const BackupProgress&)>;

// Runs one job at a time on each core of the local datacenter, preferably on a replica of its
// segment. A failed job goes to the node that is most likely to complete it, until its error is
// final: see is_failure_final(). Ownership: core 0.
class SegmentScheduler {
 public:
  // Called with the final result of each segment. An error ends all work.
  using ResultHandler =
      std::function<Task<Result<>>(const SegmentId&, const Result<SegmentResult>&)>;

  SegmentScheduler(BackupContext& context, BackupProgressListener report_progress);

  // Adds a copy of `job` for each of `attempts`, except for `finished_indexes`.
  Task<> add_segments(SegmentJob job, std::vector<SegmentAttempt> attempts,
                      const std::set<uint32_t>& finished_indexes = {});
  // Runs the segments that were added since the last call, and returns the totals of all calls. By
  // default, the first final error ends all work. It returns when no job runs any more.
  // Errors: those of `handle_result`. unavailable: this node has left the cluster.
  Task<Result<BackupTotals>> run_jobs(ResultHandler handle_result = {});

 private:
  // A segment goes from `queued` to `running`, and then to `finished` or `failed`. A failed one is
  // in the retry queue of one node, and goes to `running` again.
  enum class SegmentState : uint8_t { queued, running, failed, finished };
  // By a node's last job, in the order of preference for a retry.
  enum class NodeState : uint8_t { succeeded, untried, failed };

  struct Segment {
    uint32_t job_index = 0;
    SegmentAttempt attempt;
    SegmentState state = SegmentState::queued;
  };
  struct SegmentFailures {
    MonotonicTime first_time = get_monotonic_time();
    std::multiset<NodeId> nodes;
  };
  struct Node {
    NodeId id = 0;
    uint32_t core_count = 0;
    std::deque<size_t> segments;  // Those that begin in its ranges.
    std::deque<size_t> retries;
    NodeState state = NodeState::untried;
    // After a failure, it gets no job for a time that doubles until its next success.
    Duration retry_delay{};
    MonotonicTime retry_time = MonotonicTime::min();
  };

  bool is_running() const {
    return status_ && progress_.finished_segment_count < progress_.segment_count;
  }
  bool is_node_up(const Node& node) const;
  void change_state(size_t segment_index, SegmentState expected_state, SegmentState state);
  std::optional<size_t> assign_segment(Node& node);
  Task<> run_worker(Node& node, CoreId core);
  Task<> run_job(Node& node, CoreId core, size_t segment_index);
  // Returns whether the segment gets another attempt.
  bool record_failure(Node& node, size_t segment_index, const Error& error);
  bool is_failure_final(const SegmentFailures& failures, const Error& error,
                        bool has_node_succeeded) const;
  void queue_retry(size_t segment_index);

  BackupContext& context_;
  const BackupProgressListener report_progress_;
  ResultHandler handle_result_;
  std::vector<SegmentJob> jobs_;
  std::deque<Segment> segments_;
  std::deque<size_t> queued_segments_;  // It may also have segments in other states.
  std::map<size_t, SegmentFailures> failures_;
  std::vector<Node> nodes_;
  BackupProgress progress_;
  MonotonicTime next_report_time_;
  ConditionVariable has_changed_;
  Result<> status_;
};

}  // namespace widecore::backup
