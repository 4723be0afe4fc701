#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "model/token.h"
#include "runtime/clock.h"
#include "runtime/task.h"

// The data that a migration reads, through CQL or from SSTables, and writes.
namespace widecore::migrate {

struct ElementTime {
  int64_t timestamp = 0;
  int32_t ttl = 0;
};

// The unit that has a timestamp: an atomic value, an element of a collection, or a whole list.
struct TimedValue {
  size_t column_index = 0;  // In TableLayout::data_columns.
  std::string value;        // An element of a set or map has the form of a collection of one.
  int64_t timestamp = 0;
  int32_t ttl = 0;  // At Row::read_time. 0: it does not expire. Negative: it has expired.
  std::optional<std::string> list_position;  // The timeuuid of a list element.
  // Of a whole list, whose `timestamp` and `ttl` are the greatest of these.
  std::vector<ElementTime> element_times;
};

// Keeps a row visible without values. An INSERT writes one, and an UPDATE does not.
struct RowMarker {
  int64_t timestamp = 0;
  int32_t ttl = 0;  // As in TimedValue.
};

// The tombstone of a column, a field or an element.
struct CellDeletion {
  size_t column_index = 0;
  int64_t timestamp = 0;
  bool is_whole_column = false;
  std::optional<std::string> element_key;  // For a list, the timeuuid of the element.
};

// The tombstone of the rows whose key starts with Row::key, and whose next clustering value is
// within the bounds. Without bounds it deletes a partition, a prefix or one row.
struct RowDeletion {
  struct Bound {
    std::string value;
    bool is_inclusive = false;
  };

  int64_t timestamp = 0;
  std::optional<Bound> start;  // In clustering order.
  std::optional<Bound> end;
};

// What a table stores under a primary key or a prefix of one. Static values have the partition key.
struct Row {
  Token token = 0;
  std::vector<std::string> key;
  std::vector<TimedValue> values;
  MonotonicTime read_time;
  // CQL cannot read these.
  std::optional<RowMarker> marker;
  std::vector<CellDeletion> cell_deletions;
  std::optional<RowDeletion> deletion;
  // Of the first null clustering value, which `key` has as an empty one.
  std::optional<size_t> null_key_index;
  std::string_view defect;  // If not empty, why the source cannot describe the row exactly.
};

inline constexpr std::string_view kNullKeyDefect = "has a null clustering value";

// The position of a scan of the tokens in (after_token, last_token].
struct ScanCursor {
  Token after_token = 0;  // It advances: all rows up to it have been returned.
  Token last_token = 0;
  Token first_bound = after_token;
  std::string paging_state;
  std::vector<std::string> partition_key;  // Of the last row.

  bool is_at_end() const { return after_token == last_token; }
  // `next_paging_state` is empty if `page` is the last.
  void advance_past_page(const std::vector<Row>& page, Bytes next_paging_state) {
    paging_state = next_paging_state;
    if (paging_state.empty()) {
      after_token = last_token;
    } else if (!page.empty()) {
      after_token = page.back().token - 1;
    }
  }
};

// Returns the next page and advances the cursor. A failure leaves the cursor unchanged.
using PageFunction = std::function<Task<Result<std::vector<Row>>>(ScanCursor&)>;

}  // namespace widecore::migrate
