#include "cql/value/uuid_generator.h"

#include <openssl/sha.h>

#include <array>

#include "base/encoding.h"
#include "cql/value/temporal.h"
#include "model/write_clock.h"

namespace widecore::cql {
namespace {

constexpr uint64_t kVersionMask = 0xf000;
constexpr uint64_t kRandomVersionBits = 0x4000;
constexpr uint64_t kVariantBits = uint64_t{1} << 63;

}  // namespace

ByteBuffer UuidGenerator::generate_random_uuid() {
  ++random_uuid_count_;
  SHA256_CTX context;
  SHA256_Init(&context);
  SHA256_Update(&context, key_.data(), key_.size());
  SHA256_Update(&context, &random_uuid_count_, sizeof(random_uuid_count_));
  std::array<uint64_t, SHA256_DIGEST_LENGTH / sizeof(uint64_t)> digest{};
  SHA256_Final(reinterpret_cast<uint8_t*>(digest.data()), &context);
  ByteBuffer output;
  append_big_endian(output, (digest[0] & ~kVersionMask) | kRandomVersionBits);
  append_big_endian(output, digest[1] >> 2 | kVariantBits);
  return output;
}

ByteBuffer UuidGenerator::generate_timeuuid(int64_t now_microseconds) {
  constexpr int64_t kTicksPerMicrosecond = 10;
  const int64_t lead = last_ticks_ / kTicksPerMicrosecond - get_wall_microseconds();
  if (lead > to_microseconds(WriteClock::kMaxLead)) last_ticks_ = 0;
  last_ticks_ = std::max(last_ticks_ + 1, now_microseconds * kTicksPerMicrosecond);
  ByteBuffer output;
  append_timeuuid(output, last_ticks_, get_random()() >> 2 | kVariantBits);
  return output;
}

}  // namespace widecore::cql
