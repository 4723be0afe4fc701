#include "replication/delivery/stored_writes.h"

#include <algorithm>

#include "base/checksum.h"

namespace widecore::replication {
namespace {

// It covers what all copies of a write have in common.
OriginId compute_content_id(const ReplicatedWrite& write) {
  const MutationStamp& stamp = write.metadata.stamp;
  const ByteBuffer header = serialize(std::tuple(write.mutation.key.table_id, stamp.source,
                                                 stamp.creation_time, stamp.purge_epoch));
  const auto hash_contents = [&](uint64_t hash) {
    for (const Bytes part : {header.view(), write.mutation.key.bytes, write.mutation.partition}) {
      hash = compute_hash(part, hash);
    }
    return hash;
  };
  return {hash_contents(1), LogSequence(hash_contents(2))};
}

}  // namespace

// Fibonacci hashing spreads the consecutive words of a stream evenly.
size_t StoredWrites::get_bucket_index(const OriginId& id) {
  constexpr uint64_t kGoldenRatio = 0x9e37'79b9'7f4a'7c15;
  return ((id.stream_id + id.sequence.get_value() / kWordBitCount) * kGoldenRatio) >>
         (64 - kBucketIndexBitCount);
}

void StoredWrites::add_write(const ReplicatedWrite& write, OriginId origin_id) {
  if (origin_id.stream_id == kNoStream) [[unlikely]] {
    // Streamed rows are never replayed, and would evict all other writes.
    if (write.metadata.peers.empty() && !write.metadata.stamp.is_replayed) return;
    origin_id = compute_content_id(write);
  }
  Bucket& bucket = buckets_[get_bucket_index(origin_id)];
  for (Entry& entry : bucket) {
    if (!entry.covers_id(origin_id)) continue;
    entry.members |= get_member_mask(origin_id);
    return;
  }
  std::shift_right(bucket.begin(), bucket.end(), 1);
  bucket.front() = {origin_id.stream_id, origin_id.sequence.get_value() / kWordBitCount,
                    get_member_mask(origin_id)};
}

bool StoredWrites::contains_write(const ReplicatedWrite& write) const {
  const OriginId id =
      write.origin_id.stream_id == kNoStream ? compute_content_id(write) : write.origin_id;
  return std::ranges::any_of(buckets_[get_bucket_index(id)], [&](const Entry& entry) {
    return entry.covers_id(id) && (entry.members & get_member_mask(id)) != 0;
  });
}

void StoredWrites::remove_all_writes() { std::ranges::fill(buckets_, Bucket()); }

}  // namespace widecore::replication
