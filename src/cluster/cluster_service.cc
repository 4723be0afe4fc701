#include "cluster/cluster_service.h"

#include <array>
#include <atomic>

#include "base/assert.h"
#include "base/checksum.h"
#include "cluster/clock/clock_gate.h"
#include "cluster/cluster_controller.h"
#include "cluster/request_refusal.h"
#include "model/features.h"
#include "runtime/bounded_core_call.h"

namespace widecore::cluster {
namespace {

// Runs `function` on core 0 in the class of the cluster module's own tasks.
template <typename Function>
auto run_on_controller_core(Function function) {
  return run_in_class(SchedulingClass::system, run_on_core(0, std::move(function)));
}

// The same for a `function` that owns its data, and that a request may await.
template <typename Function>
auto run_unless_controller_is_frozen(Function function) {
  return run_in_class(SchedulingClass::system,
                      run_on_core_until(0, kNoDeadline, 0, std::move(function)));
}

// Lends a precondition, which refers to data of its caller, to a call on core 0 that may be
// abandoned. After the revocation, that call proposes nothing.
class RevocablePrecondition {
 public:
  explicit RevocablePrecondition(const SchemaPrecondition& precondition)
      : precondition_(precondition) {}

  Result<> check_schema(const Schema& schema) {
    State expected = State::idle;
    if (!state_.compare_exchange_strong(expected, State::running))
      return make_error(ErrorCode::unavailable, "the caller has abandoned the schema change");
    Result<> status = precondition_ ? precondition_(schema) : Result<>();
    state_ = State::idle;
    return status;
  }
  // Fails during check_schema().
  bool try_revoke() {
    State expected = State::idle;
    return state_.compare_exchange_strong(expected, State::revoked);
  }

 private:
  enum class State : uint8_t { idle, running, revoked };

