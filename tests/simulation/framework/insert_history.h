#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "runtime/clock.h"

// The promises about rows that are inserted once into tables whose schema changes. No
// later write can hide a row that is lost, or one that must not exist. It uses no code of the
// server.
namespace widecore::simulation {

// What a reply says about its request.
enum class Outcome : uint8_t {
  unknown,
  acknowledged,
  rejected,   // No part is ever applied.
  committed,  // Every part is eventually applied: a timeout of type BATCH, or a write at ONE.
};

// Identifies a row in all tables. It is also the value of the row's only cell.
using RowId = int32_t;

struct InsertedRow {
  size_t table = 0;
  int32_t partition = 0;
  int column = 0;
};

// A read of at least a quorum.
struct RowRead {
  size_t table = 0;
  std::optional<int32_t> partition = {};  // Nothing for a scan.
  // If set, the read selects only the rows that have this value in `columns[0]`.
  std::optional<RowId> filter_value = {};
  std::vector<int> columns = {};
  Duration start_time{};
  Duration end_time{};
  std::map<RowId, std::vector<std::optional<double>>> rows = {};  // The values of `columns`.
};

// All errors are violations, with the code `internal` and a message that explains them.
class InsertHistory {
 public:
  // Returns the index of the write. Its rows get consecutive ids from get_row_count() on.
  size_t start_write(const std::vector<InsertedRow>& rows, bool is_atomic, Duration time,
                     std::string description);
  Result<> finish_write(size_t write, Outcome outcome, Duration time, std::string_view reply);

  // A DROP or TRUNCATE of the table, or a DROP of its `column`. Until it has an outcome, it may be
  // applied at any time.
  size_t start_erasure(size_t table, std::optional<int> column, Duration time,
                       std::string description);
  // Starts a period with a default TTL. The rows of the writes that overlap it may expire.
  size_t start_expiry(size_t table, Duration time);
  // Also ends such a period.
  void finish_erasure(size_t erasure, Outcome outcome, Duration time);

  // Checks that each row and value is from a write that was not rejected, and was not acknowledged
  // before an erasure that was acknowledged before the read. Each acknowledged write must be
  // present, unless an erasure overlaps the time from its start to the end of the read.
  Result<> record_read(const RowRead& read);
  // Checks that `read` has the rows of each committed write, and of each atomic one of which any
  // read has returned a row. An error may resolve, because batches are replayed periodically.
  // Also checks that it lacks no acknowledged row that was written after one that it has: a DROP or
  // TRUNCATE takes effect at one point.
  Result<> check_completion(const RowRead& read) const;

  RowId get_row_count() const { return static_cast<RowId>(rows_.size()); }
  const InsertedRow& get_row(RowId id) const { return rows_[id].row; }

 private:
  struct Operation {
    std::string description;
    Duration start_time{};
    Duration end_time = Duration::max();
    Outcome outcome = Outcome::unknown;

    bool is_acknowledged_by(Duration time) const {
      return outcome == Outcome::acknowledged && end_time <= time;
    }
    std::string format_operation() const;
  };
  struct WriteRecord : Operation {
    bool is_atomic = false;
    bool was_observed = false;
  };
  struct Erasure : Operation {
    size_t table = 0;
    std::optional<int> column;
    bool is_expiry = false;
  };
  struct RowRecord {
    InsertedRow row;
    size_t write = 0;
  };

  // `is_cell` selects the row's cell instead of the row.
  bool is_affected(RowId id, bool is_cell, const Erasure& erasure) const;
  bool may_be_erased(RowId id, bool is_cell, Duration time) const;
  bool may_expire(RowId id) const;
  Result<> check_erasure_order(const RowRead& read) const;
  Result<> check_returned(const RowRead& read, RowId id, bool is_cell) const;
  // Checks that `read` has the row and its cell, if it selects them and they cannot be erased.
  Result<> check_present(const RowRead& read, RowId id) const;
  std::unexpected<Error> report_violation(const RowRead& read, RowId id,
                                          std::string_view problem) const;

  std::vector<WriteRecord> writes_;
  std::vector<RowRecord> rows_;
  std::vector<Erasure> erasures_;
};

}  // namespace widecore::simulation
