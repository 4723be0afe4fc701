#include <algorithm>

#include "cli/migrate/column_masks.h"
#include "cli/migrate/key_normalization.h"
#include "cli/migrate/purge_hold.h"
#include "cli/migrate/table_writer.h"

namespace widecore::migrate {
namespace {

using Kind = DataColumn::Kind;

// CQL cannot read the timestamp of a row without values. Any later write exceeds this one.
constexpr int64_t kKeyOnlyTimestamp = 0;
// With a lower gc_grace_seconds, what a copy writes could raise the target's floor before its end.
constexpr int32_t kMinGraceSecondsWithoutHold = 864'000;

// Reads the source through CQL, and adds the row markers that --row-markers asserts.
class CopySource {
 public:
  explicit CopySource(Migration migration) : migration_(migration) {}

  Task<Result<std::vector<Row>>> read_page(ScanCursor& cursor) {
    ScanCursor next_cursor = cursor;
    CO_ASSIGN_OR_RETURN(std::vector<Row> rows, co_await migration_.source.read_page(next_cursor));
    for (Row& row : rows) {
      row.defect = find_defect(row);
      if (options_.has_row_markers && row.key.size() == layout_.key_columns.size()) {
        row.marker = derive_row_marker(row);
      }
    }
    CO_RETURN_IF_ERROR(co_await hold_purging_if_needed(rows));
    co_await fetch_limits_if_needed(rows);
    cursor = std::move(next_cursor);
    co_return rows;
  }

  // Like read_page(), without the lists that the target already has.
  Task<Result<std::vector<Row>>> read_missing_data(ScanCursor& cursor) {
    ScanCursor next_cursor = cursor;
    CO_ASSIGN_OR_RETURN(std::vector<Row> rows, co_await read_page(next_cursor));
    if (!migration_.is_target_widecore && layout_.find_list_column() != nullptr) {
      std::vector<Task<Result<>>> checks;
      checks.reserve(rows.size());
      for (Row& row : rows) checks.push_back(remove_copied_lists(row));
      CO_RETURN_IF_ERROR(co_await when_all_succeed(std::move(checks)));
    }
    cursor = std::move(next_cursor);
    co_return rows;
  }

  const TargetLimits& get_target_limits() const { return hold_.get_limits(); }

 private:
  bool is_list(const TimedValue& value) const {
    return layout_.data_columns[value.column_index].kind == Kind::list;
  }

  // The tombstone of a list's assignment, and a value that expires, have the source's timestamps.
  // Purging either would raise the floor above rows that are not copied yet.
  Task<Result<>> hold_purging_if_needed(std::span<const Row> rows) {
    if (!migration_.is_target_widecore || layout_.gc_grace_seconds >= kMinGraceSecondsWithoutHold) {
      co_return {};
    }
    const auto has_purgeable_data = [&](const Row& row) {
      return std::ranges::any_of(
          row.values, [&](const TimedValue& value) { return value.ttl != 0 || is_list(value); });
    };
    if (!hold_.has_started() && std::ranges::none_of(rows, has_purgeable_data)) co_return {};
    Result<> result = co_await hold_.renew_if_due();
    if (!result && !hold_.has_started()) {
      result.error().code = ErrorCode::invalid_configuration;  // It is not retried.
      result.error().message +=
          fmt::format("; or set gc_grace_seconds = {} in the target until the copy is complete",
                      kMinGraceSecondsWithoutHold);
    }
    co_return result;
  }

  // The target reports its size limit with a hold. If that is refused, the write will tell.
  Task<> fetch_limits_if_needed(std::span<const Row> rows) {
    const auto has_large_value = [](const Row& row) {
      return std::ranges::any_of(
          row.values, [](const TimedValue& value) { return value.value.size() > kMaxBatchBytes; });
    };
    if (!migration_.is_target_widecore || is_hold_refused_ || hold_.has_started() ||
        std::ranges::none_of(rows, has_large_value)) {
      co_return;
    }
    const Result<> result = co_await hold_.renew_if_due();
    is_hold_refused_ = !result;
  }

