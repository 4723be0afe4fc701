#pragma once

#include <optional>

#include "base/bytes.h"

namespace widecore::storage {

// A view of the form in which the row cache keeps a rarely read partition:
//
//   original_size:u32 compressed_size:u32 LZ4-data pending_changes
//
// The *pending changes* are empty, or one encoded partition: the merge of the writes since the
// compression. A write therefore neither decompresses the partition nor compresses it again.
class CompressedPartition {
 public:
  explicit CompressedPartition(Bytes contents) : contents_(contents) {}

  // Replaces `output` by that form of the encoded `partition`. Returns false if it saves too
  // little.
  static bool compress_partition(Bytes partition, ByteBuffer& output);

  Bytes get_pending_changes() const {
    return contents_.substr(sizeof(Header) + get_header().compressed_size);
  }
  // Returns the pending changes with `change`, or nothing if the partition should be decompressed
  // instead. The result may use `scratch`.
  std::optional<Bytes> merge_pending_changes(Bytes change, ByteBuffer& scratch) const;
  // Replaces `output` by the encoded partition, with the pending changes.
  void decompress_partition(ByteBuffer& output, ByteBuffer& scratch) const;

 private:
  struct Header {
    uint32_t original_size = 0;
    uint32_t compressed_size = 0;
  };

  Header get_header() const;

  Bytes contents_;
};

}  // namespace widecore::storage
