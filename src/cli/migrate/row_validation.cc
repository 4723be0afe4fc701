#include "cli/migrate/row_validation.h"

#include <algorithm>

#include "base/encoding.h"
#include "cli/migrate/key_normalization.h"
#include "model/cql_value.h"
#include "model/timestamp_floors.h"
#include "runtime/unix_time.h"

namespace widecore::migrate {
namespace {

using Kind = DataColumn::Kind;

constexpr size_t kMaxPrintedRowCount = 100;
// Bounds what a request or a mutation has besides its key and its value.
constexpr size_t kMaxWriteOverheadBytes = 1_KiB;
// The column id, flags and path of a list element's cell.
constexpr size_t kMaxListCellOverheadBytes = 21;

bool has_mixed_ttls(const TimedValue& value) {
  return std::ranges::any_of(value.element_times,
                             [&](const ElementTime& time) { return time.ttl != value.ttl; });
}

// Bounds the size of the cells that an assignment of `list` writes.
size_t estimate_list_cell_bytes(Bytes list) {
  size_t byte_count = 0;
  for (const Bytes element : client::decode_collection(list)) {
    byte_count += kMaxListCellOverheadBytes + get_varint_size(element.size()) + element.size();
  }
  return byte_count;
}

bool has_live_data(const Row& row) {
  return (row.marker && row.marker->ttl >= 0) || !row.defect.empty() ||
         std::ranges::any_of(row.values, [](const TimedValue& value) { return value.ttl >= 0; });
}

void clear_data(Row& row) {
  row.values.clear();
  row.cell_deletions.clear();
  row.marker.reset();
  row.deletion.reset();
}

// Applies the rules of widecore's write path to one row.
class RowValidator {
 public:
  RowValidator(const Migration& migration, const TargetLimits& limits, Row& row)
      : migration_(migration), limits_(limits), row_(row) {
    // The encoding of a clustering value escapes its zero bytes.
    for (const std::string& component : row.key) overhead_bytes_ += 2 * component.size();
  }

  std::string remove_unwritable_data() {
    std::erase_if(row_.values, std::bind_front(&RowValidator::remove_mixed_ttl_list, this));
    if (!migration_.is_target_widecore) return std::move(defect_);
    if (row_.marker && remove_marker(*row_.marker)) row_.marker.reset();
    if (row_.deletion && remove_row_deletion(*row_.deletion)) row_.deletion.reset();
    std::erase_if(row_.values, std::bind_front(&RowValidator::remove_value, this));
    std::erase_if(row_.cell_deletions, std::bind_front(&RowValidator::remove_cell_deletion, this));
    return std::move(defect_);
  }

 private:
  // These return whether the item must be removed.
  bool record_defect(std::string defect) {
    if (defect.empty()) return false;
    if (defect_.empty()) defect_ = std::move(defect);
    return true;
  }

  bool remove_mixed_ttl_list(const TimedValue& value) {
    if (!has_mixed_ttls(value)) return false;
    return record_defect(fmt::format(
        "has in column {} a list whose elements have different TTLs, which an assignment cannot "
        "write; use `migrate import`, or assign the list again in the source",
        migration_.target_layout.data_columns[value.column_index].selector));
  }

  bool remove_marker(const RowMarker& marker) {
    if (marker.ttl < 0 && marker.timestamp <= limits_.timestamp_floor) return true;
    return record_defect(check_lead(marker.timestamp)) ||
           record_defect(check_floor(marker.timestamp));
  }

  bool remove_row_deletion(const RowDeletion& deletion) {
    for (const auto& bound : {deletion.start, deletion.end}) {
      if (!bound) continue;
      const Result<> status =
          validate_value(migration_.target.get_key_types()[row_.key.size()], bound->value);
      if (!status) return record_defect("has a deleted range with an " + status.error().message);
    }
    return record_defect(check_lead(deletion.timestamp));
  }

  bool remove_value(const TimedValue& value) {
    if (record_defect(check_lead(value.timestamp))) return true;
    std::string defect = check_value(value);
    if (defect.empty() || value.ttl >= 0) return record_defect(std::move(defect));
    // An expired value only hides older ones. A deletion with its own timestamp would also hide a
    // repetition of its write that has a longer TTL.
    CellDeletion& deletion = row_.cell_deletions.emplace_back(
        value.column_index, std::max(value.timestamp - 1, INT64_MIN + 1));
    deletion.element_key = value.list_position;
    if (is_keyed(value.column_index)) {
      deletion.element_key = client::decode_collection(Bytes(value.value)).at(0);
    }
    return true;
  }

