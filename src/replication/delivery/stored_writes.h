#pragma once

#include <array>
#include <vector>

#include "replication/messages/replicated_write.h"

namespace widecore::replication {

// The set of the writes that this core has recently submitted to its commit log, by origin id, so
// that a replay stores none of them again. Its memory is fixed: it evicts the oldest ids, which
// only causes a second copy of those writes. A write without an origin id is identified by a
// 128-bit hash of its contents.
class StoredWrites {
 public:
  // `origin_id` replaces that of `write`.
  void add_write(const ReplicatedWrite& write, OriginId origin_id);
  bool contains_write(const ReplicatedWrite& write) const;
  void remove_all_writes();

 private:
  // The writes of one stream whose sequences differ only in the low bits.
  struct Entry {
    StreamId stream_id = kNoStream;
    uint64_t word_index = 0;
    uint64_t members = 0;

    bool covers_id(const OriginId& id) const {
      return stream_id == id.stream_id && word_index == id.sequence.get_value() / kWordBitCount;
    }
  };
  // Newest first.
  using Bucket = std::array<Entry, 4>;

  static constexpr uint64_t kWordBitCount = 64;
  // 768 KiB hold about 400,000 writes at a replication factor of 3, and at least 20,000.
  static constexpr int kBucketIndexBitCount = 13;

  static size_t get_bucket_index(const OriginId& id);
  static uint64_t get_member_mask(const OriginId& id) {
    return uint64_t{1} << (id.sequence.get_value() % kWordBitCount);
  }

  std::vector<Bucket> buckets_{size_t{1} << kBucketIndexBitCount};
};

}  // namespace widecore::replication
