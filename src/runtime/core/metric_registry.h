#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <variant>

#include "runtime/metrics.h"

namespace widecore {

// All series of one metric name on one core.
struct MetricFamily {
  using Series = std::variant<Counter, Gauge, std::unique_ptr<Histogram>, std::function<double()>>;

  std::string help;
  std::string_view type;
  std::map<MetricLabels, Series> series;
};

// A histogram gives its sample count.
double read_series_value(const MetricFamily::Series& series);

using MetricRegistry = std::map<std::string, MetricFamily, std::less<>>;

}  // namespace widecore
