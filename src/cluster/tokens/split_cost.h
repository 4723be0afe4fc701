#pragma once

#include <algorithm>

namespace widecore::cluster {

// The cost of splitting a range of the ring, as a quadratic function of the split fraction.
class SplitCost {
 public:
  // Adds the growth of weight * load^2 when the load grows by constant + slope * fraction.
  void add_term(double weight, double load, double constant, double slope) {
    const double base = load + constant;
    quadratic_ += weight * slope * slope;
    linear_ += weight * 2 * base * slope;
    constant_ += weight * (base * base - load * load);
  }
  // Adds the growth of the squared range sizes. Without it, large and tiny ranges accumulate, and
  // later nodes find no split that gives them their share.
  void add_size_terms(double weight, double range_size) {
    add_term(weight, range_size, 0, -range_size);
    add_term(weight, 0, 0, range_size);
  }
  double find_best_fraction() const {
    if (quadratic_ == 0) return 0.5;
    return std::clamp(-linear_ / (2 * quadratic_), kMinFraction, 1 - kMinFraction);
  }
  double evaluate_at(double fraction) const {
    return (quadratic_ * fraction + linear_) * fraction + constant_;
  }

 private:
  // A split leaves at least this fraction of the range on either side.
  static constexpr double kMinFraction = 0.1;

  double quadratic_ = 0;
  double linear_ = 0;
  double constant_ = 0;
};

}  // namespace widecore::cluster
