#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <optional>

#include "base/result.h"
#include "model/consistency_level.h"

namespace widecore::replication {

// Counts the answers of one round against a consistency level. Replicas form groups, each with its
// own required count: one group per datacenter for EACH_QUORUM, and otherwise a single one. A write
// to a moving range has those groups for each of its two placements.
class Quorum {
 public:
  using GroupIndex = uint8_t;
  // The group of a replica whose answer does not count.
  static constexpr GroupIndex kNoGroup = UINT8_MAX;

  // The group of a member that counts in both `first_group` and the next one. Only the functions
  // for members accept it.
  static GroupIndex make_group_pair(GroupIndex first_group) { return first_group | kPairFlag; }

  void reset(ConsistencyLevel consistency) {
    consistency_ = consistency;
    groups_.clear();
  }
  void add_group(uint32_t required_count) {
    groups_.push_back({.required = static_cast<uint8_t>(std::min(required_count, 255U))});
  }
  void raise_required_count(GroupIndex group, uint32_t required_count) {
    groups_[group].required = std::clamp<uint32_t>(required_count, groups_[group].required, 255);
  }
  // Returns whether the group needed this member to reach its required count.
  bool add_member(GroupIndex group, bool is_live) {
    bool is_needed = false;
    update_groups(group, [&](Group& counts) {
      counts.live += is_live;
      is_needed |= ++counts.size <= counts.required;
    });
    return is_needed;
  }

  // Moves a member into a new group that requires it, and returns that group.
  GroupIndex require_member(GroupIndex group) {
    update_groups(group, [](Group& counts) {
      --counts.required;
      --counts.size;
    });
    groups_.push_back({.required = 1, .size = 1, .live = 1});
    return static_cast<GroupIndex>(groups_.size() - 1);
  }

  void record_answer(GroupIndex group) {
    update_groups(group, [](Group& counts) { ++counts.answered; });
  }
  void retract_answer(GroupIndex group) {
    update_groups(group, [](Group& counts) { --counts.answered; });
  }
  void record_failure(GroupIndex group, const Error& error);

  ConsistencyLevel get_consistency() const { return consistency_; }
  GroupIndex get_group_count() const { return static_cast<GroupIndex>(groups_.size()); }
  // Negative if the group has more answers than it needs.
  int get_missing_count(GroupIndex group) const {
    return groups_[group].required - groups_[group].answered;
  }
  bool is_available() const {
    return std::ranges::all_of(groups_, [](const Group& group) { return group.is_available(); });
  }
  bool is_reached() const {
    return std::ranges::all_of(groups_, [](const Group& group) { return group.is_reached(); });
  }
  // The refusal of one replica shows that the request must be planned again.
  bool is_stale() const { return cause_ && cause_->code == ErrorCode::stale_metadata; }
  bool is_unreachable() const {
    return is_stale() ||
           std::ranges::any_of(groups_, [](const Group& group) { return group.is_unreachable(); });
  }

  const std::optional<Error>& get_failure_cause() const { return cause_; }
  // Requires !is_available().
  Error describe_unavailability() const;
  // Requires !is_reached(). Lost connections make a read unavailable, but a write time out, because
  // the replicas may have applied it. The caller adds the outcome of what it has sent.
  Error describe_failure(bool is_write) const;

 private:
  struct Group {
    uint8_t required = 0;
    uint8_t size = 0;
    uint8_t live = 0;
    uint8_t answered = 0;
    uint8_t failed = 0;

    bool is_available() const { return live >= required; }
    bool is_reached() const { return answered >= required; }
    bool is_unreachable() const { return size - failed < required; }
  };

  static constexpr GroupIndex kPairFlag = 0x80;

  // Calls `update` for each group in which a member of `group` counts.
  template <typename Update>
  void update_groups(GroupIndex group, Update update) {
    if (group < kPairFlag) [[likely]] {
      update(groups_[group]);
    } else if (group != kNoGroup) {
      update(groups_[group - kPairFlag]);
      update(groups_[group - kPairFlag + 1]);
    }
  }

  ConsistencyLevel consistency_ = ConsistencyLevel::one;
  absl::InlinedVector<Group, 2> groups_;
  // An error reported by a replica takes precedence over a connection failure.
  std::optional<Error> cause_;
};

}  // namespace widecore::replication
