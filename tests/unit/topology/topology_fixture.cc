#include "unit/topology/topology_fixture.h"

#include "convergence/recovery/recovery_service.h"
#include "convergence/topology/topology_service.h"
#include "model/partition_format.h"
#include "runtime/unix_time.h"

namespace widecore::replication {
namespace {

using server::CoreServices;

RequestOptions make_request_options(ConsistencyLevel consistency) {
  return {.consistency = consistency,
          .deadline = get_monotonic_time() + 2s,
          .creation_time = get_wall_seconds()};
}

}  // namespace

size_t TopologyFixture::add_node(uint32_t core_count, std::optional<size_t> replaced_node) {
  machines_.push_back(
      &simulation_.add_machine({.core_count = core_count, .memory_bytes_per_core = 16_MiB}));
  nodes_.emplace_back();
  if (replaced_node) configuration_.replace_address = machines_[*replaced_node]->get_name();
  start_node(machines_.size() - 1);
  EXPECT_TRUE(simulation_.run_until([this] { return nodes_.back() != nullptr; }, 1s));
  configuration_.replace_address.clear();
  return machines_.size() - 1;
}

bool TopologyFixture::is_serving(size_t index) const {
  return machines_[index]->is_running() && nodes_[index] != nullptr &&
         nodes_[index]->get_state() == server::NodeState::serving;
}

bool TopologyFixture::has_recovered(size_t index) {
  return is_serving(index) && !first_cores_[index]->recovery->get_status().is_recovering();
}

void TopologyFixture::stop_node(size_t index) {
  const NodeId id = get_node_id(index);
  machines_[index]->cut_power();
  wait_until_down(id);
}

void TopologyFixture::kill_node(size_t index) {
  const NodeId id = get_node_id(index);
  machines_[index]->kill_process();
  wait_until_down(id);
}

void TopologyFixture::wait_until_down(NodeId id) {
  const auto is_down_everywhere = [&] {
    for (size_t other = 0; other < nodes_.size(); ++other) {
      if (is_serving(other) && first_cores_[other]->cluster->is_node_up(id)) return false;
    }
    return true;
  };
  ASSERT_TRUE(simulation_.run_until(is_down_everywhere, 1min));
}

const cluster::Topology& TopologyFixture::get_topology() {
  return first_cores_[0]->cluster->get_metadata()->get_topology();
}

Result<> TopologyFixture::execute_change(size_t index, cluster::TopologyChange change) {
  return run_on_node(index, 0, [&](CoreServices& node) {
    return node.topology->execute_change(change, [](std::string_view /*progress*/) {});
  });
}

Result<> TopologyFixture::start_change(size_t index, cluster::TopologyChange change) {
  return run_on_node(index, 0, [&](auto& node) { return node.cluster->change_topology(change); });
}

Result<> TopologyFixture::alter_replication(ReplicationSettings settings) {
  return change_schema(AlterKeyspace{"ks", std::move(settings)});
}

Result<> TopologyFixture::change_schema(const SchemaChange& change) {
  return run_on_node(0, 0, [&](auto& node) { return node.cluster->change_schema(change); });
}

void TopologyFixture::change_replication_factor(uint32_t replication_factor) {
  ASSERT_OK(alter_replication({.replication_factor = replication_factor}));
  ASSERT_TRUE(simulation_.run_until([this] { return !get_topology().transition; }, 1min))
      << describe_transition();
}

std::string TopologyFixture::describe_transition() {
  return run_on_node(0, 0, [](CoreServices& node) { return node.topology->describe_transition(); });
}

std::string TopologyFixture::make_partition(int key, int version) {
  const storage::Change change{
      .position = storage::make_row_position(0, 0),
      .liveness = {version},
      .value = fmt::format("{:<2048}", fmt::format("{}-{}", key, version))};
  return std::string(storage::encode_changes({change}).view());
}

Result<> TopologyFixture::write_partition(size_t index, int key, Bytes partition,
                                          ConsistencyLevel consistency) {
  const std::string key_bytes = std::to_string(key);
  return run_on_node(index, 0, [&](CoreServices& node) -> Task<Result<>> {
    const auto map = node.cluster->get_metadata()->find_replica_map("ks");
    co_return co_await node.coordinator->write(
        *map, {{table_id_, compute_token(key_bytes), key_bytes}, partition},
        make_request_options(consistency));
  });
}

Result<std::string> TopologyFixture::read_partition(size_t index, int key,
                                                    ConsistencyLevel consistency,
                                                    bool bypasses_cache) {
  const std::string key_bytes = std::to_string(key);
  const ReadCommand command{.key = {table_id_, compute_token(key_bytes), key_bytes},
                            .bypass_cache = bypasses_cache};
  return run_on_node(index, 0, [&](CoreServices& node) -> Task<Result<std::string>> {
    const RequestOptions options = make_request_options(consistency);
    // Like a CQL connection, it plans a read again that was refused for its metadata.
    while (true) {
      const auto metadata = node.cluster->get_metadata();
      const auto map = metadata->find_replica_map("ks");
      const Result<ReadResult> result = co_await node.coordinator->read(*map, command, options);
      if (result) co_return std::string(result->partition.view());
      if (result.error().code != ErrorCode::stale_metadata ||
          !co_await node.cluster->wait_for_epoch(metadata->get_epoch() + 1, options.deadline)) {
        co_return std::unexpected(result.error());
      }
    }
  });
}

void TopologyFixture::write_all_keys(int version, size_t index) {
  for (int key = 0; key < kKeyCount; ++key) {
    ASSERT_OK(write_partition(index, key, make_partition(key, version)));
  }
}

void TopologyFixture::compact_node(size_t index) {
  for (CoreId core = 0; core < machines_[index]->get_options().core_count; ++core) {
    ASSERT_OK(run_on_node(index, core,
                          [](CoreServices& node) { return node.store->compact_sstables(); }));
  }
}

void TopologyFixture::expect_stored_keys(size_t index, int version) {
  for (int key = 0; key < kKeyCount; ++key) {
    const std::string key_bytes = std::to_string(key);
    const std::string partition = read_from_store(index, key_bytes);
    ASSERT_TRUE(is_replica(index, key_bytes) ? partition == make_partition(key, version)
                                             : parse_partition(partition).is_empty())
        << "node " << index << ", key " << key;
  }
}

}  // namespace widecore::replication
