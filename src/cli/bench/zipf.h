#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "base/random.h"

namespace widecore::cli::bench {

// Draws index i of [0, count) with probability proportional to (i + 1)^-skew, in constant time, by
// rejection-inversion. Abseil's distribution supports only a skew above 1.
class ZipfDistribution {
 public:
  ZipfDistribution(uint32_t count, double skew)
      : count_(count),
        exponent_(skew == 1 ? 1e-6 : 1 - skew),
        min_area_(compute_integral(1.5) - 1),
        max_area_(compute_integral(count + 0.5)) {}

  uint32_t draw_index(Random& random) const {
    while (true) {
      const double area = min_area_ + random.draw_fraction() * (max_area_ - min_area_);
      const double position = std::pow(area * exponent_, 1 / exponent_);
      const double rank = std::clamp<double>(std::round(position), 1, count_);
      if (position >= rank ||
          area >= compute_integral(rank + 0.5) - std::pow(rank, exponent_ - 1)) {
        return static_cast<uint32_t>(rank) - 1;
      }
    }
  }

 private:
  double compute_integral(double position) const {
    return std::pow(position, exponent_) / exponent_;
  }

  uint32_t count_;
  double exponent_;
  double min_area_;
  double max_area_;
};

}  // namespace widecore::cli::bench
