#include "model/read_command.h"

#include "model/mutation.h"

namespace widecore {
namespace {

enum ReadFlag : uint8_t { kIsReversed = 1, kBypassesCache = 2 };

}  // namespace

bool intersect_ranges(Bytes ranges, PositionRange bounds, ByteBuffer& output) {
  const size_t original_size = output.size();
  ByteReader reader(ranges);
  do {
    const PositionRange range = ranges.empty() ? PositionRange() : read_range(reader);
    const PositionRange common{std::max(range.start, bounds.start),
                               std::min(range.end, bounds.end)};
    if (!common.is_empty()) append_range(output, common);
  } while (!reader.is_at_end());
  if (output.size() != original_size) return true;
  append_range(output, {kMinPosition, kMinPosition});
  return false;
}

void append_read_command(ByteBuffer& output, const ReadCommand& command) {
  append_partition_key(output, command.key);
  append_sized_bytes(output, command.slice.ranges);
  append_little_endian(output, command.slice.row_limit);
  append_little_endian(output, command.slice.group_component_count);
  append_little_endian(output, command.byte_limit);
  append_little_endian(output, command.now);
  append_little_endian<uint8_t>(output, (command.slice.is_reversed ? kIsReversed : 0) |
                                            (command.bypass_cache ? kBypassesCache : 0));
}

ReadCommand read_read_command(ByteReader& reader) {
  ReadCommand command;
  command.key = read_partition_key(reader);
  command.slice.ranges = reader.read_sized_bytes();
  command.slice.row_limit = reader.read_little_endian<uint32_t>();
  command.slice.group_component_count = reader.read_byte();
  command.byte_limit = reader.read_little_endian<uint32_t>();
  command.now = reader.read_little_endian<WallSeconds>();
  const uint8_t flags = reader.read_byte();
  command.slice.is_reversed = flags & kIsReversed;
  command.bypass_cache = flags & kBypassesCache;
  return command;
}

}  // namespace widecore
