#include "storage/memory/compressed_partition.h"

#include <lz4.h>

#include "base/assert.h"
#include "model/merge.h"

namespace widecore::storage {
namespace {

// Compression must save this fraction of the size.
constexpr size_t kMinSavingDivisor = 8;
// The pending changes may have this fraction of the original size.
constexpr size_t kPendingChangeDivisor = 4;

}  // namespace

bool CompressedPartition::compress_partition(Bytes partition, ByteBuffer& output) {
  output.resize(partition.size() - partition.size() / kMinSavingDivisor);
  const Header header{static_cast<uint32_t>(partition.size()),
                      static_cast<uint32_t>(
                          LZ4_compress_default(partition.data(), output.data() + sizeof(Header),
                                               partition.size(), output.size() - sizeof(Header)))};
  std::memcpy(output.data(), &header, sizeof(Header));
  output.resize(sizeof(Header) + header.compressed_size);
  return header.compressed_size != 0;
}

CompressedPartition::Header CompressedPartition::get_header() const {
  Header header;
  std::memcpy(&header, contents_.data(), sizeof(Header));
  return header;
}

std::optional<Bytes> CompressedPartition::merge_pending_changes(Bytes change,
                                                                ByteBuffer& scratch) const {
  const Bytes versions[] = {get_pending_changes(), change};
  // A partition tombstone frees memory only by a merge.
  if (versions[0].size() + change.size() > get_header().original_size / kPendingChangeDivisor ||
      parse_partition(change).header.tombstone) {
    return std::nullopt;
  }
  if (versions[0].empty()) return change;
  scratch.clear();
  merge_partitions(versions, scratch);
  return scratch.view();
}

void CompressedPartition::decompress_partition(ByteBuffer& output, ByteBuffer& scratch) const {
  const Header header = get_header();
  const Bytes pending_changes = get_pending_changes();
  ByteBuffer& original = pending_changes.empty() ? output : scratch;
  original.resize(header.original_size);
  const int size = LZ4_decompress_safe(contents_.data() + sizeof(Header), original.data(),
                                       header.compressed_size, original.size());
  WIDECORE_ASSERT(std::cmp_equal(size, original.size()), "a cached partition has size={}, not {}",
                  size, original.size());
  if (pending_changes.empty()) return;
  const Bytes versions[] = {original, pending_changes};
  output.clear();
  merge_partitions(versions, output);
}

}  // namespace widecore::storage
