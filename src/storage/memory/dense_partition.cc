#include "storage/memory/dense_partition.h"

#include <array>
#include <span>
#include <vector>

#include "model/partition_format.h"

namespace widecore::storage {
namespace {

constexpr size_t kWordSize = sizeof(uint64_t);
constexpr size_t kMaxFrameSize = 64;
// The size of a position then has a varint of one byte.
constexpr size_t kMaxPositionSize = 127;
// An entry starts with its size and that of its position.
constexpr size_t kPositionOffset = 3;
// Parts up to this size are copied with this constant size, which needs no call.
constexpr size_t kShortCopySize = 32;
constexpr uint8_t kEndsRun = 0x80;
constexpr size_t kMaxReference = kEndsRun - 1;

struct Layout {
  uint16_t partition_size = 0;
  uint16_t header_size = 0;
  uint16_t frame_count = 0;
  uint16_t directory_size = 0;
  uint8_t frame_size = 0;
  uint8_t position_bytes_in_frame = 0;
  uint8_t varying_byte_count = 0;
  uint8_t prefix_component_count = 0;
  // Each payload is one value after its varint size, which is then stored in the directory only.
  bool has_single_values = false;
  uint8_t unused = 0;
};

Bytes get_row_run_prefix(const EntryCursor& row, const Layout& layout) {
  return {row.get_position().data(), row.get_position().size() - layout.position_bytes_in_frame};
}

const char* get_frame(const EntryCursor& row, const Layout& layout) {
  return row.get_position().end() - layout.position_bytes_in_frame;
}

// Returns the address of the size of the first value of `row`, or its end if it has none.
const char* find_first_value(const EntryCursor& row) {
  Cell cell;
  if (!row.get_row().get_cells().read_next(cell) || cell.is_deleted) return row.get_bytes().end();
  return cell.value.data() - get_varint_size(cell.value.size());
}

bool is_single_value(Bytes payload) {
  ByteReader reader(payload);
  const size_t value_size = reader.read_sized_bytes().size();
  return !reader.has_failed() && get_varint_size(value_size) + value_size == payload.size();
}

// Sets the fields of `layout` that say where rows are cut. Returns false if there are no such cuts.
bool choose_cuts(Bytes entries, Layout& layout) {
  EntryCursor row(entries);
  if (!row.is_valid() || !row.is_row()) return false;
  Bytes rest = row.get_position();
  while (const size_t size = get_component_size(rest)) {
    const bool is_fixed_size = static_cast<uint8_t>(rest[0]) > kFixedAscendingTag;
    if (is_fixed_size && size + 1 == rest.size()) break;
    rest.remove_prefix(size);
    ++layout.prefix_component_count;
  }
  layout.position_bytes_in_frame = rest.size();
  size_t frame_size = std::min<size_t>(find_first_value(row) - rest.data(), kMaxFrameSize);
  layout.has_single_values = true;
  for (; row.is_valid(); row.advance()) {
    const size_t position_size = row.get_position().size();
    if (!row.is_row() || row.get_range_tombstone() || position_size < rest.size() ||
        position_size > kMaxPositionSize) {
      return false;
    }
    const Bytes frame_and_payload(get_frame(row, layout), row.get_bytes().end());
    // A row that shortens the frame has an empty payload, which is not a single value.
    frame_size = std::min(frame_size, frame_and_payload.size());
    layout.has_single_values &= is_single_value(frame_and_payload.substr(frame_size));
  }
  layout.frame_size = frame_size;
  return frame_size >= kWordSize;
}

bool has_whole_components(Bytes prefix, size_t component_count) {
  for (; component_count != 0; --component_count) {
    const size_t size = get_component_size(prefix);
    if (size == 0) return false;
    prefix.remove_prefix(size);
  }
  return prefix.empty();
}

// Collects the distinct frames. They must outlive it.
class FrameTable {
 public:
  FrameTable(Bytes base_frame, size_t max_frame_count) : base_frame_(base_frame) {
    frames_.reserve(max_frame_count);
  }

  // Returns the reference of `frame`, which is added unless a reference to it is known.
  uint8_t add_frame(const char* frame) {
    const size_t last_offset = base_frame_.size() - kWordSize;
    uint64_t hash = 0;
    for (size_t index = 0; index * kWordSize < base_frame_.size(); ++index) {
      const size_t offset = std::min(index * kWordSize, last_offset);
      const uint64_t difference = load_little_endian<uint64_t>(frame + offset) ^
                                  load_little_endian<uint64_t>(base_frame_.data() + offset);
      differences_[index] |= difference;
      hash = (std::rotl(hash, 29) ^ difference) * 0x9e3779b97f4a7c15;
    }
    Slot& slot = slots_[hash >> 56];
    const auto hash_bits = static_cast<uint8_t>(hash >> 48);
    if (slot.reference != 0 && slot.hash_bits == hash_bits &&
        Bytes(frames_[slot.reference - 1], base_frame_.size()) ==
            Bytes(frame, base_frame_.size())) {
      return slot.reference;
    }
    frames_.push_back(frame);
    if (frames_.size() <= kMaxReference) slot = {static_cast<uint8_t>(frames_.size()), hash_bits};
    return 0;
  }

