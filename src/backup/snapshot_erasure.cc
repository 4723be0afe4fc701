#include "backup/snapshot_erasure.h"

#include "backup/backup_context.h"
#include "backup/dropped_tables.h"
#include "backup/snapshot_reader.h"
#include "backup/table_selection.h"
#include "base/checksum.h"
#include "cluster/clock/clock_service.h"
#include "cluster/cluster_service.h"
#include "convergence/purge/purge_gate.h"
#include "model/features.h"
#include "model/list_assignment.h"
#include "model/merge.h"
#include "rpc/rpc_service.h"
#include "runtime/scheduling/backlog.h"
#include "storage/table_archive.h"

namespace widecore::backup {
namespace {

// The receiver reads its whole snapshot.
constexpr Duration kDigestTimeout = 1h;
constexpr Duration kPendingSnapshotTimeout = 10s;

struct SnapshotDigestRequest {
  static constexpr rpc::Verb kVerb{249, rpc::Lane::bulk, SchedulingClass::scan};
  using Response = uint64_t;

  TableId table_id;
  NodeId replica_id = 0;  // The digest covers the ranges that the receiver shared with this node.
  WIDECORE_FIELDS(table_id, replica_id)
};

struct SnapshotContent {
  // By replica: the sum of the hashes of the values and row markers in its ranges. Tombstones do
  // not count, because the replicas purge them at different times.
  std::map<NodeId, uint64_t> digests;
  bool has_foreign_values = false;  // Of tokens that the snapshot's node did not replicate.
  bool has_purgeable_keys = false;
};

// Adds the partitions of one file of a snapshot to a SnapshotContent.
class ContentScanner {
 public:
  ContentScanner(const TableSchema& table, const KeyspacePlacement& placement,
                 PurgeBound purge_bound, SnapshotContent& content)
      : placement_(placement),
        rule_{.dropped_columns = convergence::list_dropped_columns(table)},
        purge_bound_(purge_bound),
        content_(content) {}

  // The parts of a partition must be consecutive, and ascend by position.
  void add_part(Bytes key, Bytes part) {
    if (const uint64_t key_hash = compute_hash(key); key_hash != key_hash_) {
      key_hash_ = key_hash;
      static_hashes_.clear();
    }
    part_digest_ = 0;
    const PartitionView view = parse_partition(part);
    add_tombstone(view.header.tombstone);
    add_row(key_hash_, {.cells = view.header.static_cells}, static_hashes_);
    for (EntryCursor entry(view.entries); entry.is_valid(); entry.advance()) {
      add_tombstone(entry.get_range_tombstone());
      if (!entry.is_row()) continue;
      const uint64_t row_hash = compute_hash(entry.get_position(), key_hash_);
      if (std::exchange(row_hash_, row_hash) != row_hash) row_hashes_.clear();
      add_row(row_hash, entry.get_row(), row_hashes_);
    }
    if (part_digest_ == 0) return;
    const ReplicatedRange* range = find_range(placement_, compute_token(key));
    content_.has_foreign_values |= range == nullptr;
    if (range == nullptr) return;
    for (const NodeId replica : range->replicas) content_.digests[replica] += part_digest_;
  }

 private:
  void add_tombstone(Tombstone tombstone) {
    content_.has_purgeable_keys |= tombstone && purge_bound_.includes_tombstone(tombstone);
  }

  // `known_hashes` are those of the row's earlier parts, which may have the same items.
  void add_row(uint64_t row_hash, const Row& row, std::set<uint64_t>& known_hashes) {
    bool has_value = false;
    // An expired value counts as long as it is stored.
    const auto add_value = [&](Liveness liveness, uint64_t hash) {
      if (!liveness || liveness.ttl_seconds == Liveness::kValueDropped) return;
      has_value = true;
      hash = compute_hash(serialize(std::pair(hash, liveness.timestamp)), row_hash);
      if (known_hashes.insert(hash).second) part_digest_ += hash;
    };
    add_tombstone(row.tombstone);
    add_value(row.marker, 0);
    std::vector<Tombstone> column_tombstones;
    CellCursor cells = row.get_cells();
    for (Cell cell; cells.read_next(cell);) {
      if (rule_.is_dropped_column(cell.column_id)) continue;
      const Tombstone tombstone{cell.liveness.timestamp, cell.liveness.expiry};
      if (!cell.is_deleted) {
        add_value(cell.liveness, compute_hash(cell.value, compute_hash(cell.path, cell.column_id)));
      } else if (cell.path.empty() || is_assignment_marker(cell)) {
        column_tombstones.push_back(tombstone);
      } else {
        add_tombstone(tombstone);
      }
    }
    // These name only their row, whose key any value has too.
    if (has_value) return;
    for (const Tombstone tombstone : column_tombstones) add_tombstone(tombstone);
  }

