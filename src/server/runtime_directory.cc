#include "server/runtime_directory.h"

#include "cluster/metadata_log/node_storage.h"
#include "convergence/recovery/recovery_state.h"
#include "replication/catch_up/cursor_file.h"
#include "runtime/machine.h"
#include "runtime/position_file.h"
#include "server/data_directory.h"

namespace widecore::server {
namespace {

// The files besides logs and manifests on which an acknowledgement or a vote can depend.
std::vector<std::string> list_state_paths(const std::string& data_directory) {
  std::vector<std::string> paths =
      cluster::NodeStorage(get_metadata_directory(data_directory)).list_paths();
  paths.push_back(get_recovery_state_path(data_directory));
  paths.push_back(get_purge_state_path(data_directory));
  paths.push_back(get_clock_state_path(data_directory));
  for (CoreId core = 0; core < get_core_count(); ++core) {
    paths.push_back(replication::get_cursor_path(get_store_directory(data_directory, core)));
  }
  return paths;
}

// A change of core count rewrites the directory without starting a boot.
Task<uint64_t> read_last_boot_id(std::string data_directory) {
  const Result<convergence::RecoveryState> state =
      co_await convergence::load_recovery_state(get_recovery_state_path(data_directory));
  if (!state || state->boots.empty() || state->is_layout_changing()) co_return 0;
  co_return state->boots.back().boot_id;
}

}  // namespace

Task<Result<>> open_runtime_directory(const Configuration& configuration) {
  const std::string& data_directory = configuration.data_directory;
  PositionFileOptions options{
      .path = fmt::format("{}/widecore-{}-{}.position", configuration.runtime_directory,
                          format_ip_address(configuration.get_advertised_address()),
                          configuration.internode_port),
      .tracked_paths = list_state_paths(data_directory)};
  options.machine_fingerprint = co_await read_machine_fingerprint(data_directory);
  options.disk_boot_id = co_await read_last_boot_id(data_directory);
  const Result<> opened = co_await open_position_file(std::move(options));
  if (opened || opened.error().code != ErrorCode::invalid_configuration) co_return opened;
  log_warning(
      "{}; every restart of this node counts as a reboot until the setting runtime_directory names "
      "a directory on tmpfs that this user may write",
      opened.error().message);
  co_return {};
}

}  // namespace widecore::server
