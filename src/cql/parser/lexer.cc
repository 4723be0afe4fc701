#include "cql/parser/lexer.h"

#include <algorithm>
#include <array>

#include "base/bytes.h"
#include "model/cql_value.h"

namespace widecore::cql {
namespace {

bool is_digit(char character) { return character >= '0' && character <= '9'; }
char convert_to_lower_case(char character) {
  return character >= 'A' && character <= 'Z' ? static_cast<char>(character + 32) : character;
}
bool is_letter(char character) {
  const char lower_case = convert_to_lower_case(character);
  return lower_case >= 'a' && lower_case <= 'z';
}
bool is_hex_digit(char character) {
  const char lower_case = convert_to_lower_case(character);
  return is_digit(character) || (lower_case >= 'a' && lower_case <= 'f');
}
bool is_word_character(char character) {
  return is_letter(character) || is_digit(character) || character == '_';
}
bool is_continuation_byte(char character) { return (character & 0xc0) == 0x80; }

// Returns the index of the first character from `start` on that fails `predicate`.
size_t skip_while(std::string_view input, size_t start, bool (*predicate)(char)) {
  while (start < input.size() && predicate(input[start])) ++start;
  return start;
}

bool starts_with_ignoring_case(std::string_view input, std::string_view prefix) {
  return equals_ignoring_case(input.substr(0, prefix.size()), prefix);
}

// The match_ functions return the size of the lexeme at the start of `input`, or 0.

// In `pattern`, 'x' is a hexadecimal digit and '9' a decimal digit.
size_t match_pattern(std::string_view input, std::string_view pattern) {
  if (input.size() < pattern.size()) return 0;
  for (size_t index = 0; index < pattern.size(); ++index) {
    const char character = input[index];
    const bool matches = pattern[index] == 'x' ? is_hex_digit(character)
                         : pattern[index] == '9'
                             ? is_digit(character)
                             : convert_to_lower_case(character) == pattern[index];
    if (!matches) return 0;
  }
  return pattern.size();
}

size_t match_unit_duration(std::string_view input) {
  static constexpr std::array<std::string_view, 11> kUnits = {
      "mo", "ms", "us", "\u00b5s", "ns", "y", "w", "d", "h", "m", "s"};
  size_t size = 0;
  while (true) {
    const size_t digits_end = skip_while(input, size, is_digit);
    if (digits_end == size || digits_end == input.size()) return size;
    const auto* unit = std::ranges::find_if(kUnits, [&](std::string_view candidate) {
      return starts_with_ignoring_case(input.substr(digits_end), candidate);
    });
    if (unit == kUnits.end()) return size;
    size = digits_end + unit->size();
  }
}

// `input` starts with a digit.
Lexeme match_number(std::string_view input) {
  if (const size_t size = match_unit_duration(input)) {
    return {LexemeKind::duration, input.substr(0, size)};
  }
  const size_t integer_size = skip_while(input, 0, is_digit);
  size_t size = integer_size;
  if (input.substr(size).starts_with('.') && !input.substr(size).starts_with("..")) {
    size = skip_while(input, size + 1, is_digit);
  }
  if (starts_with_ignoring_case(input.substr(size), "e")) {
    size_t exponent_start = size + 1;
    if (input.substr(exponent_start, 1).find_first_of("+-") == 0) ++exponent_start;
    const size_t exponent_end = skip_while(input, exponent_start, is_digit);
    if (exponent_end > exponent_start) size = exponent_end;
  }
  return {size == integer_size ? LexemeKind::integer : LexemeKind::floating, input.substr(0, size)};
}

// Matches a lexeme that may follow a minus sign. Returns kind `end` if there is none.
Lexeme match_unsigned_lexeme(std::string_view input) {
  if (input.empty()) return {};
  if (is_digit(input[0])) return match_number(input);
  if (const size_t size = match_pattern(input, "p9999-99-99t99:99:99")) {
    return {LexemeKind::duration, input.substr(0, size)};
  }
  if (!is_letter(input[0])) return {};
  return {LexemeKind::word, input.substr(0, skip_while(input, 0, is_word_character))};
}

// `input` starts with a quotation mark, which is doubled inside the lexeme.
size_t match_quoted_text(std::string_view input) {
  for (size_t index = 1;; index += 2) {
    index = input.find(input[0], index);
    if (index == std::string_view::npos) return 0;
    if (!input.substr(index + 1).starts_with(input[0])) return index + 1;
  }
}

// Matches text from a two-character opening delimiter through `terminator`.
size_t match_delimited_text(std::string_view input, std::string_view terminator) {
  const size_t index = input.find(terminator, 2);
  return index == std::string_view::npos ? 0 : index + terminator.size();
}

size_t match_symbol(std::string_view input) {
  if (std::string_view("<>!+-").contains(input[0]) && input.substr(1).starts_with('=')) return 2;
  return std::string_view("(),;=<>.*?:[]{}+-/%").contains(input[0]) ? 1 : 0;
}

// `input` starts with neither white space nor a comment. A malformed lexeme has empty text.
Lexeme match_lexeme(std::string_view input) {
  const auto take = [&](LexemeKind kind, size_t size) {
    return Lexeme{kind, input.substr(0, size)};
  };
  if (input[0] == '\'') return take(LexemeKind::string, match_quoted_text(input));
  if (input[0] == '"') return take(LexemeKind::quoted_name, match_quoted_text(input));
  if (input.starts_with("$$")) return take(LexemeKind::string, match_delimited_text(input, "$$"));
  if (const size_t size = match_pattern(input, "xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx")) {
    return take(LexemeKind::uuid, size);
  }
  if (starts_with_ignoring_case(input, "0x")) {
    return take(LexemeKind::blob, skip_while(input, 2, is_hex_digit));
  }
  const size_t sign_size = input[0] == '-' ? 1 : 0;
  const Lexeme lexeme = match_unsigned_lexeme(input.substr(sign_size));
  if (lexeme.kind == LexemeKind::end || (sign_size > 0 && lexeme.kind == LexemeKind::word)) {
    return take(LexemeKind::symbol, match_symbol(input));
  }
  return take(lexeme.kind, sign_size + lexeme.text.size());
}

// Removes leading white space and comments. An unterminated comment stays.
void skip_blanks(std::string_view& input) {
  while (!input.empty()) {
    size_t size = 0;
    if (input[0] == ' ' || input[0] == '\n' || input[0] == '\t' || input[0] == '\r') {
      size = 1;
    } else if (input.starts_with("--") || input.starts_with("//")) {
      size = std::ranges::find_first_of(input, std::string_view("\r\n")) - input.begin();
    } else if (input.starts_with("/*")) {
      size = match_delimited_text(input, "*/");
    }
    if (size == 0) return;
    input.remove_prefix(size);
  }
}

std::string describe_malformed_lexeme(LexemeKind kind, std::string_view input) {
  if (kind == LexemeKind::string) return "unterminated string";
  if (kind == LexemeKind::quoted_name) return "unterminated quoted identifier";
  // The character may be invisible, such as a byte order mark or a no-break space.
  const Bytes character = input.substr(0, skip_while(input, 1, is_continuation_byte));
  return fmt::format("unexpected character '{}' (0x{})", character, format_hex(character));
}

// Removes numbers that are followed by `designators`, each optional and in that order.
void skip_designated_numbers(std::string_view& input, std::string_view designators) {
  for (const char designator : designators) {
    const size_t size = skip_while(input, 0, is_digit);
    if (size > 0 && size < input.size() && convert_to_lower_case(input[size]) == designator) {
      input.remove_prefix(size + 1);
    }
  }
}

}  // namespace

Result<std::vector<Lexeme>> split_lexemes(std::string_view text) {
  if (!is_valid_utf8(text)) {
    return make_syntax_error(text, text.data(), "the statement is not valid UTF-8");
  }
  std::vector<Lexeme> lexemes;
  lexemes.reserve(64);
  std::string_view input = text;
  for (skip_blanks(input); !input.empty(); skip_blanks(input)) {
    if (input.starts_with("/*"))
      return make_syntax_error(text, input.data(), "unterminated comment");
    const Lexeme lexeme = match_lexeme(input);
    if (lexeme.text.empty()) {
      return make_syntax_error(text, input.data(), describe_malformed_lexeme(lexeme.kind, input));
    }
    if (lexeme.text == "\"\"") return make_syntax_error(text, input.data(), "empty identifier");
    if (lexemes.size() == kMaxLexemeCount) {
      return make_error(ErrorCode::invalid_argument,
                        "the statement exceeds the limit of {} lexical tokens; use bind markers",
                        kMaxLexemeCount);
    }
    lexemes.push_back(lexeme);
    input.remove_prefix(lexeme.text.size());
  }
  lexemes.push_back({LexemeKind::end, input});
  return lexemes;
}

std::string decode_lexeme(const Lexeme& lexeme) {
  std::string_view text = lexeme.text;
  if (text.starts_with("$$")) return std::string(text.substr(2, text.size() - 4));
  std::string value;
  if (lexeme.kind == LexemeKind::word) {
    value.resize(text.size());
    std::ranges::transform(text, value.begin(), convert_to_lower_case);
    return value;
  }
  const char quote = text[0];
  text = text.substr(1, text.size() - 2);
  for (size_t index = text.find(quote); index != std::string_view::npos; index = text.find(quote)) {
    value += text.substr(0, index + 1);
    text.remove_prefix(index + 2);
  }
  return value += text;
}

bool is_iso_duration(std::string_view word) {
  if (word.size() < 3 || !starts_with_ignoring_case(word, "p")) return false;
  word.remove_prefix(1);
  skip_designated_numbers(word, convert_to_lower_case(word.back()) == 'w' ? "w" : "ymd");
  if (starts_with_ignoring_case(word, "t")) {
    word.remove_prefix(1);
    skip_designated_numbers(word, "hms");
  }
  return word.empty();
}

bool equals_ignoring_case(std::string_view text, std::string_view lower_case_text) {
  return std::ranges::equal(text, lower_case_text, {}, convert_to_lower_case);
}

std::unexpected<Error> make_syntax_error(std::string_view text, const char* location,
                                         std::string_view description) {
  const std::string_view preceding = text.substr(0, location - text.data());
  const std::string_view line = preceding.substr(preceding.rfind('\n') + 1);
  return make_error(ErrorCode::syntax_error, "line {}:{} {}",
                    std::ranges::count(preceding, '\n') + 1,
                    line.size() - std::ranges::count_if(line, is_continuation_byte), description);
}

}  // namespace widecore::cql
