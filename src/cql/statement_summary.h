#pragma once

#include <string>
#include <string_view>

namespace widecore::cql {

// Returns the start of the statement `text` as one line for a log, with ? for each literal.
std::string summarize_statement(std::string_view text);

}  // namespace widecore::cql
