#pragma once

#include <map>
#include <set>
#include <string>

#include "runtime/synchronization.h"

namespace widecore::cql {

// Delays the logged batches that this core coordinates, so that a backup can read the partitions of
// the earlier ones. No guarantee depends on it. Ownership: one core.
class BatchGate {
 public:
  // Exists while a batch that has passed the gate is being stored.
  class Admission {
   public:
    explicit Admission(BatchGate& gate);
    Admission(const Admission&) = delete;
    ~Admission();

   private:
    BatchGate& gate_;
    const uint64_t sequence_number_;
  };

  // Returns the end of the pauses of `keyspace`, which is in the past if there is none.
  MonotonicTime get_pause_end_time(std::string_view keyspace) const;
  // Returns at `end_time`, or once there is no pause. So later pauses do not prolong the wait.
  Task<> wait_for_resumption(MonotonicTime end_time);

  // Starts or replaces the pause `pause_id`. It then waits for the present admissions to end, for
  // at most half of `duration`.
  Task<> pause_batches(uint64_t pause_id, std::set<std::string, std::less<>> keyspaces,
                       Duration duration);
  void resume_batches(uint64_t pause_id);

 private:
  struct Pause {
    std::set<std::string, std::less<>> keyspaces;
    MonotonicTime end_time;
  };

  void erase_expired_pauses();

  std::map<uint64_t, Pause> pauses_;
  ConditionVariable has_resumed_;
  std::set<uint64_t> admissions_;  // By sequence number.
  uint64_t next_sequence_number_ = 0;
  ConditionVariable has_admission_ended_;
};

}  // namespace widecore::cql
