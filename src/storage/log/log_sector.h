#pragma once

#include <span>

#include "base/bytes.h"

// Every sector of a log segment ends with a checksum of itself, whether it holds a batch or not. A
// disk tears a write between sectors, so a sector with a wrong checksum is damaged and not torn.
namespace widecore::storage {

inline constexpr size_t kLogSectorSize = 512;
inline constexpr size_t kLogSectorContentSize = kLogSectorSize - sizeof(uint32_t);

struct SectorAddress {
  uint64_t segment_id = 0;
  uint64_t offset = 0;
};

// The size of the sectors that hold `content_size` bytes.
constexpr size_t get_log_sectors_size(size_t content_size) {
  return (content_size + kLogSectorContentSize - 1) / kLogSectorContentSize * kLogSectorSize;
}

// Fills all of `sectors`, which start at `address`, with `contents` and then with zeros.
void encode_log_sectors(SectorAddress address, Bytes contents, std::span<char> sectors);
// Replaces `contents` with those of `sectors`, without checking them.
void decode_log_sectors(Bytes sectors, ByteBuffer& contents);
bool are_log_sectors_intact(SectorAddress address, Bytes sectors);

}  // namespace widecore::storage
