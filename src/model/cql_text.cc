#include "model/cql_text.h"

#include <algorithm>

namespace widecore {
namespace {

constexpr std::string_view kReservedKeywords[] = {
    "add",      "allow",    "alter",    "and",          "apply",    "asc",    "authorize",
    "batch",    "begin",    "by",       "columnfamily", "create",   "delete", "desc",
    "describe", "drop",     "entries",  "execute",      "false",    "from",   "full",
    "grant",    "if",       "in",       "index",        "infinity", "insert", "into",
    "is",       "keyspace", "limit",    "materialized", "modify",   "nan",    "norecursive",
    "not",      "null",     "of",       "on",           "or",       "order",  "primary",
    "rename",   "revoke",   "schema",   "select",       "set",      "table",  "to",
    "token",    "true",     "truncate", "unlogged",     "update",   "use",    "using",
    "view",     "where",    "with"};
static_assert(std::ranges::is_sorted(kReservedKeywords));

std::string quote_text(std::string_view text, char quote) {
  std::string quoted(1, quote);
  for (const char character : text) quoted.append(character == quote ? 2 : 1, character);
  return quoted += quote;
}

}  // namespace

bool is_reserved_keyword(std::string_view word) {
  return std::ranges::binary_search(kReservedKeywords, word);
}

std::string format_identifier(std::string_view name) {
  const bool is_plain =
      !name.empty() && name[0] >= 'a' && name[0] <= 'z' && !is_reserved_keyword(name) &&
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") == std::string_view::npos;
  return is_plain ? std::string(name) : quote_text(name, '"');
}

std::string format_string_literal(std::string_view text) { return quote_text(text, '\''); }

}  // namespace widecore
