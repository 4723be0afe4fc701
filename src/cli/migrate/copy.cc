#include <algorithm>
#include <deque>

#include "cli/migrate/migration.h"

namespace widecore::migrate {
namespace {

using client::IntegerValue;
using client::PreparedStatement;
using Kind = DataColumn::Kind;

constexpr size_t kMaxBatchWriteCount = 256;
constexpr size_t kMaxBatchBytes = 64_KiB;
// Older values are read again, since the target may purge a deletion that followed their read.
constexpr Duration kMaxPageAge = 60s;
// Any deletion covers it.
constexpr int64_t kKeyOnlyTimestamp = 0;

// Assumed row markers have negative timestamps, so they lose to that of a dual write or a key-only
// row. Among those of several copies, one without a TTL wins: the TTL may come from an UPDATE.
constexpr int64_t kPermanentMarkerTimestamp = -1;
constexpr int64_t kMarkerTimestampOffset = int64_t{1} << 62;

// A marker for a value that the target lacks replaces the expiring marker of an earlier copy. If
// the target has the value, it has received that write, so any earlier marker stays.
int64_t compute_expiring_marker_timestamp(int64_t value_timestamp, bool is_value_in_target) {
  const int64_t order = std::clamp<int64_t>(value_timestamp, 0, kMarkerTimestampOffset - 2);
  return (is_value_in_target ? -order - 1 : order) - kMarkerTimestampOffset;
}

bool has_same_version(const std::optional<Row>& row, const TimedValue& value) {
  return row && std::ranges::any_of(row->values, [&](const TimedValue& other) {
           return other.column_index == value.column_index && other.timestamp == value.timestamp;
         });
}

struct Write {
  const PreparedStatement* statement = nullptr;
  const Row* row = nullptr;
  const std::string* value = nullptr;  // Null for a row marker.
  int64_t timestamp = 0;
  int32_t ttl = 0;
  // If set, the write depends on whether the target has this value.
  const TimedValue* checked_value = nullptr;
};

class TableCopier {
 public:
  explicit TableCopier(Migration migration) : migration_(migration) {}

  Task<Result<>> prepare_statements() {
    client::Session& session = migration_.target_session;
    for (const DataColumn& column : layout_.data_columns) {
      if (column.kind == Kind::list && !options_.allows_lists) {
        co_return make_error(
            ErrorCode::invalid_argument,
            "column {} is a non-frozen list, whose element positions CQL cannot carry, so elements "
            "that are appended during the migration would be duplicated; use --allow-lists if the "
            "application only assigns or deletes whole lists until the copy is complete",
            column.selector);
      }
      const bool adds_elements = column.kind == Kind::set || column.kind == Kind::map;
      CO_ASSIGN_OR_RETURN(
          updates_.emplace_back(),
          co_await session.prepare_statement(fmt::format(
              "UPDATE {} USING TIMESTAMP ? AND TTL ? SET {} = {}? WHERE {}", layout_.name,
              column.selector, adds_elements ? column.selector + " + " : "",
              layout_.format_key_condition(column.is_static ? layout_.partition_key_count
                                                            : layout_.key_columns.size()))));
    }
    std::string markers = "?";
    for (size_t index = 1; index < layout_.key_columns.size(); ++index) markers += ", ?";
    CO_ASSIGN_OR_RETURN(
        marker_insert_,
        co_await session.prepare_statement(
            fmt::format("INSERT INTO {} ({}) VALUES ({}) USING TIMESTAMP ? AND TTL ?", layout_.name,
                        layout_.join_key_names(layout_.key_columns.size()), markers)));
    co_return {};
  }

  Task<Result<>> copy_range(ScanCursor cursor, Token& completed_token) {
    while (!cursor.is_at_end()) {
      CO_ASSIGN_OR_RETURN(const std::vector<Row> rows,
                          co_await migration_.source.read_page(cursor));
      std::vector<Write> writes;
      for (const Row& row : rows) {
        if (row.values.empty() && !options_.key_only_ttl) {
          const std::string key = co_await migration_.source.format_key(row.key);
          co_return make_error(ErrorCode::invalid_argument,
                               "row {} has only a primary key, whose TTL CQL cannot read; set it "
                               "with --key-only-ttl SECONDS, or 0 if such rows do not expire",
                               key);
        }
        plan_writes(row, writes);
      }
      CO_RETURN_IF_ERROR(co_await adapt_writes_to_target(writes));
      CO_RETURN_IF_ERROR(co_await execute_writes(writes));
      completed_token = cursor.after_token;
      CO_RETURN_IF_ERROR(co_await migration_.traversal.record_rows(rows.size()));
    }
    co_return {};
  }

  void print_summary() const {
    fmt::print("Copied {} rows to {}.\n", migration_.traversal.get_row_count(), layout_.name);
    if (key_only_row_count_ != 0) {
      fmt::print("{} rows had only a primary key, and got timestamp {} and --key-only-ttl.\n",
                 key_only_row_count_, kKeyOnlyTimestamp);
    }
    if (approximate_list_count_ != 0) {
      fmt::print("{} lists had elements of different timestamps or TTLs, and got the greatest.\n",
                 approximate_list_count_);
    }
  }

