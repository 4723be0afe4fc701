#pragma once

#include <optional>

#include "model/read_command.h"

namespace widecore::storage {

// A view of the form in which a full row cache keeps a small partition:
//
//   original_size:u16 body_size:u16 codec:u8 body pending_changes
//
// The body is a DensePartition or LZ4 data. The *pending changes* are empty, or one encoded
// partition: the merge of the writes since the compression. A write therefore neither decompresses
// the partition nor compresses it again.
class CompressedPartition {
 public:
  // With LZ4 each read decompresses the whole partition, so it suits only rarely read ones.
  enum class Codecs : uint8_t { dense, dense_or_lz4 };

  explicit CompressedPartition(Bytes contents) : contents_(contents) {}

  // Replaces `output` by that form of the encoded `partition`. Returns false if it saves too
  // little.
  static bool compress_partition(Bytes partition, Codecs codecs, ByteBuffer& output,
                                 ByteBuffer& scratch);

  bool is_dense() const;
  Bytes get_pending_changes() const { return {get_body().end(), contents_.end()}; }
  // Returns the pending changes with `change`, or nothing if the partition should be decompressed
  // instead. The result may use `scratch`.
  std::optional<Bytes> merge_pending_changes(Bytes change, ByteBuffer& scratch) const;
  // Replaces `output` by the encoded partition, with the pending changes.
  void decompress_partition(ByteBuffer& output, ByteBuffer& scratch) const;
  // The same, but it may omit rows that do not affect the result of `command`.
  void decompress_rows(const ReadCommand& command, ByteBuffer& output, ByteBuffer& scratch) const;

 private:
  Bytes get_body() const;

  Bytes contents_;
};

}  // namespace widecore::storage
