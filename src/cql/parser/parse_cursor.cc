#include "cql/parser/parse_cursor.h"

#include "cql/parser/parser.h"
#include "model/cql_text.h"
#include "model/cql_value.h"

namespace widecore::cql {
namespace {

// Removes and returns the text before the first space.
std::string_view consume_first_item(std::string_view& syntax) {
  const std::string_view item = syntax.substr(0, syntax.find(' '));
  syntax.remove_prefix(std::min(item.size() + 1, syntax.size()));
  return item;
}

std::string describe_lexeme(const Lexeme& lexeme) {
  constexpr size_t kMaxExcerptSize = 40;
  if (lexeme.kind == LexemeKind::end) return "the end of the statement";
  std::string_view excerpt = lexeme.text.substr(0, kMaxExcerptSize);
  while (!is_valid_utf8(excerpt)) excerpt.remove_suffix(1);
  return fmt::format("'{}{}'", excerpt, excerpt.size() < lexeme.text.size() ? "..." : "");
}

}  // namespace

const Lexeme& ParseCursor::consume_lexeme() {
  const Lexeme& lexeme = peek_lexeme();
  if (lexeme.kind != LexemeKind::end) ++index_;
  return lexeme;
}

size_t ParseCursor::count_matching_lexemes(std::string_view syntax, size_t offset) const {
  size_t count = 0;
  // Most attempts fail on the first character; bit 5 is the case of a letter.
  const std::string_view first_text = peek_lexeme(offset).text;
  if (first_text.empty() || (first_text[0] | 0x20) != (syntax[0] | 0x20)) return 0;
  for (; !syntax.empty(); ++count) {
    if (!equals_ignoring_case(peek_lexeme(offset + count).text, consume_first_item(syntax)))
      return 0;
  }
  return count;
}

bool ParseCursor::is_at_identifier(size_t offset) const {
  const Lexeme& lexeme = peek_lexeme(offset);
  return lexeme.kind == LexemeKind::quoted_name ||
         (lexeme.kind == LexemeKind::word && !is_reserved_keyword(decode_lexeme(lexeme)));
}

bool ParseCursor::accept_syntax(std::string_view syntax) {
  const size_t count = count_matching_lexemes(syntax, 0);
  index_ += count;
  return count > 0;
}

void ParseCursor::expect_syntax(std::string_view syntax) {
  while (!syntax.empty()) {
    const std::string_view item = consume_first_item(syntax);
    if (accept_syntax(item)) continue;
    if (item[0] < 'a' || item[0] > 'z') return fail_expecting(fmt::format("'{}'", item));
    std::string keyword(item);
    for (char& letter : keyword) letter = static_cast<char>(letter & ~0x20);
    return fail_expecting(keyword);
  }
}

std::string ParseCursor::expect_identifier(std::string_view description) {
  if (is_at_identifier()) return decode_lexeme(consume_lexeme());
  if (peek_lexeme().kind == LexemeKind::word) {
    fail_syntax(fmt::format("expected {}, found the reserved keyword '{}'", description,
                            peek_lexeme().text));
  }
  fail_expecting(description);
  return {};
}

QualifiedName ParseCursor::expect_qualified_name(std::string_view description) {
  std::string first = expect_identifier(description);
  if (!accept_syntax(".")) return {.name = std::move(first)};
  return {std::move(first), expect_identifier(description)};
}

uint32_t ParseCursor::allocate_marker_index() {
  if (marker_count_ == kMaxMarkerCount) {
    fail_invalid(
        fmt::format("the statement exceeds the limit of {} bind markers", kMaxMarkerCount));
  }
  return marker_count_++;
}

bool ParseCursor::check_depth(int depth) {
  if (depth <= kMaxNestingDepth) return true;
  fail_invalid(
      fmt::format("the statement exceeds the nesting depth limit of {}", kMaxNestingDepth));
  return false;
}

void ParseCursor::fail_expecting(std::string_view expected) {
  fail_syntax(fmt::format("expected {}, found {}", expected, describe_lexeme(peek_lexeme())));
}

void ParseCursor::fail_syntax(std::string_view description) {
  if (error_) return;
  record_error(make_syntax_error(text_, peek_lexeme().text.data(), description).error());
}

void ParseCursor::fail_invalid(std::string message) {
  record_error({ErrorCode::invalid_argument, std::move(message)});
}

void ParseCursor::refuse_feature(std::string_view feature) {
  fail_invalid(fmt::format("widecore does not support {}", feature));
}

void ParseCursor::record_error(Error error) {
  if (!error_) error_ = std::move(error);
  index_ = lexemes_.size() - 1;
}

}  // namespace widecore::cql
