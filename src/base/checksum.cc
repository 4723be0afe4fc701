#include "base/checksum.h"

#include <isa-l/crc.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/encoding.h"

namespace widecore {
namespace {

#ifdef __x86_64__
// Below this size, the setup of ISA-L's vector code takes longer than the CRC instruction.
constexpr size_t kMinVectorCrcSize = 256;

[[gnu::target("sse4.2")]] uint32_t compute_short_crc32c(Bytes bytes, uint32_t previous) {
  uint64_t crc = ~previous;
  for (; bytes.size() >= sizeof(uint64_t); bytes.remove_prefix(sizeof(uint64_t))) {
    crc = __builtin_ia32_crc32di(crc, load_little_endian<uint64_t>(bytes.data()));
  }
  for (const char byte : bytes) crc = __builtin_ia32_crc32qi(crc, byte);
  return ~crc;
}

// ISA-L 2.30 returns with the upper halves of the vector registers in use. The next SSE instruction
// then stalls for about 200 ns. See journal/design/storage-cpu.md.
[[gnu::target("avx")]] void clear_upper_vector_halves() { __builtin_ia32_vzeroupper(); }
#endif

}  // namespace

uint32_t compute_crc32c(Bytes bytes, uint32_t previous) {
#ifdef __x86_64__
  if (bytes.size() < kMinVectorCrcSize && __builtin_cpu_supports("sse4.2")) {
    return compute_short_crc32c(bytes, previous);
  }
#endif
  auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  const uint32_t crc = ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~previous);
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx")) clear_upper_vector_halves();
#endif
  return crc;
}

uint64_t compute_hash(Bytes bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace widecore