  // Appends the base frame, the varying offsets and the table, and sets their sizes in `layout`.
  void append_table(ByteBuffer& output, Layout& layout) const {
    std::array<uint8_t, kMaxFrameSize> offsets{};
    size_t offset_count = 0;
    for (size_t offset = 0; offset < base_frame_.size(); ++offset) {
      const size_t index = offset / kWordSize;
      const size_t word_offset = std::min(index * kWordSize, base_frame_.size() - kWordSize);
      if (static_cast<uint8_t>(differences_[index] >> (8 * (offset - word_offset))) != 0)
        offsets[offset_count++] = offset;
    }
    layout.varying_byte_count = offset_count;
    layout.frame_count = frames_.size();
    output.append(base_frame_);
    char* destination = output.extend((1 + frames_.size()) * offset_count);
    destination = std::copy_n(offsets.data(), offset_count, destination);
    for (const char* frame : frames_) {
      for (const uint8_t offset : std::span(offsets).first(offset_count))
        *destination++ = frame[offset];
    }
  }

 private:
  struct Slot {
    uint8_t reference = 0;
    uint8_t hash_bits = 0;
  };

  const Bytes base_frame_;
  std::vector<const char*> frames_;
  // For each word, the bits in which any frame differs from the base frame. The last two overlap.
  std::array<uint64_t, kMaxFrameSize / kWordSize> differences_{};
  std::array<Slot, 256> slots_{};
};

// Decides which rows a read needs. It may keep more than the read returns, but never fewer.
class RowFilter {
 public:
  RowFilter(const ReadCommand& command, const Layout& layout, const PartitionHeader& header)
      : now_(command.now) {
    const Slice& slice = command.slice;
    size_t range_count = 0;
    for (ByteReader reader(slice.ranges); !reader.is_at_end(); ++range_count) {
      const PositionRange range = read_range(reader);
      bounds_ = range_count == 0 ? range
                                 : PositionRange{std::min(bounds_.start, range.start),
                                                 std::max(bounds_.end, range.end)};
    }
    is_bounded_ = range_count != 0;
    // In these cases a live row within the bounds is not necessarily the next one of the result.
    if (range_count > 1 || slice.is_reversed || header.tombstone) return;
    const size_t group_size = slice.group_component_count;
    is_run_in_one_group_ = group_size != 0 && group_size <= layout.prefix_component_count;
    if (group_size == 0 || group_size == layout.prefix_component_count)
      remaining_row_count_ = slice.row_limit;
  }

  bool is_finished() const { return remaining_row_count_ == 0; }
  // Returns whether the run of `prefix` may have a needed row.
  bool start_run(Bytes prefix) {
    if (!is_bounded_) return true;
    if (compare_positions(prefix, bounds_.end) >= 0) remaining_row_count_ = 0;
    return !is_finished() && compare_positions(prefix, bounds_.start.substr(0, prefix.size())) >= 0;
  }
  // Returns whether the read needs `row`. Clears `needs_run` if it needs no later row of the run.
  bool accept_row(const EntryCursor& row, bool& needs_run) {
    if (is_bounded_) {
      if (compare_positions(row.get_position(), bounds_.start) <= 0) return false;
      if (compare_positions(row.get_position(), bounds_.end) >= 0) {
        remaining_row_count_ = 0;
        return false;
      }
    }
    const bool has_limit = remaining_row_count_ != kNoRowLimit;
    if ((has_limit || is_run_in_one_group_) && row.get_row().is_live(now_)) {
      remaining_row_count_ -= has_limit;
      needs_run = !is_run_in_one_group_;
    }
    return true;
  }

