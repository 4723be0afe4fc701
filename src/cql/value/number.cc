#include "cql/value/number.h"

#include <openssl/bn.h>

#include <algorithm>
#include <charconv>
#include <cmath>

#include "base/assert.h"
#include "base/encoding.h"

namespace widecore::cql {
namespace {

// The greatest power of ten that fits in a BN_ULONG is 10^19.
constexpr int64_t kDigitsPerWord = 19;

std::unexpected<Error> make_size_error() {
  return make_error(ErrorCode::invalid_argument, "number exceeds the limit of {} digits",
                    kMaxNumberDigits);
}

std::unique_ptr<BN_CTX, void (*)(BN_CTX*)> make_scratch_space() {
  return {BN_CTX_new(), BN_CTX_free};
}

bool are_digits(std::string_view text) {
  return !text.empty() && text.find_first_not_of("0123456789") == std::string_view::npos;
}

// Converts between two's complement and magnitude.
void negate_bytes(char* bytes, size_t size) {
  bool has_carry = true;
  while (size-- > 0) {
    bytes[size] = static_cast<char>(~bytes[size] + (has_carry ? 1 : 0));
    has_carry = has_carry && bytes[size] == 0;
  }
}

std::unexpected<Error> make_range_error(TypeKind kind) {
  return make_error(ErrorCode::invalid_argument, "the result exceeds the range of {}",
                    format_type({kind}));
}

}  // namespace

Result<> append_finite_floating_point(ByteBuffer& output, double value, TypeKind kind) {
  if (std::isinf(kind == TypeKind::float32 ? static_cast<float>(value) : value)) {
    return make_range_error(kind);
  }
  append_floating_point(output, value, kind);
  return {};
}

bool is_fixed_integer(TypeKind kind) {
  return kind == TypeKind::tinyint || kind == TypeKind::smallint || kind == TypeKind::int32 ||
         kind == TypeKind::bigint || kind == TypeKind::counter;
}

bool is_floating_point(TypeKind kind) {
  return kind == TypeKind::float32 || kind == TypeKind::float64;
}

bool is_number(TypeKind kind) {
  return is_fixed_integer(kind) || is_floating_point(kind) || kind == TypeKind::varint ||
         kind == TypeKind::decimal;
}

int64_t decode_integer(Bytes value) {
  uint64_t bits = !value.empty() && (value[0] & 0x80) != 0 ? ~uint64_t{0} : 0;
  for (const char byte : value) bits = bits << 8 | static_cast<uint8_t>(byte);
  return static_cast<int64_t>(bits);
}

void append_integer(ByteBuffer& output, int64_t value, size_t size) {
  char bytes[sizeof(value)];
  WIDECORE_ASSERT(size <= sizeof(bytes), "size={}", size);
  store_big_endian(bytes, value);
  output.append({bytes + sizeof(value) - size, size});
}

Result<> append_checked_integer(ByteBuffer& output, __int128_t value, TypeKind kind) {
  const size_t size = get_fixed_size(kind);
  const __int128_t limit = __int128_t{1} << (8 * size - 1);
  if (value < -limit || value >= limit) return make_range_error(kind);
  append_integer(output, static_cast<int64_t>(value), size);
  return {};
}

double decode_floating_point(Bytes value) {
  if (value.size() == sizeof(float)) {
    return std::bit_cast<float>(load_big_endian<uint32_t>(value.data()));
  }
  return std::bit_cast<double>(load_big_endian<uint64_t>(value.data()));
}

void append_floating_point(ByteBuffer& output, double value, TypeKind kind) {
  if (kind == TypeKind::float32) {
    append_big_endian(output, std::bit_cast<uint32_t>(static_cast<float>(value)));
  } else {
    append_big_endian(output, std::bit_cast<uint64_t>(value));
  }
}

std::string format_floating_point(Bytes value) {
  const double number = decode_floating_point(value);
  if (std::isnan(number)) return "NaN";
  if (std::isinf(number)) return number < 0 ? "-Infinity" : "Infinity";
  const bool is_plain = number == 0 || (std::abs(number) >= 1e-3 && std::abs(number) < 1e7);
  const auto format = is_plain ? std::chars_format::fixed : std::chars_format::scientific;
  char buffer[48];
  char* end = value.size() == sizeof(float)
                  ? std::to_chars(buffer, std::end(buffer), static_cast<float>(number), format).ptr
                  : std::to_chars(buffer, std::end(buffer), number, format).ptr;
  *end = '\0';
  char* exponent = std::find(buffer, end, 'e');
  std::string text(buffer, exponent);
  if (!text.contains('.')) text += ".0";
  return is_plain ? text : fmt::format("{}E{}", text, std::strtol(exponent + 1, nullptr, 10));
}

Decimal::BigInteger Decimal::make_big_integer(uint64_t value) {
  BigInteger number(BN_new(), BN_free);
  BN_set_word(number.get(), value);
  return number;
}

Decimal::Decimal(int64_t value)
    : unscaled_(make_big_integer(value < 0 ? -static_cast<uint64_t>(value) : value)) {
  BN_set_negative(unscaled_.get(), value < 0);
}

Result<Decimal> Decimal::parse_text(std::string_view text) {
  if (std::ssize(text) > kMaxNumberDigits) return make_size_error();
  const auto make_syntax_error = [text] {
    return make_error(ErrorCode::invalid_argument, "'{}' is not a decimal number", text);
  };
  std::string digits(text.substr(0, text.find_first_of("eE")));
  int32_t exponent = 0;
  if (digits.size() < text.size()) {
    std::string_view suffix = text.substr(digits.size() + 1);
    if (suffix.starts_with('+') && !suffix.starts_with("+-")) suffix.remove_prefix(1);
    const auto [end, error] = std::from_chars(suffix.begin(), suffix.end(), exponent);
    if (error != std::errc() || end != suffix.end()) return make_syntax_error();
  }
  const bool is_negative = digits.starts_with('-');
  if (is_negative || digits.starts_with('+')) digits.erase(0, 1);
  int64_t scale = -int64_t{exponent};
  if (const size_t point = digits.find('.'); point != std::string::npos) {
    digits.erase(point, 1);
    scale += digits.size() - point;
  }
  if (!are_digits(digits) || !std::in_range<int32_t>(scale)) return make_syntax_error();
  Decimal result;
  BIGNUM* unscaled = result.unscaled_.get();
  BN_dec2bn(&unscaled, digits.c_str());
  BN_set_negative(unscaled, is_negative);
  result.scale_ = scale;
  return result;
}

Result<Decimal> Decimal::decode_value(TypeKind kind, Bytes value) {
  if (is_floating_point(kind)) return parse_text(format_floating_point(value));
  Decimal result;
  if (kind == TypeKind::decimal) {
    result.scale_ = load_big_endian<int32_t>(value.data());
    value.remove_prefix(sizeof(int32_t));
  }

  std::string magnitude(value);
  const bool is_negative = !value.empty() && (value[0] & 0x80) != 0;
  if (is_negative) negate_bytes(magnitude.data(), magnitude.size());
  BN_bin2bn(reinterpret_cast<const uint8_t*>(magnitude.data()), magnitude.size(),
            result.unscaled_.get());
  BN_set_negative(result.unscaled_.get(), is_negative);
  return result;
}

Result<> Decimal::add_decimal(Decimal addend) {
  const int32_t scale = std::max(scale_, addend.scale_);
  RETURN_IF_ERROR(set_scale(scale));
  RETURN_IF_ERROR(addend.set_scale(scale));
  BN_add(unscaled_.get(), unscaled_.get(), addend.unscaled_.get());
  // Otherwise each addend of a sum could add kMaxNumberDigits digits. A digit has under 4 bits.
  if (BN_num_bits(unscaled_.get()) > 4 * kMaxNumberDigits) return make_size_error();
  return {};
}

Result<> Decimal::multiply_by(const Decimal& factor) {
  if (__builtin_add_overflow(scale_, factor.scale_, &scale_)) return make_size_error();
  BN_mul(unscaled_.get(), unscaled_.get(), factor.unscaled_.get(), make_scratch_space().get());
  return {};
}

void Decimal::divide_by(uint64_t divisor, bool is_rounding) {
  BIGNUM* number = unscaled_.get();
  const bool is_negative = BN_is_negative(number);
  BN_set_negative(number, 0);
  const uint64_t remainder = BN_div_word(number, divisor);
  const uint64_t complement = divisor - remainder;
  if (is_rounding && (remainder > complement || (remainder == complement && BN_is_odd(number)))) {
    BN_add_word(number, 1);
  }
  BN_set_negative(number, is_negative);
}

Result<Decimal> Decimal::divide_with_remainder(Decimal& divisor) {
  if (BN_is_zero(divisor.unscaled_.get())) {
    return make_error(ErrorCode::invalid_argument, "division by zero");
  }
  Decimal remainder;
  remainder.scale_ = std::max(scale_, divisor.scale_);
  RETURN_IF_ERROR(set_scale(remainder.scale_));
  RETURN_IF_ERROR(divisor.set_scale(remainder.scale_));
  Decimal quotient;
  BN_div(quotient.unscaled_.get(), remainder.unscaled_.get(), unscaled_.get(),
         divisor.unscaled_.get(), make_scratch_space().get());
  *this = std::move(quotient);
  return remainder;
}

int64_t Decimal::count_integer_digits() const {
  char* text = BN_bn2dec(unscaled_.get());
  const int64_t digit_count = std::strlen(text) - (text[0] == '-' ? 1 : 0);
  OPENSSL_free(text);
  return digit_count - scale_;
}

void Decimal::remove_trailing_zeros(int64_t min_scale) {
  BIGNUM* number = unscaled_.get();
  min_scale = std::max<int64_t>(min_scale, INT32_MIN);
  if (BN_is_zero(number)) scale_ = std::min<int64_t>(scale_, min_scale);
  for (const auto [digit_count, factor] : {std::pair(9, 1'000'000'000), std::pair(1, 10)}) {
    for (; scale_ - min_scale >= digit_count && BN_mod_word(number, factor) == 0;
         scale_ -= digit_count) {
      BN_div_word(number, factor);
    }
  }
}

Result<> Decimal::divide_as_decimal(Decimal divisor) {
  constexpr int64_t kMinDigits = 32;
  const int64_t scale =
      std::max<int64_t>({kMinDigits - count_integer_digits() + divisor.count_integer_digits(),
                         scale_, divisor.scale_, kMinDigits});
  if (!std::in_range<int32_t>(scale) || !std::in_range<int32_t>(scale_ - scale)) {
    return make_size_error();
  }
  const bool is_negative =
      BN_is_negative(unscaled_.get()) != BN_is_negative(divisor.unscaled_.get());
  scale_ -= scale;
  ASSIGN_OR_RETURN(const Decimal remainder, divide_with_remainder(divisor));
  BN_lshift1(remainder.unscaled_.get(), remainder.unscaled_.get());
  if (BN_ucmp(remainder.unscaled_.get(), divisor.unscaled_.get()) >= 0) {
    (is_negative ? BN_sub_word : BN_add_word)(unscaled_.get(), 1);
  }
  scale_ = scale;
  remove_trailing_zeros(BN_is_zero(unscaled_.get()) ? 0 : INT32_MIN);
  return {};
}

Result<> Decimal::divide_as_integer(Decimal divisor) {
  RETURN_IF_ERROR(divide_with_remainder(divisor));
  return {};
}

// Java subtracts the product of the divisor and a quotient whose scale is as near as possible to
// the difference of the operands' scales.
Result<> Decimal::reduce_modulo(Decimal divisor) {
  const int64_t dividend_scale = scale_;
  const int64_t divisor_scale = divisor.scale_;
  ASSIGN_OR_RETURN(Decimal remainder, divide_with_remainder(divisor));
  remove_trailing_zeros(dividend_scale - divisor_scale);
  RETURN_IF_ERROR(remainder.set_scale(std::max(dividend_scale, scale_ + divisor_scale)));
  *this = std::move(remainder);
  return {};
}

Result<> Decimal::set_scale(int32_t scale) {
  int64_t remaining_digits = std::abs(int64_t{scale} - scale_);
  if (remaining_digits > kMaxNumberDigits) return make_size_error();
  for (; remaining_digits > 0; remaining_digits -= kDigitsPerWord) {
    uint64_t factor = 1;
    for (int64_t digit = 0; digit < std::min(remaining_digits, kDigitsPerWord); ++digit) {
      factor *= 10;
    }
    if (scale > scale_) {
      BN_mul_word(unscaled_.get(), factor);
    } else {
      divide_by(factor, /*is_rounding=*/false);
    }
  }
  scale_ = scale;
  return {};
}

void Decimal::append_as_decimal(ByteBuffer& output) const {
  append_big_endian(output, scale_);
  append_unscaled_value(output);
}

void Decimal::append_unscaled_value(ByteBuffer& output) const {
  std::string bytes(BN_num_bytes(unscaled_.get()) + 1, '\0');
  BN_bn2bin(unscaled_.get(), reinterpret_cast<uint8_t*>(bytes.data()) + 1);
  if (BN_is_negative(unscaled_.get())) negate_bytes(bytes.data(), bytes.size());
  const bool is_sign_redundant = bytes.size() > 1 && ((bytes[0] ^ bytes[1]) & 0x80) == 0;
  output.append(Bytes(bytes).substr(is_sign_redundant ? 1 : 0));
}

std::string Decimal::format_text() const {
  char* formatted = BN_bn2dec(unscaled_.get());
  const std::string_view sign = formatted[0] == '-' ? "-" : "";
  std::string digits(formatted + sign.size());
  OPENSSL_free(formatted);
  const int64_t exponent = std::ssize(digits) - 1 - scale_;
  if (scale_ < 0 || exponent < -6) {
    if (digits.size() > 1) digits.insert(1, ".");
    return fmt::format("{}{}E{:+}", sign, digits, exponent);
  }
  if (exponent < 0) digits.insert(0, -exponent, '0');
  if (scale_ > 0) digits.insert(digits.size() - scale_, ".");
  return fmt::format("{}{}", sign, digits);
}

size_t estimate_arithmetic_work(TypeKind kind, Bytes value) {
  constexpr size_t kSquaredDigitsPerByte = 16;
  if (get_fixed_size(kind) != 0) return 0;
  const int64_t scale = kind == TypeKind::decimal ? load_big_endian<int32_t>(value.data()) : 0;
  const size_t digit_count =
      std::min(std::ssize(value) * 5 / 2 + std::abs(scale), kMaxNumberDigits);
  return digit_count * digit_count / kSquaredDigitsPerByte;
}

Result<> convert_number(ByteBuffer& output, TypeKind source, Bytes value, TypeKind target) {
  if (is_fixed_integer(source) && is_fixed_integer(target)) {
    return append_checked_integer(output, decode_integer(value), target);
  }
  if (is_floating_point(source) && get_fixed_size(target) != 0) {
    const double number = decode_floating_point(value);
    if (is_fixed_integer(target)) {
      if (std::isnan(number) || std::abs(number) > 0x1p64) return make_range_error(target);
      return append_checked_integer(output, static_cast<__int128_t>(number), target);
    }
    if (std::isfinite(number)) return append_finite_floating_point(output, number, target);
    append_floating_point(output, number, target);
    return {};
  }
  ASSIGN_OR_RETURN(Decimal number, Decimal::decode_value(source, value));
  if (target == TypeKind::decimal) {
    number.append_as_decimal(output);
    return {};
  }
  if (is_floating_point(target)) {
    const std::string text = number.format_text();
    return append_finite_floating_point(output,
                                        target == TypeKind::float32
                                            ? std::strtof(text.c_str(), nullptr)
                                            : std::strtod(text.c_str(), nullptr),
                                        target);
  }
  RETURN_IF_ERROR(number.set_scale(0));
  if (target == TypeKind::varint) {
    number.append_unscaled_value(output);
    return {};
  }
  ByteBuffer integer;
  number.append_unscaled_value(integer);
  if (integer.size() > sizeof(int64_t)) return make_range_error(target);
  return append_checked_integer(output, decode_integer(integer), target);
}

}  // namespace widecore::cql
