#include "cluster/core_publisher.h"

#include "runtime/cross_core.h"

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

}  // namespace

Task<> CorePublisher::publish_metadata(const MetadataState& state,
                                       const std::set<TableId>& blocked_tables) {
  const auto published = services_by_core_[0]->get_metadata();
  const bool is_schema_new = !published ||
                             published->get_schema().change_count != state.schema->change_count ||
                             published->get_schema().next_table_id != state.schema->next_table_id ||
                             published->get_schema().type_history != state.schema->type_history ||
                             published->get_schema().feature_level != state.schema->feature_level;
  const std::shared_ptr<const Topology> topology = state.topology;
  const bool is_topology_new =
      !published || published->get_topology().epoch != topology->epoch ||
      !std::ranges::equal(published->get_nodes(), topology->nodes, {}, &NodeInfo::get_address_claim,
                          &NodeInfo::get_address_claim);
  if (is_topology_new) co_await publish_addresses(*topology);
  co_await run_on_all_cores([&, epoch = state.epoch]() -> Task<> {
    co_await yield_if_needed();
    ClusterService& service = *services_by_core_[get_core_id()];
    std::shared_ptr<const ClusterMetadata> previous = service.get_metadata();
    auto schema = previous != nullptr ? previous->share_schema() : nullptr;
    if (is_schema_new) schema = co_await copy_schema(*state.schema, schema.get());
    // Each core has its own copy, so that no reference count is shared between cores.
    auto metadata = std::make_shared<ClusterMetadata>(
        epoch, std::move(schema),
        is_topology_new ? std::make_shared<const Topology>(*topology) : previous->share_topology(),
        local_node_id_);
    co_await metadata->compute_placement(previous.get());
    co_await yield_if_needed();
    service.install_blocked_tables(blocked_tables);
    service.install_history(state.history);
    service.install_metadata(std::move(metadata));
    co_await yield_if_needed();
    previous.reset();  // Freeing a large schema takes a time slice of its own.
  });
}

Task<> CorePublisher::publish_blocked_tables(const std::set<TableId>& blocked_tables) {
  co_await run_on_all_cores(
      [&] { services_by_core_[get_core_id()]->install_blocked_tables(blocked_tables); });
}

// A process asks core 0 to fence its predecessor, which no other core may accept by then.
Task<> CorePublisher::publish_addresses(const Topology& topology) {
  co_await run_on_all_cores([&] {
    if (get_core_id() != 0)
      services_by_core_[get_core_id()]->install_addresses(topology, local_node_id_);
  });
  services_by_core_[0]->install_addresses(topology, local_node_id_);
}

Task<> CorePublisher::admit_peers() {
  co_await run_on_all_cores([this] { services_by_core_[get_core_id()]->admit_peers(); });
}

void CorePublisher::update_status(NodeId id, const NodeStatus& status) {
  const bool is_flush_scheduled = !pending_statuses_.empty();
  pending_statuses_[id] = status;
  if (!is_flush_scheduled) spawn(SchedulingClass::system, flush_statuses());
}

Task<> CorePublisher::flush_statuses() {
  co_await yield_now();  // Collects the updates that the caller is still making.
  const Semaphore::Permit permit = co_await status_mutex_.acquire();
  const auto statuses = std::exchange(pending_statuses_, {});
  if (statuses.empty()) co_return;
  co_await run_on_all_cores([&]() -> Task<> {
    ClusterService& service = *services_by_core_[get_core_id()];
    for (const auto& [id, status] : statuses) {
      service.install_status(id, status);
      co_await yield_if_needed();
    }
  });
}

}  // namespace widecore::cluster
