#include "replication/routing/quorum.h"

namespace widecore::replication {
namespace {

bool is_replica_absent(ErrorCode code) {
  return code == ErrorCode::connection_failed || code == ErrorCode::not_ready;
}

}  // namespace

void Quorum::record_failure(GroupIndex group, const Error& error) {
  if (group == kNoGroup) return;
  update_groups(group, [](Group& counts) { ++counts.failed; });
  if (!cause_ || is_replica_absent(cause_->code) || error.code == ErrorCode::stale_metadata) {
    cause_ = error;
  }
}

Error Quorum::describe_unavailability() const {
  const Group& group = *std::ranges::find_if_not(groups_, &Group::is_available);
  return {ErrorCode::unavailable,
          fmt::format("consistency level {} requires {} replicas, but {} are alive",
                      get_consistency_level_name(consistency_), group.required, group.live),
          {group.required, group.live}};
}

Error Quorum::describe_failure(bool is_write) const {
  if (is_stale()) {
    Error refusal = *cause_;
    refusal.replicas.required = groups_[0].required;
    return refusal;
  }
  const auto unreachable_group = std::ranges::find_if(groups_, &Group::is_unreachable);
  const bool has_expired = unreachable_group == groups_.end();
  const Group& group =
      has_expired ? *std::ranges::find_if_not(groups_, &Group::is_reached) : *unreachable_group;
  Error error{ErrorCode::timeout,
              fmt::format("consistency level {} requires {} replicas, but {} answered",
                          get_consistency_level_name(consistency_), group.required, group.answered),
              {group.required, group.answered, group.failed},
              WriteOutcome::not_applied};
  if (group.failed != 0) error.retry_action = RetryAction::resend;
  if (has_expired) {
    error.message += " before the deadline";
    return error;
  }
  // The group had too few members from the start.
  if (!cause_) return describe_unavailability();
  error.message += fmt::format(" and {} failed: {}", group.failed, cause_->message);
  if (cause_->code == ErrorCode::overloaded || cause_->code == ErrorCode::invalid_argument) {
    error.code = cause_->code;
    error.retry_action = RetryAction::none;
  } else if (!is_replica_absent(cause_->code)) {
    error.code = ErrorCode::replica_failure;
    error.retry_action = RetryAction::none;
  } else if (!is_write) {
    error.code = ErrorCode::unavailable;
    error.replicas.received = group.size - group.failed;
  }
  return error;
}

}  // namespace widecore::replication
