#include "simulation/framework/insert_history.h"

#include <algorithm>

namespace widecore::simulation {

std::string InsertHistory::Operation::format_operation() const {
  constexpr std::string_view kNames[] = {"no outcome", "acknowledged", "rejected", "committed"};
  return fmt::format(
      "[{}; started at {:.6f}; {}{}]", description, to_seconds(start_time),
      kNames[std::to_underlying(outcome)],
      outcome == Outcome::unknown ? "" : fmt::format(" at {:.6f}", to_seconds(end_time)));
}

size_t InsertHistory::start_write(const std::vector<InsertedRow>& rows, bool is_atomic,
                                  Duration time, std::string description) {
  for (const InsertedRow& row : rows) rows_.push_back({row, writes_.size()});
  writes_.push_back({{std::move(description), time}, is_atomic});
  return writes_.size() - 1;
}

Result<> InsertHistory::finish_write(size_t write, Outcome outcome, Duration time,
                                     std::string_view reply) {
  WriteRecord& record = writes_[write];
  record.outcome = outcome;
  record.end_time = time;
  if (!reply.empty()) record.description += fmt::format("; reply: {}", reply);
  if (outcome != Outcome::rejected || !record.was_observed) return {};
  return make_error(ErrorCode::internal, "a rejected write was read: {}",
                    record.format_operation());
}

size_t InsertHistory::start_erasure(size_t table, std::optional<int> column, Duration time,
                                    std::string description) {
  erasures_.push_back({{std::move(description), time}, table, column});
  return erasures_.size() - 1;
}

size_t InsertHistory::start_expiry(size_t table, Duration time) {
  erasures_.push_back({{"a default TTL", time}, table, std::nullopt, /*is_expiry=*/true});
  return erasures_.size() - 1;
}

void InsertHistory::finish_erasure(size_t erasure, Outcome outcome, Duration time) {
  erasures_[erasure].outcome = outcome;
  erasures_[erasure].end_time = time;
}

bool InsertHistory::is_affected(RowId id, bool is_cell, const Erasure& erasure) const {
  return erasure.table == get_row(id).table && erasure.outcome != Outcome::rejected &&
         !erasure.is_expiry &&
         (!erasure.column || (is_cell && erasure.column == get_row(id).column));
}

bool InsertHistory::may_expire(RowId id) const {
  const WriteRecord& write = writes_[rows_[id].write];
  return std::ranges::any_of(erasures_, [&](const Erasure& period) {
    return period.is_expiry && period.table == get_row(id).table &&
           !write.is_acknowledged_by(period.start_time) &&
           !period.is_acknowledged_by(write.start_time);
  });
}

bool InsertHistory::may_be_erased(RowId id, bool is_cell, Duration time) const {
  if (may_expire(id)) return true;
  return std::ranges::any_of(erasures_, [&](const Erasure& erasure) {
    return is_affected(id, is_cell, erasure) && erasure.start_time < time &&
           !erasure.is_acknowledged_by(writes_[rows_[id].write].start_time);
  });
}

Result<> InsertHistory::check_returned(const RowRead& read, RowId id, bool is_cell) const {
  const WriteRecord& write = writes_[rows_[id].write];
  if (write.outcome == Outcome::rejected) return report_violation(read, id, "is returned");
  for (const Erasure& erasure : erasures_) {
    if (is_affected(id, is_cell, erasure) && write.is_acknowledged_by(erasure.start_time) &&
        erasure.is_acknowledged_by(read.start_time)) {
      return report_violation(read, id, "is returned after " + erasure.format_operation());
    }
  }
  return {};
}

Result<> InsertHistory::check_present(const RowRead& read, RowId id) const {
  const InsertedRow& row = get_row(id);
  if (row.table != read.table || read.partition.value_or(row.partition) != row.partition) return {};
  if (read.filter_value && (read.filter_value != id || read.columns[0] != row.column)) return {};
  const auto returned = read.rows.find(id);
  if (returned == read.rows.end()) {
    if (may_be_erased(id, read.filter_value.has_value(), read.end_time)) return {};
    return report_violation(read, id, "is missing");
  }
  const auto column = std::ranges::find(read.columns, row.column);
  if (column == read.columns.end() || returned->second[column - read.columns.begin()] ||
      may_be_erased(id, /*is_cell=*/true, read.end_time)) {
    return {};
  }
  return report_violation(read, id, "lacks its value");
}

Result<> InsertHistory::record_read(const RowRead& read) {
  for (const auto& [id, values] : read.rows) {
    if (id < 0 || id >= get_row_count() || get_row(id).table != read.table) {
      return make_error(ErrorCode::internal, "no client wrote row {} of table {}", id, read.table);
    }
    RETURN_IF_ERROR(check_returned(read, id, /*is_cell=*/false));
    for (size_t index = 0; index < values.size(); ++index) {
      const std::optional<double>& value = values[index];
      if (!value) continue;
      if (*value != id || read.columns[index] != get_row(id).column) {
        return report_violation(
            read, id, fmt::format("has the value {} in column {}", *value, read.columns[index]));
      }
      RETURN_IF_ERROR(check_returned(read, id, /*is_cell=*/true));
    }
    writes_[rows_[id].write].was_observed = true;
  }
  for (RowId id = 0; id < get_row_count(); ++id) {
    if (writes_[rows_[id].write].is_acknowledged_by(read.start_time))
      RETURN_IF_ERROR(check_present(read, id));
  }
  return {};
}

Result<> InsertHistory::check_completion(const RowRead& read) const {
  for (RowId id = 0; id < get_row_count(); ++id) {
    const WriteRecord& write = writes_[rows_[id].write];
    if (write.outcome == Outcome::committed || (write.is_atomic && write.was_observed))
      RETURN_IF_ERROR(check_present(read, id));
  }
  return check_erasure_order(read);
}

Result<> InsertHistory::check_erasure_order(const RowRead& read) const {
  const WriteRecord* first = nullptr;
  for (const auto& [id, values] : read.rows) {
    const WriteRecord& write = writes_[rows_[id].write];
    if (write.is_acknowledged_by(first ? first->end_time : read.start_time)) first = &write;
  }
  for (RowId id = 0; first != nullptr && id < get_row_count(); ++id) {
    const WriteRecord& write = writes_[rows_[id].write];
    if (get_row(id).table == read.table && write.start_time >= first->end_time &&
        write.is_acknowledged_by(read.start_time) && !read.rows.contains(id) && !may_expire(id)) {
      return report_violation(read, id, "is missing, unlike " + first->format_operation());
    }
  }
  return {};
}

std::unexpected<Error> InsertHistory::report_violation(const RowRead& read, RowId id,
                                                       std::string_view problem) const {
  return make_error(ErrorCode::internal,
                    "in a read of table {} from {:.6f} to {:.6f}, row {} {}; its write is {}",
                    read.table, to_seconds(read.start_time), to_seconds(read.end_time), id, problem,
                    writes_[rows_[id].write].format_operation());
}

}  // namespace widecore::simulation
