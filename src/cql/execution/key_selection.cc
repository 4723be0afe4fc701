#include "cql/execution/key_selection.h"

#include <algorithm>

#include "cql/value/exact_key.h"
#include "cql/value/number.h"
#include "cql/value/value_order.h"
#include "model/cql_value.h"
#include "model/key_codec.h"
#include "model/read_command.h"

namespace widecore::cql {
namespace {

using CandidateLists = absl::InlinedVector<BytesList, 3>;

// Bounds the memory of a product of large values.
constexpr size_t kMaxProductBytes = 16_MiB;

// Returns the sorted, distinct candidates of each of the equalities `conditions`.
Result<> evaluate_candidate_lists(std::span<const Condition> conditions, EvaluationContext& context,
                                  CandidateLists& lists) {
  size_t product = 1;
  for (const Condition& condition : conditions) {
    ASSIGN_OR_RETURN(lists.emplace_back(), evaluate_candidates(condition, context));
    BytesList& list = lists.back();
    product *= list.size();
    if (product > kMaxInProduct) {
      return make_invalid_error("the IN relations select more than the limit of {} combinations",
                                kMaxInProduct);
    }
    if (list.size() < 2 || condition.columns[0].kind != ColumnKind::partition_key) continue;
    SortedValues sorted;
    // The bytes of a key determine its partition.
    RETURN_IF_ERROR(sorted.assign_values(condition.columns[0].type, list, context.work_bytes,
                                         SortedValues::Identity::bytes));
    list.clear();
    for (const SortedValues::Entry& entry : sorted.get_entries()) list.push_back(entry.value);
  }
  return {};
}

// Calls `encode_key(buffer, values)` for each combination of one value from each list, in
// lexicographic order, and returns the keys.
template <typename Encoder>
Result<BytesList> encode_combinations(std::span<const Condition> conditions,
                                      EvaluationContext& context, Encoder encode_key) {
  CandidateLists lists;
  RETURN_IF_ERROR(evaluate_candidate_lists(conditions, context, lists));
  size_t product = 1;
  for (const BytesList& list : lists) product *= list.size();
  BytesList keys;
  absl::InlinedVector<Bytes, 4> values(lists.size());
  size_t total_size = 0;
  for (size_t combination = 0; combination < product; ++combination) {
    for (size_t index = lists.size(), remainder = combination; index-- > 0;) {
      const BytesList& list = lists[index];
      values[index] = list[remainder == 0 ? 0 : remainder % list.size()];
      if (remainder != 0) remainder /= list.size();
    }
    ByteBuffer key;
    RETURN_IF_ERROR(encode_key(key, values));
    total_size += key.size();
    if (total_size > kMaxProductBytes) {
      return make_invalid_error("the selected keys exceed the limit of {} bytes", kMaxProductBytes);
    }
    keys.push_back(context.arena.store_buffer(std::move(key)));
  }
  return keys;
}

Result<> append_clustering_value(ByteBuffer& prefix, const ColumnSchema& column, Bytes value,
                                 EvaluationContext& context) {
  if (value.size() > kMaxKeySize) {
    return make_invalid_error("the value of clustering column {} has {} bytes; the limit is {}",
                              column.name, value.size(), kMaxKeySize);
  }
  RETURN_IF_ERROR(charge_key_encoding(column.type, value, context.work_bytes));
  append_key_component(prefix, column.type, column.is_descending, value);
  return {};
}

// Returns the value for each column of `condition`.
ElementList split_candidate(const Condition& condition, Bytes candidate) {
  if (!condition.is_tuple) return {candidate};
  const CqlType& type = condition.values[0].type;
  return split_elements(condition.has_list_value ? type.parameters[0] : type, candidate);
}

// Whether each of `conditions` compares one column with one value.
bool has_single_prefix(std::span<const Condition> conditions) {
  return std::ranges::all_of(conditions, [](const Condition& condition) {
    return condition.op == RelationOperator::equal && !condition.is_tuple;
  });
}

// Requires has_single_prefix(conditions), so there are no combinations to enumerate.
Result<> append_single_prefix(ByteBuffer& prefix, std::span<const Condition> conditions,
                              EvaluationContext& context) {
  for (const Condition& condition : conditions) {
    const ColumnSchema& column = condition.columns[0];
    ASSIGN_OR_RETURN(const Bytes value,
                     evaluate_required_term(condition.values[0], context, column.name));
    RETURN_IF_ERROR(append_clustering_value(prefix, column, value, context));
  }
  return {};
}

// A range relative to a prefix.
struct SuffixRange {
  std::string start;
  std::string end;
};

// Returns the ascending, disjoint ranges of the rows that satisfy `bound`. (a, b) > (x, y) holds
// where a > x, and where a = x and b > y. Each of these lies on a side that depends on its column.
Result<std::vector<SuffixRange>> evaluate_bound(const Condition& bound,
                                                EvaluationContext& context) {
  ASSIGN_OR_RETURN(const BytesList candidates, evaluate_candidates(bound, context));
  const ElementList values = split_candidate(bound, candidates[0]);
  std::vector<SuffixRange> ranges;
  ByteBuffer prefix;
  for (size_t index = 0; index < values.size(); ++index) {
    const std::string parent(prefix.view());
    const ColumnSchema& column = bound.columns[index];
    RETURN_IF_ERROR(append_clustering_value(prefix, column, values[index].get_bytes(), context));
    const bool is_inclusive = bound.is_inclusive() && index + 1 == values.size();
    const bool is_start = bound.is_lower_bound() != column.is_descending;
    std::string boundary(prefix.view());
    if (is_start != is_inclusive) boundary += kAfterSuffix;
    ranges.push_back(is_start ? SuffixRange{boundary, parent + kAfterSuffix}
                              : SuffixRange{parent, boundary});
  }
  std::ranges::sort(ranges, {}, &SuffixRange::start);
  return ranges;
}

// Both inputs and the result are ascending and disjoint. Adjacent ranges are joined.
std::vector<SuffixRange> intersect_suffix_ranges(std::span<const SuffixRange> lefts,
                                                 std::span<const SuffixRange> rights) {
  std::vector<SuffixRange> ranges;
  for (const SuffixRange& left : lefts) {
    for (const SuffixRange& right : rights) {
      const std::string& start = std::max(left.start, right.start);
      const std::string& end = std::min(left.end, right.end);
      if (start >= end) continue;
      if (ranges.empty() || ranges.back().end != start) ranges.push_back({start});
      ranges.back().end = end;
    }
  }
  return ranges;
}

void append_boundary(ByteBuffer& ranges, Bytes prefix, Bytes suffix) {
  append_varint(ranges, prefix.size() + suffix.size());
  ranges.append(prefix);
  ranges.append(suffix);
}

}  // namespace

Result<BytesList> evaluate_candidates(const Condition& condition, EvaluationContext& context) {
  const std::string& name = condition.columns[0].name;
  BytesList candidates;
  for (const Term& term : condition.values) {
    ASSIGN_OR_RETURN(candidates.emplace_back(), evaluate_required_term(term, context, name));
  }
  if (!condition.has_list_value && !condition.is_tuple) return candidates;
  const auto has_null = [](const ElementList& values) {
    return std::ranges::any_of(values, &Value::is_null);
  };
  bool is_valid = true;
  if (condition.has_list_value) {
    const ElementList elements = split_elements(condition.values[0].type, candidates[0]);
    is_valid = !has_null(elements);
    candidates.clear();
    for (const Value element : elements) candidates.push_back(element.get_bytes());
  }
  for (const Bytes candidate : candidates) {
    is_valid = is_valid && !has_null(split_candidate(condition, candidate));
  }
  if (!is_valid) return make_invalid_error("invalid null value in the condition on {}", name);
  return candidates;
}

Result<BytesList> evaluate_partition_keys(const Restrictions& restrictions,
                                          EvaluationContext& context) {
  const std::vector<Condition>& conditions = restrictions.partition_key;
  if (conditions.size() == 1 && conditions[0].op == RelationOperator::equal) {
    // The key of a single column is its value, so a valid one needs no copy.
    const Result<Value> value = evaluate_term(conditions[0].values[0], context);
    const Bytes key = value ? value->get_bytes() : Bytes();
    if (!key.empty() && key.size() <= kMaxKeySize) return BytesList{key};
  }
  return encode_combinations(conditions, context, [](ByteBuffer& key, const auto& values) {
    return append_partition_key(key, values);
  });
}

Result<ExactKeys> evaluate_exact_keys(const Restrictions& restrictions,
                                      EvaluationContext& context) {
  ExactKeys keys;
  for (const Condition& condition : restrictions.clustering_prefix) {
    ASSIGN_OR_RETURN(const BytesList candidates, evaluate_candidates(condition, context));
    for (const Bytes candidate : candidates) {
      const ColumnSchema* column = condition.columns.data();
      for (const Value value : split_candidate(condition, candidate)) {
        if (may_have_exact_key(column->type) && needs_exact_key(column->type, value.get_bytes())) {
          ByteBuffer component;
          RETURN_IF_ERROR(append_clustering_value(component, *column, value.get_bytes(), context));
          keys.emplace(std::pair(column->id, std::string(component.view())), value.get_bytes());
        }
        ++column;
      }
    }
  }
  return keys;
}

Result<BytesList> evaluate_clustering_prefixes(const Restrictions& restrictions,
                                               EvaluationContext& context) {
  const std::vector<Condition>& conditions = restrictions.clustering_prefix;
  if (has_single_prefix(conditions)) [[likely]] {
    ByteBuffer prefix;
    RETURN_IF_ERROR(append_single_prefix(prefix, conditions, context));
    if (prefix.size() <= kMaxProductBytes)
      return BytesList{context.arena.store_buffer(std::move(prefix))};
  }
  Result<BytesList> prefixes = encode_combinations(
      conditions, context, [&](ByteBuffer& prefix, const auto& candidates) -> Result<> {
        for (size_t index = 0; index < conditions.size(); ++index) {
          const ColumnSchema* column = conditions[index].columns.data();
          for (const Value value : split_candidate(conditions[index], candidates[index])) {
            RETURN_IF_ERROR(append_clustering_value(prefix, *column++, value.get_bytes(), context));
          }
        }
        return {};
      });
  if (prefixes && prefixes->size() > 1) {
    std::ranges::sort(*prefixes);
    prefixes->erase(std::unique(prefixes->begin(), prefixes->end()), prefixes->end());
  }
  return prefixes;
}

Result<Bytes> evaluate_clustering_ranges(const Restrictions& restrictions,
                                         EvaluationContext& context) {
  if (!restrictions.has_clustering_ranges()) return Bytes();
  ASSIGN_OR_RETURN(const BytesList prefixes, evaluate_clustering_prefixes(restrictions, context));
  const SuffixRange whole_range{std::string(kMinPosition), std::string(kMaxPosition)};
  std::span<const SuffixRange> suffixes(&whole_range, 1);
  std::vector<SuffixRange> intersection;
  for (const Condition& bound : restrictions.clustering_bounds) {
    ASSIGN_OR_RETURN(const std::vector<SuffixRange> bound_ranges, evaluate_bound(bound, context));
    intersection = intersect_suffix_ranges(suffixes, bound_ranges);
    suffixes = intersection;
  }
  ByteBuffer ranges;
  for (const Bytes prefix : prefixes) {
    for (const SuffixRange& suffix : suffixes) {
      append_boundary(ranges, prefix, suffix.start);
      append_boundary(ranges, prefix, suffix.end);
    }
    if (ranges.size() > kMaxProductBytes) {
      return make_invalid_error("the selected ranges exceed the limit of {} bytes",
                                kMaxProductBytes);
    }
  }
  if (ranges.empty()) append_range(ranges, {kMinPosition, kMinPosition});
  return context.arena.store_buffer(std::move(ranges));
}

Result<TokenRange> evaluate_token_range(const Restrictions& restrictions,
                                        EvaluationContext& context) {
  constexpr TokenRange kEmptyRange{kMaxToken, kMinToken};
  TokenRange range;
  for (const Condition& bound : restrictions.token_bounds) {
    ASSIGN_OR_RETURN(const Bytes value, evaluate_required_term(bound.values[0], context, "token"));
    if (value.empty()) return make_invalid_error("invalid empty value for token");
    const Token token = decode_integer(value);
    if (!bound.is_upper_bound()) {
      if (!bound.is_inclusive() && token == kMaxToken) return kEmptyRange;
      range.first = bound.is_inclusive() ? token : token + 1;
    }
    // As an upper bound, kMinToken stands for the end of the ring.
    if (bound.is_equality() || (bound.is_upper_bound() && token != kMinToken)) {
      range.last = bound.is_inclusive() ? token : token - 1;
    }
  }
  return range;
}

}  // namespace widecore::cql
