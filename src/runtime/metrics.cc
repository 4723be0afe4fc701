#include "runtime/metrics.h"

#include <algorithm>
#include <array>
#include <iterator>

#include "runtime/core/core.h"

namespace widecore {
namespace {

template <typename T>
T& register_series(std::string_view name, std::string_view help, std::string_view type,
                   MetricLabels labels) {
  MetricFamily& family = get_current_core()
                             .metrics.try_emplace(std::string(name), std::string(help), type)
                             .first->second;
  std::ranges::sort(labels);
  T* const series = std::get_if<T>(
      &family.series.try_emplace(std::move(labels), std::in_place_type<T>).first->second);
  WIDECORE_ASSERT(family.type == type && series != nullptr, "metric {} has two types", name);
  return *series;
}

}  // namespace

double read_series_value(const MetricFamily::Series& series) {
  return std::visit(
      [](const auto& metric) -> double {
        if constexpr (requires { metric.get_value(); }) {
          return metric.get_value();
        } else if constexpr (requires { metric->get_count(); }) {
          return metric->get_count();
        } else {
          return metric();
        }
      },
      series);
}

Counter& register_counter(std::string_view name, std::string_view help, MetricLabels labels) {
  return register_series<Counter>(name, help, "counter", std::move(labels));
}

Gauge& register_gauge(std::string_view name, std::string_view help, MetricLabels labels) {
  return register_series<Gauge>(name, help, "gauge", std::move(labels));
}

Histogram& register_histogram(std::string_view name, std::string_view help, MetricLabels labels) {
  auto& histogram =
      register_series<std::unique_ptr<Histogram>>(name, help, "histogram", std::move(labels));
  if (!histogram) histogram = std::make_unique<Histogram>();
  return *histogram;
}

void register_metric_function(std::string_view name, std::string_view help,
                              std::function<double()> read_value, MetricLabels labels) {
  register_series<std::function<double()>>(
      name, help, name.ends_with("_total") ? "counter" : "gauge", std::move(labels)) =
      std::move(read_value);
}

double get_metric_value(std::string_view name, const MetricLabels& labels) {
  const MetricRegistry& metrics = get_current_core().metrics;
  const auto family = metrics.find(name);
  if (family == metrics.end()) return 0;
  MetricLabels required_labels = labels;
  std::ranges::sort(required_labels);
  double sum = 0;
  for (const auto& [series_labels, series] : family->second.series) {
    if (std::ranges::includes(series_labels, required_labels)) sum += read_series_value(series);
  }
  return sum;
}

}  // namespace widecore