 private:
  const WallSeconds now_;
  PositionRange bounds_;
  bool is_bounded_ = false;
  bool is_run_in_one_group_ = false;
  uint32_t remaining_row_count_ = kNoRowLimit;
};

// Both buffers must have at least kShortCopySize bytes. Returns the address after the copy.
char* copy_padded_bytes(const char* source, size_t size, char* destination) {
  if (size <= kShortCopySize) [[likely]] {
    std::memcpy(destination, source, kShortCopySize);
  } else {
    std::memcpy(destination, source, size);
  }
  return destination + size;
}

}  // namespace

bool DensePartition::encode_partition(Bytes partition, ByteBuffer& output) {
  const Bytes entries = parse_partition(partition).entries;
  Layout layout;
  if (partition.size() >= kLongEntryEscape || !choose_cuts(entries, layout)) return false;
  layout.partition_size = partition.size();
  layout.header_size = partition.size() - entries.size();

  // A row has fewer bytes in the directory, and fewer in the payloads, than in `entries`.
  ByteBuffer parts;
  char* const directory = parts.extend(2 * entries.size());
  char* const payloads = directory + entries.size();
  char* directory_end = directory;
  char* payloads_end = payloads;
  EntryCursor row(entries);
  FrameTable frames({get_frame(row, layout), layout.frame_size},
                    entries.size() / (kPositionOffset + layout.frame_size));
  for (Bytes previous_prefix; row.is_valid();) {
    const Bytes prefix = get_row_run_prefix(row, layout);
    if (!has_whole_components(prefix, layout.prefix_component_count)) return false;
    const char* const suffix = std::ranges::mismatch(prefix, previous_prefix).in1;
    *directory_end++ = static_cast<char>(suffix - prefix.begin());
    *directory_end++ = static_cast<char>(prefix.end() - suffix);
    directory_end = std::copy(suffix, prefix.end(), directory_end);
    for (bool ends_run = false; !ends_run;) {
      const char* const frame = get_frame(row, layout);
      const char* payload = frame + layout.frame_size;
      if (layout.has_single_values) consume_varint(payload);
      const char* const row_end = row.get_bytes().end();
      row.advance();
      ends_run = !row.is_valid() || compare_positions(get_row_run_prefix(row, layout), prefix) != 0;
      *directory_end++ = static_cast<char>(frames.add_frame(frame) | (ends_run ? kEndsRun : 0));
      directory_end = store_varint(directory_end, row_end - payload);
      payloads_end = std::copy(payload, row_end, payloads_end);
    }
    previous_prefix = prefix;
  }
  layout.directory_size = directory_end - directory;

  const size_t layout_offset = output.size();
  output.extend(sizeof(Layout));
  output.append(partition.substr(0, layout.header_size));
  frames.append_table(output, layout);
  output.append({directory, directory_end});
  output.append({payloads, payloads_end});
  std::memcpy(output.data() + layout_offset, &layout, sizeof(Layout));
  return true;
}

void DensePartition::decode_rows(const ReadCommand& command, ByteBuffer& output) const {
  Layout layout;
  std::memcpy(&layout, dense_.data(), sizeof(Layout));
  const Bytes header = dense_.substr(sizeof(Layout), layout.header_size);
  std::array<char, kMaxFrameSize> base_frame;
  std::memcpy(base_frame.data(), header.end(), layout.frame_size);
  const size_t varying_byte_count = layout.varying_byte_count;
  const auto* const varying_offsets =
      reinterpret_cast<const uint8_t*>(header.end()) + layout.frame_size;
  const char* const frames = header.end() + layout.frame_size + varying_byte_count;
  const char* directory = frames + layout.frame_count * varying_byte_count;
  const char* const directory_end = directory + layout.directory_size;
  const char* payload = directory_end;

  output.clear();
  output.resize(layout.partition_size + kShortCopySize);
  char* output_end = std::ranges::copy(header, output.data()).out;
  RowFilter filter(command, layout, parse_partition(header).header);
  std::array<char, kMaxPositionSize> prefix;
  size_t used_frame_count = 0;
  while (directory != directory_end && !filter.is_finished()) {
    size_t prefix_size = static_cast<uint8_t>(*directory++);
    for (auto count = static_cast<uint8_t>(*directory++); count != 0; --count)
      prefix[prefix_size++] = *directory++;
    bool needs_run = filter.start_run({prefix.data(), prefix_size});
    for (bool ends_run = false; !ends_run && !filter.is_finished();) {
      ends_run = (*directory & kEndsRun) != 0;
      const size_t reference = *directory++ & kMaxReference;
      const size_t payload_size = consume_varint(directory);
      used_frame_count += reference == 0;
      payload += payload_size;
      if (!needs_run) continue;

      output_end[kPositionOffset - 1] =
          static_cast<char>(prefix_size + layout.position_bytes_in_frame);
      char* const frame =
          copy_padded_bytes(prefix.data(), prefix_size, output_end + kPositionOffset);
      char* row_end = copy_padded_bytes(base_frame.data(), layout.frame_size, frame);
      const char* const varying_bytes =
          frames + ((reference == 0 ? used_frame_count : reference) - 1) * varying_byte_count;
      for (size_t index = 0; index < varying_byte_count; ++index)
        frame[varying_offsets[index]] = varying_bytes[index];
      if (layout.has_single_values) row_end = store_varint(row_end, payload_size);
      row_end = std::copy(payload - payload_size, payload, row_end);
      store_little_endian<uint16_t>(output_end, row_end - output_end - sizeof(uint16_t));
      if (filter.accept_row(EntryCursor({output_end, row_end}), needs_run)) output_end = row_end;
    }
  }
  output.resize(output_end - output.data());
}

}  // namespace widecore::storage
