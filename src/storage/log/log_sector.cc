#include "storage/log/log_sector.h"

#include <algorithm>
#include <optional>

#include "base/checksum.h"
#include "base/encoding.h"
#include "base/random.h"

namespace widecore::storage {
namespace {

// A sector that was zeroed, or written to another address, fails its checksum too.
uint32_t compute_address_mask(SectorAddress address) {
  return static_cast<uint32_t>(mix_bits(address.segment_id + address.offset));
}

uint32_t compute_content_checksum(const char* sector) {
  return compute_crc32c({sector, kLogSectorContentSize});
}

}  // namespace

void encode_log_sectors(SectorAddress address, Bytes contents, std::span<char> sectors) {
  std::optional<uint32_t> padding_checksum;
  for (; !sectors.empty(); sectors = sectors.subspan(kLogSectorSize)) {
    char* const sector = sectors.data();
    const Bytes part = contents.substr(0, kLogSectorContentSize);
    contents.remove_prefix(part.size());
    std::fill(std::ranges::copy(part, sector).out, sector + kLogSectorContentSize, 0);
    const uint32_t checksum =
        padding_checksum ? *padding_checksum : compute_content_checksum(sector);
    if (part.empty()) padding_checksum = checksum;
    store_little_endian(sector + kLogSectorContentSize, checksum ^ compute_address_mask(address));
    address.offset += kLogSectorSize;
  }
}

void decode_log_sectors(Bytes sectors, ByteBuffer& contents) {
  contents.clear();
  for (; !sectors.empty(); sectors.remove_prefix(kLogSectorSize)) {
    contents.append(sectors.substr(0, kLogSectorContentSize));
  }
}

bool are_log_sectors_intact(SectorAddress address, Bytes sectors) {
  for (; !sectors.empty(); sectors.remove_prefix(kLogSectorSize)) {
    if (load_little_endian<uint32_t>(sectors.data() + kLogSectorContentSize) !=
        (compute_content_checksum(sectors.data()) ^ compute_address_mask(address))) {
      return false;
    }
    address.offset += kLogSectorSize;
  }
  return true;
}

}  // namespace widecore::storage
