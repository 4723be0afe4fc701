#pragma once

#include <absl/functional/function_ref.h>

#include "convergence/repair/data_chunk.h"

namespace widecore::convergence {

using FragmentHash = uint64_t;

// A partition header, a row, or a maximal range with one tombstone. Two replicas have equal data
// within some bounds exactly if they have equal sets of fragments there.
struct Fragment {
  FragmentHash hash = 0;  // Of the key and the contents.
  uint32_t partition_index = 0;
  FragmentKind kind = FragmentKind::row;
  Bytes entry;     // The encoded row, or the marker that ends the range.
  Bytes position;  // Of the row, or the start of the range.
};

// The data of a chunk as a set of hashed fragments. A large partition may appear as consecutive
// ChunkPartitions; the fragments do not depend on where it was cut.
class FragmentSet {
 public:
  using Predicate = absl::FunctionRef<bool(FragmentHash)>;

  static Task<FragmentSet> build(ChunkData partitions, uint64_t seed);

  const ChunkData& get_partitions() const { return partitions_; }
  const std::vector<Fragment>& get_fragments() const { return fragments_; }
  bool contains_hash(FragmentHash hash) const;

  // Sums the hashes by get_bucket_index().
  std::vector<uint64_t> compute_bucket_sums(size_t bucket_count) const;
  static size_t get_bucket_index(FragmentHash hash, size_t bucket_count) {
    return (static_cast<__uint128_t>(hash) * bucket_count) >> 64;
  }

  // Encodes the fragments that `is_selected` accepts.
  Task<ChunkData> select_data(Predicate is_selected) const;

 private:
  void add_fragments(uint32_t partition_index, uint64_t seed);
  void encode_fragments(std::span<const Fragment* const> fragments, ByteBuffer& output) const;

  ChunkData partitions_;
  std::vector<Fragment> fragments_;
  // An open-addressing table of the hashes, none of which is 0.
  std::vector<FragmentHash> hash_table_{0};
  // The last range tombstone of the partition being added, which its next part may continue.
  std::optional<size_t> trailing_range_index_;
};

}  // namespace widecore::convergence
