#pragma once

#include <cstdint>
#include <limits>

namespace widecore {

// The SplitMix64 output function: a bijection with good avalanche.
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

// A seeded SplitMix64 generator, usable with <random> distributions. Not cryptographic.
class Random {
 public:
  using result_type = uint64_t;
  explicit Random(uint64_t seed) : state_(mix_bits(seed)) {}

  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return std::numeric_limits<uint64_t>::max(); }
  uint64_t operator()() { return mix_bits(state_ += 0x9e3779b97f4a7c15); }

  // Uniform in [0, bound).
  uint64_t draw_below(uint64_t bound) {
    return (static_cast<__uint128_t>((*this)()) * bound) >> 64;
  }
  // Uniform in [low, high].
  int64_t draw_between(int64_t low, int64_t high) { return low + draw_below(high - low + 1); }
  // Uniform in [0, 1).
  double draw_fraction() { return static_cast<double>((*this)() >> 11) * 0x1p-53; }
  bool draw_bool(double probability) { return draw_fraction() < probability; }

 private:
  uint64_t state_;
};

}  // namespace widecore
