#pragma once

#include <absl/container/inlined_vector.h>

#include <compare>
#include <span>

#include "cql/value/work_limit.h"
#include "model/cql_type.h"

// Encodes, compares and sorts the valid values of a request within the work limit. The cost of a
// key component grows with the square of a value's nesting depth, and of a decimal's digits, so
// each function adds it to `work_bytes` beforehand. Errors: those of add_work().
namespace widecore::cql {

// Call before append_key_component() of `value`, or of each of its elements.
Result<> charge_key_encoding(const CqlType& type, Bytes value, size_t& work_bytes);
// Call before compare_values().
Result<> charge_comparison(const CqlType& type, Bytes left, Bytes right, size_t& work_bytes);
// Call before append_normalized_value(), or before the keys of a set or map become cell paths.
Result<> charge_normalization(const CqlType& type, Bytes value, size_t& work_bytes);

// Distinct values of one type in ascending order. Each is encoded once.
class SortedValues {
 public:
  struct Entry {
    Bytes value;
    Bytes sort_key;  // It points into `value` or into `buffer`.
    ByteBuffer buffer;
  };

  // Equal values can have different bytes, as the decimals 1.5 and 1.50 do.
  enum class Identity : uint8_t { value, bytes };

  // `type` and the bytes of `values` must outlive this object.
  Result<> assign_values(const CqlType& type, std::span<const Bytes> values, size_t& work_bytes,
                         Identity identity = Identity::value);

  std::span<const Entry> get_entries() const { return entries_; }
  Result<bool> contains_value(Bytes value, size_t& work_bytes) const;
  // Returns `value` <=> the first entry, which must exist.
  Result<std::weak_ordering> compare_with_first(Bytes value, size_t& work_bytes) const;

 private:
  Result<Bytes> encode_operand(Bytes value, size_t& work_bytes) const;

  const CqlType* type_ = nullptr;
  absl::InlinedVector<Entry, 1> entries_;
  size_t max_sort_key_size_ = 0;
  mutable ByteBuffer operand_buffer_;
};

}  // namespace widecore::cql
