#include "simulation/framework/cold_key_workload.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/logging.h"
#include "client/result_set.h"
#include "cluster/cluster_service.h"
#include "convergence/recovery/recovery_service.h"
#include "model/partition_format.h"
#include "protocol/request.h"
#include "simulation/framework/statements.h"
#include "storage/store.h"

namespace widecore::simulation {
namespace {

constexpr std::string_view kColdTable = "cold_keys";
constexpr uint16_t kCqlPort = 9042;
constexpr Duration kPollInterval = 5ms;
constexpr int kReadsPerStep = 4;
constexpr int kWritesPerStep = 1;
constexpr size_t kInitialKeyCount = 16;
constexpr size_t kRecentKeyCount = 48;
constexpr size_t kOldKeyStride = 8;
constexpr int32_t kLargeRowInterval = 15;
constexpr size_t kLargeRowBytes = 6_KiB;

std::string format_read(int32_t key) {
  return fmt::format("SELECT id FROM {}.{} WHERE id = {}", kKeyspace, kColdTable, key);
}

std::optional<TableId> find_cold_table(const cluster::ClusterMetadata& metadata) {
  const auto keyspace = metadata.get_schema().find_keyspace(kKeyspace);
  if (keyspace == nullptr || !keyspace->tables.contains(kColdTable)) return std::nullopt;
  return keyspace->tables.find(kColdTable)->second->table_id;
}

// The newest placement that reads use.
const ReplicaMap& get_read_placement(const cluster::ClusterMetadata& metadata) {
  const ReplicaMap& current = *metadata.find_replica_map(kKeyspace);
  const auto& transition = metadata.get_topology().transition;
  const bool is_handover = transition && transition->stage == cluster::TransitionStage::handover;
  return is_handover && current.get_next_placement() ? *current.get_next_placement() : current;
}

}  // namespace

bool ColdKeyWorkload::AcknowledgedKey::is_required_in(const cluster::Topology& topology) const {
  if (!topology.is_moving_data()) return true;
  // A node may not know yet that the transition was cancelled before the write.
  if (topology_epoch > topology.epoch) return false;
  // Reads use both placements while the handover delivers what a read of the old one has returned.
  return !is_from_read || topology_epoch < topology.transition->start_epoch ||
         topology.transition->stage != cluster::TransitionStage::handover;
}

std::string ColdKeyWorkload::get_schema_statement(const Settings& settings) {
  return fmt::format("CREATE TABLE IF NOT EXISTS {}.{} (id int PRIMARY KEY, padding text){}",
                     kKeyspace, kColdTable, settings.format_compression_clause("WITH"));
}

Task<bool> ColdKeyWorkload::write_initial_keys() {
  co_await send_requests(0, 0, static_cast<int>(kInitialKeyCount - acknowledged_keys_.size()));
  co_return acknowledged_keys_.size() == kInitialKeyCount;
}

void ColdKeyWorkload::start_monitoring() {
  cluster_.get_client_machine().spawn_task([this] { return monitor_nodes(); });
}

void ColdKeyWorkload::start_writes(int key_count, std::optional<size_t> node) {
  const std::vector<size_t> nodes = cluster_.list_active_nodes();
  if (!node) node = nodes[cluster_.get_simulation().get_random().draw_below(nodes.size())];
  cluster_.get_client_machine().spawn_task(
      [=, this] { return send_requests(*node, 0, key_count); });
}

void ColdKeyWorkload::start_requests_to_copy(size_t node, const IpAddress& address) {
  cluster_.get_client_machine().spawn_task(
      [=, this] { return send_requests(node, kReadsPerStep, kWritesPerStep, address); });
}

ColdKeyWorkload::NodeProgress ColdKeyWorkload::get_progress(size_t node) const {
  if (!cluster_.is_witness(node)) return {};
  const server::CoreServices& services = cluster_.get_first_core(node);
  const cluster::ClusterMetadata& metadata = *services.cluster->get_metadata();
  const convergence::RecoveryStatus recovery = services.recovery->get_status();
  NodeProgress progress{cluster_.is_serving(node), metadata.get_topology().epoch,
                        recovery.is_verified, recovery.lost_span_count};
  for (const cluster::NodeInfo& member : metadata.get_nodes()) {
    progress.live_node_count += member.is_participant() && services.cluster->is_node_up(member.id);
  }
  return progress;
}

Task<> ColdKeyWorkload::monitor_nodes() {
  std::map<size_t, NodeProgress> progress_by_node;
  while (true) {
    for (size_t node = 0; node < cluster_.get_node_count(); ++node) {
      const NodeProgress progress = get_progress(node);
      if (std::exchange(progress_by_node[node], progress) == progress || !cluster_.is_witness(node))
        continue;
      if (progress.is_serving) spawn(send_requests(node, kReadsPerStep, kWritesPerStep));
      start_store_check(node);
    }
    co_await sleep_for(kPollInterval);
  }
}

void ColdKeyWorkload::start_store_check(size_t node) {
  SimulatedMachine& machine = cluster_.get_machine(node);
  for (CoreId core = 0; core < machine.get_options().core_count; ++core) {
    machine.spawn_task(
        [this, node, &machine]() -> Task<> {
          if (&machine == &cluster_.get_machine(node)) co_await check_store(node);
        },
        core);
  }
}

// A Session would avoid a node that has just failed, so this uses a connection of its own.
Task<> ColdKeyWorkload::send_requests(size_t node, int read_count, int write_count,
                                      std::optional<IpAddress> address) {
  Result<Socket> socket =
      co_await connect_to({address.value_or(cluster_.get_machine(node).get_address()), kCqlPort});
  if (!socket) co_return;
  const auto connection = co_await client::Connection::open(
      std::move(*socket), {}, get_monotonic_time() + settings_.request_timeout);
  if (!connection) co_return;
  WaitGroup requests;
  for (; read_count > 0 && !acknowledged_keys_.empty(); --read_count) {
    requests.spawn(read_acknowledged_key(**connection, node));
  }
  if (!unacknowledged_keys_.empty()) requests.spawn(read_unacknowledged_key(**connection));
  for (; write_count > 0; --write_count) requests.spawn(write_new_key(**connection));
  co_await requests.wait();
  (*connection)->close();
}

Task<> ColdKeyWorkload::write_new_key(client::Connection& connection) {
  const int32_t key = next_key_++;
  // The span of a large row is streamed as files, and other spans are copied as rows.
  std::string padding(key % kLargeRowInterval == 0 ? kLargeRowBytes : 0, ' ');
  for (char& letter : padding) letter = static_cast<char>('a' + get_random().draw_below(26));
  const std::string text = fmt::format("INSERT INTO {}.{} (id, padding) VALUES ({}, '{}')",
                                       kKeyspace, kColdTable, key, padding);
  const bool is_initial = acknowledged_keys_.size() < kInitialKeyCount;
  const Result<size_t> result = co_await execute_query(
      connection, text, is_initial ? ConsistencyLevel::all : ConsistencyLevel::quorum);
  if (!result) {
    if (!is_initial && result.error().code != ErrorCode::unavailable)
      unacknowledged_keys_.push_back(key);
    co_return;
  }
  log_debug("{} acknowledges cold key {} with token {}",
            format_socket_address(connection.get_address()), key,
            compute_token(encode_integer(key)));
  acknowledge_key(key, /*is_from_read=*/false);
}

void ColdKeyWorkload::acknowledge_key(int32_t key, bool is_from_read) {
  MetadataEpoch epoch;
  for (const size_t node : cluster_.list_active_nodes()) {
    epoch = std::max(epoch, get_progress(node).topology_epoch);
  }
  acknowledged_keys_.push_back(
      {key, cluster_.get_simulation().get_elapsed_time(), epoch, is_from_read});
}

Task<> ColdKeyWorkload::read_acknowledged_key(client::Connection& connection, size_t node) {
  const size_t key_count = acknowledged_keys_.size();
  const size_t age = get_random().draw_below(
      std::min(key_count, draw_element<size_t>(get_random(), {16, 128, key_count})));
  const AcknowledgedKey expected = acknowledged_keys_[key_count - 1 - age];
  const Duration start_time = cluster_.get_simulation().get_elapsed_time();
  const Result<size_t> row_count =
      co_await execute_query(connection, format_read(expected.key), ConsistencyLevel::quorum);
  if (!row_count || *row_count == 1 || !verdict_) co_return;
  verdict_ = make_error(
      ErrorCode::internal,
      "a quorum read through node{} at {:.6f} misses cold key {}, acknowledged at {:.6f}", node,
      to_seconds(start_time), expected.key, to_seconds(expected.time));
}

Task<> ColdKeyWorkload::read_unacknowledged_key(client::Connection& connection) {
  const int32_t key = unacknowledged_keys_[get_random().draw_below(unacknowledged_keys_.size())];
  const Result<size_t> row_count =
      co_await execute_query(connection, format_read(key), ConsistencyLevel::quorum);
  if (row_count.value_or(0) == 0 || std::erase(unacknowledged_keys_, key) == 0) co_return;
  log_debug("{} returns the unacknowledged cold key {}",
            format_socket_address(connection.get_address()), key);
  acknowledge_key(key, /*is_from_read=*/true);
  for (const size_t node : cluster_.list_active_nodes()) {
    if (cluster_.is_witness(node)) start_store_check(node);
  }
}

Task<Result<size_t>> ColdKeyWorkload::execute_query(client::Connection& connection,
                                                    std::string text,
                                                    ConsistencyLevel consistency) const {
  ByteBuffer frame;
  protocol::append_request_frame(frame, 0,
                                 protocol::QueryRequest{text, {.consistency = consistency}});
  CO_ASSIGN_OR_RETURN(
      client::Response response,
      co_await connection.call(frame, get_monotonic_time() + 2 * settings_.request_timeout));
  CO_ASSIGN_OR_RETURN(const client::ResultSet result,
                      client::ResultSet::decode(std::move(response.message)));
  co_return result.get_row_count();
}

Result<> ColdKeyWorkload::check_all_replicas() {
  for (const size_t node : cluster_.list_active_nodes()) {
    const auto indexes_by_core =
        cluster_.get_simulation().run_task(cluster_.get_machine(node), [&] {
          return run_on_all_cores(
              [&] { return list_missing_keys(node, acknowledged_keys_.size()); });
        });
    for (const std::vector<size_t>& indexes : indexes_by_core) {
      if (!indexes.empty()) return report_missing_key(indexes.front(), {node});
    }
  }
  return {};
}

Task<> ColdKeyWorkload::check_store(size_t node) {
  const auto metadata = cluster_.get_node(node).get_services().cluster->get_metadata();
  if (!find_cold_table(*metadata) || node == superseded_node_) co_return;
  const size_t quorum = get_read_placement(*metadata).get_replicas(0).size() / 2 + 1;
  for (const size_t index : co_await list_missing_keys(node, kRecentKeyCount)) {
    if (!acknowledged_keys_[index].is_required_in(metadata->get_topology())) continue;
    std::set<size_t>& nodes = lacking_nodes_[{metadata->get_topology().epoch, index}];
    nodes.insert(node);
    if (verdict_ && (index < kInitialKeyCount || nodes.size() >= quorum)) {
      verdict_ = report_missing_key(index, nodes);
    }
  }
}

Task<std::vector<size_t>> ColdKeyWorkload::list_missing_keys(size_t node, size_t recent_key_count) {
  server::CoreServices& services = cluster_.get_node(node).get_services();
  const auto metadata = services.cluster->get_metadata();
  const TableId table_id = find_cold_table(*metadata).value();
  const ReplicaMap& placement = get_read_placement(*metadata);
  const size_t key_count = acknowledged_keys_.size();
  std::vector<size_t> indexes;
  for (size_t index = 0; index < key_count; ++index) {
    if (index >= kInitialKeyCount && index + recent_key_count < key_count &&
        index % kOldKeyStride != 0)
      continue;
    const std::string key = encode_integer(acknowledged_keys_[index].key);
    const Token token = compute_token(key);
    const auto is_served = [&] {
      return services.cluster->get_metadata() == metadata &&
             services.recovery_gate->can_serve_reads(table_id, token, token);
    };
    if (!services.store->owns_token(token) || !is_served() ||
        std::ranges::count(placement.get_replicas(token), metadata->get_local_node_id()) == 0) {
      continue;
    }
    const ReadCommand command{.key = {table_id, token, key}};
    ReadResult result;
    // A replica that reports corruption gives no wrong answer, and rebuilds the range.
    if (co_await services.store->read_partition(command, result) &&
        parse_partition(result.partition).entries.empty() && is_served()) {
      indexes.push_back(index);
    }
  }
  co_return indexes;
}

Result<> ColdKeyWorkload::report_missing_key(size_t index, const std::set<size_t>& nodes) const {
  return make_error(
      ErrorCode::internal,
      "at {:.6f} the replicas on nodes [{}] lack cold key {}, acknowledged at {} at {:.6f}",
      to_seconds(cluster_.get_simulation().get_elapsed_time()), fmt::join(nodes, ", "),
      acknowledged_keys_[index].key, index < kInitialKeyCount ? "ALL" : "QUORUM",
      to_seconds(acknowledged_keys_[index].time));
}

}  // namespace widecore::simulation
