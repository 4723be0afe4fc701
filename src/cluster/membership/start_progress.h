#pragma once

#include <optional>
#include <string>

#include "runtime/clock.h"

namespace widecore::cluster {

// What the start of the node waits for, on core 0.
class StartProgress {
 public:
  // Call in each round of a wait. It logs `reason` now and then.
  void report_wait(std::string reason);
  // The same for a wait that keeps this process from taking the place of a member's earlier one.
  void report_takeover_wait(std::string reason);
  // The same for a wait that only permit_founding() or a member can end.
  void report_founding_wait(std::string reason);
  void end_wait();
  // Empty unless the node waits.
  const std::string& get_wait_reason() const { return reason_; }

  // Records the operator's word that the earlier process will not return. Returns false, and has no
  // effect, unless the node is in a wait of report_takeover_wait().
  bool force_takeover();
  bool is_takeover_forced() const { return is_takeover_forced_; }
  // Records the operator's word that no cluster exists yet. Returns false, and has no effect,
  // unless the node is in a wait of report_founding_wait().
  bool permit_founding();
  bool is_founding_permitted() const { return is_founding_permitted_; }
  // See ClusterService::confirm_disk(). Returns whether the node is in a wait of
  // report_takeover_wait().
  bool confirm_disk() {
    is_disk_confirmed_ = true;
    return wait_kind_ == WaitKind::takeover;
  }
  bool is_disk_confirmed() const { return is_disk_confirmed_; }
  // Whether the operator has asserted that no earlier process of this node runs.
  bool is_predecessor_stopped() const { return is_takeover_forced_ || is_disk_confirmed_; }

  // Records that this process has been admitted as a new node. No earlier process of the node has
  // then had later metadata.
  void record_first_admission() { is_first_process_ = true; }
  bool is_first_process() const { return is_first_process_; }

 private:
  enum class WaitKind : uint8_t { other, takeover, founding };

  std::string reason_;
  std::optional<MonotonicTime> next_log_time_;
  WaitKind wait_kind_ = WaitKind::other;
  bool is_founding_permitted_ = false;
  bool is_takeover_forced_ = false;
  bool is_disk_confirmed_ = false;
  bool is_first_process_ = false;
};

}  // namespace widecore::cluster
