#include "cluster/node_storage.h"

#include "base/sealed_record.h"
#include "runtime/clock.h"
#include "runtime/file.h"

namespace widecore::cluster {
namespace {

constexpr RecordFormat kFormat{"WCMD", 1};
constexpr std::string_view kIdentityFile = "identity";
constexpr std::string_view kRaftFile = "raft";
constexpr std::string_view kMetadataFile = "metadata";

Task<Result<>> write_contents(std::string path, ByteBuffer contents) {
  co_return co_await replace_file(std::move(path), contents);
}

// Returns nothing if the file does not exist.
template <typename T>
Task<Result<std::optional<T>>> read_value(std::string path) {
  Result<ByteBuffer> contents = co_await read_whole_file(path);
  if (!contents && contents.error().code == ErrorCode::not_found) co_return std::optional<T>();
  if (!contents) co_return std::unexpected(std::move(contents.error()));
  CO_ASSIGN_OR_RETURN(T value, unseal_record<T>(kFormat, *contents, path));
  co_return std::optional(std::move(value));
}

}  // namespace

// The files are created in the order raft, identity, metadata, and Raft passes term 1 only after
// that. So a file that is missing while a later step is visible has been lost.
Task<Result<StoredNodeState>> NodeStorage::load_state() {
  CO_RETURN_IF_ERROR(co_await create_directories(directory_));
  CO_ASSIGN_OR_RETURN(auto raft_state,
                      co_await read_value<raft::PersistentState>(get_path(kRaftFile)));
  CO_ASSIGN_OR_RETURN(auto identity, co_await read_value<NodeIdentity>(get_path(kIdentityFile)));
  CO_ASSIGN_OR_RETURN(auto metadata, co_await read_value<MetadataState>(get_path(kMetadataFile)));
  const auto make_missing_error = [&](std::string_view file_name) {
    return make_error(ErrorCode::corruption, "{} is missing", get_path(file_name));
  };
  if (!metadata && raft_state && raft_state->term > 1) co_return make_missing_error(kMetadataFile);
  if (!identity && metadata) co_return make_missing_error(kIdentityFile);
  if (!raft_state && identity) co_return make_missing_error(kRaftFile);
  if (!identity) {
    raft_state.emplace();
    identity = NodeIdentity{.incarnation = get_random()() | 1};
    CO_RETURN_IF_ERROR(co_await save_raft_state(*raft_state));
    CO_RETURN_IF_ERROR(co_await save_identity(*identity));
  }
  co_return StoredNodeState{*identity, std::move(*raft_state), std::move(metadata)};
}

Task<Result<>> NodeStorage::save_identity(const NodeIdentity& identity) {
  return write_contents(get_path(kIdentityFile), seal_record(kFormat, identity));
}

Task<Result<>> NodeStorage::save_raft_state(const raft::PersistentState& state) {
  return write_contents(get_path(kRaftFile), seal_record(kFormat, state));
}

Task<Result<>> NodeStorage::save_metadata(const MetadataState& state) {
  return write_contents(get_path(kMetadataFile), seal_record(kFormat, state));
}

std::string NodeStorage::get_path(std::string_view file_name) const {
  return fmt::format("{}/{}", directory_, file_name);
}

}  // namespace widecore::cluster
