#pragma once

#include <set>
#include <string_view>

#include "base/result.h"
#include "cql/parser/ast.h"

namespace widecore::cql {

// The greatest depth of an Expression or a type in a statement. Code may recurse over both.
constexpr int kMaxNestingDepth = 32;
// The protocol counts bound values in 16 bits.
constexpr uint32_t kMaxMarkerCount = 65535;

// Parses one statement, which may end in semicolons. `text` is untrusted. The time is linear in
// its size, and the result does not refer to it. The columns that it names are added to
// `column_names`, unless that is null.
// Errors: syntax_error: the message starts with "line L:C", L from 1 and C from 0 as in Cassandra.
//         invalid_argument: the statement uses an unsupported feature, which the message names;
//         exceeds a limit; or is inconsistent in a way that needs no schema to detect.
Result<ParsedStatement> parse_statement(std::string_view text,
                                        std::set<std::string>* column_names = nullptr);

}  // namespace widecore::cql