  const KeyspacePlacement& placement_;
  const CleanupRule rule_;
  const PurgeBound purge_bound_;
  SnapshotContent& content_;
  uint64_t key_hash_ = 0;
  uint64_t row_hash_ = 0;
  std::set<uint64_t> static_hashes_;
  std::set<uint64_t> row_hashes_;
  uint64_t part_digest_ = 0;
};

Task<Result<>> scan_data_file(const Snapshot& snapshot, size_t file_index, ContentScanner scanner) {
  const std::vector<Snapshot> chain{snapshot};
  ProgressCounter progress;
  CO_ASSIGN_OR_RETURN(auto reader, co_await SnapshotChainReader::open(chain, file_index, progress));
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::optional<SnapshotPart> part, co_await reader.read_next_part());
    if (!part) co_return Result<>();
    scanner.add_part(part->partition.key, part->partition.data);
    co_await yield_if_needed();
  }
}

Task<Result<>> scan_archive(const Snapshot& snapshot, size_t archive_index,
                            ContentScanner scanner) {
  const auto add_part = [&](PartitionKey key, Bytes part,
                            PositionRange /*range*/) -> Task<Result<>> {
    scanner.add_part(key.bytes, part);
    co_await yield_if_needed();
    co_return Result<>();
  };
  CO_ASSIGN_OR_RETURN(
      const bool is_intact,
      co_await storage::read_table_archive(snapshot.manifest.archives[archive_index],
                                           snapshot.get_archive_prefix(archive_index), add_part));
  if (is_intact) co_return Result<>();
  co_return make_error(ErrorCode::corruption, "an SSTable is unreadable or corrupt");
}

// `snapshot` is automatic. The caller holds the snapshot mutex.
Task<Result<SnapshotContent>> scan_snapshot(BackupContext& context, const Snapshot& snapshot) {
  const SnapshotManifest& manifest = snapshot.manifest;
  const auto table = list_tables(manifest.schema).front();
  const KeyspacePlacement& placement = manifest.origin->placements.at(table->keyspace);
  const int64_t purge_time = int64_t{context.clock.get_purge_seconds()} -
                             context.purge_margin.count() - table->options.gc_grace_seconds;
  const PurgeBound purge_bound{static_cast<WallSeconds>(std::max<int64_t>(0, purge_time)),
                               manifest.schema.timestamp_floors->get_floor(table->table_id)};
  const auto scan_core_files = [&]() -> Task<Result<SnapshotContent>> {
    const BacklogReporter backlog_reporter(get_scheduling_class(), kAwaitedWorkBacklog);
    SnapshotContent content;
    const auto scan_file = manifest.archives.empty() ? scan_data_file : scan_archive;
    const size_t file_count = std::max(manifest.archives.size(), manifest.data_file_sizes.size());
    for (size_t index = get_core_id(); index < file_count; index += get_core_count()) {
      CO_RETURN_IF_ERROR(
          co_await scan_file(snapshot, index, {*table, placement, purge_bound, content}));
    }
    co_return content;
  };
  SnapshotContent total;
  for (const Result<SnapshotContent>& content : co_await run_on_all_cores(scan_core_files)) {
    CO_RETURN_IF_ERROR(content);
    for (const auto& [replica, digest] : content->digests) total.digests[replica] += digest;
    total.has_foreign_values |= content->has_foreign_values;
    total.has_purgeable_keys |= content->has_purgeable_keys;
  }
  co_return total;
}

// Returns the automatic snapshots that any node of this cluster has written.
Task<Result<std::vector<Snapshot>>> load_automatic_snapshots(BackupContext& context) {
  CO_ASSIGN_OR_RETURN(std::vector<Snapshot> snapshots,
                      co_await load_all_snapshots(context.data_directory));
  const auto metadata = context.get_services().cluster.get_metadata();
  std::erase_if(snapshots, [&](const Snapshot& snapshot) {
    const std::optional<SnapshotOrigin>& origin = snapshot.manifest.origin;
    return !origin || !origin->is_automatic() ||
           origin->cluster_id != metadata->get_topology().cluster_id ||
           list_tables(snapshot.manifest.schema).size() != 1;
  });
  co_return snapshots;
}

TableId get_table_id(const Snapshot& snapshot) {
  return list_tables(snapshot.manifest.schema).front()->table_id;
}

