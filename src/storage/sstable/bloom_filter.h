#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/random.h"
#include "model/token.h"

namespace widecore::storage {

// A Bloom filter of tokens. All bits of one token lie in one line of 64 bytes.
struct BloomFilter {
  static constexpr size_t kWordsPerLine = 8;
  static constexpr size_t kBitsPerLine = 512;
  static constexpr uint32_t kMaxProbeCount = 7;  // One 64-bit hash has seven 9-bit indexes.

  std::vector<uint64_t> words;
  uint32_t probe_count = 1;

  // Returns an empty filter of about `bit_count` bits for `token_count` tokens, at least one.
  static BloomFilter create_empty(size_t token_count, size_t bit_count) {
    return {std::vector<uint64_t>((bit_count / kBitsPerLine + 1) * kWordsPerLine),
            std::clamp<uint32_t>(bit_count * 2 / (token_count * 3), 1, kMaxProbeCount)};
  }

  void add_token(Token token) {
    visit_bits(token, [&](size_t word_index, uint64_t mask) { words[word_index] |= mask; });
  }
  bool may_contain(Token token) const {
    uint64_t missing_bits = 0;
    visit_bits(token, [&](size_t word_index, uint64_t mask) {
      missing_bits |= mask & ~words[word_index];
    });
    return missing_bits == 0;
  }
  void prefetch_token(Token token) const {
    const uint64_t* line = &words[get_first_word(mix_bits(token))];
    __builtin_prefetch(line);
    __builtin_prefetch(line + kWordsPerLine - 1);
  }

 private:
  size_t get_first_word(uint64_t line_hash) const {
    const size_t line_count = words.size() / kWordsPerLine;
    return static_cast<size_t>((static_cast<__uint128_t>(line_hash) * line_count) >> 64) *
           kWordsPerLine;
  }
  template <typename Visitor>
  void visit_bits(Token token, Visitor visit_bit) const {
    const uint64_t line_hash = mix_bits(token);
    const size_t first_word = get_first_word(line_hash);
    uint64_t bit_hash = mix_bits(line_hash);
    for (uint32_t probe = 0; probe < probe_count; ++probe, bit_hash /= kBitsPerLine) {
      visit_bit(first_word + bit_hash % kBitsPerLine / 64, uint64_t{1} << bit_hash % 64);
    }
  }
};

}  // namespace widecore::storage
