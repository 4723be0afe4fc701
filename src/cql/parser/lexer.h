#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace widecore::cql {

// Bounds the memory of a syntax tree and the time for which parsing holds a core.
constexpr size_t kMaxLexemeCount = 300'000;

enum class LexemeKind : uint8_t {
  end,
  word,  // A keyword or an unquoted identifier.
  quoted_name,
  string,
  integer,
  floating,
  uuid,
  blob,
  duration,
  symbol,
};

// A lexical token; "token" means a position on the ring everywhere else.
struct Lexeme {
  LexemeKind kind = LexemeKind::end;
  std::string_view text;  // As written, including quotes.
};

// Splits `text` into lexemes that point into it, without white space and comments. The last lexeme
// has kind `end`.
// Errors: syntax_error; invalid_argument: there are more than kMaxLexemeCount lexemes.
Result<std::vector<Lexeme>> split_lexemes(std::string_view text);

// Returns the value of a word (in lower case), a quoted name or a string.
std::string decode_lexeme(const Lexeme& lexeme);

// Whether `word` is an ISO 8601 duration with designators, such as P1DT2H or P3W.
bool is_iso_duration(std::string_view word);

// Compares `text` with `lower_case_text`, ignoring the case of ASCII letters.
bool equals_ignoring_case(std::string_view text, std::string_view lower_case_text);

// Returns a syntax_error that names the line and column of `location`, an address in `text`.
std::unexpected<Error> make_syntax_error(std::string_view text, const char* location,
                                         std::string_view description);

}  // namespace widecore::cql
