#include "cql/plan/restrictions.h"

#include <algorithm>

#include "cql/term/expression_rules.h"
#include "cql/term/functions.h"

namespace widecore::cql {
namespace {

// Resolves the operands of `(a, b)` or `token(a, b)`, which must be consecutive columns of `kind`.
Result<std::span<const ColumnSchema>> find_consecutive_columns(const Expression& left,
                                                               ColumnKind kind,
                                                               const TermCompiler& compiler) {
  const ColumnSchema* first = nullptr;
  for (size_t index = 0; index < left.operands.size(); ++index) {
    ASSIGN_OR_RETURN(const ColumnSchema* column, compiler.find_column(left.operands[index].text));
    if (index == 0) first = column;
    if (column->kind != kind || column != first + index) {
      return make_invalid_error("{} must list consecutive {} columns in the order of the key",
                                format_selector(left),
                                kind == ColumnKind::clustering ? "clustering" : "partition key");
    }
  }
  return std::span(first, left.operands.size());
}

// The markers of a tuple literal are named after their columns.
Result<Term> compile_operand(const Condition& condition, const Expression& value,
                             const CqlType& type, std::string_view name, TermCompiler& compiler) {
  if (!condition.is_tuple || value.kind != ExpressionKind::tuple) {
    return compiler.compile_term(value, type, name);
  }
  if (value.operands.size() != condition.columns.size()) {
    return make_invalid_error("expected {} elements in the tuple for {}, but got {}",
                              condition.columns.size(), name, value.operands.size());
  }
  Term tuple{.kind = Term::Kind::call, .body = build_composite_value, .type = type};
  for (size_t index = 0; index < value.operands.size(); ++index) {
    const ColumnSchema& column = condition.columns[index];
    ASSIGN_OR_RETURN(tuple.operands.emplace_back(),
                     compiler.compile_term(value.operands[index], column.type, column.name));
  }
  return tuple;
}

Result<> compile_values(Condition& condition, const Expression& right, const CqlType& type,
                        std::string_view name, TermCompiler& compiler) {
  const bool is_in = condition.op == RelationOperator::in;
  if (is_in && right.kind == ExpressionKind::bind_marker) {
    condition.has_list_value = true;
    ASSIGN_OR_RETURN(condition.values.emplace_back(),
                     compiler.compile_term(right, make_list_type(type, /*is_frozen=*/true),
                                           condition.is_tuple ? fmt::format("in{}", name)
                                                              : fmt::format("in({})", name)));
    return {};
  }
  for (const Expression& value : is_in ? std::span(right.operands) : std::span(&right, 1)) {
    ASSIGN_OR_RETURN(condition.values.emplace_back(),
                     compile_operand(condition, value, type, name, compiler));
  }
  if (is_in && condition.values.size() == 1) condition.op = RelationOperator::equal;
  return {};
}

Result<Condition> compile_token_condition(const Relation& relation, TermCompiler& compiler) {
  Condition condition{.op = relation.op};
  ASSIGN_OR_RETURN(condition.columns,
                   find_consecutive_columns(relation.left, ColumnKind::partition_key, compiler));
  if (condition.columns.size() != compiler.get_table().partition_key_count) {
    return make_invalid_error("token() must be applied to all partition key columns");
  }
  if (relation.op >= RelationOperator::in) {
    return make_invalid_error("token() supports only the operators =, <, <=, > and >=");
  }
  RETURN_IF_ERROR(compile_values(condition, relation.right, {TypeKind::bigint},
                                 "partition key token", compiler));
  return condition;
}

Result<Condition> compile_tuple_condition(const Relation& relation, TermCompiler& compiler) {
  Condition condition{.op = relation.op, .is_tuple = true};
  ASSIGN_OR_RETURN(condition.columns,
                   find_consecutive_columns(relation.left, ColumnKind::clustering, compiler));
  if (relation.op > RelationOperator::in) {
    return make_invalid_error("CONTAINS cannot be used in a multi-column relation");
  }
  std::vector<CqlType> fields;
  std::string name;
  for (const ColumnSchema& column : condition.columns) {
    fields.push_back(column.type);
    name += (name.empty() ? "(" : ",") + column.name;
  }
  RETURN_IF_ERROR(compile_values(condition, relation.right, make_tuple_type(std::move(fields)),
                                 name + ")", compiler));
  return condition;
}

Result<Condition> compile_column_condition(const Relation& relation, TermCompiler& compiler) {
  const bool is_element = relation.left.kind == ExpressionKind::element;
  ASSIGN_OR_RETURN(
      const ColumnSchema* column,
      compiler.find_column((is_element ? relation.left.operands[0] : relation.left).text));
  Condition condition{.columns = {column, 1}, .op = relation.op};
  const CqlType* type = &column->type;
  std::string name = column->name;
  if (is_element) {
    if (type->kind != TypeKind::map || type->is_frozen || relation.op != RelationOperator::equal) {
      return make_invalid_error("{}[key] requires a non-frozen map and the operator =", name);
    }
    ASSIGN_OR_RETURN(condition.element_key,
                     compiler.compile_term(relation.left.operands[1], type->parameters[0],
                                           fmt::format("key({})", name)));
  }
  if (relation.op == RelationOperator::contains_key) {
    if (type->kind != TypeKind::map) {
      return make_invalid_error("cannot use CONTAINS KEY on non-map column {}", name);
    }
    type = &type->parameters[0];
    name = fmt::format("key({})", name);
  } else if (is_element || relation.op == RelationOperator::contains) {
    if (!type->is_collection()) {
      return make_invalid_error("cannot use CONTAINS on non-collection column {}", name);
    }
    type = &type->parameters.back();
    name = fmt::format("value({})", name);
  } else if (type->is_multi_cell()) {
    return make_invalid_error("non-frozen column {} cannot be compared as a whole", name);
  } else if (!condition.is_equality() && type->contains_kind(TypeKind::duration)) {
    return make_invalid_error("slice restrictions are not supported on duration column {}", name);
  }
  RETURN_IF_ERROR(compile_values(condition, relation.right, *type, name, compiler));
  return condition;
}

// Checks that `condition` may be combined with each of `others`.
Result<> check_compatibility(const Condition& condition, std::span<const Condition> others) {
  const ColumnSchema* first = condition.columns.data();
  for (const Condition& other : others) {
    const ColumnSchema* other_first = other.columns.data();
    if (first >= other_first + other.columns.size() ||
        other_first >= first + condition.columns.size()) {
      continue;
    }
    const std::string& name = std::max(first, other_first)->name;
    if (condition.is_equality() || other.is_equality()) {
      return make_invalid_error(
          "{} cannot be restricted by more than one relation if one of them is = or IN", name);
    }
    if ((condition.is_lower_bound() && other.is_lower_bound()) ||
        (condition.is_upper_bound() && other.is_upper_bound())) {
      return make_invalid_error("more than one restriction was found for the {} bound on {}",
                                condition.is_lower_bound() ? "start" : "end", name);
    }
    if ((condition.is_lower_bound() || condition.is_upper_bound()) !=
        (other.is_lower_bound() || other.is_upper_bound())) {
      return make_invalid_error("{} cannot be restricted by both CONTAINS and an inequality", name);
    }
    if (first != other_first) {
      return make_invalid_error(
          "{} cannot be restricted by two inequalities that start with different columns", name);
    }
  }
  return {};
}

// `conditions` are in the order of the table's columns.
void assign_conditions(std::vector<Condition> conditions, const TableSchema& table,
                       Restrictions& restrictions) {
  const size_t key_equality_count = std::ranges::count_if(conditions, [](const Condition& item) {
    return item.columns[0].kind == ColumnKind::partition_key && item.is_equality();
  });
  for (Condition& condition : conditions) {
    const ColumnSchema& column = condition.columns[0];
    const bool follows_prefix = column.kind == ColumnKind::clustering &&
                                column.key_index == restrictions.prefix_column_count;
    std::vector<Condition>* destination = &restrictions.filters;
    if (column.kind == ColumnKind::partition_key) {
      if (key_equality_count == table.partition_key_count)
        destination = &restrictions.partition_key;
    } else if (follows_prefix && condition.is_equality()) {
      destination = &restrictions.clustering_prefix;
      restrictions.prefix_column_count += condition.columns.size();
    } else if (follows_prefix && (condition.is_lower_bound() || condition.is_upper_bound())) {
      destination = &restrictions.clustering_bounds;
    }
    destination->push_back(std::move(condition));
  }
}

}  // namespace

bool Restrictions::has_single_value(const ColumnSchema& column) const {
  const auto fixes_column = [&](const Condition& condition) {
    return condition.op == RelationOperator::equal && !condition.element_key &&
           &column >= &condition.columns.front() && &column <= &condition.columns.back();
  };
  return std::ranges::any_of(partition_key, fixes_column) ||
         std::ranges::any_of(clustering_prefix, fixes_column) ||
         std::ranges::any_of(filters, fixes_column);
}

Result<Restrictions> compile_restrictions(std::span<const Relation> where, TermCompiler& compiler) {
  constexpr size_t kMaxRelationCount = 1000;
  if (where.size() > kMaxRelationCount) {
    return make_invalid_error("WHERE has {} relations; the limit is {}", where.size(),
                              kMaxRelationCount);
  }
  Restrictions restrictions;
  std::vector<Condition> conditions;
  for (const Relation& relation : where) {
    if (relation.op == RelationOperator::not_equal) {
      return make_invalid_error("the operator != is not supported in WHERE");
    }
    const bool is_token = relation.left.kind == ExpressionKind::function_call;
    const auto compile_condition = is_token ? compile_token_condition
                                   : relation.left.kind == ExpressionKind::tuple
                                       ? compile_tuple_condition
                                       : compile_column_condition;
    ASSIGN_OR_RETURN(Condition condition, compile_condition(relation, compiler));
    std::vector<Condition>& destination = is_token ? restrictions.token_bounds : conditions;
    RETURN_IF_ERROR(check_compatibility(condition, destination));
    destination.push_back(std::move(condition));
  }
  std::ranges::sort(conditions, {},
                    [](const Condition& condition) { return condition.columns.data(); });
  assign_conditions(std::move(conditions), compiler.get_table(), restrictions);
  return restrictions;
}

}  // namespace widecore::cql
