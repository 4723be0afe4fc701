#include "cli/launcher/runtime_link.h"

#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>

namespace widecore::cli {
namespace {

namespace fs = std::filesystem;

// Each node has a private directory with this prefix, which holds its runtime directory and a
// symbolic link back to the node's link.
constexpr std::string_view kParentPrefix = "/dev/shm/widecore-node-";
constexpr const char* kBackLinkName = "link";

fs::path read_link(const fs::path& link) {
  std::error_code ignored_error;  // The result is then empty.
  return fs::read_symlink(link, ignored_error);
}

bool is_own_directory(const fs::path& path) {
  struct stat status{};
  return lstat(path.c_str(), &status) == 0 && S_ISDIR(status.st_mode) && status.st_uid == geteuid();
}

}  // namespace

Result<> create_runtime_link(const fs::path& link) {
  std::error_code error;
  const fs::path old_parent = read_link(link).parent_path();
  if (fs::is_directory(link, error) && is_own_directory(old_parent) &&
      read_link(old_parent / kBackLinkName) == link) {
    return {};
  }
  std::string parent = fmt::format("{}XXXXXX", kParentPrefix);
  error.assign(mkdtemp(parent.data()) == nullptr ? errno : 0, std::generic_category());
  const fs::path directory = fs::path(parent) / kRuntimeLinkName;
  if (!error) fs::create_directory(directory, error);
  if (!error) fs::remove_all(link, error);
  if (!error) fs::create_directory_symlink(directory, link, error);
  // This comes last, because a concurrent launcher removes only directories that have it.
  if (!error) fs::create_symlink(link, fs::path(parent) / kBackLinkName, error);
  if (!error) return {};
  return make_error(ErrorCode::io_error, "cannot link {} to {}: {}", link.string(),
                    directory.string(), error.message());
}

void remove_unlinked_runtime_directories() {
  std::error_code error;
  for (fs::directory_iterator entry(fs::path(kParentPrefix).parent_path(), error);
       !error && entry != fs::directory_iterator(); entry.increment(error)) {
    const fs::path& parent = entry->path();
    if (!parent.string().starts_with(kParentPrefix) || !is_own_directory(parent)) continue;
    const fs::path link = read_link(parent / kBackLinkName);
    if (link.empty() || read_link(link) == parent / kRuntimeLinkName) continue;
    std::error_code ignored_error;  // The next call tries again.
    fs::remove_all(parent, ignored_error);
  }
}

}  // namespace widecore::cli
