#pragma once

#include <string_view>

namespace widecore {

// Writes `text` to standard error. If that is a pipe or a socket whose reader has stopped, it waits
// briefly once, and then drops text until there is space. Any thread may call it.
void write_standard_error(std::string_view text);

}  // namespace widecore
