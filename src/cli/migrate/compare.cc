#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <set>

#include "cli/migrate/column_masks.h"
#include "cli/migrate/key_normalization.h"

namespace widecore::migrate {
namespace {

// A row that differs is read again, because a dual write may have reached only one side. The delay
// doubles each time.
constexpr int kRecheckCount = 6;
constexpr Duration kFirstRecheckDelay = 50ms;
constexpr size_t kMaxConcurrentRecheckCount = 128;
// The memory for this many keys is traded against another scan of the whole source.
constexpr size_t kMaxUnresolvedRowCount = 1'000'000;

using RowKey = std::pair<Token, std::vector<std::string>>;

int64_t find_max_timestamp(const Row& row) {
  int64_t timestamp = INT64_MIN;
  for (const TimedValue& value : row.values) timestamp = std::max(timestamp, value.timestamp);
  return timestamp;
}

// Only a whole list has more than one timestamp and TTL.
size_t get_element_count(const TimedValue& value) {
  return std::max<size_t>(1, value.element_times.size());
}

ElementTime get_element_time(const TimedValue& value, size_t index) {
  return value.element_times.empty() ? ElementTime{value.timestamp, value.ttl}
                                     : value.element_times.at(index);
}

class TableComparator {
 public:
  explicit TableComparator(Migration migration) : migration_(migration) {}

  // Both sides return their rows in the same order, so only unmatched rows of the pages are kept.
  Task<Result<>> compare_range(ScanCursor cursor, Token& completed_token) {
    std::array cursors = {cursor, cursor};
    std::array<std::map<RowKey, Row>, 2> unmatched_rows;
    while (!cursors[0].is_at_end() || !cursors[1].is_at_end()) {
      const size_t side = std::pair(cursors[0].after_token, unmatched_rows[0].size()) <=
                                  std::pair(cursors[1].after_token, unmatched_rows[1].size())
                              ? 0
                              : 1;
      TableReader& reader = side == 0 ? migration_.source : migration_.target;
      CO_ASSIGN_OR_RETURN(std::vector<Row> rows, co_await reader.read_page(cursors[side]));
      std::vector<RowKey> suspects;
      for (Row& row : rows) {
        RowKey key(row.token, row.key);
        if (row.null_key_index) {
          CO_RETURN_IF_ERROR(report_difference(key, reader.format_key(row), kNullKeyDefect));
        } else if (const auto match = unmatched_rows[1 - side].extract(key); match.empty()) {
          unmatched_rows[side].emplace(std::move(key), std::move(row));
        } else if (find_difference(row, match.mapped())) {
          suspects.push_back(std::move(key));
        }
      }
      for (size_t index = 0; index < 2; ++index) {
        auto& candidates = unmatched_rows[index];
        while (!candidates.empty() &&
               candidates.begin()->first.first <= cursors[1 - index].after_token) {
          suspects.push_back(std::move(candidates.extract(candidates.begin()).key()));
        }
      }
      CO_RETURN_IF_ERROR(co_await recheck_rows(suspects, /*follows_rescan=*/false));
      CO_RETURN_IF_ERROR(co_await resolve_rows(has_ambiguous_token() ? kMaxUnresolvedRowCount : 1));
      // A resumed comparison finds the differences again.
      const auto difference = different_rows_.lower_bound({completed_token + 1, {}});
      completed_token = std::min(cursors[0].after_token, cursors[1].after_token);
      if (difference != different_rows_.end()) {
        completed_token = std::min(completed_token, difference->first - 1);
      }
      CO_RETURN_IF_ERROR(co_await migration_.traversal.record_rows(side == 0 ? rows.size() : 0));
    }
    co_return {};
  }

