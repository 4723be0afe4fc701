#include "cql/statement_summary.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "cql/parser/lexer.h"

namespace widecore::cql {
namespace {

constexpr size_t kMaxLexedSize = 1024;
constexpr size_t kMaxSummarySize = 240;

// Half of an unquoted literal could pass for a name.
std::string_view cut_at_separator(std::string_view text, size_t max_size) {
  if (text.size() <= max_size) return text;
  return text.substr(0, text.substr(0, max_size).find_last_of(" \n\t,(") + 1);
}

bool is_literal(const Lexeme& lexeme) {
  using enum LexemeKind;
  if (lexeme.kind != word) return lexeme.kind != quoted_name && lexeme.kind != symbol;
  return equals_ignoring_case(lexeme.text, "true") || equals_ignoring_case(lexeme.text, "false") ||
         is_iso_duration(lexeme.text);
}

}  // namespace

std::string summarize_statement(std::string_view text) {
  std::string_view prefix = cut_at_separator(text, kMaxLexedSize);
  Result<std::vector<Lexeme>> lexemes = split_lexemes(prefix);
  if (!lexemes) {
    // The prefix ends inside a quotation or a comment.
    prefix = prefix.substr(0, prefix.find_first_of("'\"$/"));
    lexemes = split_lexemes(prefix);
  }
  if (!lexemes) return "...";
  std::string summary;
  const char* previous_end = nullptr;
  for (const Lexeme& lexeme : *lexemes) {
    if (lexeme.kind == LexemeKind::end) break;
    if (!summary.empty() && lexeme.text.data() != previous_end) summary += ' ';
    summary += is_literal(lexeme) ? "?" : lexeme.text;
    previous_end = lexeme.text.data() + lexeme.text.size();
  }
  const bool is_truncated = prefix.size() < text.size() || summary.size() > kMaxSummarySize;
  std::string line(cut_at_separator(summary, kMaxSummarySize));
  std::ranges::replace_if(line, absl::ascii_iscntrl, '?');
  return is_truncated ? line + "..." : line;
}

}  // namespace widecore::cql
