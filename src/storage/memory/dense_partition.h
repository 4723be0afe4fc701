#pragma once

#include "model/read_command.h"

namespace widecore::storage {

// A view of a partition whose repeated row framing is stored once. A read decodes only the rows
// that it may return. Each row is cut into three parts:
//
//   prefix   the position without a last component of fixed size; equal prefixes form a *run*
//   frame    the rest of the position, the flags, the liveness and the header of the first cell
//   payload  the remaining bytes
//
//   dense     = Layout partition_header base_frame varying_offsets frame_table directory payloads
//   directory = (shared_size:u8 suffix_size:u8 suffix (reference:u8 payload_size:varint)+)*
//
// All frames have one size. The frame table has, for each distinct frame, its bytes at the offsets
// where any two frames differ. A reference of 0 selects the next unused frame, and n the frame at
// index n - 1. Its top bit ends the run. The form exists only in memory. See
// journal/design/dense-partitions.md.
class DensePartition {
 public:
  explicit DensePartition(Bytes dense) : dense_(dense) {}

  // Appends the dense form of the encoded `partition`. Returns false, with nothing appended, if it
  // has a range tombstone, 64 KiB or more, or rows that do not fit one layout.
  static bool encode_partition(Bytes partition, ByteBuffer& output);

  // Replaces `output` by the encoded partition.
  void decode_partition(ByteBuffer& output) const { decode_rows({}, output); }
  // Replaces `output` by an encoded partition, with a subset of the rows, from which `command`
  // selects the same result as from all of them.
  void decode_rows(const ReadCommand& command, ByteBuffer& output) const;

 private:
  Bytes dense_;
};

}  // namespace widecore::storage