  // Searches the source for other forms of the keys of `unresolved_rows_`, if there are at least
  // `min_row_count`. The traversal compares a row with such a key itself, because the target
  // normalizes a bound key.
  Task<Result<>> resolve_rows(size_t min_row_count) {
    if (unresolved_rows_.size() < retained_row_count_ + min_row_count) co_return {};
    const Semaphore::Permit permit = co_await rescan_mutex_.acquire();
    if (unresolved_rows_.size() < retained_row_count_ + min_row_count) co_return {};
    std::multimap<std::string, const RowKey*> candidates;
    std::set<Token> tokens;
    // Rows that are added during the scan need a later one.
    std::vector<RingTraversal::DeferredRows::iterator> entries;
    for (auto entry = unresolved_rows_.begin(); entry != unresolved_rows_.end(); ++entry) {
      const RowKey& key = entry->first;
      entries.push_back(entry);
      if (different_rows_.contains(key)) continue;
      candidates.emplace(encode_normalized_key(migration_, key.second), &key);
      tokens.insert(key.first);
    }
    const auto remove_candidates = [&](const Row& row) {
      auto [candidate, end] = candidates.equal_range(encode_normalized_key(migration_, row.key));
      while (candidate != end) {
        const bool is_same_form = candidate->second->second == row.key;
        candidate = is_same_form ? std::next(candidate) : candidates.erase(candidate);
      }
    };
    RingTraversal& traversal = migration_.traversal;
    const PageFunction read_page = std::bind_front(&TableReader::read_page, &migration_.source);
    if (has_ambiguous_token()) {
      fmt::print(stderr, "Scanning the source for other forms of {} keys\n", candidates.size());
      CO_RETURN_IF_ERROR(
          co_await traversal.scan_rows(read_page, {kMinToken, kMaxToken}, remove_candidates));
    } else {
      for (const Token token : tokens) {
        CO_RETURN_IF_ERROR(
            co_await traversal.scan_rows(read_page, {token - 1, token}, remove_candidates));
      }
    }
    std::vector<RowKey> suspects;
    suspects.reserve(candidates.size());
    for (const auto& [encoded_key, key] : candidates) suspects.push_back(*key);
    CO_RETURN_IF_ERROR(co_await recheck_rows(suspects, /*follows_rescan=*/true));
    // A resumed comparison must report the differences again.
    retained_row_count_ = 0;
    for (const auto entry : entries) {
      if (different_rows_.contains(entry->first)) {
        ++retained_row_count_;
      } else {
        unresolved_rows_.erase(entry);
      }
    }
    co_return {};
  }

  Result<> print_summary() const {
    fmt::print("Compared {} rows: {} differ, {} changed too often to be compared.\n",
               migration_.traversal.get_row_count(), different_rows_.size(), changing_row_count_);
    if (different_rows_.empty()) return {};
    return make_error(ErrorCode::conflict,
                      "the tables differ; copy again for missing or older values, and delete the "
                      "extra ones in the target (docs/internals/migration.md)");
  }

 private:
  // Whether the source may store the first `column_count` key columns in another form.
  bool is_key_ambiguous(size_t column_count) const {
    return !std::ranges::all_of(std::span(migration_.target.get_key_types()).first(column_count),
                                &CqlType::is_native);
  }

  bool has_ambiguous_token() const {
    return is_key_ambiguous(migration_.target_layout.partition_key_count);
  }

  // Normalization can change the order of the elements of a non-frozen set or map.
  Row normalize_values(Row row) const {
    for (TimedValue& value : row.values) {
      value.value = normalize_value(migration_.target.get_value_type(value.column_index),
                                    std::move(value.value));
    }
    std::ranges::sort(row.values, {}, [](const TimedValue& value) {
      return std::tie(value.column_index, value.value);
    });
    return row;
  }

  std::optional<std::string> find_difference(const Row& left, const Row& right) const {
    if (!find_exact_difference(left, right)) return std::nullopt;
    return find_exact_difference(normalize_values(left), normalize_values(right));
  }

  std::optional<std::string> find_exact_difference(const Row& left, const Row& right) const {
    const auto describe = [&](std::string_view property, size_t column_index) {
      return fmt::format("different {} of {}", property,
                         migration_.target_layout.data_columns[column_index].selector);
    };
    const size_t common_count = std::min(left.values.size(), right.values.size());
    for (size_t index = 0; index < common_count; ++index) {
      const TimedValue& first = left.values[index];
      const TimedValue& second = right.values[index];
      if (first.column_index != second.column_index || first.value != second.value) {
        return describe("value", std::min(first.column_index, second.column_index));
      }
      for (size_t element = 0; element < get_element_count(first); ++element) {
        const ElementTime first_time = get_element_time(first, element);
        const ElementTime second_time = get_element_time(second, element);
        if (first_time.timestamp != second_time.timestamp && !options_.ignores_timestamps) {
          return describe("timestamp", first.column_index);
        }
        const double expiry_distance = std::abs(first_time.ttl - second_time.ttl +
                                                to_seconds(left.read_time - right.read_time));
        if ((first_time.ttl == 0) != (second_time.ttl == 0) ||
            (first_time.ttl != 0 && expiry_distance > options_.ttl_tolerance_seconds)) {
          return describe("TTL", first.column_index);
        }
      }
    }
    if (left.values.size() == right.values.size()) return std::nullopt;
    const Row& longer = left.values.size() > common_count ? left : right;
    return describe("value", longer.values[common_count].column_index);
  }

