#include "backup/erasure_notice.h"

#include "backup/backup_context.h"
#include "cluster/cluster_service.h"
#include "convergence/purge/purge_service.h"
#include "convergence/recovery/recovery_service.h"
#include "convergence/recovery/replicated_spans.h"
#include "replication/catch_up/catch_up_service.h"
#include "replication/coordinator.h"
#include "runtime/cross_core.h"
#include "storage/store.h"

namespace widecore::backup {
namespace {

constexpr Duration kNoticeTimeout = 1min;

struct ErasureNotice {
  static constexpr rpc::Verb kVerb{243, rpc::Lane::bulk, SchedulingClass::system};
  using Response = std::monostate;

  bool needs_flush = false;
  WIDECORE_FIELDS(needs_flush)
};

// A new core count replays all unflushed records, and a restart those after the saved cursors.
Task<Result<>> prevent_repeated_replay(const BackupServices& services) {
  CO_RETURN_IF_ERROR(co_await services.store.flush_memtables());
  co_return co_await services.coordinator.get_catch_up().save_checkpoint();
}

Task<Result<std::monostate>> handle_notice(BackupContext& context, ErasureNotice notice) {
  CO_RETURN_IF_ERROR(co_await context.purge.record_erasure());
  if (!notice.needs_flush) co_return std::monostate();
  for (const Result<>& result :
       co_await run_on_all_cores([&] { return prevent_repeated_replay(context.get_services()); })) {
    CO_RETURN_IF_ERROR(result);
  }
  co_return std::monostate();
}

// A node that shares no range becomes a source of this one only in a topology change. If it misses
// the notice, OpenStreamRequest::has_erasure informs it.
Task<Result<>> send_notice(BackupContext& context, const cluster::NodeInfo& peer,
                           bool shares_range) {
  const BackupServices& services = context.get_services();
  if (!shares_range && !services.cluster.is_node_up(peer.id)) co_return Result<>();
  const Result<std::monostate> result = co_await services.rpc.call(
      peer.get_endpoint(), ErasureNotice{shares_range}, get_monotonic_time() + kNoticeTimeout);
  if (result || !shares_range) co_return Result<>();
  co_return make_error(result.error().code,
                       "nothing was erased, because replica {} could send deleted values later: {}",
                       format_ip_address(peer.address.ip), result.error().message);
}

}  // namespace

void register_erasure_handler(BackupContext& context) {
  context.get_services().rpc.register_call_handler<ErasureNotice>(
      [&context](rpc::Endpoint, ErasureNotice notice) { return handle_notice(context, notice); });
}

Task<Result<>> announce_erasure(BackupContext& context) {
  const BackupServices& services = context.get_services();
  const std::shared_ptr<const cluster::ClusterMetadata> metadata = services.cluster.get_metadata();
  const std::set<NodeId> neighbors = convergence::list_replica_neighbors(*metadata);
  std::vector<Task<Result<>>> notices;
  for (const cluster::NodeInfo& peer : metadata->get_nodes()) {
    if (peer.id == metadata->get_local_node_id() || !peer.is_participant()) continue;
    notices.push_back(send_notice(context, peer, neighbors.contains(peer.id)));
  }
  CO_RETURN_IF_ERROR(co_await when_all_succeed(std::move(notices)));
  CO_RETURN_IF_ERROR(co_await context.purge.record_erasure());
  // Its streams may have been opened before the notice.
  if (const size_t span_count = context.recovery.get_status().lost_span_count) {
    co_return make_error(ErrorCode::not_ready,
                         "nothing was erased, because this node is still copying {} spans",
                         span_count);
  }
  co_return Result<>();
}

}  // namespace widecore::backup
