#include "cli/migrate/table_writer.h"

#include <algorithm>
#include <deque>
#include <map>

namespace widecore::migrate {
namespace {

using client::IntegerValue;
using client::PreparedStatement;
using client::Value;
using Kind = DataColumn::Kind;

constexpr size_t kMaxBatchWriteCount = 256;
// Bounds the size of the prepared INSERT.
constexpr size_t kMaxInsertValueCount = 256;
// Older values are read again, since the target may purge a deletion that followed their read.
constexpr Duration kMaxPageAge = 60s;
// After this time, a write with the TTL 1 has expired on nodes whose clocks differ by a second.
constexpr Duration kMinTtlExpiryDelay = 2s;

// The bound values are `leading_values`, the timestamp, any TTL, and `trailing_values`.
struct Write {
  const PreparedStatement* statement = nullptr;
  const Row* row = nullptr;
  protocol::ValueList leading_values;
  int64_t timestamp = 0;
  std::optional<int32_t> ttl;
  protocol::ValueList trailing_values;
};

size_t estimate_request_bytes(const Write& write) {
  // For the statement's id, the timestamp and the TTL.
  size_t byte_count = 48;
  for (const auto* values : {&write.leading_values, &write.trailing_values}) {
    for (const Value value : *values) byte_count += sizeof(int32_t) + value.get_bytes().size();
  }
  return byte_count;
}

std::string format_element_selector(const DataColumn& column) {
  return column.selector + (column.kind == Kind::list ? "[scylla_timeuuid_list_index(?)]" : "[?]");
}

class TableWriter {
 public:
  TableWriter(Migration migration, const TargetLimits& limits, PageFunction read_page)
      : migration_(migration), limits_(limits), read_page_(std::move(read_page)) {
    std::string names = layout_.join_key_names(insert_value_count_);
    for (const DataColumn& column : layout_.data_columns) {
      insert_indexes_.emplace_back();
      if (column.kind != Kind::atomic || column.is_static ||
          insert_value_count_ >= kMaxInsertValueCount) {
        continue;
      }
      insert_indexes_.back() = insert_value_count_++;
      names += ", " + column.selector;
    }
    std::string markers = "?";
    for (size_t index = 1; index < insert_value_count_; ++index) markers += ", ?";
    insert_ =
        get_statement(fmt::format("INSERT INTO {} ({}) VALUES ({}) USING TIMESTAMP ? AND TTL ?",
                                  layout_.name, names, markers));
  }

  Task<Result<>> write_range(ScanCursor cursor, Token& completed_token) {
    const RingTraversal::SentWrites earlier_writes = migration_.traversal.get_sent_writes(cursor);
    while (!cursor.is_at_end()) {
      CO_ASSIGN_OR_RETURN(std::vector<Row> rows, co_await read_page_(cursor));
      if (!is_idempotent_) {
        CO_RETURN_IF_ERROR(co_await separate_list_attempts(cursor, earlier_writes, rows));
      }
      std::vector<Write> writes;
      for (Row& row : rows) {
        CO_RETURN_IF_ERROR(validate_row(row));
        plan_updates(row, writes);
        plan_deletions(row, writes);
      }
      CO_RETURN_IF_ERROR(co_await prepare_new_statements());
      CO_RETURN_IF_ERROR(co_await execute_writes(writes));
      completed_token = cursor.after_token;
      CO_RETURN_IF_ERROR(co_await migration_.traversal.record_rows(rows.size()));
    }
    co_return {};
  }

  // CQL cannot write what has already expired, so that got the TTL 1.
  Task<> wait_for_expiry() const {
    const MonotonicTime now = get_monotonic_time();
    if (now < expiry_time_) co_await sleep_for(expiry_time_ - now);
  }

  void print_summary() const {
    if (lowered_list_count_ == 0) return;
    fmt::print("{} lists were repeated after an unknown outcome, with slightly lower timestamps.\n",
               lowered_list_count_);
  }

 private:
  Result<> validate_row(Row& row) const {
    const std::string defect = remove_unwritable_data(migration_, limits_, row);
    if (defect.empty()) return {};
    const std::string key = migration_.source.format_key(row);
    if (!options_.skips_unwritable_data) {
      return make_error(ErrorCode::invalid_argument, "row {} {}", key, defect);
    }
    fmt::print("Skipped data: row {} {}\n", key, defect);
    return {};
  }