  std::optional<std::string> find_difference(const std::optional<Row>& source,
                                             const std::optional<Row>& target) const {
    if (source && target) return find_difference(*source, *target);
    if (!source && !target) return std::nullopt;
    return source ? "missing in the target" : "only in the target";
  }

  // Returns the TTL of the value that expires last within the tolerance, or 0.
  int32_t find_imminent_expiry(const std::optional<Row>& row) const {
    int32_t ttl = 0;
    for (size_t index = 0; row && index < row->values.size(); ++index) {
      for (size_t element = 0; element < get_element_count(row->values[index]); ++element) {
        const int32_t value_ttl = get_element_time(row->values[index], element).ttl;
        if (std::cmp_less_equal(value_ttl, options_.ttl_tolerance_seconds))
          ttl = std::max(ttl, value_ttl);
      }
    }
    return ttl;
  }

  Task<Result<>> recheck_rows(std::span<const RowKey> keys, bool follows_rescan) {
    while (!keys.empty()) {
      std::vector<Task<Result<>>> tasks;
      for (; !keys.empty() && tasks.size() < kMaxConcurrentRecheckCount; keys = keys.subspan(1)) {
        tasks.push_back(recheck_row(keys.front(), follows_rescan));
      }
      CO_RETURN_IF_ERROR(co_await when_all_succeed(std::move(tasks)));
    }
    co_return {};
  }

  Task<Result<>> recheck_row(const RowKey& key, bool follows_rescan) {
    std::optional<Row> source;
    std::optional<std::string> difference;
    bool is_changing = false;
    for (int attempt = 0; attempt <= kRecheckCount; ++attempt) {
      const std::optional<Row> previous_source = std::move(source);
      CO_ASSIGN_OR_RETURN(source, co_await migration_.source.read_row(key.second));
      std::optional<Row> target;
      if (is_valid_key(migration_, key.second)) {
        CO_ASSIGN_OR_RETURN(target, co_await migration_.target.read_row(key.second));
      }
      difference = find_difference(source, target);
      if (!difference) co_return {};
      is_changing = attempt > 0 && find_difference(previous_source, source);
      if (!source && target && is_key_ambiguous(key.second.size())) {
        if (!follows_rescan) {
          unresolved_rows_.try_emplace(key, find_max_timestamp(*target));
          co_return {};
        }
        // A dual write may have followed the scan.
        is_changing |= find_max_timestamp(*target) > unresolved_rows_.at(key);
      }
      if (attempt == kRecheckCount) break;
      // A value may expire slightly earlier on one side.
      const int32_t ttl = std::max(find_imminent_expiry(source), find_imminent_expiry(target));
      co_await sleep_for(kFirstRecheckDelay * (1 << attempt) + ttl * 1s);
    }
    const std::string text =
        (source ? migration_.source : migration_.target).format_key(key.second);
    if (is_changing) {
      ++changing_row_count_;
      fmt::print("{}: not compared, because it keeps changing\n", text);
      co_return {};
    }
    co_return report_difference(key, text, *difference);
  }

  Result<> report_difference(const RowKey& key, std::string_view key_text,
                             std::string_view difference) {
    if (different_rows_.contains(key)) return {};
    if (different_rows_.size() >= options_.max_difference_count) {
      return make_error(ErrorCode::conflict,
                        "more than --max-differences={} rows differ; correct them or raise it",
                        options_.max_difference_count);
    }
    different_rows_.insert(key);
    fmt::print("{}: {}\n", key_text, difference);
    return {};
  }

  const Migration migration_;
  const MigrationOptions& options_ = migration_.options;
  std::set<RowKey> different_rows_;
  // The rows of the target whose ambiguous key the source lacks, with their greatest timestamps.
  RingTraversal::DeferredRows& unresolved_rows_ = migration_.traversal.get_deferred_rows();
  size_t retained_row_count_ = 0;  // Of `unresolved_rows_`, which are known to differ.
  Semaphore rescan_mutex_{1};
  uint64_t changing_row_count_ = 0;
};

}  // namespace

Task<Result<>> compare_tables(Migration migration) {
  CO_RETURN_IF_ERROR(co_await check_unmasked(migration.source_session, migration.options.source,
                                             migration.source_layout));
  CO_RETURN_IF_ERROR(co_await check_unmasked(migration.target_session, migration.options.target,
                                             migration.target_layout));
  TableComparator comparator(migration);
  CO_RETURN_IF_ERROR(co_await migration.traversal.process_ranges(
      std::bind_front(&TableComparator::compare_range, &comparator)));
  CO_RETURN_IF_ERROR(co_await comparator.resolve_rows(/*min_row_count=*/1));
  co_return comparator.print_summary();
}

}  // namespace widecore::migrate
