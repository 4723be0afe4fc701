#include "storage/memory/row_splice.h"

#include "model/merge.h"

namespace widecore::storage {

void Splice::apply_to(char* data, size_t size) const {
  const size_t offset = removed.data() - data;
  if (inserted.size() != removed.size()) {
    std::memmove(data + offset + inserted.size(), data + offset + removed.size(),
                 size - offset - removed.size());
  }
  inserted.copy(data + offset, inserted.size());
}

std::optional<EntryCursor> find_single_row(Bytes entries) {
  const EntryCursor entry(entries);
  if (!entry.is_valid() || entry.get_bytes().size() != entries.size() || !entry.is_row() ||
      entry.get_range_tombstone()) {
    return std::nullopt;
  }
  return entry;
}

std::optional<Splice> plan_row_splice(Bytes entries, const EntryCursor& row, ByteBuffer& scratch) {
  EntryCursor next(entries);
  int order = 1;
  while (next.is_valid() &&
         (order = compare_positions(next.get_position(), row.get_position())) < 0) {
    next.advance();
  }
  if (next.is_valid() && next.get_range_tombstone()) return std::nullopt;
  if (order != 0) return Splice{next.get_remaining().substr(0, 0), row.get_bytes()};
  const Bytes versions[] = {next.get_bytes(), row.get_bytes()};
  scratch.clear();
  merge_entries(versions, {}, scratch);
  return Splice{next.get_bytes(), scratch};
}

}  // namespace widecore::storage
