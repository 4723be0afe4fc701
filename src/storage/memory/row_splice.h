#pragma once

#include <optional>

#include "model/partition_format.h"

// Most writes add one row. Splicing it into encoded entries gives the same bytes as a merge, but
// parses only the entries before it, and moves only those after it.
namespace widecore::storage {

// Replaces `removed`, which is a possibly empty part of some encoded data, by `inserted`.
struct Splice {
  Bytes removed;
  Bytes inserted;

  size_t get_new_size(size_t size) const { return size - removed.size() + inserted.size(); }
  // `data` has the `size` bytes that contain `removed`, and room for get_new_size(size).
  void apply_to(char* data, size_t size) const;
};

// Returns a cursor at the only entry of `entries`, if that is a row without a range tombstone.
std::optional<EntryCursor> find_single_row(Bytes entries);

// Returns the splice that merges `row`, from find_single_row(), into `entries`, or nothing if a
// range tombstone may cover it. No partition tombstone is applied. The splice may use `scratch`.
std::optional<Splice> plan_row_splice(Bytes entries, const EntryCursor& row, ByteBuffer& scratch);

}  // namespace widecore::storage
