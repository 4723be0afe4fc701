#include "cluster/core_publisher.h"

namespace widecore::cluster {
namespace {

// Returns this core's own copy of `source`. It shares the unchanged tables with `previous`, the
// core's current schema, so a change of one table does not copy all others.
Task<std::shared_ptr<const Schema>> copy_schema(const Schema& source, const Schema* previous) {
  auto schema = std::make_shared<Schema>(source);
  schema->roles = std::make_shared<RoleMap>(*source.roles);
  for (auto& [keyspace_name, keyspace] : schema->keyspaces) {
    auto copy = std::make_shared<KeyspaceSchema>(keyspace->name, keyspace->replication);
    copy->user_types = keyspace->user_types;
    for (const auto member : {&KeyspaceSchema::tables, &KeyspaceSchema::aliases}) {
      auto& copied_tables = (*copy).*member;
      for (const auto& [name, table] : (*keyspace).*member) {
        auto existing =
            previous != nullptr ? previous->find_table_or_alias(keyspace_name, name) : nullptr;
        const bool is_unchanged =
            existing && existing->version == table->version && existing->uuid == table->uuid;
        copied_tables.emplace_hint(
            copied_tables.end(), name,
            is_unchanged ? std::move(existing) : std::make_shared<TableSchema>(*table));
        co_await yield_if_needed();
      }
    }
    keyspace = std::move(copy);
  }
  co_return schema;
}

bool have_equal_addresses(const Topology& first, const Topology& second) {
  return std::ranges::equal(first.nodes, second.nodes,
                            [](const NodeInfo& left, const NodeInfo& right) {
                              return left.host_id == right.host_id &&
                                     left.get_address_claim() == right.get_address_claim();
                            });
}

Task<> destroy_when_done(std::unique_ptr<WaitGroup> tasks) { co_await tasks->wait(); }

}  // namespace

template <typename Function>
Task<> CorePublisher::update_core(CoreId core, Function function) {
  const Semaphore::Permit permit = co_await cores_[core].metadata_mutex.acquire();
  co_await run_on_core(core, std::move(function));
}

template <typename Function>
Task<> CorePublisher::update_all_cores(Function function) {
  WaitGroup updates;
  for (CoreId core = 0; core < cores_.size(); ++core) updates.spawn(update_core(core, function));
  co_await updates.wait();
}

Task<> CorePublisher::install_metadata(const MetadataState& state,
                                       const std::set<TableId>& blocked_tables) {
  co_await yield_if_needed();
  ClusterService& service = *services_by_core_[get_core_id()];
  std::shared_ptr<const ClusterMetadata> previous = service.get_metadata();
  auto schema = previous != nullptr ? previous->share_schema() : nullptr;
  if (!schema || schema->change_count != state.schema->change_count ||
      schema->next_table_id != state.schema->next_table_id ||
      schema->type_history != state.schema->type_history ||
      schema->feature_level != state.schema->feature_level) {
    schema = co_await copy_schema(*state.schema, schema.get());
  }
  const Topology& topology = *state.topology;
  const bool is_topology_new = !previous || previous->get_topology().epoch != topology.epoch ||
                               !have_equal_addresses(previous->get_topology(), topology);
  // Each core has its own copy, so that no reference count is shared between cores.
  auto metadata = std::make_shared<ClusterMetadata>(
      state.epoch, std::move(schema),
      is_topology_new ? std::make_shared<const Topology>(topology) : previous->share_topology(),
      local_node_id_);
  co_await metadata->compute_placement(previous.get());
  co_await yield_if_needed();
  service.install_blocked_tables(blocked_tables);
  service.install_history(state.history);
  service.install_metadata(std::move(metadata));
  co_await yield_if_needed();
  previous.reset();  // Freeing a large schema takes a time slice of its own.
}

bool CorePublisher::has_new_addresses(const Topology& topology) const {
  return !common_addresses_ || !have_equal_addresses(*common_addresses_, topology);
}

bool CorePublisher::add_joined_nodes(const Topology& topology) {
  std::vector<NodeInfo>& known_nodes = first_core_addresses_.nodes;
  if (known_nodes.empty() || topology.nodes.size() < known_nodes.size()) return false;
  std::set<Uuid> host_ids;
  for (size_t id = 0; id < topology.nodes.size(); ++id) {
    const Uuid& host_id = topology.nodes[id].host_id;
    const bool is_unused = host_ids.insert(host_id).second;
    if (id < known_nodes.size() ? host_id != known_nodes[id].host_id : !is_unused) return false;
  }
  if (topology.nodes[local_node_id_].get_address_claim() !=
      known_nodes[local_node_id_].get_address_claim()) {
    return false;
  }
  known_nodes.insert(known_nodes.end(), topology.nodes.begin() + std::ssize(known_nodes),
                     topology.nodes.end());
  return true;
}

Task<> CorePublisher::publish_metadata(const MetadataState& state,
                                       const std::set<TableId>& blocked_tables) {
  has_partial_publication_ = false;
  for (CoreState& core : cores_) core.has_partial_publication = false;
  if (has_new_addresses(*state.topology)) co_await publish_addresses(state.topology);
  WaitGroup updates;
  for (CoreId core = 0; core < cores_.size(); ++core) {
    updates.spawn(publish_to_core(core, state, blocked_tables));
  }
  co_await updates.wait();
}

Task<> CorePublisher::publish_to_core(CoreId core, const MetadataState& state,
                                      const std::set<TableId>& blocked_tables) {
  const Semaphore::Permit permit = co_await cores_[core].metadata_mutex.acquire();
  if (cores_[core].has_partial_publication) co_return;  // That one is at least as new.
  co_await run_on_core(core, [&] { return install_metadata(state, blocked_tables); });
}

Task<> CorePublisher::publish_blocked_tables(const std::set<TableId>& blocked_tables) {
  co_await update_all_cores(
      [&] { services_by_core_[get_core_id()]->install_blocked_tables(blocked_tables); });
}

void CorePublisher::publish_to_idle_cores(const std::shared_ptr<const Publication>& publication) {
  const Topology& topology = *publication->state.topology;
  const bool has_addresses = has_new_addresses(topology);
  for (CoreId core = 0; core < cores_.size(); ++core) {
    CoreState& state = cores_[core];
    if (state.metadata_mutex.get_available_units() == 0 ||
        state.partial_publication.lock() == publication ||
        (core == 0 && has_addresses && !add_joined_nodes(topology))) {
      continue;
    }
    state.partial_publication = publication;
    has_partial_publication_ = state.has_partial_publication = true;
    spawn(update_core(core, [this, publication, has_addresses] {
      ClusterService& service = *services_by_core_[get_core_id()];
      if (has_addresses && get_core_id() == 0) {
        service.install_addresses(first_core_addresses_, local_node_id_);
        service.ban_moved_nodes(*publication->state.topology);
      } else if (has_addresses) {
        service.install_addresses(*publication->state.topology, local_node_id_);
      }
      return install_metadata(publication->state, publication->blocked_tables);
    }));
  }
}

// A process asks core 0 to fence its predecessor, which no other core may accept by then.
Task<> CorePublisher::publish_addresses(std::shared_ptr<const Topology> topology) {
  add_joined_nodes(*topology);
  co_await update_all_cores([&] {
    if (get_core_id() != 0)
      services_by_core_[get_core_id()]->install_addresses(*topology, local_node_id_);
  });
  Topology addresses = *topology;
  if (const auto& nodes = first_core_addresses_.nodes; cores_[0].has_partial_publication) {
    for (size_t id = addresses.nodes.size(); id < nodes.size(); ++id)
      addresses.nodes.push_back(nodes[id]);
  }
  first_core_addresses_ = std::move(addresses);
  common_addresses_ = std::move(topology);
  services_by_core_[0]->install_addresses(first_core_addresses_, local_node_id_);
}

Task<> CorePublisher::admit_peers() {
  co_await run_on_all_cores([this] { services_by_core_[get_core_id()]->admit_peers(); });
}

void CorePublisher::update_status(NodeId id, const NodeStatus& status) {
  for (CoreId core = 0; core < cores_.size(); ++core) {
    std::map<NodeId, NodeStatus>& statuses = cores_[core].pending_statuses;
    const bool is_flush_scheduled = !statuses.empty();
    statuses[id] = status;
    if (!is_flush_scheduled) spawn(SchedulingClass::system, flush_core_statuses(core));
  }
}

Task<> CorePublisher::flush_statuses(MonotonicTime deadline) {
  auto flushes = std::make_unique<WaitGroup>();
  for (CoreId core = 0; core < cores_.size(); ++core) flushes->spawn(flush_core_statuses(core));
  if (!co_await flushes->wait_until(deadline)) spawn(destroy_when_done(std::move(flushes)));
}

Task<> CorePublisher::flush_core_statuses(CoreId core) {
  co_await yield_now();  // Collects the updates that the caller is still making.
  const Semaphore::Permit permit = co_await cores_[core].status_mutex.acquire();
  const auto statuses = std::exchange(cores_[core].pending_statuses, {});
  if (statuses.empty()) co_return;
  co_await run_on_core(core, [&]() -> Task<> {
    for (const auto& [id, status] : statuses) {
      services_by_core_[core]->install_status(id, status);
      co_await yield_if_needed();
    }
  });
}

}  // namespace widecore::cluster
