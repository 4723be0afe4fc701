#include "backup/batch_pause.h"

#include "backup/keep_alive.h"
#include "backup/restore_ledger.h"
#include "cluster/cluster_service.h"
#include "cql/execution/batch_gate.h"
#include "rpc/rpc_service.h"

namespace widecore::backup {
namespace {

struct BatchPauseRequest {
  static constexpr rpc::Verb kVerb{247, rpc::Lane::control, SchedulingClass::system};
  using Response = std::monostate;

  uint64_t pause_id = 0;
  std::set<std::string> keyspaces;
  uint32_t duration_ms = 0;  // 0 ends the pause.
  WIDECORE_FIELDS(pause_id, keyspaces, duration_ms)
};

Task<Result<std::monostate>> handle_request(BackupContext& context, BatchPauseRequest request) {
  if (context.batch_gates.empty()) co_return std::monostate();  // It has no clients yet.
  co_await run_on_all_cores([&]() -> Task<> {
    cql::BatchGate& gate = *context.batch_gates.at(get_core_id());
    if (request.duration_ms == 0) co_return gate.resume_batches(request.pause_id);
    co_await gate.pause_batches(request.pause_id,
                                {request.keyspaces.begin(), request.keyspaces.end()},
                                request.duration_ms * 1ms);
  });
  co_return std::monostate();
}

Task<> send_to_all_nodes(BackupContext& context, BatchPauseRequest request, Duration timeout) {
  const BackupServices& services = context.get_services();
  std::vector<Task<Result<std::monostate>>> calls;
  calls.push_back(handle_request(context, request));
  for (const cluster::NodeInfo& peer : list_serving_peers(*services.cluster.get_metadata())) {
    if (!services.cluster.is_node_up(peer.id)) continue;
    calls.push_back(
        services.rpc.call(peer.get_endpoint(), request, get_monotonic_time() + timeout));
  }
  std::ignore = co_await when_all(std::move(calls));
}

}  // namespace

void connect_batch_gates(BackupContext& context, std::vector<cql::BatchGate*> gates) {
  context.batch_gates = std::move(gates);
  context.get_services().rpc.register_call_handler<BatchPauseRequest>(
      [&context](rpc::Endpoint, BatchPauseRequest request) {
        return handle_request(context, std::move(request));
      });
}

Task<Result<>> run_with_paused_batches(BackupContext& context, std::set<std::string> keyspaces,
                                       Duration window, Task<Result<>> work) {
  const BatchPauseRequest request{get_random()(), std::move(keyspaces),
                                  static_cast<uint32_t>(window / 1ms)};
  const auto pause_batches = [&] { return send_to_all_nodes(context, request, window / 2); };
  co_await pause_batches();
  Result<> status = co_await run_with_keep_alive(std::move(work), window, pause_batches);
  co_await send_to_all_nodes(context, {request.pause_id}, window / 2);
  co_return status;
}

}  // namespace widecore::backup
