#include "storage/memory/compressed_partition.h"

#include <lz4.h>

#include "base/assert.h"
#include "model/merge.h"
#include "storage/memory/dense_partition.h"
#include "storage/memory/row_splice.h"

namespace widecore::storage {
namespace {

// Compression must save this fraction of the size, and LZ4 this fraction of the dense form.
constexpr size_t kMinSavingDivisor = 8;
// The pending changes may have this fraction of the original size.
constexpr size_t kPendingChangeDivisor = 4;
// LZ4 is tried on this many of the last bytes of the dense form, which are values.
constexpr size_t kValueSampleSize = 1_KiB;

struct [[gnu::packed]] Header {
  uint16_t original_size = 0;
  uint16_t body_size = 0;
  bool is_dense = false;
};

Header load_header(Bytes contents) {
  Header header;
  std::memcpy(&header, contents.data(), sizeof(Header));
  return header;
}

size_t subtract_min_saving(size_t size) { return size - size / kMinSavingDivisor; }

// Replaces `output` by room for a Header and the LZ4 data. Returns false if those would exceed
// `max_size`, which must exceed sizeof(Header).
bool compress_with_lz4(Bytes input, size_t max_size, ByteBuffer& output) {
  output.resize(max_size);
  const int size = LZ4_compress_default(input.data(), output.data() + sizeof(Header), input.size(),
                                        max_size - sizeof(Header));
  output.resize(sizeof(Header) + size);
  return size != 0;
}

bool has_compressible_values(Bytes dense, ByteBuffer& scratch) {
  const Bytes sample = dense.substr(dense.size() - std::min(dense.size(), kValueSampleSize));
  return compress_with_lz4(sample, subtract_min_saving(sample.size()), scratch);
}

// Returns false, with `partition` unchanged, unless `change` is a row that needs no general merge.
bool try_splice_change(ByteBuffer& partition, Bytes change, ByteBuffer& scratch) {
  const PartitionView view = parse_partition(change);
  const std::optional<EntryCursor> row = find_single_row(view.entries);
  const size_t old_size = partition.size();
  partition.reserve(old_size + change.size());  // The splice points into the buffer.
  const PartitionView current = parse_partition(partition);
  if (!row || !view.header.is_empty() || current.header.tombstone) return false;
  const std::optional<Splice> splice = plan_row_splice(current.entries, *row, scratch);
  if (!splice || splice->get_new_size(old_size) > partition.capacity()) return false;
  splice->apply_to(partition.data(), old_size);
  partition.resize(splice->get_new_size(old_size));
  return true;
}

}  // namespace

bool CompressedPartition::compress_partition(Bytes partition, Codecs codecs, ByteBuffer& output,
                                             ByteBuffer& scratch) {
  const size_t max_size = subtract_min_saving(partition.size());
  if (partition.size() > UINT16_MAX || max_size <= sizeof(Header)) return false;
  output.resize(sizeof(Header));
  bool is_dense = DensePartition::encode_partition(partition, output) && output.size() <= max_size;
  if (codecs == Codecs::dense_or_lz4 && (!is_dense || has_compressible_values(output, scratch)) &&
      compress_with_lz4(partition, is_dense ? subtract_min_saving(output.size()) : max_size,
                        scratch)) {
    output.swap(scratch);
    is_dense = false;
  } else if (!is_dense) {
    return false;
  }
  const Header header{static_cast<uint16_t>(partition.size()),
                      static_cast<uint16_t>(output.size() - sizeof(Header)), is_dense};
  std::memcpy(output.data(), &header, sizeof(Header));
  return true;
}

bool CompressedPartition::is_dense() const { return load_header(contents_).is_dense; }

Bytes CompressedPartition::get_body() const {
  return contents_.substr(sizeof(Header), load_header(contents_).body_size);
}

std::optional<Bytes> CompressedPartition::merge_pending_changes(Bytes change,
                                                                ByteBuffer& scratch) const {
  const Bytes versions[] = {get_pending_changes(), change};
  // A partition tombstone frees memory only by a merge.
  if (versions[0].size() + change.size() >
          load_header(contents_).original_size / kPendingChangeDivisor ||
      parse_partition(change).header.tombstone) {
    return std::nullopt;
  }
  if (versions[0].empty()) return change;
  scratch.clear();
  merge_partitions(versions, scratch);
  return scratch.view();
}

void CompressedPartition::decompress_partition(ByteBuffer& output, ByteBuffer& scratch) const {
  const Bytes body = get_body();
  if (is_dense()) {
    DensePartition(body).decode_partition(output);
  } else {
    output.clear();
    output.resize(load_header(contents_).original_size);
    const int size = LZ4_decompress_safe(body.data(), output.data(), body.size(), output.size());
    WIDECORE_ASSERT(std::cmp_equal(size, output.size()), "a cached partition has size={}, not {}",
                    size, output.size());
  }
  const Bytes pending_changes = get_pending_changes();
  if (pending_changes.empty() || try_splice_change(output, pending_changes, scratch)) return;
  const Bytes versions[] = {output, pending_changes};
  scratch.clear();
  merge_partitions(versions, scratch);
  output.swap(scratch);
}

void CompressedPartition::decompress_rows(const ReadCommand& command, ByteBuffer& output,
                                          ByteBuffer& scratch) const {
  if (!is_dense() || !get_pending_changes().empty()) return decompress_partition(output, scratch);
  DensePartition(get_body()).decode_rows(command, output);
}

}  // namespace widecore::storage
