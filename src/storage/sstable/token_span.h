#pragma once

#include <algorithm>

#include "base/serialization.h"
#include "model/token.h"

namespace widecore::storage {

// The tokens from `first` to `last`, both inclusive. It does not wrap.
struct TokenSpan {
  Token first = kMinToken;
  Token last = kMaxToken;
  WIDECORE_FIELDS(first, last)

  bool is_empty() const { return first > last; }
  bool contains_token(Token token) const { return first <= token && token <= last; }
  TokenSpan intersect_with(TokenSpan other) const {
    return {std::max(first, other.first), std::min(last, other.last)};
  }
  bool overlaps_span(TokenSpan other) const { return !intersect_with(other).is_empty(); }
  // Passes the zero, one or two parts that lie outside `removed` to `consume_span`, in order.
  template <typename Consumer>
  void subtract_span(TokenSpan removed, Consumer consume_span) const {
    if (first < removed.first) consume_span(TokenSpan{first, std::min(last, removed.first - 1)});
    if (last > removed.last) consume_span(TokenSpan{std::max(first, removed.last + 1), last});
  }
  bool operator==(const TokenSpan&) const = default;
};

// Tokens of a table for which stored data was corrupt.
struct LostSpan {
  TableId table_id;
  TokenSpan span;
  WIDECORE_FIELDS(table_id, span)

  bool operator==(const LostSpan&) const = default;
};

}  // namespace widecore::storage
