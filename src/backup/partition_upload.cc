#include "backup/partition_upload.h"

#include "backup/backup_context.h"
#include "backup/replica_retries.h"
#include "backup/table_selection.h"
#include "cluster/cluster_service.h"
#include "convergence/repair/repair_messages.h"
#include "convergence/repair/repair_service.h"
#include "model/features.h"
#include "model/partition_writer.h"
#include "replication/messages/repair_mutation.h"
#include "storage/staged_partition.h"

namespace widecore::backup {
namespace {

// A part has whole rows, and a row can exceed the size of a message.
constexpr size_t kMaxPartBytes = 16_MiB;

}  // namespace

PartitionUpload::PartitionUpload(BackupContext& context, const TableSchema& table, std::string key)
    : context_(context), table_(table), key_{table.table_id, compute_token(key), std::move(key)} {}

Task<Result<>> PartitionUpload::add_part(Bytes part) {
  const std::string start = std::max(start_, std::string(storage::find_first_boundary(part)));
  std::vector<ByteBuffer> pieces;
  if (part.size() > kMaxPartBytes) {
    pieces = replication::split_partition(part, kMaxPartBytes);
    // They do not ascend by position, so only the last one advances `start_`.
    for (const ByteBuffer& piece : std::span(pieces).first(pieces.size() - 1)) {
      CO_RETURN_IF_ERROR(co_await send_part(piece, /*is_last=*/false));
    }
    part = pieces.back();
  }
  start_ = start;
  co_return co_await send_part(part, /*is_last=*/false);
}

Task<Result<>> PartitionUpload::keep_upload_alive() {
  ByteBuffer empty_part;
  append_header(empty_part);
  co_return co_await send_part(empty_part, /*is_last=*/false);
}

Task<Result<>> PartitionUpload::install_partition() {
  ByteBuffer empty_part;
  append_header(empty_part);
  CO_RETURN_IF_ERROR(co_await send_part(empty_part, /*is_last=*/true));
  co_return co_await call_replicas_with_retries([&] { return synchronize_replicas(); });
}

Result<std::vector<NodeId>> PartitionUpload::list_replicas() const {
  const cluster::ClusterMetadata& metadata = *context_.get_services().cluster.get_metadata();
  RETURN_IF_ERROR(check_table_is_unchanged(metadata.get_schema(), table_, "the restore"));
  const auto replica_map = metadata.find_replica_map(table_.keyspace);
  const auto replicas = replica_map->get_replicas(key_.token);
  const bool is_upgraded = is_feature_enabled(metadata.get_schema(), Feature::staged_repair);
  if (!is_upgraded || replica_map->list_joint_replicas(key_.token).size() != replicas.size()) {
    return make_error(ErrorCode::not_ready,
                      "the large partition of table {} at token {} cannot be restored until {}",
                      format_table_name(table_), key_.token,
                      is_upgraded ? "the topology change has ended" : "all nodes are upgraded");
  }
  if (replicas.empty()) {
    return make_error(ErrorCode::unavailable, "token {} has no replica", key_.token);
  }
  return std::vector(replicas.begin(), replicas.end());
}

Task<Result<>> PartitionUpload::send_part(Bytes part, bool is_last) {
  // A failure discards the staged parts, so only the first one can be repeated.
  if (part_count_ == 0) {
    CO_RETURN_IF_ERROR(
        co_await call_replicas_with_retries([&] { return attempt_first_part(part, is_last); }));
  } else {
    CO_RETURN_IF_ERROR(co_await attempt_part(part, is_last));
  }
  ++part_count_;
  co_return Result<>();
}

Task<Result<>> PartitionUpload::attempt_first_part(Bytes part, bool is_last) {
  CO_ASSIGN_OR_RETURN(const std::vector<NodeId> replicas, list_replicas());
  const NodeId local_node = context_.get_services().cluster.get_metadata()->get_local_node_id();
  staging_node_ = std::ranges::count(replicas, local_node) != 0 ? local_node : replicas.front();
  upload_id_ = get_random()();
  co_return co_await attempt_part(part, is_last);
}

Task<Result<>> PartitionUpload::attempt_part(Bytes part, bool is_last) {
  return run_on_core(get_owning_core(), [this, part, is_last] {
    return context_.get_services().repair.upload_part(
        staging_node_, {upload_id_, part_count_, key_, ByteBuffer(part), start_, is_last},
        get_monotonic_time() + kBusyRetryTimeout);
  });
}

Task<Result<>> PartitionUpload::synchronize_replicas() {
  CO_ASSIGN_OR_RETURN(const std::vector<NodeId> replicas, list_replicas());
  if (std::ranges::count(replicas, staging_node_) == 0) {
    co_return make_error(ErrorCode::conflict, "node {} is no longer a replica of token {}",
                         staging_node_, key_.token);
  }
  CO_RETURN_IF_ERROR(co_await run_on_core(get_owning_core(), [&] {
    return context_.get_services().repair.synchronize_partition(key_, replicas);
  }));
  // A node that has gained the token meanwhile may have copied it before the installation.
  CO_ASSIGN_OR_RETURN(const std::vector<NodeId> later_replicas, list_replicas());
  if (later_replicas == replicas) co_return Result<>();
  co_return make_error(ErrorCode::conflict, "the replicas of token {} have changed", key_.token);
}

CoreId PartitionUpload::get_owning_core() const {
  const cluster::ClusterMetadata& metadata = *context_.get_services().cluster.get_metadata();
  return metadata.get_owning_core(metadata.get_local_node_id(), key_.token);
}

}  // namespace widecore::backup
