#include "server/founding_guard.h"

#include <filesystem>

#include "base/logging.h"
#include "runtime/file.h"

namespace widecore::server {
namespace {

constexpr std::string_view kMarkerContents =
    "This node has been a member of a widecore cluster. With an empty data directory, it founds\n"
    "another one only after the admin command found-cluster.\n";

bool is_confined_to_machine(const Configuration& configuration) {
  return is_loopback_address(configuration.get_advertised_address());
}

// cluster_id_file has the same effect as a marker.
std::string get_marker_path(const Configuration& configuration) {
  if (!configuration.cluster_id_file.empty()) return configuration.cluster_id_file;
  std::error_code ignored_error;
  const std::filesystem::path directory =
      std::filesystem::absolute(configuration.data_directory, ignored_error) / "";
  return directory.lexically_normal().parent_path().string() + ".member";
}

}  // namespace

Task<bool> check_founding_is_safe(const Configuration& configuration) {
  if (!is_confined_to_machine(configuration)) co_return false;
  const std::string path = get_marker_path(configuration);
  if ((co_await check_path_exists(path)).value_or(true)) co_return false;
  // An earlier process may have been unable to write the marker.
  const std::string probe_path = path + ".probe";
  const Result<> written = co_await replace_file(probe_path, kMarkerContents);
  std::ignore = co_await remove_file(probe_path);
  co_return written.has_value();
}

Task<> record_membership(const Configuration& configuration) {
  if (!is_confined_to_machine(configuration) || !configuration.cluster_id_file.empty()) co_return;
  const std::string path = get_marker_path(configuration);
  if ((co_await check_path_exists(path)).value_or(false)) co_return;
  const Result<> written = co_await replace_file(path, kMarkerContents);
  if (!written) log_warning("cannot record the membership: {}", written.error().message);
}

}  // namespace widecore::server
