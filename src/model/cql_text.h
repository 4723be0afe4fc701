#pragma once

#include <string>
#include <string_view>

// Lexical rules of CQL that the parser and the writers of CQL text share.
namespace widecore {

// Whether the lower-case `word` must be quoted to serve as an identifier.
bool is_reserved_keyword(std::string_view word);

// Returns `name` as a CQL identifier, in double quotes unless it is valid without.
std::string format_identifier(std::string_view name);

// Returns `text` as a CQL string literal.
std::string format_string_literal(std::string_view text);

}  // namespace widecore
