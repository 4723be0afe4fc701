#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "cql/term/term.h"

// The native scalar functions, and the operators that build or take apart a value.
namespace widecore::cql {

// A function whose parameters and result have fixed native types.
struct NativeFunction {
  std::vector<TypeKind> parameters;
  TypeKind result = TypeKind::blob;
  FunctionBody body = nullptr;
};

// Removes underscores, because every function has two names, such as to_date and todate.
std::string normalize_function_name(std::string_view name);

// Returns the overloads of the normalized `name`, in order of preference.
std::vector<NativeFunction> find_native_functions(std::string_view name);

// Returns the body of CAST(source AS target), or nullptr if there is no such conversion.
FunctionBody find_cast_function(TypeKind source, TypeKind target);

// Returns a term of `type` with the value of `term`, whose type must be assignable to it.
Term convert_term(Term term, const CqlType& type);

// Whether `term` calls uuid() or now(), so that each evaluation gives another value.
bool generates_uuid(const Term& term);

// The following are FunctionBody values for calls whose types depend on the statement.

// Builds the collection, vector, tuple or user type `call.type` from its elements or fields.
Result<Value> build_composite_value(const Term& call, std::span<const Value> arguments,
                                    EvaluationContext& context);
Result<Value> compute_key_token(const Term& call, std::span<const Value> arguments,
                                EvaluationContext& context);
Result<Value> encode_json_value(const Term& call, std::span<const Value> arguments,
                                EvaluationContext& context);
Result<Value> decode_json_value(const Term& call, std::span<const Value> arguments,
                                EvaluationContext& context);
// Builds the JSON object of a SELECT JSON row from alternating keys and values.
Result<Value> encode_json_row(const Term& call, std::span<const Value> arguments,
                              EvaluationContext& context);

}  // namespace widecore::cql