 private:
  void plan_writes(const Row& row, std::vector<Write>& writes) {
    for (const TimedValue& value : row.values) {
      const bool is_list = layout_.data_columns[value.column_index].kind == Kind::list;
      writes.push_back({&updates_[value.column_index], &row, &value.value, value.timestamp,
                        value.ttl, is_list ? &value : nullptr});
      approximate_list_count_ += value.is_approximate ? 1 : 0;
    }
    if (row.values.empty()) {
      ++key_only_row_count_;
      writes.push_back({&marker_insert_, &row, nullptr, kKeyOnlyTimestamp, *options_.key_only_ttl});
    } else if (row.key.size() == layout_.key_columns.size() && !options_.omits_row_markers) {
      // CQL cannot read the marker. The oldest value is the likeliest to come from the INSERT.
      const TimedValue& oldest = *std::ranges::min_element(row.values, {}, [&](const auto& value) {
        const bool has_replaced_timestamp =
            options_.collection_timestamp &&
            layout_.data_columns[value.column_index].kind != Kind::atomic;
        return std::pair(has_replaced_timestamp, value.timestamp);
      });
      writes.push_back({&marker_insert_, &row, nullptr, kPermanentMarkerTimestamp, oldest.ttl,
                        oldest.ttl != 0 ? &oldest : nullptr});
    }
  }

  // Sets the timestamps of expiring row markers, and omits the lists that the target has. A list
  // keeps its timestamp when an element expires. Assigning it again with that timestamp would add
  // its elements to those of the earlier copy.
  Task<Result<>> adapt_writes_to_target(std::vector<Write>& writes) {
    const auto check_write = [this](Write& write) -> Task<Result<>> {
      const Semaphore::Permit permit = co_await write_permits_.acquire();
      CO_ASSIGN_OR_RETURN(const std::optional<Row> row,
                          co_await migration_.target.read_row(write.row->key));
      const bool is_in_target = has_same_version(row, *write.checked_value);
      if (write.statement == &marker_insert_) {
        write.timestamp =
            compute_expiring_marker_timestamp(write.checked_value->timestamp, is_in_target);
      } else if (is_in_target) {
        write.statement = nullptr;
      }
      co_return {};
    };
    std::vector<Task<Result<>>> checks;
    for (Write& write : writes) {
      if (write.checked_value != nullptr) checks.push_back(check_write(write));
    }
    CO_RETURN_IF_ERROR(co_await when_all_succeed(std::move(checks)));
    std::erase_if(writes, [](const Write& write) { return write.statement == nullptr; });
    co_return {};
  }

  // Each batch has one partition.
  Task<Result<>> execute_writes(std::span<const Write> writes) {
    std::vector<Task<Result<>>> batches;
    while (!writes.empty()) {
      size_t count = 0;
      for (size_t bytes = 0;
           count < std::min(writes.size(), kMaxBatchWriteCount) && bytes < kMaxBatchBytes &&
           writes[count].row->token == writes[0].row->token;
           ++count) {
        if (writes[count].value != nullptr) bytes += writes[count].value->size();
        for (const std::string& component : writes[count].row->key) bytes += component.size();
      }
      batches.push_back(execute_batch(writes.first(count)));
      writes = writes.subspan(count);
    }
    return when_all_succeed(std::move(batches));
  }

  Task<Result<>> execute_batch(std::span<const Write> writes) {
    const Semaphore::Permit permit = co_await write_permits_.acquire();
    const Duration age = get_monotonic_time() - writes[0].row->read_time;
    if (age > kMaxPageAge) {
      co_return make_error(ErrorCode::timeout,
                           "a page was not written within {} s; lower --page-size",
                           kMaxPageAge / 1s);
    }
    std::deque<IntegerValue<int64_t>> timestamps;
    std::deque<IntegerValue<int32_t>> ttls;
    std::vector<client::BoundStatement> statements;
    for (const Write& write : writes) {
      const int32_t ttl = write.ttl == 0 ? 0 : std::max<int32_t>(1, write.ttl - age / 1s);
      protocol::ValueList values = {timestamps.emplace_back(write.timestamp),
                                    ttls.emplace_back(ttl)};
      if (write.value != nullptr) values.emplace_back(*write.value);
      const protocol::ValueList key = bind_key(write.row->key);
      values.insert(write.value != nullptr ? values.end() : values.begin(), key.begin(), key.end());
      statements.push_back({write.statement, std::move(values)});
    }
    const Result<client::ResultSet> result = co_await migration_.target_session.execute_batch(
        statements, {.consistency = options_.target.consistency, .is_idempotent = true});
    if (result) co_return {};
    co_return make_error(result.error().code, "cannot write the partition of token {}: {}",
                         writes[0].row->token, result.error().message);
  }

  const Migration migration_;
  const MigrationOptions& options_ = migration_.options;
  const TableLayout& layout_ = migration_.target_layout;
  Semaphore write_permits_{options_.max_concurrent_writes};
  std::vector<PreparedStatement> updates_;  // By data column.
  PreparedStatement marker_insert_;
  uint64_t key_only_row_count_ = 0;
  uint64_t approximate_list_count_ = 0;
};

}  // namespace

Task<Result<>> copy_table(Migration migration) {
  TableCopier copier(migration);
  CO_RETURN_IF_ERROR(co_await copier.prepare_statements());
  CO_RETURN_IF_ERROR(co_await migration.traversal.process_ranges(
      std::bind_front(&TableCopier::copy_range, &copier)));
  copier.print_summary();
  co_return {};
}

}  // namespace widecore::migrate
