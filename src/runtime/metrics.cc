#include "runtime/metrics.h"

#include <algorithm>
#include <array>
#include <iterator>

#include "runtime/core/core.h"

namespace widecore {
namespace {

// Upper bounds of the exported buckets, in recorded units.
constexpr std::array<uint64_t, 21> kBucketBounds = {
    1,    2,    5,    10,   20,     50,     100,    150,     200,       500,       750,
    1000, 1500, 2000, 5000, 10'000, 20'000, 50'000, 100'000, 1'000'000, 10'000'000};

struct RenderedFamily {
  std::string header;
  std::string samples;
};
using RenderedMetrics = std::map<std::string, RenderedFamily>;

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

std::string escape_text(std::string_view text, bool escapes_quotes) {
  std::string escaped;
  for (const char character : text) {
    if (character == '\\' || character == '\n' || (character == '"' && escapes_quotes)) {
      escaped += '\\';
    }
    escaped += character == '\n' ? 'n' : character;
  }
  return escaped;
}

void render_histogram(std::string& output, std::string_view name, std::string_view labels,
                      const Histogram& histogram) {
  const double divisor = name.ends_with("_seconds") ? 1e6 : 1;
  const auto end = std::back_inserter(output);
  for (const uint64_t bound : kBucketBounds) {
    fmt::format_to(end, "{}_bucket{{{},le=\"{}\"}} {}\n", name, labels, bound / divisor,
                   histogram.count_at_most(bound));
  }
  fmt::format_to(end,
                 "{0}_bucket{{{1},le=\"+Inf\"}} {2}\n{0}_sum{{{1}}} {3}\n{0}_count{{{1}}} {2}\n",
                 name, labels, histogram.get_count(), histogram.get_sum() / divisor);
}

Task<RenderedMetrics> render_core_metrics() {
  RenderedMetrics rendered;
  for (const auto& [name, family] : get_current_core().metrics) {
    RenderedFamily& output = rendered[name];
    output.header = fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name,
                                escape_text(family.help, false), family.type);
    for (const auto& [labels, series] : family.series) {
      std::string label_text = fmt::format("core=\"{}\"", get_core_id());
      for (const auto& [label, value] : labels) {
        label_text += fmt::format(",{}=\"{}\"", label, escape_text(value, true));
      }
      if (const auto* histogram = std::get_if<std::unique_ptr<Histogram>>(&series)) {
        render_histogram(output.samples, name, label_text, **histogram);
      } else {
        output.samples += fmt::format("{}{{{}}} {}\n", name, label_text, read_series_value(series));
      }
      co_await yield_if_needed();
    }
  }
  co_return rendered;
}

Task<std::string> render_all_metrics() {
  const std::vector<RenderedMetrics> cores = co_await run_on_all_cores(render_core_metrics);
  std::map<std::string_view, std::vector<const RenderedFamily*>> families;
  size_t size_bound = 0;
  for (const RenderedMetrics& core : cores) {
    for (const auto& [name, family] : core) {
      families[name].push_back(&family);
      size_bound += family.header.size() + family.samples.size();
    }
    co_await yield_if_needed();
  }
  std::string text;
  text.reserve(size_bound);
  for (const auto& [name, parts] : families) {
    text += parts.front()->header;
    for (const RenderedFamily* part : parts) text += part->samples;
    co_await yield_if_needed();
  }
  co_return text;
}

}  // namespace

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

Task<std::string> collect_metrics() {
  return run_in_class(SchedulingClass::scan, render_all_metrics());
}

}  // namespace widecore
