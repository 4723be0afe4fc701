#include "cluster/metadata_log/node_storage.h"

#include "base/logging.h"
#include "runtime/clock.h"
#include "runtime/machine.h"
#include "runtime/preemptible_serialization.h"
#include "runtime/record_file.h"
#include "runtime/reserved_file.h"

namespace widecore::cluster {
namespace {

constexpr RecordFormat kFormat{"WCMD", 6};
constexpr std::string_view kIdentityFile = "identity";
constexpr std::string_view kRaftFile = "raft";
constexpr std::string_view kMetadataFile = "metadata";
constexpr std::string_view kPendingChangesFile = "removals";
// Longer than the delay between the retries of a save.
constexpr Duration kSaveTimeout = 5s;

// Returns nothing if the file does not exist or is damaged.
template <typename T>
Task<Result<std::optional<T>>> read_value(std::string path) {
  Result<T> value = co_await load_record_file<T>(kFormat, std::move(path));
  if (value) co_return std::optional(std::move(*value));
  if (value.error().code == ErrorCode::not_found) co_return std::optional<T>();
  if (value.error().code != ErrorCode::corruption) co_return std::unexpected(value.error());
  log_warning("replacing a damaged file: {}", value.error().message);
  co_return std::optional<T>();
}

// A leader contacts a server only after the commit of the entry that gives a node its id. So the
// log is committed up to that entry. Returns nothing if the log lacks it.
std::optional<MetadataState> restore_metadata_from_log(const RaftRecord& record) {
  Result<MetadataState> state = deserialize<MetadataState>(record.state.snapshot.data);
  if (!state) return std::nullopt;
  for (auto entry = record.state.entries.begin();
       state->topology->find_node_by_incarnation(record.incarnation) == nullptr; ++entry) {
    if (entry == record.state.entries.end() || !state->apply_entry(*entry)) return std::nullopt;
  }
  return std::move(*state);
}

}  // namespace

RaftRecord generate_raft_record() { return {.incarnation = get_random()() | 1}; }

Task<Result<StoredNodeState>> NodeStorage::load_state() {
  CO_RETURN_IF_ERROR(co_await create_directories(directory_));
  machine_fingerprint_ = co_await read_machine_fingerprint(directory_);
  CO_ASSIGN_OR_RETURN(auto raft, co_await read_value<RaftRecord>(get_path(kRaftFile)));
  CO_ASSIGN_OR_RETURN(auto identity, co_await read_value<NodeIdentity>(get_path(kIdentityFile)));
  CO_ASSIGN_OR_RETURN(auto metadata, co_await read_value<MetadataState>(get_path(kMetadataFile)));
  StoredNodeState stored{identity.value_or(NodeIdentity()),
                         raft ? std::move(*raft) : generate_raft_record(), !raft,
                         std::move(metadata)};
  if (stored.metadata) stored.local_node_id = std::exchange(stored.metadata->file_owner, {});
  CO_ASSIGN_OR_RETURN(stored.pending_changes,
                      co_await read_value<PendingSchemaChanges>(get_path(kPendingChangesFile)));
  if (stored.is_incarnation_new) CO_RETURN_IF_ERROR(co_await save_raft_record(stored.raft));
  if (!stored.metadata) {
    stored.metadata = restore_metadata_from_log(stored.raft);
    stored.is_metadata_outdated = stored.metadata.has_value();
  }
  if (stored.metadata && (!identity || identity->is_founding)) {
    stored.identity = {stored.metadata->topology->cluster_id};
    // The address claim in the metadata may be that of a successor with another disk.
    if (!identity) stored.identity.claim_version = 0;
    CO_RETURN_IF_ERROR(co_await save_identity(stored.identity));
  } else if (stored.metadata && identity->machine_fingerprint != machine_fingerprint_) {
    if (identity->machine_fingerprint != 0) {
      log_info("the data directory was last used on another machine or at another path");
      stored.identity.has_predecessor_data |= !stored.identity.has_unfenced_predecessor;
      stored.identity.has_unfenced_predecessor = true;
    }
    // A full disk must not prevent the start. The next one then repeats this.
    const Result<> saved = co_await save_identity(stored.identity);
    if (!saved) log_warning("cannot save the machine fingerprint: {}", saved.error().message);
  }
  for (const std::string_view file_name : {kRaftFile, kMetadataFile, kPendingChangesFile}) {
    co_await allocate_file_reserve(get_path(file_name));
  }
  co_return stored;
}

Task<Result<MetadataState>> NodeStorage::read_metadata() const {
  return load_record_file<MetadataState>(kFormat, get_path(kMetadataFile));
}

Task<Result<bool>> NodeStorage::check_metadata_exists() const {
  return check_path_exists(get_path(kMetadataFile));
}

std::vector<std::string> NodeStorage::list_paths() const {
  return {get_path(kIdentityFile), get_path(kRaftFile), get_path(kMetadataFile),
          get_path(kPendingChangesFile)};
}

Task<Result<>> NodeStorage::save_identity(NodeIdentity identity) {
  identity.machine_fingerprint = machine_fingerprint_;
  return save_record_file(kFormat, get_path(kIdentityFile), identity);
}

Task<Result<>> NodeStorage::save_raft_record(const RaftRecord& record) {
  return save_value(kRaftFile, serialize(record));
}

Task<Result<>> NodeStorage::save_metadata(MetadataState state) {
  state.file_owner = local_node_id_;
  ByteBuffer serialized = co_await serialize_preemptibly<TableSchema>(state);
  co_return co_await save_value(kMetadataFile, std::move(serialized));
}

Task<Result<>> NodeStorage::save_pending_changes(const PendingSchemaChanges& pending_changes) {
  return save_value(kPendingChangesFile, serialize(pending_changes));
}

bool NodeStorage::has_failing_save() const {
  const MonotonicTime now = get_monotonic_time();
  return std::ranges::any_of(saves_by_file_name_, [&](const auto& entry) {
    const auto& [start_time, failure_time] = entry.second;
    return (start_time && now - *start_time > kSaveTimeout) ||
           (failure_time && now - *failure_time < kSaveTimeout);
  });
}

Task<Result<>> NodeStorage::save_value(std::string_view file_name, ByteBuffer serialized_value) {
  const ByteBuffer contents = seal_serialized_value(kFormat, std::exchange(serialized_value, {}));
  SaveStatus& status = saves_by_file_name_[file_name];
  status.start_time = get_monotonic_time();
  Result<> result = co_await replace_reserved_file(get_path(file_name), contents);
  status = {};
  if (!result) status.failure_time = get_monotonic_time();
  co_return result;
}

std::string NodeStorage::get_path(std::string_view file_name) const {
  return fmt::format("{}/{}", directory_, file_name);
}

}  // namespace widecore::cluster
