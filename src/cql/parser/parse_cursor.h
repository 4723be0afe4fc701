#pragma once

#include <algorithm>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cql/parser/ast.h"
#include "cql/parser/lexer.h"

namespace widecore::cql {

// The state of one recursive-descent parse. The first error is kept and moves the cursor to the end
// of the input, where nothing matches. Grammar functions therefore do not check for errors: their
// loops end, and their partial results are discarded.
//
// A `syntax` argument is a symbol, a lower-case keyword, or several separated by single spaces.
class ParseCursor {
 public:
  ParseCursor(std::string_view text, std::vector<Lexeme> lexemes,
              std::set<std::string>* column_names = nullptr)
      : text_(text), lexemes_(std::move(lexemes)), column_names_(column_names) {}

  const Lexeme& peek_lexeme(size_t offset = 0) const {
    return lexemes_[std::min(index_ + offset, lexemes_.size() - 1)];
  }
  const Lexeme& consume_lexeme();
  bool is_at(std::string_view syntax, size_t offset = 0) const {
    return count_matching_lexemes(syntax, offset) > 0;
  }
  // Whether the lexeme is a quoted name or a word that is not reserved.
  bool is_at_identifier(size_t offset = 0) const;

  // Consumes `syntax` if all of it is next.
  bool accept_syntax(std::string_view syntax);
  void expect_syntax(std::string_view syntax);
  // `description` names the identifier in an error, such as "a column name".
  std::string expect_identifier(std::string_view description);
  // Parses `[keyspace .] name`.
  QualifiedName expect_qualified_name(std::string_view description);

  // Returns the results of one or more calls of `parse_item`, with `separator` between them.
  template <typename ParseItem>
  auto parse_list(ParseItem parse_item, std::string_view separator = ",") {
    std::vector<decltype(parse_item(*this))> items;
    do {
      items.push_back(parse_item(*this));
    } while (accept_syntax(separator));
    return items;
  }

  void record_column_name(const std::string& name) {
    if (column_names_ != nullptr) column_names_->insert(name);
  }

  uint32_t allocate_marker_index();
  uint32_t get_marker_count() const { return marker_count_; }

  // Fails if `depth` exceeds kMaxNestingDepth.
  bool check_depth(int depth);

  // Records a syntax error at the current lexeme.
  void fail_expecting(std::string_view expected);
  void fail_syntax(std::string_view description);
  // Both record an invalid_argument error.
  void fail_invalid(std::string message);
  void refuse_feature(std::string_view feature);
  std::optional<Error>& get_error() { return error_; }

 private:
  // Returns 0 unless all of `syntax` matches.
  size_t count_matching_lexemes(std::string_view syntax, size_t offset) const;
  void record_error(Error error);

  std::string_view text_;
  std::vector<Lexeme> lexemes_;
  std::set<std::string>* column_names_;
  size_t index_ = 0;
  uint32_t marker_count_ = 0;
  std::optional<Error> error_;
};

}  // namespace widecore::cql
