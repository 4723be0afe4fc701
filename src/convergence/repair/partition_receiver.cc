#include "convergence/repair/partition_receiver.h"

#include "cluster/cluster_service.h"
#include "convergence/repair/partition_pull.h"

namespace widecore::convergence {
namespace {

// Each buffers up to kMaxAtomicRepairBytes, or a part of an SSTable.
constexpr size_t kMaxUploadCount = 32;
constexpr Duration kUploadIdleTimeout = 30s;

}  // namespace

PartitionReceiver::Upload::Upload(storage::LsmTree& tree,
                                  replication::OwnedPartitionKey partition_key)
    : key(std::move(partition_key)),
      staged(tree, key.get_view(), replication::kMaxAtomicRepairBytes) {}

PartitionReceiver::PartitionReceiver(RepairContext& context)
    : context_(context), uploads_(kMaxUploadCount, kUploadIdleTimeout) {
  context.rpc.register_call_handler<UploadPartRequest>(
      [this](rpc::Endpoint /*source*/, UploadPartRequest request) {
        return receive_part(std::move(request));
      });
}

Task<Result<std::monostate>> PartitionReceiver::receive_part(UploadPartRequest request) {
  const BacklogReporter backlog_reporter(SchedulingClass::catch_up, kAwaitedWorkBacklog);
  if (!context_.store.owns_token(request.key.token)) {
    co_return make_error(ErrorCode::conflict, "core {} of {} does not own token {}", get_core_id(),
                         get_core_count(), request.key.token);
  }
  CO_RETURN_IF_ERROR(check_installation(request.key.get_view()));
  CO_RETURN_IF_ERROR(validate_partition(request.part));
  // While a part is staged, the upload is not in the table, so a duplicate request cannot find it.
  std::shared_ptr<Upload> upload = uploads_.use_session(request.upload_id);
  uploads_.remove_session(request.upload_id);
  if (request.part_index == 0) {
    if (uploads_.is_full()) {
      co_return make_error(ErrorCode::overloaded, "{} partition uploads are in progress",
                           kMaxUploadCount);
    }
    upload = std::make_shared<Upload>(context_.store.get_tree(), request.key);
  } else if (upload == nullptr || upload->key != request.key ||
             upload->next_part_index != request.part_index) {
    co_return make_error(ErrorCode::conflict,
                         "the replica has discarded the parts of token={} before part_index={}",
                         request.key.token, request.part_index);
  }
  CO_RETURN_IF_ERROR(co_await stage_part(*upload, request));
  if (!request.is_last) uploads_.add_session(request.upload_id, std::move(upload));
  co_return std::monostate();
}

Task<Result<>> PartitionReceiver::stage_part(Upload& upload, const UploadPartRequest& request) {
  CO_RETURN_IF_ERROR(co_await upload.staged.add_part(request.part, request.start));
  ++upload.next_part_index;
  if (!request.is_last) co_return {};
  const PartitionKey key = upload.key.get_view();
  co_return co_await install_partition(context_, key, upload.staged, /*read_stamp=*/std::nullopt,
                                       [&] { return check_installation(key); });
}

Result<> PartitionReceiver::check_installation(const PartitionKey& key) const {
  const auto& metadata = context_.cluster.get_metadata();
  if (metadata == nullptr ||
      context_.get_replica_role(key, metadata->get_local_node_id()) != ReplicaRole::current) {
    return make_error(ErrorCode::not_ready, "the node is no current replica of token {}",
                      key.token);
  }
  // The other replicas could not copy the partition from a recovering one.
  return context_.check_source_state(key.table_id, {key.token, key.token},
                                     /*accepts_incomplete_data=*/false);
}

}  // namespace widecore::convergence
