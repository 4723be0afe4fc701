#pragma once

#include <filesystem>

#include "base/result.h"

// The runtime directories of local clusters. Each is on tmpfs and has one symbolic link in its
// node's directory. It outlives a stop, so that any majority of the nodes can start again.
namespace widecore::cli {

inline constexpr const char* kRuntimeLinkName = "run";

// Makes `link` point to a runtime directory of its own, unless it does already. Errors: io_error.
Result<> create_runtime_link(const std::filesystem::path& link);
// Removes this user's runtime directories whose links have been deleted.
void remove_unlinked_runtime_directories();

}  // namespace widecore::cli
