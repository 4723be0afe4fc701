#pragma once

#include <optional>

#include "cql/term/term.h"

// The operators +, -, *, / and % on numbers, + on text, and + and - of a duration to a time.
namespace widecore::cql {

// Returns the result type of `left symbol right`, or nullopt if there is no such operation.
std::optional<TypeKind> find_operation_type(char symbol, TypeKind left, TypeKind right);

// The FunctionBody of a binary operation whose symbol is `call.index`.
// Errors: function_failure: a division by zero, or a result beyond the limits of its type.
Result<Value> compute_operation(const Term& call, std::span<const Value> arguments,
                                EvaluationContext& context);

}  // namespace widecore::cql
