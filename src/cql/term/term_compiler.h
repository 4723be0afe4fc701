#pragma once

#include <string>
#include <vector>

#include "cql/parser/ast.h"
#include "cql/term/aggregate.h"
#include "cql/term/term.h"
#include "model/schema.h"

namespace widecore::cql {

struct BindMarker {
  std::string name;
  CqlType type;
  const TableSchema* table = nullptr;
  bool needs_normalization = false;  // The type has a set, a map, a tuple or a user type.
};

// Something that a SELECT extracts from each row.
struct RowInput {
  enum class Attribute : uint8_t { value, write_time, max_write_time, ttl };

  const ColumnSchema* column = nullptr;
  Attribute attribute = Attribute::value;

  bool operator==(const RowInput&) const = default;
};

// The limit on the terms of one statement. A term holds a copy of its type, so it counts once for
// each of its nested types.
constexpr size_t kMaxTermCount = 1'000'000;

// Errors: invalid_argument: `term_count` exceeds kMaxTermCount, or what the memory budget allows.
Result<> check_term_count(size_t term_count);

// A long field name counts as several types.
size_t count_nested_types(const CqlType& type);

// Type-checks the expressions of one statement on one table, and collects what they refer to.
// Errors of all functions: invalid_argument.
class TermCompiler {
 public:
  // `markers` has an entry for each marker of the statement, which is set when it is compiled.
  TermCompiler(const KeyspaceSchema& keyspace, const TableSchema& table,
               std::vector<BindMarker>& markers)
      : keyspace_(keyspace), table_(table), markers_(markers) {}

  // Compiles a value for a receiver of `type`. `receiver_name` names an anonymous marker.
  Result<Term> compile_term(const Expression& expression, const CqlType& type,
                            std::string_view receiver_name);
  Result<std::optional<Term>> compile_optional_term(const std::optional<Expression>& expression,
                                                    TypeKind kind, std::string_view receiver_name);
  // Compiles an expression whose type follows from itself.
  Result<Term> compile_selector(const Expression& expression);

  Result<const ColumnSchema*> find_column(std::string_view name) const;
  Term compile_column(const ColumnSchema& column,
                      RowInput::Attribute attribute = RowInput::Attribute::value);

  // Counts a term of `type` toward kMaxTermCount. The compile functions call it for their results.
  Result<> count_term(const CqlType& type);

  const TableSchema& get_table() const { return table_; }
  // Indexed by the `input` and `aggregate` terms that were compiled so far.
  const std::vector<RowInput>& get_inputs() const { return inputs_; }
  const std::vector<Aggregate>& get_aggregates() const { return aggregates_; }
  // Those that contain a user type.
  const std::vector<CqlType>& get_hinted_types() const { return hinted_types_; }
  size_t get_term_count() const { return term_count_; }
  // The work of evaluating constants; see cql/value/work_limit.h.
  size_t get_work_bytes() const { return work_bytes_; }

 private:
  // Evaluates the composite at once if all of its operands are constants.
  Result<Term> make_composite(const CqlType& type, std::vector<Term> operands);
  Result<Term> compile_uncounted_selector(const Expression& expression);
  Result<Term> compile_composite(const Expression& expression, const CqlType& type,
                                 std::string_view receiver_name);
  Result<Term> compile_user_type(const Expression& expression, const CqlType& type,
                                 std::string_view receiver_name);
  Result<Term> compile_type_hint(const Expression& expression, std::string_view receiver_name);
  Result<Term> infer_composite(const Expression& expression);
  // `expected_kind` is the receiver's type, if there is one.
  Result<Term> compile_operation(const Expression& expression,
                                 std::optional<TypeKind> expected_kind);
  Result<Term> compile_operand(const Expression& expression,
                               std::optional<TypeKind> preferred_kind);
  Result<Term> compile_cast(const Expression& expression);
  Term make_input_term(RowInput input, CqlType type);
  Result<Term> compile_member_selection(const Expression& expression);
  Result<Term> compile_call(const Expression& expression);
  Result<Term> compile_native_call(const Expression& expression, std::string_view name);
  Result<Term> compile_token_call(const Expression& expression);
  Result<Term> compile_aggregate(const Expression& expression, AggregateKind kind);
  Result<Term> compile_cell_attribute(const Expression& expression, RowInput::Attribute attribute);

  const KeyspaceSchema& keyspace_;
  const TableSchema& table_;
  std::vector<BindMarker>& markers_;
  std::vector<RowInput> inputs_;
  std::vector<Aggregate> aggregates_;
  std::vector<CqlType> hinted_types_;
  size_t term_count_ = 0;
  size_t work_bytes_ = 0;
};

}  // namespace widecore::cql