  // Cassandra concatenates two assignments of a list with one timestamp, and one with an unknown
  // outcome can apply at any later time. So each attempt lowers the timestamps of the lists that
  // an earlier one may have sent. The tombstone of the highest assignment then covers the others.
  Task<Result<>> separate_list_attempts(const ScanCursor& cursor,
                                        RingTraversal::SentWrites earlier_writes,
                                        std::span<Row> rows) {
    std::optional<Token> max_token;
    for (Row& row : rows) {
      for (TimedValue& value : row.values) {
        if (layout_.data_columns[value.column_index].kind != Kind::list) continue;
        max_token = std::max(row.token, earlier_writes.max_token);
        if (row.token > earlier_writes.max_token) continue;
        value.timestamp -= earlier_writes.attempt_count;
        ++lowered_list_count_;
      }
    }
    if (!max_token) co_return {};
    co_return co_await migration_.traversal.save_sent_writes(
        cursor, {*max_token, earlier_writes.attempt_count + 1});
  }

  // The result is usable after prepare_new_statements().
  const PreparedStatement* get_statement(std::string text) {
    const auto [entry, is_new] = statements_.try_emplace(std::move(text));
    if (is_new) unprepared_statements_.push_back(entry);
    return &entry->second;
  }

  Task<Result<>> prepare_new_statements() {
    const Semaphore::Permit permit = co_await prepare_mutex_.acquire();
    for (; !unprepared_statements_.empty(); unprepared_statements_.pop_front()) {
      const auto entry = unprepared_statements_.front();
      CO_ASSIGN_OR_RETURN(entry->second,
                          co_await migration_.target_session.prepare_statement(entry->first));
    }
    co_return {};
  }

  const PreparedStatement* get_update(const DataColumn& column, std::string_view assignment) {
    return get_statement(fmt::format(
        "UPDATE {} USING TIMESTAMP ? AND TTL ? SET {} WHERE {}", layout_.name, assignment,
        layout_.format_key_condition(column.is_static ? layout_.partition_key_count
                                                      : layout_.key_columns.size())));
  }

  const PreparedStatement* get_value_update(size_t column_index) {
    const PreparedStatement*& update = updates_[column_index];
    if (update != nullptr) return update;
    const DataColumn& column = layout_.data_columns[column_index];
    const bool adds_elements = column.kind == Kind::set || column.kind == Kind::map;
    update = get_update(column, fmt::format("{} = {}?", column.selector,
                                            adds_elements ? column.selector + " + " : ""));
    return update;
  }

  // The INSERT of a row marker also has the atomic values that share its timestamp and TTL.
  void plan_updates(const Row& row, std::vector<Write>& writes) {
    const protocol::ValueList key = bind_key(row.key);
    const size_t insert_index = writes.size();
    if (row.marker) {
      writes.push_back({insert_, &row, key, row.marker->timestamp, row.marker->ttl});
      writes.back().leading_values.resize(insert_value_count_, Value::make_unset());
    }
    size_t insert_bytes = 0;
    for (const TimedValue& value : row.values) {
      const std::optional<size_t> value_index = insert_indexes_[value.column_index];
      if (value_index && row.marker && value.timestamp == row.marker->timestamp &&
          value.ttl == row.marker->ttl && insert_bytes + value.value.size() <= kMaxBatchBytes / 2) {
        insert_bytes += value.value.size();
        writes[insert_index].leading_values[*value_index] = Value(value.value);
        continue;
      }
      Write update{get_value_update(value.column_index), &row, {}, value.timestamp, value.ttl};
      if (value.list_position) {
        const DataColumn& column = layout_.data_columns[value.column_index];
        update.statement = get_update(column, format_element_selector(column) + " = ?");
        update.trailing_values.emplace_back(*value.list_position);
      }
      update.trailing_values.emplace_back(value.value);
      update.trailing_values.insert(update.trailing_values.end(), key.begin(), key.end());
      writes.push_back(std::move(update));
    }
  }

  const PreparedStatement* get_delete(const Row& row, std::string_view selector,
                                      std::string_view bounds = "") {
    return get_statement(fmt::format("DELETE {} FROM {} USING TIMESTAMP ? WHERE {}{}", selector,
                                     layout_.name, layout_.format_key_condition(row.key.size()),
                                     bounds));
  }

