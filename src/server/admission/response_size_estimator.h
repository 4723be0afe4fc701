#pragma once

#include <array>
#include <cstdint>
#include <functional>

#include "base/bytes.h"
#include "protocol/frame.h"

namespace widecore::server {

// Predicts the size of a response from the earlier ones of its statement. Statements may share an
// entry. One that has had no response yet is assumed to return a full page.
class ResponseSizeEstimator {
 public:
  explicit ResponseSizeEstimator(size_t page_bytes) : page_bytes_(page_bytes) {
    sizes_.fill(kUnknownSize);
  }

  // Returns the entry for `body`, which is a request of type `opcode`.
  static size_t find_entry(protocol::Opcode opcode, Bytes body) {
    // A body starts with the length of a statement id or text. Literals come later in a text.
    constexpr size_t kIdentitySize = 16;
    const size_t offset = opcode == protocol::Opcode::execute ? sizeof(uint16_t) : sizeof(int32_t);
    if (opcode == protocol::Opcode::batch || body.size() < offset) return 0;
    return std::hash<Bytes>()(body.substr(offset, kIdentitySize)) % kEntryCount;
  }

  size_t estimate_size(size_t entry) const {
    return sizes_[entry] == kUnknownSize ? page_bytes_ : sizes_[entry];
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

  const size_t page_bytes_;
  std::array<uint32_t, kEntryCount> sizes_{};
};

}  // namespace widecore::server
