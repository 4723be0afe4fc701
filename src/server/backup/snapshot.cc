#include "server/backup/snapshot.h"

#include "cluster/cluster_service.h"
#include "cql/system/describe.h"
#include "replication/coordinator.h"
#include "replication/purge/purge_gate.h"
#include "replication/recovery/recovery_service.h"
#include "runtime/unix_time.h"
#include "server/backup/partition_converter.h"
#include "server/backup/snapshot_format.h"
#include "server/node.h"
#include "storage/store.h"

namespace widecore::server {
namespace {

constexpr size_t kRecordBytes = 128_KiB;
// For each core. Faster writes to new files delay the commit log's syncs.
constexpr int64_t kMaxBytesPerSecond = 16_MiB;
// One sync of a whole file could occupy the disk for seconds.
constexpr uint64_t kSyncStepBytes = 8_MiB;
constexpr size_t kMutationBytes = 16_KiB;
constexpr size_t kMaxConcurrentWrites = 64;
constexpr uint64_t kProgressStepBytes = 64_MiB;
constexpr Duration kWriteTimeout = 10s;
constexpr Duration kRetryDelay = 100ms;
constexpr int kMaxWriteAttempts = 10;
// An automatic snapshot waits until the disk has this multiple of its table's size available.
constexpr uint64_t kRequiredSpaceFactor = 3;

std::vector<std::shared_ptr<const TableSchema>> list_tables(const Schema& schema) {
  std::vector<std::shared_ptr<const TableSchema>> tables;
  for (const auto& [keyspace_name, keyspace] : schema.keyspaces) {
    for (const auto& [name, table] : keyspace->tables) {
      if (name != kBatchLogTableName) tables.push_back(table);
    }
  }
  return tables;
}

// Sums the progress of all cores on core 0.
class ProgressCounter {
 public:
  explicit ProgressCounter(const SnapshotRequest& request) : request_(request) {}

  Task<> add_bytes(uint64_t count) {
    return run_on_core(0, [this, count] {
      const uint64_t previous_step =
          std::exchange(byte_count_, byte_count_ + count) / kProgressStepBytes;
      if (byte_count_ / kProgressStepBytes > previous_step && request_.report_progress) {
        request_.report_progress(byte_count_);
      }
    });
  }
  uint64_t get_byte_count() const { return byte_count_; }

