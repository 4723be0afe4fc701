#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <vector>

#include "cli/bench/dataset.h"

namespace widecore::cli::bench {

// What is known about the versions that this process appended to one feature.
struct FeatureState {
  static constexpr uint32_t kWindowSize = 31;

  uint32_t issued_count = 0;
  // Bit i is set while version (issued_count - 1 - i) is not acknowledged.
  uint32_t unacknowledged_mask : kWindowSize = 0;
  // Set once an unacknowledged version has left the window; all versions before it are then
  // unknown.
  uint32_t has_older_gap : 1 = 0;

  // Returns the newest version below `limit` that is known to be acknowledged.
  std::optional<uint32_t> find_acknowledged_version(uint32_t limit) const;
};

struct WriteVersion {
  EventTime time = 0;
  std::optional<int64_t> timestamp;  // If absent, the sender selects one.
};

// Numbers the appended versions of every feature and records their acknowledgements, so that a read
// on any thread can be checked against the writes of all threads. Thread-safe.
class WriteTracker {
 public:
  // Version v of a feature has the event time `first_event_time` + v.
  WriteTracker(const Dataset& dataset, EventTime first_event_time);

  EventTime get_first_event_time() const { return first_event_time_; }
  FeatureState get_state(size_t feature_index) const { return states_[feature_index].load(); }
  EventTime begin_write(size_t feature_index);
  // Also assigns a write timestamp of at least `now_us` that increases with the version.
  WriteVersion begin_ordered_write(size_t feature_index, int64_t now_us);
  void acknowledge_write(size_t feature_index, EventTime time);
  // Whether the write of `time` to a feature of this kind is a deletion.
  bool is_deletion(FeatureKind kind, EventTime time) const {
    return kind == FeatureKind::deleted && (time - first_event_time_) % 2 == 0;
  }

  // All loaded rows were written between get_first_event_time() and this time. Set it before any
  // thread checks an answer.
  void set_load_end_time(WallTime time) { load_end_time_ = time; }
  WallTime get_load_end_time() const { return load_end_time_; }

  // These apply to expiring features. The send times of the last kSendTimeCount versions are kept.
  static constexpr uint32_t kSendTimeCount = 4;
  void record_send_time(size_t feature_index, EventTime time, WallTime send_time);
  std::optional<WallTime> find_send_time(size_t feature_index, EventTime time) const;

 private:
  struct SendTime {
    uint32_t version = UINT32_MAX;
    uint32_t offset_ms = 0;  // From first_event_time_.
  };

  size_t get_send_time_index(size_t feature_index, EventTime time) const {
    return feature_index * kSendTimeCount +
           static_cast<uint32_t>(time - first_event_time_) % kSendTimeCount;
  }

  std::vector<std::atomic<FeatureState>> states_;
  std::vector<std::atomic<SendTime>> send_times_;
  const EventTime first_event_time_;
  WallTime load_end_time_;
  std::mutex ordered_write_mutex_;
  int64_t last_timestamp_ = 0;
};

}  // namespace widecore::cli::bench