Task<Result<uint64_t>> compute_digest(BackupContext& context, const DroppedTableService& service,
                                      SnapshotDigestRequest request) {
  if (!co_await service.wait_for_snapshot(request.table_id,
                                          get_monotonic_time() + kPendingSnapshotTimeout)) {
    co_return make_error(ErrorCode::not_ready, "its snapshot is pending");
  }
  const Semaphore::Permit permit = co_await context.snapshot_mutex.acquire();
  CO_ASSIGN_OR_RETURN(const auto snapshots, co_await load_automatic_snapshots(context));
  const NodeId local_id = context.get_services().cluster.get_metadata()->get_local_node_id();
  for (const Snapshot& snapshot : snapshots) {
    if (snapshot.manifest.origin->node_id != local_id ||
        get_table_id(snapshot) != request.table_id) {
      continue;
    }
    CO_ASSIGN_OR_RETURN(SnapshotContent content, co_await scan_snapshot(context, snapshot));
    co_return content.digests[request.replica_id];
  }
  co_return make_error(ErrorCode::not_found, "it has no snapshot of that table");
}

Task<Result<>> compare_with_replica(BackupContext& context, const Snapshot& snapshot,
                                    NodeId replica, uint64_t expected_digest) {
  const BackupServices& services = context.get_services();
  const SnapshotOrigin& origin = *snapshot.manifest.origin;
  const std::string address = format_ip_address(origin.node_addresses.at(replica));
  const auto metadata = services.cluster.get_metadata();
  if (replica >= metadata->get_nodes().size() || !metadata->get_node(replica).is_participant()) {
    co_return make_error(ErrorCode::conflict, "its replica {} has left the cluster", address);
  }
  const Result<uint64_t> digest =
      co_await services.rpc.call(metadata->get_node(replica).get_endpoint(),
                                 SnapshotDigestRequest{get_table_id(snapshot), origin.node_id},
                                 get_monotonic_time() + kDigestTimeout);
  if (!digest) {
    co_return make_error(digest.error().code, "it cannot be compared with replica {}: {}", address,
                         digest.error().message);
  }
  if (*digest == expected_digest) co_return Result<>();
  co_return make_error(ErrorCode::conflict,
                       "its values differ from those of replica {}, so one of the two had missed a "
                       "write or a deletion",
                       address);
}

Task<Result<>> check_snapshot(BackupContext& context, std::string directory) {
  Semaphore::Permit permit = co_await context.snapshot_mutex.acquire();
  const Result<Snapshot> snapshot = co_await load_snapshot_directory(std::move(directory));
  // It has expired or been deleted since it was listed.
  if (!snapshot && snapshot.error().code == ErrorCode::not_found) co_return Result<>();
  CO_RETURN_IF_ERROR(snapshot);
  CO_ASSIGN_OR_RETURN(SnapshotContent content, co_await scan_snapshot(context, *snapshot));
  // A replica's own erasure may be waiting for the digest of this node.
  permit.release();
  if (content.has_foreign_values) {
    co_return make_error(ErrorCode::conflict, "it has rows that its node did not replicate");
  }
  if (content.has_purgeable_keys) {
    co_return make_error(ErrorCode::conflict,
                         "it has the keys of deletions that its table would have purged");
  }
  std::vector<Task<Result<>>> comparisons;
  for (const NodeId replica : list_other_replicas(*snapshot->manifest.origin)) {
    // A snapshot without values of those ranges needs none of their deletions.
    if (const uint64_t digest = content.digests[replica]; digest != 0) {
      comparisons.push_back(compare_with_replica(context, *snapshot, replica, digest));
    }
  }
  co_return co_await when_all_succeed(std::move(comparisons));
}

}  // namespace

void register_snapshot_digest_handler(BackupContext& context, const DroppedTableService& service) {
  context.get_services().rpc.register_call_handler<SnapshotDigestRequest>(
      [&context, &service](rpc::Endpoint, SnapshotDigestRequest request) {
        return compute_digest(context, service, request);
      });
}

Task<Result<>> check_automatic_snapshots(BackupContext& context) {
  // Earlier releases do not answer SnapshotDigestRequest.
  if (!is_feature_enabled(context.get_services().cluster.get_metadata()->get_schema(),
                          Feature::backup_holds)) {
    co_return Result<>();
  }
  CO_ASSIGN_OR_RETURN(const auto snapshots, co_await load_automatic_snapshots(context));
  for (const Snapshot& snapshot : snapshots) {
    const Result<> result = co_await check_snapshot(context, snapshot.directory);
    if (result) continue;
    co_return make_error(result.error().code,
                         "snapshot {} may still hold deleted data: {}; repeat the command once the "
                         "snapshot has expired, or remove it on all nodes with delete-snapshot",
                         snapshot.directory, result.error().message);
  }
  co_return Result<>();
}

}  // namespace widecore::backup
