#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

namespace widecore {

// A log-linear histogram of values below 2^40, with a relative error of at most 1/32.
class Histogram {
 public:
  void record_value(uint64_t value) {
    ++buckets_[get_bucket_index(std::min(value, kMaxValue))];
    ++count_;
    sum_ += value;
    max_ = std::max(max_, value);
  }
  void merge_from(const Histogram& other);

  uint64_t get_count() const { return count_; }
  uint64_t get_sum() const { return sum_; }
  uint64_t get_max() const { return max_; }
  // Returns an upper bound of the quantile `fraction` (0 to 1), or 0 if the histogram is empty.
  uint64_t get_quantile(double fraction) const;
  // Counts the values in the buckets that lie wholly at or below `bound`.
  uint64_t count_at_most(uint64_t bound) const;

 private:
  static constexpr int kMantissaBits = 5;
  static constexpr int kValueBits = 40;
  static constexpr uint64_t kMaxValue = (uint64_t{1} << kValueBits) - 1;

  static size_t get_bucket_index(uint64_t value) {
    const int shift = std::max(0, static_cast<int>(std::bit_width(value)) - kMantissaBits - 1);
    return (static_cast<size_t>(shift) << kMantissaBits) + (value >> shift);
  }
  static uint64_t get_bucket_max(size_t index);

  std::array<uint64_t, (kValueBits - kMantissaBits + 1) << kMantissaBits> buckets_{};
  uint64_t count_ = 0;
  uint64_t sum_ = 0;
  uint64_t max_ = 0;
};

}  // namespace widecore
