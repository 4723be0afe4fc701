#include <algorithm>

#include "cli/migrate/key_normalization.h"
#include "cli/migrate/table_writer.h"

namespace widecore::migrate {
namespace {

using Kind = DataColumn::Kind;

// CQL cannot read the timestamp of a row without values. Any later write exceeds this one.
constexpr int64_t kKeyOnlyTimestamp = 0;

// Reads the source through CQL, and adds the row markers that --row-markers asserts.
class CopySource {
 public:
  explicit CopySource(Migration migration) : migration_(migration) {}

  Task<Result<std::vector<Row>>> read_page(ScanCursor& cursor) {
    ScanCursor next_cursor = cursor;
    CO_ASSIGN_OR_RETURN(std::vector<Row> rows, co_await migration_.source.read_page(next_cursor));
    for (Row& row : rows) {
      if (const std::string_view defect = find_defect(row); !defect.empty()) {
        const std::string key = co_await migration_.source.format_key(row.key);
        co_return make_error(ErrorCode::invalid_argument, "row {} {}", key, defect);
      }
      if (options_.has_row_markers && row.key.size() == layout_.key_columns.size()) {
        row.marker = derive_row_marker(row);
      }
    }
    if (!migration_.is_target_widecore && layout_.find_list_column() != nullptr) {
      std::vector<Task<Result<>>> checks;
      checks.reserve(rows.size());
      for (Row& row : rows) checks.push_back(remove_copied_lists(row));
      CO_RETURN_IF_ERROR(co_await when_all_succeed(std::move(checks)));
    }
    cursor = std::move(next_cursor);
    co_return rows;
  }

 private:
  // Returns why `row` cannot be copied, or an empty string.
  std::string_view find_defect(const Row& row) const {
    if (std::ranges::any_of(row.values, &TimedValue::has_mixed_ttls)) {
      return "has a list whose elements have different TTLs, which an assignment cannot write; use "
             "`migrate import`, or assign the list again in the source";
    }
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

  // Cassandra duplicates a list that a retry or a resumed copy assigns again.
  Task<Result<>> remove_copied_lists(Row& row) {
    const auto is_list = [&](const TimedValue& value) {
      return layout_.data_columns[value.column_index].kind == Kind::list;
    };
    if (std::ranges::none_of(row.values, is_list)) co_return {};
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
  CopySource source(migration);
  CO_RETURN_IF_ERROR(
      co_await write_table(migration, std::bind_front(&CopySource::read_page, &source), [&] {
        return check_key_collisions(migration,
                                    std::bind_front(&TableReader::read_page, &migration.source));
      }));
  fmt::print("Copied {} rows to {}.\n", migration.traversal.get_row_count(),
             migration.target_layout.name);
  co_return {};
}

}  // namespace widecore::migrate