  void plan_deletions(const Row& row, std::vector<Write>& writes) {
    for (const CellDeletion& deletion : row.cell_deletions) {
      const DataColumn& column = layout_.data_columns[deletion.column_index];
      const std::string selector = deletion.is_whole_column ? column.name
                                   : deletion.element_key   ? format_element_selector(column)
                                                            : column.selector;
      writes.push_back(
          {get_delete(row, selector), &row, {}, deletion.timestamp, {}, bind_key(row.key)});
      if (deletion.element_key) writes.back().leading_values.emplace_back(*deletion.element_key);
    }
    if (!row.deletion) return;
    Write write{nullptr, &row, {}, row.deletion->timestamp, {}, bind_key(row.key)};
    std::string bounds;
    for (const bool is_start : {true, false}) {
      const auto& bound = is_start ? row.deletion->start : row.deletion->end;
      if (!bound) continue;
      const KeyColumn& column = layout_.key_columns[row.key.size()];
      bounds +=
          fmt::format(" AND {} {}{} ?", column.name, is_start != column.is_descending ? ">" : "<",
                      bound->is_inclusive ? "=" : "");
      write.trailing_values.emplace_back(bound->value);
    }
    write.statement = get_delete(row, "", bounds);
    writes.push_back(std::move(write));
  }

  // Each batch has one partition.
  Task<Result<>> execute_writes(std::span<const Write> writes) {
    std::vector<Task<Result<>>> batches;
    while (!writes.empty()) {
      size_t count = 1;
      for (size_t bytes = estimate_request_bytes(writes[0]);
           count < std::min(writes.size(), kMaxBatchWriteCount) &&
           writes[count].row->token == writes[0].row->token;
           ++count) {
        bytes += estimate_request_bytes(writes[count]);
        if (bytes > kMaxBatchBytes) break;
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
    std::vector<IntegerValue<int64_t>> timestamps;
    std::vector<IntegerValue<int32_t>> ttls;
    // The statements point into these.
    timestamps.reserve(writes.size());
    ttls.reserve(writes.size());
    std::vector<client::BoundStatement> statements;
    bool has_expired_write = false;
    for (const Write& write : writes) {
      protocol::ValueList values = write.leading_values;
      values.push_back(timestamps.emplace_back(write.timestamp));
      if (write.ttl) {
        const int64_t remaining_ttl = *write.ttl == 0 ? 0 : *write.ttl - age / 1s;
        const bool has_expired = *write.ttl != 0 && remaining_ttl <= 0;
        has_expired_write |= has_expired;
        values.push_back(ttls.emplace_back(has_expired ? 1 : remaining_ttl));
      }
      values.insert(values.end(), write.trailing_values.begin(), write.trailing_values.end());
      statements.push_back({write.statement, std::move(values)});
    }
    const Result<client::ResultSet> result = co_await migration_.target_session.execute_batch(
        statements, {.consistency = options_.target.consistency, .is_idempotent = is_idempotent_});
    if (has_expired_write) expiry_time_ = get_monotonic_time() + kMinTtlExpiryDelay;
    if (result) co_return {};
    co_return make_error(result.error().code, "cannot write the batch that starts at row {}: {}",
                         migration_.source.format_key(*writes[0].row), result.error().message);
  }

  const Migration migration_;
  const TargetLimits& limits_;
  const PageFunction read_page_;
  const MigrationOptions& options_ = migration_.options;
  const TableLayout& layout_ = migration_.target_layout;
  // Cassandra duplicates a list that is assigned twice with one timestamp.
  const bool is_idempotent_ =
      migration_.is_target_widecore || layout_.find_list_column() == nullptr;
  Semaphore write_permits_{options_.max_concurrent_writes};
  Semaphore prepare_mutex_{1};
  std::map<std::string, PreparedStatement> statements_;  // By text.
  std::deque<decltype(statements_)::iterator> unprepared_statements_;
  std::vector<const PreparedStatement*> updates_{layout_.data_columns.size()};  // By data column.
  const PreparedStatement* insert_ = nullptr;
  size_t insert_value_count_ = layout_.key_columns.size();
  std::vector<std::optional<size_t>> insert_indexes_;  // The bind marker of each data column.
  MonotonicTime expiry_time_;
  uint64_t lowered_list_count_ = 0;
};

}  // namespace

Task<Result<>> write_table(Migration migration, const TargetLimits& limits, PageFunction read_page,
                           RingTraversal::CheckFunction check_source) {
  TableWriter writer(migration, limits, std::move(read_page));
  CO_RETURN_IF_ERROR(co_await migration.traversal.process_ranges(
      std::bind_front(&TableWriter::write_range, &writer), std::move(check_source)));
  co_await writer.wait_for_expiry();
  writer.print_summary();
  co_return {};
}

}  // namespace widecore::migrate