 private:
  const SnapshotRequest& request_;
  uint64_t byte_count_ = 0;
};

// Writes the current core's data, and returns the file's size.
Task<Result<uint64_t>> write_data_file(CoreServices& services, const std::string& directory,
                                       const std::vector<TableId>& table_ids,
                                       storage::LostSpanPolicy policy, ProgressCounter& progress) {
  CO_ASSIGN_OR_RETURN(
      File file,
      co_await open_file(get_snapshot_data_path(directory, get_core_id()), OpenMode::create));
  for (const TableId table_id : table_ids) {
    std::optional<replication::DataBoundary> start = replication::DataBoundary();
    while (start) {
      const MonotonicTime start_time = get_monotonic_time();
      CO_ASSIGN_OR_RETURN(
          replication::DataChunk chunk,
          co_await load_chunk(*services.store, *services.purge_gate,
                              {.table_id = table_id, .start = *start}, kRecordBytes, policy));
      start = std::move(chunk.cut);
      const uint64_t previous_size = file.get_size();
      CO_RETURN_IF_ERROR(
          co_await append_snapshot_record(file, {table_id, std::move(chunk.partitions)}));
      const uint64_t byte_count = file.get_size() - previous_size;
      if (file.get_size() / kSyncStepBytes != previous_size / kSyncStepBytes) {
        CO_RETURN_IF_ERROR(co_await file.sync_data());
      }
      co_await progress.add_bytes(byte_count);
      co_await sleep_until(start_time +
                           Duration(1s) * static_cast<int64_t>(byte_count) / kMaxBytesPerSecond);
    }
  }
  CO_RETURN_IF_ERROR(co_await file.sync_data());
  co_return file.get_size();
}

Result<std::string> format_schema_script(const Schema& schema) {
  ASSIGN_OR_RETURN(const cql::DescribeResult description,
                   cql::execute_describe({cql::DescribeStatement::Subject::schema}, {schema, {}}));
  std::string script;
  for (const std::vector<std::string>& row : description.rows) script += row.back() + "\n\n";
  return script;
}

// A table that is dropped or truncated, or a range that moves or is lost, leaves holes in the
// files.
Result<> check_data_was_stable(CoreServices& services, const cluster::ClusterMetadata& original) {
  const cluster::ClusterMetadata& current = *services.cluster->get_metadata();
  if (services.recovery->get_status().is_recovering()) {
    return make_error(ErrorCode::not_ready, "the node is recovering data");
  }
  if (current.get_topology().epoch != original.get_topology().epoch) {
    return make_error(ErrorCode::conflict, "the ring changed during the snapshot");
  }
  for (const auto& table : list_tables(original.get_schema())) {
    const auto current_table = current.get_schema().find_table(table->keyspace, table->name);
    if (current_table != nullptr && current_table->table_id == table->table_id) continue;
    return make_error(ErrorCode::conflict,
                      "table {}.{} was dropped or truncated during the snapshot", table->keyspace,
                      table->name);
  }
  return {};
}

// Writes the tables of `schema`. `original` is the metadata that must still apply at the end, or
// null to save whatever the node has.
Task<Result<>> write_snapshot_files(Node& node, const std::string& directory, const Schema& schema,
                                    const cluster::ClusterMetadata* original,
                                    ProgressCounter& progress) {
  // Password hashes do not belong in a backup.
  SnapshotManifest manifest{schema};
  manifest.schema.roles = std::make_shared<RoleMap>();
  std::vector<TableId> table_ids;
  for (const auto& table : list_tables(schema)) table_ids.push_back(table->table_id);
  const auto policy = original ? storage::LostSpanPolicy::fail : storage::LostSpanPolicy::ignore;

  CO_RETURN_IF_ERROR(co_await create_directories(directory));
  for (const Result<uint64_t>& size : co_await run_on_all_cores([&] {
         return write_data_file(node.get_services(), directory, table_ids, policy, progress);
       })) {
    CO_RETURN_IF_ERROR(size);
    manifest.data_file_sizes.push_back(*size);
  }
  if (original) CO_RETURN_IF_ERROR(check_data_was_stable(node.get_services(), *original));
  CO_ASSIGN_OR_RETURN(const std::string script, format_schema_script(manifest.schema));
  CO_RETURN_IF_ERROR(co_await replace_file(directory + "/schema.cql", script));
  co_return co_await write_snapshot_manifest(directory, manifest);
}

Task<Result<>> remove_if_failed(Result<> result, const std::string& directory) {
  if (!result) std::ignore = co_await remove_directory_tree(directory);
  co_return result;
}

Task<Result<>> check_space_for_copy(Node& node, const std::string& directory, TableId table_id) {
  uint64_t required_bytes = 0;
  for (const uint64_t size : co_await run_on_all_cores(
           [&] { return node.get_services().store->get_table_bytes(table_id); })) {
    required_bytes += kRequiredSpaceFactor * size;
  }
  CO_RETURN_IF_ERROR(co_await create_directories(directory));
  CO_ASSIGN_OR_RETURN(const DiskSpace space, co_await get_disk_space(directory));
  if (space.available_bytes >= required_bytes) co_return Result<>();
  co_return make_error(ErrorCode::disk_full,
                       "{} has {} bytes available, and needs {}; the admin command "
                       "delete-snapshot discards the data instead",
                       directory, space.available_bytes, required_bytes);
}

struct RestoreTarget {
  std::string keyspace;
  TableId table_id = 0;
  PartitionConverter converter;
};
using RestoreTargets = std::map<TableId, RestoreTarget>;  // By the snapshot's table id.

Result<RestoreTargets> match_tables(const Schema& snapshot_schema, const Schema& schema) {
  RestoreTargets targets;
  for (const auto& source : list_tables(snapshot_schema)) {
    const auto target = schema.find_table(source->keyspace, source->name);
    if (target == nullptr) {
      return make_error(ErrorCode::invalid_argument,
                        "table {}.{} does not exist; first run the snapshot's schema.cql",
                        source->keyspace, source->name);
    }
    ASSIGN_OR_RETURN(PartitionConverter converter, PartitionConverter::create(*source, *target));
    targets[source->table_id] = {target->keyspace, target->table_id, std::move(converter)};
  }
  return targets;
}

Task<Result<>> restore_partition(CoreServices& services, const RestoreTarget& target,
                                 PartitionKey key, ByteBuffer partition, Semaphore& write_slots) {
  const Semaphore::Permit permit = co_await write_slots.acquire();
  for (int attempt = 1;; ++attempt) {
    co_await yield_if_needed();
    const auto replica_map = services.cluster->get_metadata()->find_replica_map(target.keyspace);
    if (replica_map == nullptr) {
      co_return make_error(ErrorCode::conflict, "keyspace {} was dropped", target.keyspace);
    }
    const WallSeconds now = get_wall_seconds();
    const ByteBuffer converted = target.converter.convert_partition(partition, now);
    Result<> result =
        co_await services.coordinator->write(*replica_map, {key, converted},
                                             {.consistency = ConsistencyLevel::all,
                                              .deadline = get_monotonic_time() + kWriteTimeout,
                                              .creation_time = now});
    if (result || attempt == kMaxWriteAttempts) co_return result;
    co_await sleep_for(attempt * kRetryDelay);
  }
}

Task<Result<>> restore_data_file(CoreServices& services, std::string path, uint64_t expected_size,
                                 const RestoreTargets& targets, ProgressCounter& progress) {
  CO_ASSIGN_OR_RETURN(const File file, co_await open_file(path, OpenMode::read_only));
  if (file.get_size() != expected_size) {
    co_return make_error(ErrorCode::corruption, "{} has {} bytes, expected {}", path,
                         file.get_size(), expected_size);
  }
  Semaphore write_slots(kMaxConcurrentWrites);
  for (uint64_t offset = 0; offset < expected_size;) {
    const uint64_t record_offset = offset;
    CO_ASSIGN_OR_RETURN(const SnapshotRecord record, co_await read_snapshot_record(file, offset));
    const auto target = targets.find(record.table_id);
    if (target == targets.end()) {
      co_return make_error(ErrorCode::corruption, "{} does not belong to its manifest", path);
    }
    std::vector<Task<Result<>>> writes;
    for (const replication::ChunkPartition& partition : record.partitions) {
      CO_RETURN_IF_ERROR(validate_partition(partition.data));
      const PartitionKey key{target->second.table_id, compute_token(partition.key), partition.key};
      for (ByteBuffer& part : replication::split_partition(partition.data, kMutationBytes)) {
        writes.push_back(
            restore_partition(services, target->second, key, std::move(part), write_slots));
      }
      co_await yield_if_needed();
    }
    CO_RETURN_IF_ERROR(co_await when_all_succeed(std::move(writes)));
    co_await progress.add_bytes(offset - record_offset);
  }
  co_return Result<>();
}

}  // namespace

Task<Result<SnapshotSummary>> create_snapshot(Node& node, SnapshotRequest request) {
  const Semaphore::Permit permit = co_await node.get_snapshot_mutex().acquire();
  CO_ASSIGN_OR_RETURN(
      const std::string directory,
      get_snapshot_directory(node.get_configuration().data_directory, request.name));
  CO_ASSIGN_OR_RETURN(const bool is_present, co_await check_path_exists(directory));
  if (is_present) co_return make_error(ErrorCode::already_exists, "{} already exists", directory);
  const std::shared_ptr<const cluster::ClusterMetadata> metadata =
      node.get_services().cluster->get_metadata();
  CO_RETURN_IF_ERROR(check_data_was_stable(node.get_services(), *metadata));
  ProgressCounter progress(request);
  Result<> result = co_await write_snapshot_files(node, directory, metadata->get_schema(),
                                                  metadata.get(), progress);
  CO_RETURN_IF_ERROR(co_await remove_if_failed(std::move(result), directory));
  co_return SnapshotSummary{directory, progress.get_byte_count()};
}

Task<Result<>> create_dropped_table_snapshot(Node& node, std::string name, Schema schema) {
  CO_ASSIGN_OR_RETURN(const std::string directory,
                      get_snapshot_directory(node.get_configuration().data_directory, name));
  // After a crash, the stores may have discarded the data of a complete snapshot.
  CO_ASSIGN_OR_RETURN(const bool is_complete, co_await check_snapshot_is_complete(directory));
  if (is_complete) co_return Result<>();
  CO_RETURN_IF_ERROR(co_await remove_directory_tree(directory));
  CO_RETURN_IF_ERROR(co_await check_space_for_copy(node, get_parent_directory(directory),
                                                   list_tables(schema).at(0)->table_id));
  const SnapshotRequest request;
  ProgressCounter progress(request);
  Result<> result = co_await write_snapshot_files(node, directory, schema, nullptr, progress);
  co_return co_await remove_if_failed(std::move(result), directory);
}

Task<Result<SnapshotSummary>> restore_snapshot(Node& node, SnapshotRequest request) {
  CO_ASSIGN_OR_RETURN(
      const std::string directory,
      get_snapshot_directory(node.get_configuration().data_directory, request.name));
  CO_ASSIGN_OR_RETURN(const SnapshotManifest manifest, co_await read_snapshot_manifest(directory));
  CO_ASSIGN_OR_RETURN(
      const RestoreTargets targets,
      match_tables(manifest.schema, node.get_services().cluster->get_metadata()->get_schema()));
  ProgressCounter progress(request);
  const std::vector<uint64_t>& sizes = manifest.data_file_sizes;
  for (const Result<>& result : co_await run_on_all_cores([&]() -> Task<Result<>> {
         for (size_t index = get_core_id(); index < sizes.size(); index += get_core_count()) {
           CO_RETURN_IF_ERROR(co_await restore_data_file(node.get_services(),
                                                         get_snapshot_data_path(directory, index),
                                                         sizes[index], targets, progress));
         }
         co_return Result<>();
       })) {
    CO_RETURN_IF_ERROR(result);
  }
  co_return SnapshotSummary{directory, progress.get_byte_count()};
}

}  // namespace widecore::server
