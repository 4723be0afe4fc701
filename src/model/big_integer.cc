#include "model/big_integer.h"

#include <algorithm>
#include <ranges>
#include <vector>

namespace widecore {
namespace {

void negate_twos_complement(std::string& value) {
  bool has_carry = true;
  for (char& byte : std::views::reverse(value)) {
    byte = static_cast<char>(~byte + (has_carry ? 1 : 0));
    has_carry = has_carry && byte == 0;
  }
}

// Converts digits in base SourceBase to base TargetBase, most significant first. The result may
// have leading zeros. It works in groups of digits to shorten the quadratic loop.
template <uint64_t SourceBase, uint64_t TargetBase, int TargetDigitsPerLimb>
std::string convert_base(Bytes digits) {
  constexpr size_t kSourceDigitsPerStep = 3;
  constexpr uint64_t kLimbBase = [] {
    uint64_t power = 1;
    for (int count = 0; count < TargetDigitsPerLimb; ++count) power *= TargetBase;
    return power;
  }();
  std::vector<uint64_t> limbs = {0};
  for (size_t offset = 0; offset < digits.size(); offset += kSourceDigitsPerStep) {
    uint64_t multiplier = 1;
    uint64_t carry = 0;
    for (const char digit : digits.substr(offset, kSourceDigitsPerStep)) {
      multiplier *= SourceBase;
      carry = carry * SourceBase + static_cast<uint8_t>(digit);
    }
    for (uint64_t& limb : limbs) {
      carry += limb * multiplier;
      limb = carry % kLimbBase;
      carry /= kLimbBase;
    }
    if (carry != 0) limbs.push_back(carry);
  }
  std::string result;
  for (uint64_t limb : limbs) {
    for (int count = 0; count < TargetDigitsPerLimb; ++count, limb /= TargetBase) {
      result.push_back(static_cast<char>(limb % TargetBase));
    }
  }
  std::ranges::reverse(result);
  return result;
}

}  // namespace

Bytes trim_big_integer(Bytes value) {
  while (value.size() > 1 &&
         value[0] == (is_negative_big_integer(value.substr(1)) ? '\xff' : '\0')) {
    value.remove_prefix(1);
  }
  return value;
}

std::string format_big_integer(Bytes value) {
  std::string magnitude(value);
  if (is_negative_big_integer(value)) negate_twos_complement(magnitude);
  std::string digits = convert_base<256, 10, 9>(magnitude);
  digits.erase(0, std::min(digits.find_first_not_of('\0'), digits.size() - 1));
  for (char& digit : digits) digit += '0';
  return is_negative_big_integer(value) ? '-' + digits : digits;
}

void append_big_integer(ByteBuffer& output, std::string_view text) {
  const bool is_negative = text.starts_with('-');
  std::string digits(text.substr(is_negative ? 1 : 0));
  for (char& digit : digits) digit -= '0';
  std::string value = '\0' + convert_base<10, 256, 4>(digits);
  if (is_negative) negate_twos_complement(value);
  output.append(trim_big_integer(value));
}

}  // namespace widecore