  const SchemaPrecondition& precondition_;
  std::atomic<State> state_ = State::idle;
};

// These nodes may be running, and must not complete requests with the placement that they have.
std::set<Uuid> list_inactive_hosts(const Topology& topology) {
  std::set<Uuid> host_ids;
  for (const NodeInfo& node : topology.nodes) {
    // The host id of a removed node may be in use again, by a node with a greater id.
    if (topology.is_active(node.id)) {
      host_ids.erase(node.host_id);
    } else {
      host_ids.insert(node.host_id);
    }
  }
  return host_ids;
}

}  // namespace

ClusterService::ClusterService(rpc::RpcService& rpc, ClusterOptions options)
    : rpc_(rpc),
      clock_gate_(std::make_unique<ClockGate>()),
      request_refusal_(std::make_unique<RequestRefusal>()) {
  rpc_.set_ban_listener([this] { request_refusal_->handle_peer_refusal(); });
  rpc_.ban_all_hosts();  // The first metadata tells which nodes are active.
  if (get_core_id() == 0) {
    owned_controller_ = std::make_unique<ClusterController>(rpc, std::move(options));
  }
}

ClusterService::~ClusterService() = default;

Task<Result<>> ClusterService::start(std::vector<ClusterService*> services_by_core) {
  WIDECORE_ASSERT(owned_controller_ && services_by_core.size() == get_core_count());
  co_await run_on_all_cores([&, controller = owned_controller_.get()] {
    services_by_core[get_core_id()]->controller_ = controller;
  });
  co_return co_await controller_->start(std::move(services_by_core));
}

Uuid ClusterService::get_schema_version(NodeId id) const {
  return statuses_[is_node_up(id) ? id : metadata_->get_local_node_id()].schema_version;
}

void ClusterService::add_metadata_listener(MetadataListener listener) {
  metadata_listeners_.push_back(std::move(listener));
}

void ClusterService::add_liveness_listener(LivenessListener listener) {
  liveness_listeners_.push_back(std::move(listener));
}

Task<Result<>> ClusterService::change_schema(SchemaChange change, SchemaPrecondition precondition,
                                             StatementOrigin origin) {
  // The change ends only when all cores have it.
  std::vector<Task<Result<>>> checks;
  checks.reserve(get_core_count());
  for (CoreId core = 0; core < get_core_count(); ++core) {
    checks.push_back(check_core_responds(core, kNoDeadline));
  }
  CO_RETURN_IF_ERROR(co_await when_all_succeed(std::move(checks)));
  if (get_core_id() == 0) {
    co_return co_await run_on_controller_core(
        [&] { return controller_->change_schema(change, precondition, origin); });
  }
  const auto revocable = std::make_shared<RevocablePrecondition>(precondition);
  const SchemaPrecondition check = [revocable](const Schema& schema) {
    return revocable->check_schema(schema);
  };
  const Result<Result<>> outcome = co_await run_unless_controller_is_frozen(
      [this, change = std::move(change), check, origin]() -> Task<Result<Result<>>> {
        co_return Result<Result<>>(std::in_place,
                                   co_await controller_->change_schema(change, check, origin));
      });
  while (!revocable->try_revoke()) co_await sleep_for(CoreMonitor::kTickPeriod);
  if (outcome) co_return *outcome;
  if (outcome.error().code != ErrorCode::timeout) co_return std::unexpected(outcome.error());
  // The protocol has no timeout error for a schema statement, so only the message identifies one.
  co_return make_unknown_outcome_error(outcome.error().message);
}

Task<Result<>> ClusterService::change_topology(TopologyChange change) {
  co_return co_await run_on_controller_core([&] { return controller_->change_topology(change); });
}

Task<Result<>> ClusterService::catch_up_with_log() {
  return run_unless_controller_is_frozen(
      [this] { return controller_->get_log_client().catch_up_with_log(); });
}

Task<Result<>> ClusterService::pass_log_barrier() {
  return run_on_controller_core([this] { return controller_->pass_log_barrier(); });
}

Task<Result<>> ClusterService::catch_up_with_voters() {
  return run_unless_controller_is_frozen(
      [this] { return controller_->get_log_client().catch_up_with_voters(); });
}

Task<Result<>> ClusterService::catch_up_with_any_node(std::vector<NodeId> nodes) {
  return run_unless_controller_is_frozen([this, nodes = std::move(nodes)] {
    return controller_->get_log_client().catch_up_with_any_node(nodes);
  });
}

Task<Result<>> ClusterService::fetch_metadata(rpc::Endpoint source, MetadataEpoch epoch,
                                              MonotonicTime deadline) {
  return run_unless_controller_is_frozen([this, source, epoch, deadline] {
    return controller_->fetch_metadata(source, epoch, deadline);
  });
}

MetadataEpoch ClusterService::get_saved_epoch() const {
  return owned_controller_->get_saved_epoch();
}

Task<bool> ClusterService::wait_for_epoch(MetadataEpoch epoch, MonotonicTime deadline) const {
  while (metadata_ == nullptr || metadata_->get_epoch() < epoch) {
    if (!co_await metadata_changed_.wait_until(deadline)) co_return false;
  }
  co_return true;
}

Task<bool> ClusterService::wait_for_table_release(TableId table_id, MonotonicTime deadline) const {
  while (is_table_blocked(table_id)) {
    if (!co_await metadata_changed_.wait_until(deadline)) co_return false;
  }
  co_return true;
}

Task<> ClusterService::announce_liveness(Liveness liveness) {
  return run_on_controller_core(
      [this, liveness] { return controller_->get_failure_detector().announce_liveness(liveness); });
}

Task<ConsensusStatus> ClusterService::get_consensus_status() {
  return run_on_controller_core([this] { return controller_->get_consensus_status(); });
}

bool ClusterService::is_metadata_group_complete() const {
  return owned_controller_->is_metadata_group_complete();
}

StartProgress& ClusterService::get_start_progress() {
  return owned_controller_->get_start_progress();
}

bool ClusterService::confirm_disk() { return owned_controller_->confirm_disk(); }

std::shared_ptr<const Topology> ClusterService::get_known_topology() const {
  return owned_controller_->get_known_topology();
}

std::vector<std::string> ClusterService::list_problems() const {
  return owned_controller_->list_problems();
}

bool ClusterService::has_failing_save() const { return owned_controller_->has_failing_save(); }

Task<Result<>> ClusterService::recover_metadata_quorum(std::set<NodeId> lost_nodes) {
  co_return co_await run_on_controller_core(
      [&] { return controller_->recover_metadata_quorum(lost_nodes); });
}

void ClusterService::install_history(const rpc::LogHistory& history) {
  rpc_.set_log_history(history);
}

void ClusterService::install_addresses(const Topology& topology, NodeId local_node_id) {
  rpc::MemberDirectory directory{.cluster_id_hash = compute_hash(topology.cluster_id.view())};
  directory.members.reserve(topology.nodes.size());
  for (const NodeInfo& node : topology.nodes) {
    directory.members.push_back({node.host_id, node.address, node.address_version});
  }
  const NodeInfo& local_node = topology.nodes[local_node_id];
  if (local_node.address == rpc_.get_local_endpoint().address) {
    directory.local_host_id = local_node.host_id;
  }
  rpc_.set_member_directory(std::move(directory));
}

void ClusterService::ban_moved_nodes(const Topology& topology) {
  rpc::AddressVersionMessage message;
  for (const NodeInfo& node : topology.nodes) message.versions[node.id] = node.address_version;
  rpc_.merge_address_versions(message);
}

void ClusterService::admit_peers() {
  admits_peers_ = true;
  rpc_.set_banned_hosts(list_inactive_hosts(metadata_->get_topology()));
}

void ClusterService::install_metadata(std::shared_ptr<const ClusterMetadata> metadata) {
  const auto previous = std::exchange(metadata_, std::move(metadata));
  metadata_changed_.notify_all();
  request_refusal_->set_reason(RefusalReason::inactive_node, !metadata_->get_topology().is_active(
                                                                 metadata_->get_local_node_id()));
  rpc_.set_min_protocol_version(get_min_protocol_version(metadata_->get_schema()));
  if (admits_peers_ && previous->get_topology().epoch != metadata_->get_topology().epoch) {
    admit_peers();
  }
  const size_t node_count = metadata_->get_nodes().size();
  statuses_.resize(node_count);
  if (reported_statuses_.size() < node_count) reported_statuses_.resize(node_count);
  if (!previous) {
    if (owned_controller_) initial_metadata_ = metadata_;
    const NodeId id = metadata_->get_local_node_id();
    statuses_[id] = reported_statuses_[id] = {Liveness::up, metadata_->get_schema().version};
    return;
  }
  for (const MetadataListener& listener : metadata_listeners_) listener(*previous, *metadata_);
  for (size_t id = 0; id < node_count; ++id) refresh_status(id);
}

void ClusterService::install_blocked_tables(const std::set<TableId>& blocked_tables) {
  blocked_tables_ = blocked_tables;
  metadata_changed_.notify_all();
}

void ClusterService::install_status(NodeId id, const NodeStatus& status) {
  if (id >= reported_statuses_.size()) reported_statuses_.resize(id + 1);
  reported_statuses_[id] = status;
  if (id < statuses_.size()) refresh_status(id);
}

void ClusterService::refresh_status(NodeId id) {
  const bool is_member =
      metadata_->get_node(id).is_participant() || id == metadata_->get_local_node_id();
  const NodeStatus status = is_member ? reported_statuses_[id] : NodeStatus();
  const Liveness old_liveness = std::exchange(statuses_[id], status).liveness;
  if (old_liveness == status.liveness) return;
  for (const LivenessListener& listener : liveness_listeners_) {
    listener(id, old_liveness, status.liveness);
  }
}

}  // namespace widecore::cluster
