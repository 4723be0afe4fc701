#include "backup/batch_pause.h"

#include "backup/keep_alive.h"
#include "backup/restore_ledger.h"
#include "cluster/cluster_service.h"
#include "cql/execution/batch_gate.h"
#include "rpc/rpc_service.h"

namespace widecore::backup {
namespace {

constexpr size_t kRelayCount = 3;

struct BatchPauseRequest {
  static constexpr rpc::Verb kVerb{247, rpc::Lane::control, SchedulingClass::system};
  using Response = std::monostate;

  uint64_t pause_id = 0;
  std::set<std::string> keyspaces;
  uint32_t duration_ms = 0;  // 0 ends the pause.
  // If not empty, the receiver only passes the request to these nodes, with this timeout.
  std::vector<NodeId> relay_targets{};
  uint32_t relay_timeout_ms = 0;
  bool is_strict = false;
  WIDECORE_FIELDS(pause_id, keyspaces, duration_ms, relay_targets, relay_timeout_ms, is_strict)
};

// Returns whether each of `nodes` has answered.
Task<std::vector<bool>> send_to_nodes(BackupContext& context, std::vector<NodeId> nodes,
                                      BatchPauseRequest request, Duration timeout) {
  const BackupServices& services = context.get_services();
  const auto metadata = services.cluster.get_metadata();
  const auto send_to_node = [&](NodeId node) -> Task<bool> {
    if (node >= metadata->get_nodes().size() || !services.cluster.is_node_up(node)) co_return false;
    co_return (co_await services.rpc.call(metadata->get_node(node).get_endpoint(), request,
                                          get_monotonic_time() + timeout))
        .has_value();
  };
  std::vector<Task<bool>> calls;
  calls.reserve(nodes.size());
  for (const NodeId node : nodes) calls.push_back(send_to_node(node));
  co_return co_await when_all(std::move(calls));
}

Task<Result<std::monostate>> handle_request(BackupContext& context, BatchPauseRequest request) {
  if (std::vector<NodeId> targets = std::exchange(request.relay_targets, {}); !targets.empty()) {
    co_await send_to_nodes(context, std::move(targets), request, request.relay_timeout_ms * 1ms);
    co_return std::monostate();
  }
  if (context.batch_gates.empty()) co_return std::monostate();  // It has no clients yet.
  co_await run_on_all_cores([&]() -> Task<> {
    cql::BatchGate& gate = *context.batch_gates.at(get_core_id());
    if (request.duration_ms == 0) co_return gate.resume_batches(request.pause_id);
    co_await gate.pause_batches(request.pause_id,
                                {request.keyspaces.begin(), request.keyspaces.end()},
                                request.duration_ms * 1ms,
                                request.is_strict ? cql::BatchGate::PauseMode::strict
                                                  : cql::BatchGate::PauseMode::advisory);
  });
  co_return std::monostate();
}

// A node behind a broken link still coordinates batches, so other nodes relay the request to it.
Task<> send_to_all_nodes(BackupContext& context, BatchPauseRequest request, Duration timeout) {
  std::vector<NodeId> peers;
  for (const cluster::NodeInfo& peer :
       list_serving_peers(*context.get_services().cluster.get_metadata())) {
    peers.push_back(peer.id);
  }
  WaitGroup local_call;
  local_call.spawn(handle_request(context, request));
  const std::vector<bool> answers = co_await send_to_nodes(context, peers, request, timeout);
  std::vector<NodeId> relays;
  for (size_t index = 0; index < peers.size(); ++index) {
    (answers[index] ? relays : request.relay_targets).push_back(peers[index]);
  }
  if (!request.relay_targets.empty()) {
    std::ranges::rotate(relays, relays.begin() + static_cast<ptrdiff_t>(
                                                     get_random().draw_below(relays.size() + 1)));
    relays.resize(std::min(relays.size(), kRelayCount));
    request.relay_timeout_ms = static_cast<uint32_t>(timeout / 1ms);
    co_await send_to_nodes(context, relays, request, timeout);
  }
  co_await local_call.wait();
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
                                       Duration window, Task<Result<>> work, bool is_strict) {
  BatchPauseRequest request{.pause_id = get_random()(),
                            .keyspaces = std::move(keyspaces),
                            .duration_ms = static_cast<uint32_t>(window / 1ms),
                            .is_strict = is_strict};
  const auto pause_batches = [&] { return send_to_all_nodes(context, request, window / 4); };
  co_await pause_batches();
  request.is_strict = false;
  Result<> status = co_await run_with_keep_alive(std::move(work), window, pause_batches);
  co_await send_to_all_nodes(context, {request.pause_id}, window / 4);
  co_return status;
}

}  // namespace widecore::backup
