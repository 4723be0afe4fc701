#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "model/partition_writer.h"
#include "model/read_command.h"

namespace widecore {

// Applies a command's slice and limits to a partition that arrives block by block:
//
//   ResultBuilder builder(command, header, result);
//   while (!builder.is_finished()) {
//     find the merged block at builder.get_needed_range()
//     builder.consume_block(block, its range);
//   }
//
// Blocks are copied, so the caller may suspend and release them between calls.
class ResultBuilder {
 public:
  // Overwrites `result` and reuses its buffers. `result` and the bytes of `command.slice.ranges`
  // must outlive the builder. `header` is merged from all versions of the partition.
  ResultBuilder(const ReadCommand& command, const PartitionHeader& header, ReadResult& result);

  // Once true, `result` is complete.
  bool is_finished() const { return is_finished_; }

  // The unread part of the current slice range; never empty. The next block must include its start
  // (its end, in a reversed read). The views are valid until the next consume_block().
  PositionRange get_needed_range() const;

  // `block` is the merge of all versions over `covered`. It may still hold data that the partition
  // tombstone covers.
  void consume_block(Bytes block, PositionRange covered = {});

 private:
  Bytes get_boundary() const { return {boundary_.data(), boundary_.size()}; }
  void set_boundary(Bytes boundary);
  void set_boundary_after(Bytes prefix);
  void select_next_range();
  void read_forward(EntryCursor& entry, Bytes end);
  // Copies the live rows from `entry` on that need no boundary, marker or limit.
  void copy_plain_rows(EntryCursor& entry, Bytes end);
  void read_backward(Bytes block, Bytes start);
  void finish_result(bool has_more);

  const Slice slice_;
  size_t byte_limit_;
  const WallSeconds now_;
  const Tombstone partition_tombstone_;
  ReadResult& result_;
  EntryWriter writer_;
  // The ranges that remain, with the current one last.
  absl::InlinedVector<PositionRange, 1> ranges_;
  // Separates what was read from what remains.
  absl::InlinedVector<char, 96> boundary_;
  // The selected blocks of a reversed read, in descending order.
  std::vector<ByteBuffer> reversed_blocks_;
  size_t reversed_size_ = 0;
  bool is_finished_ = false;
};

// Applies `command` to a whole encoded partition.
void select_from_partition(const ReadCommand& command, Bytes partition, ReadResult& result);

}  // namespace widecore
