#include "unit/repair/repair_fixture.h"

#include "cluster/start_progress.h"
namespace widecore::replication {

using server::CoreServices;

void RepairFixture::start_cluster(std::vector<uint32_t> core_counts) {
  for (const uint32_t core_count : core_counts) {
    machines_.push_back(&simulation_.add_machine(
        {.core_count = core_count, .memory_bytes_per_core = core_memory_bytes_}));
  }
  configuration_.seeds = {machines_[0]->get_name()};
  nodes_.resize(machines_.size());
  for (size_t index = 0; index < machines_.size(); ++index) start_node(index);
  wait_until_serving();
  const SchemaChange changes[] = {{CreateKeyspace{"ks", replication_}},
                                  {CreateTable{{"ks", "rows"},
                                               {{"key", CqlType(TypeKind::blob)}},
                                               {"key"},
                                               {},
                                               {},
                                               {{"compression", compression_}}}}};
  for (const SchemaChange& change : changes) {
    ASSERT_OK(
        run_on_node(0, 0, [&](CoreServices& node) { return node.cluster->change_schema(change); }));
  }
  table_id_ = get_metadata()->get_schema().find_table("ks", "rows")->table_id;
}

void RepairFixture::start_node(size_t index) {
  nodes_[index] = nullptr;
  machines_[index]->start_process([this, index] {
    server::Configuration configuration = configuration_;
    configuration.listen_address = machines_[index]->get_address();
    if (index < locations_.size()) {
      std::tie(configuration.datacenter, configuration.rack) = locations_[index];
    }
    nodes_[index] = new server::Node(configuration);
    first_cores_[index] = &nodes_[index]->get_services();
    return nodes_[index]->run_until_terminated();
  });
}

void RepairFixture::restart_node(size_t index) {
  if (machines_[index]->is_running()) machines_[index]->cut_power();
  start_node(index);
  wait_until_serving();
}

void RepairFixture::restart_process(size_t index) {
  machines_[index]->kill_process();
  restart_node(index);
}

void RepairFixture::restart_with_forced_takeover(size_t index) {
  start_node(index);
  simulation_.run_for(5s);
  ASSERT_TRUE(first_cores_[index]->cluster->get_start_progress().force_takeover());
  wait_until_serving();
}

void RepairFixture::wait_until_serving() {
  const auto is_serving = [](server::Node* node) {
    return node && node->get_state() == server::NodeState::serving;
  };
  ASSERT_TRUE(simulation_.run_until([&] { return std::ranges::all_of(nodes_, is_serving); }, 1min));
  simulation_.run_for(5s);
}

std::shared_ptr<const cluster::ClusterMetadata> RepairFixture::get_metadata(size_t index) {
  return run_on_node(index, 0, [](CoreServices& node) { return node.cluster->get_metadata(); });
}

bool RepairFixture::is_replica(size_t index, Bytes key) {
  const auto replica_map = get_metadata(index)->find_replica_map("ks");
  return std::ranges::count(replica_map->get_replicas(compute_token(key)), get_node_id(index)) != 0;
}

CoreId RepairFixture::get_owning_core(size_t index, Bytes key) {
  return widecore::get_owning_core(compute_token(key), machines_[index]->get_options().core_count,
                                   configuration_.sharding_ignore_msb);
}

void RepairFixture::write_to_store(size_t index, Bytes key, Bytes partition) {
  ASSERT_OK(run_on_node(index, get_owning_core(index, key), [&](CoreServices& node) {
    return node.store->apply_mutation({make_key(key), partition});
  }));
}

std::string RepairFixture::read_from_store(size_t index, Bytes key) {
  const ReadCommand command{.key = make_key(key), .byte_limit = UINT32_MAX};
  ReadResult result;
  EXPECT_OK(run_on_node(index, get_owning_core(index, key), [&](CoreServices& node) {
    return node.store->read_partition(command, result);
  }));
  return std::string(result.partition.view());
}

Result<convergence::RepairSummary> RepairFixture::synchronize_ring(size_t index,
                                                                   convergence::RepairMode mode) {
  return simulation_.run_task(*machines_[index], [&] {
    return nodes_[index]->get_repair_scheduler().synchronize_ring({.mode = mode});
  });
}

double RepairFixture::read_metric(std::optional<size_t> index, std::string_view name,
                                  const MetricLabels& labels) {
  double sum = 0;
  for (size_t node_index = 0; node_index < machines_.size(); ++node_index) {
    if (index && node_index != *index) continue;
    for (CoreId core = 0; core < machines_[node_index]->get_options().core_count; ++core) {
      sum += run_on_node(node_index, core, [&](auto&) { return get_metric_value(name, labels); });
    }
  }
  return sum;
}

}  // namespace widecore::replication
