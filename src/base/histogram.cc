#include "base/histogram.h"

namespace widecore {

uint64_t Histogram::get_bucket_max(size_t index) {
  const size_t shift = std::max<size_t>(index >> kMantissaBits, 1) - 1;
  return ((index - (shift << kMantissaBits) + 1) << shift) - 1;
}

void Histogram::merge_from(const Histogram& other) {
  for (size_t index = 0; index < buckets_.size(); ++index) buckets_[index] += other.buckets_[index];
  count_ += other.count_;
  sum_ += other.sum_;
  max_ = std::max(max_, other.max_);
}

uint64_t Histogram::get_quantile(double fraction) const {
  uint64_t cumulative_count = 0;
  for (size_t index = 0; index + 1 < buckets_.size(); ++index) {
    cumulative_count += buckets_[index];
    if (cumulative_count != 0 && cumulative_count >= fraction * count_) {
      return std::min(get_bucket_max(index), max_);
    }
  }
  return max_;
}

uint64_t Histogram::count_at_most(uint64_t bound) const {
  uint64_t count = 0;
  for (size_t index = 0; index < buckets_.size() && get_bucket_max(index) <= bound; ++index) {
    count += buckets_[index];
  }
  return count;
}

}  // namespace widecore
