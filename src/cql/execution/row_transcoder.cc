#include "cql/execution/row_transcoder.h"

#include "model/omitted_cells.h"

namespace widecore::cql {
namespace {

using Kind = RowLayout::OutputStep::Kind;

constexpr size_t kLengthSize = sizeof(int32_t);
constexpr size_t kWordSize = sizeof(uint64_t);

// These write one [value] and return the address after it, or null if they cannot decode it. They
// may read and write up to RowTranscoder::kCopyBlockSize bytes beyond it.

char* store_cell_value(char* destination, Bytes value) {
  constexpr size_t kSmallBlockSize = 2 * kWordSize;
  store_big_endian<int32_t>(destination, value.size());
  destination += kLengthSize;
  if (value.size() < kSmallBlockSize) {
    std::memcpy(destination, value.data(), kSmallBlockSize);
  } else if (value.size() <= RowTranscoder::kCopyBlockSize) {
    std::memcpy(destination, value.data(), RowTranscoder::kCopyBlockSize);
  } else {
    std::memcpy(destination, value.data(), value.size());
  }
  return destination + value.size();
}

char* store_input(char* destination, Value value) {
  store_big_endian(destination, value.get_wire_length());
  return std::ranges::copy(value.get_bytes(), destination + kLengthSize).out;
}

char* store_bytes_component(char* destination, const char*& component) {
  constexpr uint64_t kLowBits = 0x0101'0101'0101'0101;
  if (static_cast<uint8_t>(*component) != kVariableAscendingTag) return nullptr;
  const char* const body = component + 1;
  size_t size = 0;
  while (true) {
    const auto word = load_little_endian<uint64_t>(body + size);
    store_little_endian(destination + kLengthSize + size, word);
    if (const uint64_t zero_bytes = (word - kLowBits) & ~word & (kLowBits << 7)) {
      size += std::countr_zero(zero_bytes) / 8;
      break;
    }
    size += kWordSize;
  }
  if (body[size + 1] != 0) return nullptr;  // An escaped zero byte.
  component = body + size + 2;
  store_big_endian<int32_t>(destination, size);
  return destination + kLengthSize + size;
}

char* store_integer_component(char* destination, const char*& component) {
  constexpr uint64_t kFirstByteSignBit = 0x80;
  const auto tag = static_cast<uint8_t>(*component);
  const bool is_descending = tag >= kFixedDescendingTag;
  const size_t size = tag - (is_descending ? kFixedDescendingTag : kFixedAscendingTag);
  if (size > kWordSize) return nullptr;  // An empty value.
  store_big_endian<int32_t>(destination, size);
  store_little_endian(destination + kLengthSize,
                      load_little_endian<uint64_t>(component + 1) ^
                          (is_descending ? ~kFirstByteSignBit : kFirstByteSignBit));
  component += 1 + size;
  return destination + kLengthSize + size;
}

// Returns null also if neither the row's marker nor a selected cell is live.
char* store_row(char* destination, const EntryCursor& entry, RowTranscoder transcoder) {
  const Row row = entry.get_row();
  bool is_live = row.marker.is_live(transcoder.now);
  const Bytes position = entry.get_position();
  const char* component = position.data();
  CellCursor cells = row.get_cells();
  Cell cell;
  bool has_cell = cells.read_next(cell);
  for (const RowLayout::OutputStep step : transcoder.steps) {
    if (step.kind == Kind::cell) [[likely]] {
      while (has_cell && cell.column_id < step.operand) has_cell = cells.read_next(cell);
      if (has_cell && cell.column_id == step.operand && cell.is_live(transcoder.now)) {
        if (is_placeholder(cell)) [[unlikely]]
          return nullptr;
        is_live = true;
        destination = store_cell_value(destination, cell.value);
      } else {
        destination = store_input(destination, Value());
      }
    } else if (step.kind == Kind::bytes_component) [[likely]] {
      destination = store_bytes_component(destination, component);
    } else if (step.kind == Kind::integer_component) [[likely]] {
      destination = store_integer_component(destination, component);
    } else if (step.kind == Kind::skipped_component) {
      component += get_component_size({component, position.end()});
    } else {
      destination = store_input(destination, transcoder.inputs[step.operand]);
    }
    if (destination == nullptr) return nullptr;
  }
  return is_live ? destination : nullptr;
}

}  // namespace

[[gnu::flatten]] uint32_t RowTranscoder::append_rows(EntryCursor& entry, uint32_t max_row_count,
                                                     size_t byte_limit, ByteBuffer& output) const {
  // Local copies stay in registers, whereas any store of a char could change the originals.
  const RowTranscoder transcoder = *this;
  EntryCursor cursor = entry;
  const char* const source_end = source.data() + source.capacity();
  // The most that store_row() writes beyond the size of its entry.
  size_t max_growth = kCopyBlockSize + steps.size() * kLengthSize;
  for (const RowLayout::OutputStep step : steps) {
    if (step.kind == Kind::partition_input) max_growth += inputs[step.operand].get_bytes().size();
  }
  char* destination = output.data() + output.size();
  // An entry of this size or more may exceed the capacity of `output`, or `byte_limit`.
  const auto get_free_bytes = [&] {
    return static_cast<ptrdiff_t>(std::min(output.capacity(), byte_limit) - max_growth -
                                  output.size());
  };
  ptrdiff_t free_bytes = get_free_bytes();
  uint32_t row_count = 0;
  for (; row_count < max_row_count && cursor.is_valid() && cursor.is_row(); ++row_count) {
    const Bytes bytes = cursor.get_bytes();
    if (source_end - bytes.end() < ptrdiff_t{kCopyBlockSize}) break;
    if (std::ssize(bytes) >= free_bytes) [[unlikely]] {
      const size_t offset = destination - output.data();
      if (offset + bytes.size() + max_growth >= byte_limit) break;
      output.resize(offset);
      output.extend(bytes.size() + max_growth);
      output.resize(offset);
      destination = output.data() + offset;
      free_bytes = get_free_bytes();
    }
    char* const end = store_row(destination, cursor, transcoder);
    if (end == nullptr) break;
    free_bytes -= end - destination;
    destination = end;
    cursor.advance();
  }
  output.resize(destination - output.data());
  entry = cursor;
  return row_count;
}

}  // namespace widecore::cql
