#include "client/server_timeout.h"

#include <algorithm>
#include <bit>

#include "base/encoding.h"

namespace widecore::client {
namespace {

// The server ends its reads at least this much earlier than the client, or by a quarter of a short
// timeout.
constexpr Duration kMinAllowance = 500us;
constexpr Duration kMaxServerTimeout = 23h;

}  // namespace

// A CQL duration is its months, days and nanoseconds, each as a zigzag [vint].
ByteBuffer encode_server_timeout(Duration remaining, Duration round_trip) {
  const Duration allowance = std::max(std::min(round_trip + remaining / 16, remaining / 4 * 3),
                                      std::min(kMinAllowance, remaining / 4));
  const uint64_t zigzag =
      2 * std::clamp(remaining - allowance, Duration(1), kMaxServerTimeout).count();
  const size_t extra_byte_count = (std::bit_width(zigzag) - 1) / 7;
  char bytes[sizeof(zigzag)];
  store_big_endian(bytes, zigzag);
  char* const first_byte = bytes + sizeof(bytes) - 1 - extra_byte_count;
  *first_byte = static_cast<char>(*first_byte | (0xff00U >> extra_byte_count));
  ByteBuffer encoded(Bytes("\0\0", 2));
  encoded.append(Bytes(first_byte, extra_byte_count + 1));
  return encoded;
}

}  // namespace widecore::client
