#include "server/admission/shedding_rule.h"

namespace widecore::server {
namespace {

// A busy core has an overdue request now and then without being overloaded.
constexpr size_t kMaxAdmissionsPerOverdueRequest = 32;
constexpr int kSheddingCheckCount = 8;
constexpr int kStableCheckCount = 2;

}  // namespace

void SheddingRule::check_queue(size_t length, bool is_overloaded) {
  if (is_overloaded) {
    enter_state(State::shedding);
  } else if (state_ == State::shedding) {
    if (overdue_count_ * kMaxAdmissionsPerOverdueRequest <= admission_count_) {
      enter_state(State::queueing);
    } else if (++check_count_ == kSheddingCheckCount) {
      enter_state(State::verifying);
    }
  } else if (state_ == State::verifying) {
    check_count_ = extend_length_range(length) ? 0 : check_count_ + 1;
    if (check_count_ == kStableCheckCount) enter_state(State::queueing);
  }
  admission_count_ = overdue_count_ = 0;
}

void SheddingRule::enter_state(State state) {
  state_ = state;
  check_count_ = 0;
  max_length_ = min_length_ = 0;
}

bool SheddingRule::extend_length_range(size_t length) {
  const size_t margin = admission_count_ / kMaxAdmissionsPerOverdueRequest;
  if (length > max_length_ + margin) {
    max_length_ = length;
  } else if (length + margin >= min_length_) {
    return false;
  }
  min_length_ = length;
  return true;
}

}  // namespace widecore::server
