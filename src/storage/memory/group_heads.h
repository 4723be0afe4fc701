#pragma once

#include "storage/memory/packed_partition.h"

namespace widecore::storage {

// Such a change cannot make a row dead before `time`, after which a read would need later rows.
bool has_only_live_rows(const PartitionView& change, WallSeconds time);

// The *group heads* of a partition are the result of a grouped read of all of it, at a time
// slightly in the future. Until then, any grouped read of the heads equals that of the partition: a
// row that is live then is live earlier, and everything before it in its group is included. They
// are contiguous, so reading them costs one cache miss instead of one for each group.
class GroupHeads {
 public:
  static bool can_serve_slice(const Slice& slice) {
    return slice.group_component_count != 0 && slice.ranges.empty() && !slice.is_reversed;
  }

  bool is_valid_for(const ReadCommand& command) const {
    return state_ == State::valid && is_intended_for(command);
  }
  // Tells whether build_heads() would not just repeat a failure or displace useful heads.
  bool should_build(const ReadCommand& command) const {
    return state_ == State::absent || command.now > valid_until_;
  }
  // Tells whether `command` needs most of the heads, and loading them would probably succeed.
  bool should_load(const ReadCommand& command) const;
  uint8_t get_group_component_count() const { return group_component_count_; }
  bool is_valid() const { return state_ == State::valid; }

  // Prepares heads for `command`. Returns the read whose result accept_heads() then takes.
  ReadCommand start_build(const ReadCommand& command);
  // These return false if the partition now has no valid heads. Otherwise they are in `heads`.
  bool accept_heads(const ReadResult& heads);
  bool build_heads(const PackedPartition& partition, const ReadCommand& command, ReadResult& heads);
  bool merge_change(Bytes old_heads, Bytes change, ByteBuffer& scratch, ReadResult& heads);

  // Does the work of merge_change() in the contents of `partition`, if `change` is a single row.
  // Returns false, with nothing changed, if that is not possible.
  bool try_splice_row(PackedPartition& partition, Bytes change, ByteBuffer& scratch);

  // Requires is_valid_for(command).
  void read_heads(const ReadCommand& command, Bytes heads, ReadResult& result) const;

  // More of the partition is cached now, so a build that met a gap may succeed.
  void handle_gap_filled() {
    if (state_ == State::incomplete) state_ = State::absent;
  }

 private:
  enum class State : uint8_t { absent, valid, incomplete, too_large };

  bool is_intended_for(const ReadCommand& command) const {
    return command.slice.group_component_count == group_component_count_ &&
           command.now <= valid_until_;
  }
  ReadCommand make_command() const;

  WallSeconds valid_until_ = 0;
  // The number of rows if all of them are live, and otherwise 0.
  uint16_t live_row_count_ = 0;
  uint8_t group_component_count_ = 0;
  State state_ = State::absent;
};

}  // namespace widecore::storage
