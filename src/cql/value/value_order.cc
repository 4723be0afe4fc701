#include "cql/value/value_order.h"

#include <algorithm>

#include "model/cql_value.h"
#include "model/key_codec.h"

namespace widecore::cql {
namespace {

constexpr size_t kWorkPerComparison = kWorkPerItem;
constexpr size_t kWorkPerSortedElement = 4 * kWorkPerItem;

struct EncodingCost {
  // Of the key component. Each enclosing value escapes its zero bytes again.
  size_t size = 0;
  size_t zero_count = 0;
  size_t encoding_work = 0;
  size_t normalization_work = 0;
};

EncodingCost estimate_cost(const CqlType& type, Bytes value) {
  constexpr size_t kTerminatorZeroCount = 2;
  EncodingCost cost{.normalization_work = value.size()};
  if (type.is_native() || type.kind == TypeKind::vector || value.empty()) {
    cost.size = value.size();
    cost.zero_count = std::ranges::count(value, '\0');
    if (type.kind == TypeKind::decimal) {
      cost.encoding_work = 2 * kWorkPerItem + value.size() * value.size() / 4;
    }
  } else {
    const bool is_sorted = type.kind == TypeKind::set || type.kind == TypeKind::map;
    visit_elements(type, value, [&](const CqlType& element_type, std::optional<Bytes> element) {
      const EncodingCost nested = estimate_cost(element_type, element.value_or(Bytes()));
      cost.size += nested.size;
      cost.zero_count += nested.zero_count;
      cost.encoding_work += nested.encoding_work;
      cost.normalization_work += nested.normalization_work;
      if (is_sorted && &element_type == type.parameters.data()) {
        cost.normalization_work += kWorkPerSortedElement + nested.encoding_work;
      }
    });
  }
  cost.size += 1 + cost.zero_count + kTerminatorZeroCount;
  cost.zero_count += kTerminatorZeroCount;
  cost.encoding_work += kWorkPerItem + 2 * cost.size;
  return cost;
}

// Returns the form of `value` for compare_sort_keys(). It points into `value` or into `buffer`.
Result<Bytes> make_sort_key(const CqlType& type, Bytes value, ByteBuffer& buffer,
                            size_t& work_bytes) {
  RETURN_IF_ERROR(add_work(work_bytes, kWorkPerComparison));
  if (value.empty() || get_key_order(type.kind) != KeyOrder::transformed) return value;
  RETURN_IF_ERROR(charge_key_encoding(type, value, work_bytes));
  buffer.clear();
  append_key_component(buffer, type, /*is_descending=*/false, value);
  return buffer.view();
}

std::weak_ordering compare_sort_keys(const CqlType& type, Bytes left, Bytes right) {
  if (get_key_order(type.kind) == KeyOrder::transformed) return left <=> right;
  return compare_values(type, left, right);
}

auto make_sort_key_comparator(const CqlType& type) {
  return [&type](Bytes left, Bytes right) { return compare_sort_keys(type, left, right) < 0; };
}

}  // namespace

Result<> charge_key_encoding(const CqlType& type, Bytes value, size_t& work_bytes) {
  if (get_fixed_size(type.kind) != 0) return add_work(work_bytes, kWorkPerComparison);
  return add_work(work_bytes, estimate_cost(type, value).encoding_work);
}

Result<> charge_comparison(const CqlType& type, Bytes left, Bytes right, size_t& work_bytes) {
  if (get_key_order(type.kind) != KeyOrder::transformed) return {};
  RETURN_IF_ERROR(charge_key_encoding(type, left, work_bytes));
  return charge_key_encoding(type, right, work_bytes);
}

Result<> charge_normalization(const CqlType& type, Bytes value, size_t& work_bytes) {
  if (!type.contains_kind(TypeKind::set) && !type.contains_kind(TypeKind::map)) return {};
  return add_work(work_bytes, estimate_cost(type, value).normalization_work);
}

Result<> SortedValues::assign_values(const CqlType& type, std::span<const Bytes> values,
                                     size_t& work_bytes, Identity identity) {
  type_ = &type;
  entries_.clear();
  for (const Bytes value : values) {
    Entry& entry = entries_.emplace_back();
    entry.value = value;
    ASSIGN_OR_RETURN(entry.sort_key, make_sort_key(type, value, entry.buffer, work_bytes));
    max_sort_key_size_ = std::max(max_sort_key_size_, entry.sort_key.size());
  }
  const auto is_less = make_sort_key_comparator(type);
  const bool compares_bytes = identity == Identity::bytes;
  std::ranges::sort(entries_, [&](const Entry& left, const Entry& right) {
    if (compares_bytes && left.sort_key == right.sort_key) return left.value < right.value;
    return is_less(left.sort_key, right.sort_key);
  });
  const auto duplicates =
      std::ranges::unique(entries_, {}, compares_bytes ? &Entry::value : &Entry::sort_key);
  entries_.erase(duplicates.begin(), entries_.end());
  return {};
}

Result<Bytes> SortedValues::encode_operand(Bytes value, size_t& work_bytes) const {
  RETURN_IF_ERROR(add_work(work_bytes, std::min(value.size(), max_sort_key_size_)));
  return make_sort_key(*type_, value, operand_buffer_, work_bytes);
}

Result<bool> SortedValues::contains_value(Bytes value, size_t& work_bytes) const {
  ASSIGN_OR_RETURN(const Bytes sort_key, encode_operand(value, work_bytes));
  if (entries_.size() == 1) return sort_key == entries_[0].sort_key;
  return std::ranges::binary_search(entries_, sort_key, make_sort_key_comparator(*type_),
                                    &Entry::sort_key);
}

Result<std::weak_ordering> SortedValues::compare_with_first(Bytes value, size_t& work_bytes) const {
  ASSIGN_OR_RETURN(const Bytes sort_key, encode_operand(value, work_bytes));
  return compare_sort_keys(*type_, sort_key, entries_[0].sort_key);
}

}  // namespace widecore::cql
