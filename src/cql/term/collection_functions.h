#pragma once

#include <optional>
#include <string_view>

#include "cql/term/term.h"

// Functions and operators on collections and user types. All are FunctionBody values.
namespace widecore::cql {

// Returns the call of map_keys, map_values or collection_{count,min,max,sum,avg} on `operand`, or
// nullopt if the normalized `name` is none of them or does not accept the operand's type.
std::optional<Term> make_collection_call(std::string_view name, Term operand);

// Returns field `call.index` of a user type, or the map value or set element for the key in the
// last argument. With the list of a cell attribute as second argument, returns its entry instead.
Result<Value> select_member(const Term& call, std::span<const Value> arguments,
                            EvaluationContext& context);

// Returns the part of a set or map between two inclusive keys. A null key is no bound.
Result<Value> select_slice(const Term& call, std::span<const Value> arguments,
                           EvaluationContext& context);

}  // namespace widecore::cql
