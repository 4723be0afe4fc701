#include "cli/migrate/key_normalization.h"

#include <algorithm>

#include "cli/migrate/collision_detector.h"
#include "model/cql_value.h"
#include "model/key_codec.h"

namespace widecore::migrate {
namespace {

// About 256 MiB.
constexpr size_t kMaxUnsortedKeyCount = 4'000'000;

bool is_order_dependent(const CqlType& type) {
  if (type.kind == TypeKind::tuple || type.kind == TypeKind::user_type) {
    return type.contains_kind(TypeKind::set) || type.contains_kind(TypeKind::map);
  }
  return std::ranges::any_of(type.parameters, is_order_dependent);
}

// Returns the key type of a non-frozen set or map if that is order dependent, or else nullptr.
const CqlType* find_order_dependent_element_type(const Migration& migration, size_t column_index) {
  const DataColumn::Kind kind = migration.target_layout.data_columns[column_index].kind;
  if (kind != DataColumn::Kind::set && kind != DataColumn::Kind::map) return nullptr;
  const CqlType& type = migration.target.get_value_type(column_index).parameters[0];
  return is_order_dependent(type) ? &type : nullptr;
}

// A sequence of key components, as the source and as widecore identify it.
struct KeyForms {
  std::string original;
  std::string normalized;
  bool is_sorted = true;

  // Returns whether `value` is sorted.
  bool append_component(const CqlType& type, const std::string& value, bool is_partition_key) {
    const std::string normalized_value = normalize_value(type, value);
    ByteBuffer component;
    if (is_partition_key || !validate_value(type, normalized_value)) {
      append_element(component, normalized_value);
    } else {
      append_key_component(component, type, /*is_descending=*/false, normalized_value);
    }
    normalized += component.view();
    original += fmt::format("{}:{}", value.size(), value);
    is_sorted &= normalized_value == value;
    return normalized_value == value;
  }
};

class KeyChecker {
 public:
  explicit KeyChecker(Migration migration) : migration_(migration) {}

  Task<Result<>> scan_source(const PageFunction& read_page) {
    for (bool needs_scan = true; needs_scan; needs_scan = detector_.finish_scan()) {
      fmt::print(stderr, "Scanning the source for keys that differ only in an element order\n");
      CO_RETURN_IF_ERROR(co_await migration_.traversal.scan_rows(
          read_page, {kMinToken, kMaxToken}, std::bind_front(&KeyChecker::check_row, this)));
      if (defect_.empty()) continue;
      co_return make_error(ErrorCode::conflict,
                           "nothing was written: widecore sorts the sets and maps inside a key, "
                           "and {} {} (docs/internals/migration.md)",
                           migration_.source.format_key(defective_key_), defect_);
    }
    co_return {};
  }

 private:
  void check_key(const Row& row, const KeyForms& key, std::string_view defect) {
    if (!defect_.empty() || !detector_.add_key(key.normalized, key.original, key.is_sorted)) return;
    defect_ = defect;
    defective_key_ = row.key;
  }

  void check_row(const Row& row) {
    if (row.null_key_index) return;
    const std::vector<CqlType>& types = migration_.target.get_key_types();
    const size_t partition_key_count = migration_.target_layout.partition_key_count;
    KeyForms key;
    std::string partition;
    bool is_clustering_sorted = true;
    for (size_t index = 0; index < row.key.size(); ++index) {
      const bool is_partition_key = index < partition_key_count;
      const bool is_sorted = key.append_component(types[index], row.key[index], is_partition_key);
      is_clustering_sorted &= is_sorted || is_partition_key;
      if (index + 1 < partition_key_count) continue;
      if (is_partition_key) partition = key.normalized;
      check_key(row, key, "differs from another key only in that order, so they would merge");
    }
    check_element_keys(row, key);

    // The deleted ranges and the unsorted rows of a partition count as two forms of one key.
    constexpr std::string_view kRangeDefect =
        "is in a partition with unsorted clustering keys and a deleted range, which could then "
        "cover other rows";
    partition += kRangeSuffix;
    if (row.deletion) {
      for (const auto& bound : {row.deletion->start, row.deletion->end}) {
        if (!bound) continue;
        check_key(row, {.normalized = partition}, kRangeDefect);
        is_clustering_sorted &=
            normalize_value(types[row.key.size()], bound->value) == bound->value;
      }
    }
    if (is_clustering_sorted) return;
    check_key(row, {.normalized = partition, .is_sorted = false}, kRangeDefect);
  }

  void check_element_keys(const Row& row, const KeyForms& row_key) {
    const auto check_element = [&](size_t column_index, const CqlType& type, Bytes element_key) {
      KeyForms key = row_key;
      key.normalized += fmt::format("{}{}:", kColumnSuffix, column_index);
      key.append_component(type, std::string(element_key), /*is_partition_key=*/false);
      check_key(row, key, "has two elements that differ only in that order, so they would merge");
    };
    for (const TimedValue& value : row.values) {
      const CqlType* type = find_order_dependent_element_type(migration_, value.column_index);
      if (type == nullptr) continue;
      const std::vector<Bytes> parts = client::decode_collection(Bytes(value.value));
      const size_t stride = migration_.target.get_value_type(value.column_index).parameters.size();
      for (size_t index = 0; index < parts.size(); index += stride) {
        check_element(value.column_index, *type, parts[index]);
      }
    }
    for (const CellDeletion& deletion : row.cell_deletions) {
      const CqlType* type = find_order_dependent_element_type(migration_, deletion.column_index);
      if (type == nullptr || !deletion.element_key) continue;
      check_element(deletion.column_index, *type, *deletion.element_key);
    }
  }

  // No key component starts with these bytes.
  static constexpr char kRangeSuffix = 1;
  static constexpr char kColumnSuffix = 2;

  const Migration migration_;
  CollisionDetector detector_{kMaxUnsortedKeyCount};
  std::string_view defect_;
  std::vector<std::string> defective_key_;
};

}  // namespace

std::string normalize_value(const CqlType& type, std::string value) {
  if (type.is_native() || !validate_value(type, value)) return value;
  normalize_null_fields(type, value);
  ByteBuffer normalized;
  append_normalized_value(normalized, type, value);
  return std::string(normalized.view());
}

std::string encode_normalized_key(const Migration& migration, std::span<const std::string> key) {
  KeyForms forms;
  for (size_t index = 0; index < key.size(); ++index) {
    forms.append_component(migration.target.get_key_types()[index], key[index],
                           index < migration.target_layout.partition_key_count);
  }
  return forms.normalized;
}

bool is_valid_key(const Migration& migration, std::span<const std::string> key) {
  if (!migration.is_target_widecore) return true;
  for (size_t index = 0; index < key.size(); ++index) {
    if (!validate_value(migration.target.get_key_types()[index], key[index])) return false;
  }
  return true;
}

std::optional<std::string> find_order_dependent_key(const Migration& migration) {
  const TableLayout& layout = migration.target_layout;
  for (size_t index = 0; index < layout.key_columns.size(); ++index) {
    if (is_order_dependent(migration.target.get_key_types()[index])) {
      return layout.key_columns[index].name;
    }
  }
  for (size_t index = 0; index < layout.data_columns.size(); ++index) {
    if (find_order_dependent_element_type(migration, index) != nullptr) {
      return layout.data_columns[index].name;
    }
  }
  return std::nullopt;
}

Task<Result<>> check_key_collisions(Migration migration, PageFunction read_page) {
  if (!find_order_dependent_key(migration)) co_return {};
  KeyChecker checker(migration);
  co_return co_await checker.scan_source(read_page);
}

}  // namespace widecore::migrate