  bool remove_cell_deletion(const CellDeletion& deletion) {
    if (deletion.element_key && is_keyed(deletion.column_index) &&
        !validate_value(migration_.target.get_value_type(deletion.column_index).parameters[0],
                        *deletion.element_key)) {
      return true;
    }
    return record_defect(check_lead(deletion.timestamp));
  }

  // These return a defect, or an empty string.
  std::string check_lead(int64_t timestamp) const {
    if (timestamp <= max_timestamp_) return "";
    return fmt::format("has the timestamp {}, which is more than {} hours in the future", timestamp,
                       kMaxTimestampLead.count());
  }

  std::string check_floor(int64_t timestamp) const {
    if (timestamp > limits_.timestamp_floor) return "";
    return fmt::format("has the timestamp {}, which is not above the target's timestamp floor {}",
                       timestamp, limits_.timestamp_floor);
  }

  std::string check_value(const TimedValue& value) const {
    const DataColumn& column = migration_.target_layout.data_columns[value.column_index];
    const std::string& selector = column.selector;
    const CqlType& type = migration_.target.get_value_type(value.column_index);
    const Result<> status =
        validate_value(value.list_position ? type.parameters[0] : type, value.value);
    if (!status) return fmt::format("has in column {} an {}", selector, status.error().message);
    if (value.value.size() + overhead_bytes_ > limits_.max_write_bytes) {
      return fmt::format(
          "has {} bytes in column {}, and the target accepts {} in a write; raise its "
          "memory_per_core and max_frame_size",
          value.value.size(), selector, limits_.max_write_bytes);
    }
    if (column.kind == Kind::list && !value.list_position) {
      const size_t cell_bytes = estimate_list_cell_bytes(value.value);
      if (cell_bytes + overhead_bytes_ > limits_.max_mutation_bytes) {
        return fmt::format(
            "has in column {} a list that needs {} bytes, and the target accepts {} in a mutation; "
            "use `migrate import`, or shorten the list",
            selector, cell_bytes, limits_.max_mutation_bytes);
      }
    }
    return check_floor(value.timestamp);
  }

  bool is_keyed(size_t column_index) const {
    const Kind kind = migration_.target_layout.data_columns[column_index].kind;
    return kind == Kind::set || kind == Kind::map;
  }

  const Migration& migration_;
  const TargetLimits& limits_;
  Row& row_;
  const int64_t max_timestamp_ = get_wall_microseconds() + to_microseconds(kMaxTimestampLead);
  size_t overhead_bytes_ = kMaxWriteOverheadBytes;
  std::string defect_;
};

}  // namespace

std::string remove_unwritable_data(const Migration& migration, const TargetLimits& limits,
                                   Row& row) {
  std::string_view defect = row.defect;
  if (row.null_key_index) {
    defect = kNullKeyDefect;
  } else if (!is_valid_key(migration, row.key)) {
    defect = "has a key that is not valid in widecore";
  }
  if (!defect.empty()) {
    // The target has no row with such a key, so there is nothing to hide.
    if (!has_live_data(row)) defect = "";
    clear_data(row);
    return std::string(defect);
  }
  return RowValidator(migration, limits, row).remove_unwritable_data();
}

Task<Result<>> check_rows(Migration migration, const TargetLimits& limits, PageFunction read_page,
                          bool is_rate_limited) {
  uint64_t defect_count = 0;
  const auto check_row = [&](Row& row) {
    if (migration.options.skips_unwritable_data) return;
    const std::string defect = remove_unwritable_data(migration, limits, row);
    if (defect.empty() || ++defect_count > kMaxPrintedRowCount) return;
    fmt::print(stderr, "row {} {}\n", migration.source.format_key(row), defect);
  };
  CO_RETURN_IF_ERROR(
      co_await migration.traversal.scan_ring(std::move(read_page), check_row, is_rate_limited));
  if (defect_count == 0) co_return {};
  co_return make_error(ErrorCode::invalid_argument,
                       "nothing was written, because {} rows cannot be written exactly; correct "
                       "them in the source, or pass --skip-unwritable to omit that data "
                       "(docs/internals/migration.md)",
                       defect_count);
}

}  // namespace widecore::migrate
