#include "server/backlog_transfer.h"

#include <ranges>

#include "cluster/metadata_log/node_storage.h"
#include "convergence/purge/purge_service.h"
#include "convergence/recovery/recovery_gate.h"
#include "convergence/recovery/replicated_spans.h"
#include "replication/catch_up/cursor_file.h"
#include "runtime/file.h"
#include "server/data_directory.h"
#include "storage/store_paths.h"

namespace widecore::server {
namespace {

using replication::CursorState;
using replication::get_cursor_path;
using replication::kAllPeers;
using replication::load_cursor_state;
using storage::LogSequence;

// The new log and the SSTables of its flushes each hold the backlog, and later imports need space.
constexpr uint64_t kBacklogSpaceFactor = 3;

// Whether the mark of `peer` may stand for lost records, rather than for refused ones or a copy.
bool has_lost_records(const CursorState& state, NodeId peer) {
  const auto end = state.lost_record_ends.find(peer);
  return std::ranges::count(state.peers_with_dropped_writes, peer) != 0 &&
         (end == state.lost_record_ends.end() || end->second != LogSequence());
}

// Adds the marks of `added` to the cursor file of a new store, whose cursor stays at the first
// record. The sequences of the old log do not apply to it, so a lost record may be any.
Task<Result<>> add_repair_marks(std::string store_directory, CursorState added) {
  const std::string path = get_cursor_path(store_directory);
  Result<CursorState> state = co_await load_cursor_state(path);
  if (!state && state.error().code == ErrorCode::not_found) state = CursorState();
  if (!state) state = CursorState{.peers_with_dropped_writes = {kAllPeers}};
  for (const NodeId peer : added.peers_with_dropped_writes) {
    if (has_lost_records(*state, peer) || has_lost_records(added, peer)) {
      state->lost_record_ends.erase(peer);
    } else {
      state->lost_record_ends[peer] = LogSequence();
    }
    state->peers_with_dropped_writes.push_back(peer);
  }
  std::ranges::copy(added.peers_with_copied_ranges,
                    std::back_inserter(state->peers_with_copied_ranges));
  co_return co_await save_cursor_state(path, *state);
}

// Marks each peer whose cursor is at most `sequence`.
void mark_lost_record(CursorState& state, LogSequence sequence) {
  if (state.default_cursor <= sequence) state.peers_with_dropped_writes.push_back(kAllPeers);
  for (const auto& [peer, cursor] : state.lagging_cursors) {
    if (cursor > sequence) continue;
    state.peers_with_dropped_writes.push_back(peer);
    state.lost_record_ends.erase(peer);
  }
}

// Marks the peers that may lack `write`, as a replay does that cannot send it.
void mark_refused_write(CursorState& state, LogSequence sequence,
                        const replication::ReplicatedWrite& write) {
  std::set<NodeId> peers(write.metadata.peers.begin(), write.metadata.peers.end());
  // A replayed record does not name the replicas that it came through.
  if (write.metadata.stamp.is_replayed) {
    if (state.default_cursor <= sequence) peers.insert(kAllPeers);
    for (const auto& [peer, cursor] : state.lagging_cursors) peers.insert(peer);
  }
  for (const NodeId peer : peers) {
    const auto cursor = state.lagging_cursors.find(peer);
    if ((cursor == state.lagging_cursors.end() ? state.default_cursor : cursor->second) >
            sequence ||
        std::ranges::count(state.peers_with_dropped_writes, peer) != 0) {
      continue;
    }
    state.peers_with_dropped_writes.push_back(peer);
    state.lost_record_ends[peer] = LogSequence();
  }
}

// Returns the lowest cursor of `state` from which the flushed backlog fits on the disk, or else a
// sequence after that backlog. The peers that lag the most are thus the first to lose theirs.
Task<Result<LogSequence>> find_first_copied_sequence(std::string retired_directory,
                                                     LogSequence flushed_sequence,
                                                     const CursorState& state,
                                                     storage::Store& store) {
  CO_ASSIGN_OR_RETURN(const auto segments,
                      co_await list_directory(storage::get_log_directory(retired_directory)));
  uint64_t log_bytes = 0;
  for (const DirectoryEntry& segment : segments) log_bytes += segment.size_bytes;
  CO_ASSIGN_OR_RETURN(const DiskSpace space, co_await get_disk_space(retired_directory));
  const uint64_t max_bytes = space.available_bytes / kBacklogSpaceFactor;
  const LogSequence min_sequence = std::max(state.get_min_cursor(), LogSequence(1));
  // Some filesystems report no size.
  if (space.total_bytes == 0 || log_bytes <= max_bytes) co_return min_sequence;

  // By cursor: the size of the records from there up to the next cursor.
  std::map<LogSequence, uint64_t> sizes{{min_sequence, 0}, {state.default_cursor, 0}};
  for (const auto& [peer, cursor] : state.lagging_cursors) sizes[cursor];
  const auto add_size = [&](const storage::LogRecord& record) {
    std::prev(sizes.upper_bound(record.sequence))->second +=
        storage::get_log_record_size(record.mutation, record.origin);
    return false;
  };
  CO_RETURN_IF_ERROR(co_await storage::copy_flushed_records(retired_directory, min_sequence,
                                                            flushed_sequence, add_size, store));
  LogSequence first_sequence = flushed_sequence + 1;
  uint64_t total_bytes = 0;
  for (const auto& [cursor, size] : sizes | std::views::reverse) {
    total_bytes += size;
    // The other new cores need their shares too.
    if (total_bytes > max_bytes / get_core_count()) break;
    first_sequence = std::clamp(cursor, min_sequence, first_sequence);
  }
  co_return first_sequence;
}

// The tokens of the saved metadata whose rows the node may store. The result includes the tables
// that are newer than that metadata.
Task<Result<convergence::TableSpans>> load_replicated_spans(std::string data_directory) {
  const cluster::NodeStorage storage(get_metadata_directory(data_directory));
  CO_ASSIGN_OR_RETURN(const cluster::MetadataState state, co_await storage.read_metadata());
  if (!state.file_owner || *state.file_owner >= state.topology->nodes.size()) {
    co_return make_error(ErrorCode::not_found, "the saved metadata has no local node id");
  }
  cluster::ClusterMetadata metadata(state.epoch, state.schema, state.topology, *state.file_owner);
  co_await metadata.compute_placement(nullptr);
  convergence::TableSpans spans;
  for (const convergence::ReplicatedSpan& part : convergence::list_replicated_spans(metadata)) {
    spans.add_span(part.table_id, part.span);
  }
  spans.add_tables_from(state.schema->next_table_id);
  co_return spans;
}

// Logging a record again is a replay to the local node, so the same purge cutoffs apply to it.
// Returns false if a record is lost for which `state` has no mark yet.
Task<Result<bool>> copy_flushed_backlog(std::string data_directory, std::string retired_directory,
                                        LogSequence flushed_sequence, CursorState& state,
                                        storage::Store& store) {
  const LogSequence min_sequence = std::max(state.get_min_cursor(), LogSequence(1));
  if (min_sequence > flushed_sequence) co_return true;
  CO_ASSIGN_OR_RETURN(
      const LogSequence first_sequence,
      co_await find_first_copied_sequence(retired_directory, flushed_sequence, state, store));
  if (first_sequence > min_sequence) mark_lost_record(state, first_sequence - 1);
  if (first_sequence > flushed_sequence) co_return true;
  Result<convergence::PurgeState> purge_state =
      co_await convergence::read_purge_state(get_purge_state_path(data_directory));
  if (!purge_state && purge_state.error().code == ErrorCode::not_found) purge_state.emplace();
  const Result<convergence::TableSpans> spans = co_await load_replicated_spans(data_directory);
  if (!purge_state || !spans) co_return false;
  convergence::PurgeGate gate;
  gate.install_state(std::move(*purge_state));
  const auto should_copy = [&](const storage::LogRecord& record) {
    const replication::ReplicatedWrite write = replication::decode_log_record(record);
    replication::MutationStamp stamp = write.metadata.stamp;
    stamp.is_replayed = true;
    const PartitionKey& key = write.mutation.key;
    // A former replica would keep the rows for ever, because no deletion reaches it.
    if (spans->overlaps_span(key.table_id, {key.token, key.token}) &&
        gate.admit_mutation(key, stamp))
      return true;
    mark_refused_write(state, record.sequence, write);
    // Rows of a copied range name no peers, and the restart that finds them marks all.
    if (write.metadata.peers.empty() && record.sequence >= state.default_cursor &&
        std::ranges::count(state.peers_with_copied_ranges, kAllPeers) == 0) {
      state.peers_with_copied_ranges.push_back(kAllPeers);
    }
    return false;
  };
  co_return co_await storage::copy_flushed_records(retired_directory, first_sequence,
                                                   flushed_sequence, should_copy, store);
}

}  // namespace

Task<storage::OriginConverter> load_origin_converter(std::string retired_directory) {
  const Result<CursorState> state = co_await load_cursor_state(get_cursor_path(retired_directory));
  if (!state) co_return nullptr;
  co_return [min_cursor = state->get_min_cursor()](const storage::LogRecord& record) {
    if (record.sequence >= min_cursor) return ByteBuffer(record.origin);
    const replication::ReplicatedWrite write = replication::decode_log_record(record);
    replication::MutationStamp stamp = write.metadata.stamp;
    // A replayed record and one of a repair stand for peers that they do not name.
    stamp.is_replayed = false;
    if (stamp.source == replication::MutationSource::repair) {
      stamp.source = replication::MutationSource::read_repair;
    }
    ByteBuffer origin;
    replication::append_write_metadata(origin, {.stamp = stamp});
    // The record must not grow beyond the limit of the log.
    if (write.origin_id.stream_id != replication::kNoStream) {
      replication::append_origin_id(origin, write.origin_id);
    }
    return origin;
  };
}

Task<Result<>> carry_over_backlog(std::string data_directory, std::string retired_directory,
                                  storage::RetiredLogBounds bounds, storage::Store& store) {
  const Result<CursorState> old_state =
      co_await load_cursor_state(get_cursor_path(retired_directory));
  CursorState state = old_state.value_or(CursorState{.peers_with_dropped_writes = {kAllPeers}});
  if (bounds.max_record_size > store.get_max_record_size()) {
    mark_lost_record(state, bounds.last_sequence);
  }
  CO_ASSIGN_OR_RETURN(const bool is_complete,
                      co_await copy_flushed_backlog(data_directory, retired_directory,
                                                    bounds.flushed_sequence, state, store));
  if (!is_complete) mark_lost_record(state, bounds.flushed_sequence);
  co_return co_await add_repair_marks(store.get_directory(), std::move(state));
}

}  // namespace widecore::server
