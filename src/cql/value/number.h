#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>

#include "base/bytes.h"
#include "base/result.h"
#include "model/cql_type.h"

// Conversions of CQL numbers, and arbitrary-precision arithmetic for varint and decimal.
namespace widecore::cql {

// Text conversion and arithmetic take quadratic time, so larger numbers are refused.
constexpr int64_t kMaxNumberDigits = 5000;

bool is_fixed_integer(TypeKind kind);
bool is_floating_point(TypeKind kind);
bool is_number(TypeKind kind);

// Decodes a big-endian two's complement integer, of which only the last 8 bytes count.
int64_t decode_integer(Bytes value);
// Appends the low `size` bytes of `value`.
void append_integer(ByteBuffer& output, int64_t value, size_t size);
// Appends `value` as the fixed-size integer type `kind`.
// Errors: invalid_argument: it exceeds the range of `kind`.
Result<> append_checked_integer(ByteBuffer& output, __int128_t value, TypeKind kind);

// `value` has 4 or 8 bytes.
double decode_floating_point(Bytes value);
void append_floating_point(ByteBuffer& output, double value, TypeKind kind);
// For a `value` that is computed from finite numbers. Errors: invalid_argument: it exceeds `kind`.
Result<> append_finite_floating_point(ByteBuffer& output, double value, TypeKind kind);
// Formats as Java does: "1.0", "1.0E10", "NaN".
std::string format_floating_point(Bytes value);

// The number unscaled * 10^-scale.
// Errors of all functions: invalid_argument: malformed text, or more than kMaxNumberDigits digits.
class Decimal {
 public:
  explicit Decimal(int64_t value = 0);
  static Result<Decimal> parse_text(std::string_view text);
  // `value` is a valid, non-empty value of the number type `kind`.
  static Result<Decimal> decode_value(TypeKind kind, Bytes value);

  Result<> add_decimal(Decimal addend);
  Result<> multiply_by(const Decimal& factor);
  // Keeps the scale, and rounds half to even if `is_rounding`, else toward zero.
  void divide_by(uint64_t divisor, bool is_rounding);
  // The next three follow Cassandra and Java, also in the scale of the result, and fail for a
  // divisor of zero. This one rounds half up to at least 32 digits and 32 decimal places, and
  // removes trailing zeros.
  Result<> divide_as_decimal(Decimal divisor);
  // Rounds toward zero.
  Result<> divide_as_integer(Decimal divisor);
  // The remainder has the sign of the dividend.
  Result<> reduce_modulo(Decimal divisor);
  // Discards the fraction if `scale` is below the current scale.
  Result<> set_scale(int32_t scale);

  void append_as_decimal(ByteBuffer& output) const;
  void append_unscaled_value(ByteBuffer& output) const;
  // Formats as Java does: "1.50", "1E+3".
  std::string format_text() const;

 private:
  using BigInteger = std::unique_ptr<BIGNUM, void (*)(BIGNUM*)>;
  static BigInteger make_big_integer(uint64_t value);
  // Returns the remainder, with the greater of the two scales, to which it also sets `divisor`.
  Result<Decimal> divide_with_remainder(Decimal& divisor);
  int64_t count_integer_digits() const;
  // Lowers the scale, not below `min_scale`, as far as the value stays the same.
  void remove_trailing_zeros(int64_t min_scale);

  BigInteger unscaled_;
  int32_t scale_ = 0;
};

// Returns the cost of an operation on the non-empty number `value` beyond reading it, as a number
// of bytes. Aligning the scale of a short decimal may take thousands of digits.
size_t estimate_arithmetic_work(TypeKind kind, Bytes value);

// Appends the valid, non-empty number `value` of type `source` as type `target`. An integer
// type discards the fraction. Errors: invalid_argument: `value` exceeds the range of `target`.
Result<> convert_number(ByteBuffer& output, TypeKind source, Bytes value, TypeKind target);

}  // namespace widecore::cql
