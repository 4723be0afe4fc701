#include "server/runtime_directory.h"

#include "cluster/metadata_log/node_storage.h"
#include "convergence/recovery/recovery_state.h"
#include "replication/catch_up/cursor_file.h"
#include "runtime/machine.h"
#include "runtime/position_file.h"
#include "runtime/record_file.h"
#include "server/data_directory.h"

namespace widecore::server {
namespace {

// Of the record in the data directory that names the position file of its last process.
constexpr RecordFormat kPositionPathFormat{"WCPOSITN", 1};

constexpr RecordFormat kLocationFormat{"WCRUNDIR", 1};

struct RuntimeLocation {
  std::string path;
  DirectoryIdentity identity;
  WIDECORE_FIELDS(path, identity)

  bool operator==(const RuntimeLocation&) const = default;
};

std::string get_location_path(const Configuration& configuration) {
  return configuration.data_directory + "/runtime_location";
}

std::string get_position_path(const Configuration& configuration) {
  return fmt::format("{}/widecore-{}-{}.position", configuration.runtime_directory,
                     format_ip_address(configuration.get_advertised_address()),
                     configuration.internode_port);
}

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

// A file that the last process left would vouch for a copy of the disk from before this start.
Task<Result<>> remove_earlier_file(std::string path, std::string record_path) {
  const Result<> removed = co_await remove_file(path);
  if (removed || removed.error().code == ErrorCode::not_found) co_return {};
  co_return make_error(ErrorCode::invalid_configuration,
                       "cannot remove the position file of the last start: {}; delete it, and "
                       "then {}",
                       removed.error().message, record_path);
}

// Release 0.4.0 recorded no location. If its position file is absent, that may only be hidden, so
// this records a location that check_for_hidden_position_file() takes for another one.
Task<> record_unknown_location(const Configuration& configuration, std::string position_path) {
  const std::string path = get_location_path(configuration);
  if (co_await load_record_file<RuntimeLocation>(kLocationFormat, path) ||
      (co_await identify_directory(position_path)).inode != 0) {
    co_return;
  }
  RuntimeLocation location{configuration.runtime_directory,
                           co_await identify_directory(configuration.runtime_directory)};
  if (location.identity.inode == 0) co_return;
  location.identity.inode = ~location.identity.inode;
  const Result<> saved = co_await save_record_file(kLocationFormat, path, location);
  if (!saved) log_warning("cannot record the runtime directory: {}", saved.error().message);
}

}  // namespace

Task<Result<>> open_runtime_directory(const Configuration& configuration) {
  const std::string& data_directory = configuration.data_directory;
  const std::string path = get_position_path(configuration);
  const std::string record_path = data_directory + "/position_path";
  const Result<std::string> earlier_path =
      co_await load_record_file<std::string>(kPositionPathFormat, record_path);
  if (!earlier_path && earlier_path.error().code == ErrorCode::unsupported_version) {
    co_return std::unexpected(earlier_path.error());
  }

  if (earlier_path) co_await record_unknown_location(configuration, *earlier_path);

  PositionFileOptions options{.path = path, .tracked_paths = list_state_paths(data_directory)};
  options.machine_fingerprint = co_await read_machine_fingerprint(data_directory);
  options.disk_boot_id = co_await read_last_boot_id(data_directory);
  const Result<> opened = co_await open_position_file(std::move(options));
  if (!opened && opened.error().code != ErrorCode::invalid_configuration) co_return opened;
  if (opened && earlier_path == path) co_return {};
  if (earlier_path) CO_RETURN_IF_ERROR(co_await remove_earlier_file(*earlier_path, record_path));
  if (!opened) {
    log_warning(
        "{}; every restart of this node counts as a reboot until the setting runtime_directory "
        "names a directory on tmpfs that this user may write",
        opened.error().message);
    co_return {};
  }
  const Result<> saved = co_await save_record_file(kPositionPathFormat, record_path, path);
  if (saved) co_return {};
  // A full disk must not prevent the start, but the next one could not find the file.
  log_warning("the next restart counts as a reboot: {}", saved.error().message);
  co_return co_await remove_file(path);
}

Task<bool> check_for_hidden_position_file(const Configuration& configuration) {
  // A position file can mislead only a node with an old disk.
  if (configuration.assume_no_disk_rollback) co_return false;
  const Result<RuntimeLocation> earlier =
      co_await load_record_file<RuntimeLocation>(kLocationFormat, get_location_path(configuration));
  if (!earlier) co_return false;
  const DirectoryIdentity identity = co_await identify_directory(earlier->path);
  if (identity == earlier->identity ||
      identity.kernel_boot_id != earlier->identity.kernel_boot_id) {
    co_return false;
  }
  log_info("{} is not the runtime directory of the last start, so this start counts as a move",
           earlier->path);
  co_return true;
}

Task<Result<>> record_runtime_directory(const Configuration& configuration) {
  const RuntimeLocation location{configuration.runtime_directory,
                                 co_await identify_directory(configuration.runtime_directory)};
  const std::string path = get_location_path(configuration);
  if (co_await load_record_file<RuntimeLocation>(kLocationFormat, path) == location) co_return {};
  const Result<> saved = co_await save_record_file(kLocationFormat, path, location);
  if (saved) co_return {};
  // A full disk must not prevent the start, but the next one could overlook the position file.
  log_warning("the next restart counts as a reboot: {}", saved.error().message);
  const Result<> removed = co_await remove_file(get_position_path(configuration));
  co_return !removed && removed.error().code == ErrorCode::not_found ? Result<>() : removed;
}

}  // namespace widecore::server
