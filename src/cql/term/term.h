#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "cql/value/work_limit.h"
#include "model/cql_type.h"
#include "protocol/notation.h"

// Type-checked expressions and their evaluation.
namespace widecore::cql {

using protocol::Value;

template <typename... Args>
[[gnu::cold]] std::unexpected<Error> make_invalid_error(fmt::format_string<Args...> format,
                                                        Args&&... args) {
  return make_error(ErrorCode::invalid_argument, format, std::forward<Args>(args)...);
}

inline std::optional<Bytes> get_optional_bytes(Value value) {
  return value.has_bytes() ? std::optional(value.get_bytes()) : std::nullopt;
}

// Owns the values that one request computes.
class ValueArena {
 public:
  // The view is valid until the buffer is released.
  Bytes store_buffer(ByteBuffer buffer) {
    size_bytes_ += buffer.size();
    return buffers_.emplace_back(std::move(buffer));
  }
  // The sum of the buffers' sizes.
  size_t get_size_bytes() const { return size_bytes_; }
  // It includes the bookkeeping of each buffer, and a view of it.
  size_t estimate_memory_bytes() const {
    return size_bytes_ + kBufferOverheadBytes * buffers_.size();
  }
  size_t get_buffer_count() const { return buffers_.size(); }
  // Releases the buffers that were stored after the first `buffer_count`.
  void release_buffers(size_t buffer_count) {
    for (; buffers_.size() > buffer_count; buffers_.pop_back())
      size_bytes_ -= buffers_.back().size();
  }

 private:
  static constexpr size_t kBufferOverheadBytes = 96;

  absl::InlinedVector<ByteBuffer, 2> buffers_;
  size_t size_bytes_ = 0;
};

class UuidGenerator;

struct EvaluationContext {
  ValueArena& arena;
  int64_t now_microseconds = 0;
  UuidGenerator* uuid_generator = nullptr;   // Required by uuid() and now().
  std::span<const Value> bound_values;       // Valid and normalized; by marker index.
  std::span<const Value> inputs;             // Of the current row; by RowInput index.
  std::span<const Value> aggregate_results;  // Of the current group; by Aggregate index.
  // What charge_work() has counted for one write request, or for one read result of a SELECT.
  size_t work_bytes = 0;
};

// Errors: invalid_argument: the context's total exceeds kMaxWorkBytes.
inline Result<> charge_work(EvaluationContext& context, size_t work_bytes) {
  return add_work(context.work_bytes, work_bytes);
}

struct Term;

// Computes the result of `call`. It may be a view of an argument or of the context's arena.
using FunctionBody = Result<Value> (*)(const Term& call, std::span<const Value> arguments,
                                       EvaluationContext& context);

struct Term {
  enum class Kind : uint8_t { null, constant, marker, input, aggregate, call };

  Kind kind = Kind::null;
  // For `call`: a null argument makes the result null without calling `body`.
  bool propagates_null = true;
  // For `call`: an unset argument makes the result unset, instead of being an error.
  bool propagates_unset = false;
  // For `marker`, `input` and `aggregate`, the index in the context. For `call`, `body` defines it.
  uint32_t index = 0;
  FunctionBody body = nullptr;
  std::string constant;
  std::vector<Term> operands;
  CqlType type;
};

inline Term make_call_term(FunctionBody body, CqlType type, std::vector<Term> operands) {
  return {.kind = Term::Kind::call,
          .body = body,
          .operands = std::move(operands),
          .type = std::move(type)};
}

Result<Value> evaluate_call(const Term& call, EvaluationContext& context);

// Turns `cause` into the function_failure of `call`, whose operands have native types.
std::unexpected<Error> make_call_failure(std::string_view name, const Term& call,
                                         const Error& cause);

// The result is valid for `term.type` and normalized. Only a marker can be unset, also under a type
// hint. Errors: invalid_argument, function_failure.
inline Result<Value> evaluate_term(const Term& term, EvaluationContext& context) {
  switch (term.kind) {
    case Term::Kind::marker:
      return context.bound_values[term.index];
    case Term::Kind::constant:
      return Value(term.constant);
    case Term::Kind::input:
      return context.inputs[term.index];
    case Term::Kind::aggregate:
      return context.aggregate_results[term.index];
    case Term::Kind::call:
      return evaluate_call(term, context);
    case Term::Kind::null:
      break;
  }
  return Value();
}

// As evaluate_term(), but null and unset are errors, whose message names `receiver_name`.
Result<Bytes> evaluate_required_term(const Term& term, EvaluationContext& context,
                                     std::string_view receiver_name);

// Evaluates an int or bigint of a LIMIT or USING clause. Returns nullopt if `term` is absent or
// unset. Errors: invalid_argument: the value is null or empty.
Result<std::optional<int64_t>> evaluate_integer_option(const std::optional<Term>& term,
                                                       EvaluationContext& context,
                                                       std::string_view option_name);

// The elements of a valid list or set, the alternating keys and values of a map, or all fields of a
// tuple or user type. The views point into `value`.
using ElementList = absl::InlinedVector<Value, 8>;
ElementList split_elements(const CqlType& type, Bytes value);

}  // namespace widecore::cql
