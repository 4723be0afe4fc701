#pragma once

#include <map>
#include <set>
#include <string>

#include "base/result.h"
#include "cql/request_memory.h"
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

  enum class PauseMode : uint8_t {
    advisory,  // A batch that cannot wait any longer proceeds.
    strict,    // It is refused.
  };

  // `max_waiting_bytes` is the memory that waiting batches may take from the class of lookups.
  explicit BatchGate(size_t max_waiting_bytes) : max_waiting_bytes_(max_waiting_bytes) {}

  bool has_pauses() const { return !pauses_.empty(); }
  // Waits for the end of the present pauses of `keyspaces`, so later ones do not prolong the wait.
  // The batch keeps half of its time until `deadline`. `batch_bytes` is its size, and `memory` is
  // null if the request may have had an effect. Errors: overloaded: a strict pause is still in
  // force, or `memory` has the request repeated.
  Task<Result<>> wait_for_resumption(std::set<std::string_view> keyspaces, size_t batch_bytes,
                                     MonotonicTime deadline, RequestMemory* memory);

  // Starts or replaces the pause `pause_id`. It then waits for the present admissions to end, for
  // at most half of `duration`.
  Task<> pause_batches(uint64_t pause_id, std::set<std::string, std::less<>> keyspaces,
                       Duration duration, PauseMode mode);
  void resume_batches(uint64_t pause_id);

 private:
  struct Pause {
    std::set<std::string, std::less<>> keyspaces;
    MonotonicTime end_time;
    PauseMode mode;
  };

  // Returns the end of the pauses of `keyspaces` with at least `min_mode`. It is in the past if
  // there is none.
  MonotonicTime find_pause_end_time(const std::set<std::string_view>& keyspaces,
                                    PauseMode min_mode) const;
  void erase_expired_pauses();

  const size_t max_waiting_bytes_;
  size_t waiting_bytes_ = 0;
  std::map<uint64_t, Pause> pauses_;
  ConditionVariable has_resumed_;
  std::set<uint64_t> admissions_;  // By sequence number.
  uint64_t next_sequence_number_ = 0;
  ConditionVariable has_admission_ended_;
};

}  // namespace widecore::cql
