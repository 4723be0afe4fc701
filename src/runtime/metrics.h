#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/histogram.h"
#include "runtime/task.h"

// The current core's metrics. Register once, at construction, and keep the reference: it is valid
// as long as the core. Registering a name and labels again returns the same object. Names are
// exported as given, so they follow Prometheus conventions: `widecore_reads_total`.
namespace widecore {

using MetricLabels = std::vector<std::pair<std::string, std::string>>;

class Counter {
 public:
  void increment(uint64_t amount = 1) { value_ += amount; }
  uint64_t get_value() const { return value_; }

 private:
  uint64_t value_ = 0;
};

class Gauge {
 public:
  void set_value(int64_t value) { value_ = value; }
  void add_value(int64_t amount) { value_ += amount; }
  int64_t get_value() const { return value_; }

 private:
  int64_t value_ = 0;
};

Counter& register_counter(std::string_view name, std::string_view help, MetricLabels labels = {});
Gauge& register_gauge(std::string_view name, std::string_view help, MetricLabels labels = {});
// If `name` ends in "_seconds", record microseconds; other histograms are exported unscaled.
Histogram& register_histogram(std::string_view name, std::string_view help,
                              MetricLabels labels = {});
// `read_value` is called on this core at every collection, and replaces an earlier function. The
// metric is a counter if `name` ends in "_total", and otherwise a gauge.
void register_metric_function(std::string_view name, std::string_view help,
                              std::function<double()> read_value, MetricLabels labels = {});

// Sums this core's series of `name` that have all of `labels`. A histogram gives its sample count.
double get_metric_value(std::string_view name, const MetricLabels& labels = {});

}  // namespace widecore
