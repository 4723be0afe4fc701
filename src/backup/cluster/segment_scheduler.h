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
// segment. The job of a node that fails goes to another one. Ownership: core 0.
class SegmentScheduler {
 public:
  // Called with the result of each job that needs no further attempt. An error ends all work.
  using ResultHandler =
      std::function<Task<Result<>>(const SegmentId&, const Result<BackupTotals>&)>;

  SegmentScheduler(BackupContext& context, BackupProgressListener report_progress);

  // Adds a copy of `job` for each of the `job.segment.count` segments, except `finished_indexes`.
  Task<> add_table(SegmentJob job, const std::set<uint32_t>& finished_indexes = {});
  // By default, the first error ends all work. It returns when no job runs any more.
  // Errors: those of `handle_result`. unavailable: no node has completed a job for a minute.
  Task<Result<BackupTotals>> run_jobs(ResultHandler handle_result = {});

 private:
  struct Segment {
    uint32_t job_index = 0;
    uint32_t index = 0;
    bool is_assigned = false;
  };
  struct Node {
    NodeId id = 0;
    uint32_t core_count = 0;
    std::deque<size_t> segments;  // Those that begin in its ranges.
    // After a failure, it gets no job for a time that doubles until its next success.
    Duration retry_delay{};
    MonotonicTime retry_time = MonotonicTime::min();
  };

  bool is_running() const {
    return status_ && progress_.finished_segment_count < progress_.segment_count;
  }
  std::optional<size_t> assign_segment(Node& node);
  Task<> run_worker(Node& node, CoreId core);
  Task<> run_job(Node& node, CoreId core, size_t segment_index);
  void record_failure(Node& node, size_t segment_index, const Error& error);

  BackupContext& context_;
  const BackupProgressListener report_progress_;
  ResultHandler handle_result_;
  std::vector<SegmentJob> jobs_;
  std::deque<Segment> segments_;
  std::deque<size_t> unassigned_segments_;  // It may also have assigned ones.
  std::vector<Node> nodes_;
  BackupProgress progress_;
  MonotonicTime last_success_time_;
  MonotonicTime next_report_time_;
  ConditionVariable has_changed_;
  Result<> status_;
};

}  // namespace widecore::backup
