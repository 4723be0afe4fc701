#include "runtime/metrics_export.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <deque>
#include <map>
#include <span>

#include "runtime/core/core.h"

namespace widecore {
namespace {

// Upper bounds of the exported buckets, in recorded units.
constexpr std::array<uint64_t, 22> kBucketBounds = {
    1,    2,    5,    10,   20,   50,     100,    150,    200,     500,       750,
    1000, 1500, 2000, 3000, 5000, 10'000, 20'000, 50'000, 100'000, 1'000'000, 10'000'000};
// Those of a table's histograms in MetricDetail::node, which is thereby small with many tables too.
constexpr std::array<uint64_t, 4> kTableBucketBounds = {1000, 2000, 10'000, 100'000};

struct FamilySamples {
  std::string help;
  std::string_view type;
  std::span<const uint64_t> bucket_bounds;
  // By label text. A histogram has the count at each bound, the total count and the sum.
  std::map<std::string, std::vector<double>> values;
};
using Samples = std::map<std::string, FamilySamples>;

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

std::string format_labels(const MetricLabels& labels, bool includes_core) {
  std::string text = includes_core ? fmt::format("core=\"{}\"", get_core_id()) : "";
  for (const auto& [label, value] : labels) {
    text += fmt::format("{}{}=\"{}\"", text.empty() ? "" : ",", label, escape_text(value, true));
  }
  return text;
}

std::vector<double> read_values(const MetricFamily::Series& series,
                                std::span<const uint64_t> bucket_bounds) {
  const auto* histogram = std::get_if<std::unique_ptr<Histogram>>(&series);
  if (histogram == nullptr) return {read_series_value(series)};
  std::vector<double> values;
  values.reserve(bucket_bounds.size() + 2);
  for (const uint64_t bound : bucket_bounds) values.push_back((*histogram)->count_at_most(bound));
  values.push_back((*histogram)->get_count());
  values.push_back((*histogram)->get_sum());
  return values;
}

Task<Samples> sample_core(MetricDetail detail) {
  Samples samples;
  for (const auto& [name, family] : get_current_core().metrics) {
    FamilySamples& output = samples[name] = {family.help, family.type, kBucketBounds};
    if (detail == MetricDetail::node && name.starts_with("widecore_table_")) {
      output.bucket_bounds = kTableBucketBounds;
    }
    const bool includes_core = detail == MetricDetail::cores || name.starts_with("widecore_core_");
    for (const auto& [labels, series] : family.series) {
      output.values[format_labels(labels, includes_core)] =
          read_values(series, output.bucket_bounds);
      co_await yield_if_needed();
    }
  }
  co_return samples;
}

// Also empties `samples`, whose destruction would otherwise be one long task.
Task<> merge_samples(Samples& samples, Samples& total) {
  for (auto& [name, family] : samples) {
    FamilySamples& merged =
        total.try_emplace(name, family.help, family.type, family.bucket_bounds).first->second;
    const bool takes_maximum =
        family.type == "gauge" && (name.ends_with("_ratio") || name.ends_with("_seconds"));
    while (!family.values.empty()) {
      const auto [entry, is_new, series] =
          merged.values.insert(family.values.extract(family.values.begin()));
      if (!is_new) {
        std::ranges::transform(entry->second, series.mapped(), entry->second.begin(),
                               [&](double left, double right) {
                                 return takes_maximum ? std::max(left, right) : left + right;
                               });
      }
      co_await yield_if_needed();
    }
  }
}

std::string render_series(std::string_view name, const FamilySamples& family,
                          const std::string& labels, std::span<const double> values) {
  const std::string braced_labels = labels.empty() ? "" : "{" + labels + "}";
  if (family.type != "histogram") return fmt::format("{}{} {}\n", name, braced_labels, values[0]);
  const double divisor = name.ends_with("_seconds") ? 1e6 : 1;
  const std::string prefix =
      fmt::format("{}_bucket{{{}{}le=", name, labels, labels.empty() ? "" : ",");
  const size_t bound_count = family.bucket_bounds.size();
  std::string text;
  for (size_t index = 0; index < bound_count; ++index) {
    text += fmt::format("{}\"{}\"}} {}\n", prefix, family.bucket_bounds[index] / divisor,
                        values[index]);
  }
  return text + fmt::format("{0}\"+Inf\"}} {3}\n{1}_sum{2} {4}\n{1}_count{2} {3}\n", prefix, name,
                            braced_labels, values[bound_count], values.back() / divisor);
}

Task<std::string> render_metrics(MetricDetail detail) {
  std::vector<Samples> cores = co_await run_on_all_cores([detail] { return sample_core(detail); });
  Samples total;
  for (Samples& samples : cores) co_await merge_samples(samples, total);
  // The result is allocated once, since its growth would copy megabytes in one task.
  std::deque<std::string> parts;
  size_t size = 0;
  for (auto& [name, family] : total) {
    size += parts
                .emplace_back(fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name,
                                          escape_text(family.help, false), family.type))
                .size();
    while (!family.values.empty()) {
      const auto series = family.values.extract(family.values.begin());
      size += parts.emplace_back(render_series(name, family, series.key(), series.mapped())).size();
      co_await yield_if_needed();
    }
  }
  std::string text;
  text.reserve(size);
  for (; !parts.empty(); parts.pop_front()) {
    text += parts.front();
    co_await yield_if_needed();
  }
  co_return text;
}

}  // namespace

Task<std::string> collect_metrics(MetricDetail detail) {
  return run_in_class(SchedulingClass::scan, render_metrics(detail));
}

}  // namespace widecore
