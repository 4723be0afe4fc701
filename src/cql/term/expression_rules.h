#pragma once

#include <optional>
#include <string>

#include "cql/parser/ast.h"

// The typing rules and the text form of expressions, which need no schema.
namespace widecore::cql {

// Whether every value of `source` is also one of `target`.
bool is_assignable(const CqlType& source, const CqlType& target);

// Whether an expression without a type of its own can denote a value of the native type `kind`.
bool is_literal_assignable(ExpressionKind literal, TypeKind kind);

// Whether `expression` is a call of from_json(), whose type is that of its receiver.
bool is_json_decoding(const Expression& expression);
bool has_intrinsic_type(const Expression& expression);

// Returns the type that a literal has if nothing else determines one.
std::optional<TypeKind> find_default_type(const Expression& literal);
// Returns the type in which CAST reads a literal, so that it loses no digits before the conversion.
std::optional<TypeKind> find_cast_source_type(const Expression& literal, TypeKind target);

// Returns the name of a result column for `expression`, such as "system.max(price)".
std::string format_selector(const Expression& expression);
std::string format_operands(const Expression& expression);

}  // namespace widecore::cql
