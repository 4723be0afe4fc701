#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>

#include "base/bytes.h"
#include "base/encoding.h"
#include "protocol/frame.h"

namespace widecore::server {

// Predicts the size of a response from the earlier ones of its statement. Statements may share an
// entry, but a scan shares none with a lookup.
class ResponseSizeEstimator {
 public:
  ResponseSizeEstimator() { sizes_.fill(kUnknownSize); }

  // Returns the entry for `body`, which is a request of type `opcode`.
  static size_t find_entry(protocol::Opcode opcode, Bytes body, bool is_scan) {
    // A body starts with the length of a statement id or text. Literals come later in a text.
    constexpr size_t kIdentitySize = 16;
    const size_t offset = opcode == protocol::Opcode::execute ? sizeof(uint16_t) : sizeof(int32_t);
    if (body.size() < offset) return 0;
    const Bytes identity = body.substr(offset, kIdentitySize);
    // A statement id is a hash already.
    const size_t hash = opcode == protocol::Opcode::execute && identity.size() == kIdentitySize
                            ? load_little_endian<uint64_t>(identity.data())
                            : std::hash<Bytes>()(identity);
    return hash % kEntryCount + (is_scan ? kEntryCount : 0);
  }

  // Returns nothing before the first response.
  std::optional<size_t> estimate_size(size_t entry) const {
    if (sizes_[entry] == kUnknownSize) return std::nullopt;
    return sizes_[entry];
  }

  // The estimate rises faster than it falls, since a low one lets memory exceed its limit.
  void record_size(size_t entry, size_t size) {
    uint32_t& estimate = sizes_[entry];
    const size_t previous = estimate == kUnknownSize ? size : estimate;
    estimate = size > previous ? (previous + size) / 2 : (previous * 7 + size) / 8;
  }

 private:
  static constexpr size_t kEntryCount = 1024;
  static constexpr uint32_t kUnknownSize = UINT32_MAX;

  std::array<uint32_t, 2 * kEntryCount> sizes_{};
};

}  // namespace widecore::server
