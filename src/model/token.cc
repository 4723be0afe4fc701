#include "model/token.h"

#include <bit>

#include "base/encoding.h"

namespace widecore {
namespace {

constexpr uint64_t kFirstMultiplier = 0x87c37b91114253d5;
constexpr uint64_t kSecondMultiplier = 0x4cf5ad432745937f;

uint64_t scramble_low_word(uint64_t word) {
  return std::rotl(word * kFirstMultiplier, 31) * kSecondMultiplier;
}
uint64_t scramble_high_word(uint64_t word) {
  return std::rotl(word * kSecondMultiplier, 33) * kFirstMultiplier;
}
uint64_t finalize_word(uint64_t word) {
  word = (word ^ (word >> 33)) * 0xff51afd7ed558ccd;
  word = (word ^ (word >> 33)) * 0xc4ceb9fe1a85ec53;
  return word ^ (word >> 33);
}

}  // namespace

// No library computes this: the partitioner sign-extends the tail bytes, unlike MurmurHash3.
Token compute_token(Bytes partition_key) {
  uint64_t low = 0;
  uint64_t high = 0;
  Bytes rest = partition_key;
  for (; rest.size() >= 16; rest.remove_prefix(16)) {
    low ^= scramble_low_word(load_little_endian<uint64_t>(rest.data()));
    low = (std::rotl(low, 27) + high) * 5 + 0x52dce729;
    high ^= scramble_high_word(load_little_endian<uint64_t>(rest.data() + 8));
    high = (std::rotl(high, 31) + low) * 5 + 0x38495ab5;
  }
  uint64_t tail[2] = {};
  for (size_t index = 0; index < rest.size(); ++index) {
    tail[index / 8] ^= static_cast<uint64_t>(static_cast<int8_t>(rest[index])) << (index % 8 * 8);
  }
  low ^= scramble_low_word(tail[0]) ^ partition_key.size();
  high ^= scramble_high_word(tail[1]) ^ partition_key.size();
  low += high;
  high += low;
  const auto token = static_cast<Token>(finalize_word(low) + finalize_word(high));
  return token == kMinToken ? kMaxToken : token;
}

}  // namespace widecore