  // Returns why `row` cannot be copied, or an empty string.
  std::string_view find_defect(const Row& row) const {
    if (!row.values.empty()) return "";
    if (!options_.has_row_markers) {
      return "has only a primary key, so it has a row marker, contrary to --row-markers=none";
    }
    if (migration_.source_layout.default_ttl_seconds != 0) {
      return "has only a primary key, whose TTL CQL cannot read, and the table has a "
             "default_time_to_live; use `migrate import`, or set that option of the source to 0 if "
             "such rows never expire";
    }
    return "";
  }

  RowMarker derive_row_marker(const Row& row) const {
    if (row.values.empty()) return {kKeyOnlyTimestamp};
    const TimedValue& oldest = *std::ranges::min_element(row.values, {}, [&](const auto& value) {
      const bool has_replaced_timestamp =
          options_.collection_timestamp &&
          layout_.data_columns[value.column_index].kind != Kind::atomic;
      return std::pair(has_replaced_timestamp, value.timestamp);
    });
    return {oldest.timestamp, oldest.ttl};
  }

  // Cassandra duplicates a list that a second copy assigns again.
  Task<Result<>> remove_copied_lists(Row& row) {
    if (row.null_key_index ||
        std::ranges::none_of(row.values, std::bind_front(&CopySource::is_list, this))) {
      co_return {};
    }
    const Semaphore::Permit permit = co_await read_permits_.acquire();
    CO_ASSIGN_OR_RETURN(const std::optional<Row> copy,
                        co_await migration_.target.read_row(row.key));
    if (!copy) co_return {};
    for (const TimedValue& copied : copy->values) {
      std::erase_if(row.values, [&](const TimedValue& value) {
        return is_list(value) && value.column_index == copied.column_index &&
               value.timestamp == copied.timestamp;
      });
    }
    co_return {};
  }

  const Migration migration_;
  const MigrationOptions& options_ = migration_.options;
  const TableLayout& layout_ = migration_.target_layout;
  Semaphore read_permits_{options_.max_concurrent_writes};
  PurgeHold hold_{migration_, /*snapshot_seconds=*/std::nullopt};
  bool is_hold_refused_ = false;
};

// An application that binds such a key in another order would miss the copied row.
Result<> check_target_normalizes_keys(const Migration& migration) {
  const std::optional<std::string> column = find_order_dependent_key(migration);
  if (!column || migration.is_target_widecore) return {};
  return make_error(ErrorCode::invalid_argument,
                    "the keys in column {} have a set or map inside a tuple or user type, and the "
                    "target is not widecore: it treats each order of the elements as another key, "
                    "so later writes could duplicate rows or elements",
                    *column);
}

}  // namespace

Task<Result<>> copy_table(Migration migration) {
  CO_RETURN_IF_ERROR(check_target_normalizes_keys(migration));
  const auto check_masks = [&] {
    return check_unmasked(migration.source_session, migration.options.source,
                          migration.source_layout);
  };
  CO_RETURN_IF_ERROR(co_await check_masks());
  CopySource source(migration);
  const TargetLimits& limits = source.get_target_limits();
  const auto check_source = [&]() -> Task<Result<>> {
    const PageFunction read_page = std::bind_front(&CopySource::read_page, &source);
    CO_RETURN_IF_ERROR(co_await check_rows(migration, limits, read_page, /*is_rate_limited=*/true));
    co_return co_await check_key_collisions(migration, read_page);
  };
  CO_RETURN_IF_ERROR(co_await write_table(
      migration, limits, std::bind_front(&CopySource::read_missing_data, &source), check_source));
  // A mask may have been added, or the permission revoked, during the copy.
  CO_RETURN_IF_ERROR(co_await check_masks());
  fmt::print("Copied {} rows to {}.\n", migration.traversal.get_row_count(),
             migration.target_layout.name);
  co_return {};
}

}  // namespace widecore::migrate
