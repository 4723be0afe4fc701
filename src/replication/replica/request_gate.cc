#include "replication/replica/request_gate.h"

#include "model/table_change.h"

namespace widecore::replication {
namespace {

// After this time, the next request starts another fetch.
constexpr Duration kFetchTimeout = 100ms;

uint64_t count_retired_table_ids(const Schema& schema) {
  uint64_t count = schema.next_table_id.get_value();
  for (const auto& [name, keyspace] : schema.keyspaces) count -= keyspace->tables.size();
  return count;
}

// The oldest placement that is certainly compatible with `topology`, without its history.
MetadataEpoch get_safe_placement_version(const cluster::Topology& topology) {
  return topology.is_moving_data() ? topology.transition->start_epoch : topology.placement_epoch;
}

}  // namespace

RequestGate::RequestGate(cluster::ClusterService& cluster, ReplicaDirectory& directory)
    : cluster_(cluster), directory_(directory) {
  cluster.add_metadata_listener(std::bind_front(&RequestGate::record_changes, this));
}

// Several entries of the log may lie between the two. A change is then dated to the last of them,
// which only makes a sender fetch them all.
void RequestGate::record_changes(const cluster::ClusterMetadata& previous,
                                 const cluster::ClusterMetadata& current) {
  const cluster::Topology& old_topology = previous.get_topology();
  const cluster::Topology& topology = current.get_topology();
  if (!first_epoch_) {
    first_epoch_ = previous.get_epoch();
    min_placement_version_ = get_safe_placement_version(old_topology);
  }
  // Ranges change their replicas only when a transition stops moving data.
  if (topology.placement_epoch == previous.get_epoch() + 1) {
    if (!topology.is_moving_data()) min_placement_version_ = old_topology.placement_epoch;
  } else if (topology.placement_epoch != old_topology.placement_epoch &&
             !(topology.is_moving_data() &&
               topology.transition->start_epoch <= previous.get_epoch() + 1)) {
    min_placement_version_ = get_safe_placement_version(topology);
  }
  const Schema& old_schema = previous.get_schema();
  const Schema& new_schema = current.get_schema();
  if (&old_schema == &new_schema) return;
  if (count_retired_table_ids(old_schema) != count_retired_table_ids(new_schema)) {
    last_change_epoch_ = current.get_epoch();
    std::erase_if(table_change_epochs_,
                  [&](const auto& entry) { return directory_.find_table(entry.first) == nullptr; });
  }
  for (const auto& [keyspace_name, keyspace] : new_schema.keyspaces) {
    for (const auto& [name, table] : keyspace->tables) {
      // Only coordinators check the timestamp floor.
      const bool has_new_floor = old_schema.timestamp_floors->get_write_floor(*table) !=
                                 new_schema.timestamp_floors->get_write_floor(*table);
      if (!has_new_floor && classify_changes_since(old_schema, *table) == TableChange::none)
        continue;
      last_change_epoch_ = table_change_epochs_[table->table_id] = current.get_epoch();
    }
  }
}

MetadataEpoch RequestGate::get_min_schema_epoch(const TableSchema& table) const {
  const MetadataEpoch first_epoch = first_epoch_.value_or(cluster_.get_metadata()->get_epoch());
  // A batch's record holds mutations of any table.
  if (table.name == kBatchLogTableName) return last_change_epoch_.value_or(first_epoch);
  const auto entry = table_change_epochs_.find(table.table_id);
  return entry == table_change_epochs_.end() ? first_epoch : entry->second;
}

MetadataEpoch RequestGate::get_definition_epoch(TableId table_id) const {
  const TableSchema* table = directory_.find_table(table_id);
  return table == nullptr ? MetadataEpoch() : get_min_schema_epoch(*table);
}

Result<> RequestGate::check_definition(TableId table_id, const SenderVersions& versions) {
  // A table that this node does not know yet is stored like any other.
  if (table_id >= cluster_.get_metadata()->get_schema().next_table_id) return {};
  const TableSchema* table = directory_.find_table(table_id);
  if (table == nullptr) {
    return refuse_request(fmt::format("table id {} was dropped or truncated", table_id));
  }
  if (versions.schema != SenderVersions::kUnknown &&
      versions.schema < get_min_schema_epoch(*table)) {
    return refuse_request(fmt::format("the schema of {}.{} has changed since epoch {}",
                                      table->keyspace, table->name, versions.schema));
  }
  return {};
}

Result<> RequestGate::check_write(TableId table_id, const SenderVersions& versions) {
  if (is_current(versions)) [[likely]]
    return {};
  const MetadataEpoch min_version = min_placement_version_.value_or(
      get_safe_placement_version(cluster_.get_metadata()->get_topology()));
  if (versions.placement != SenderVersions::kUnknown && versions.placement < min_version) {
    return refuse_request(fmt::format("the placement of epoch {} is outdated", versions.placement));
  }
  return check_definition(table_id, versions);
}

Result<> RequestGate::check_range(TableId table_id, Token first, Token last,
                                  const SenderVersions& versions) {
  RETURN_IF_ERROR(check_write(table_id, versions));
  const auto map = directory_.find_replica_map(table_id);
  if (map == nullptr) return {};
  const ReplicaMap* next = map->get_next_placement();
  for (Token token = first;; ++token) {
    if (!directory_.is_local_node_replica(*map, token) &&
        (next == nullptr || !directory_.is_local_node_replica(*next, token))) {
      std::string reason =
          fmt::format("the node is no replica of token {} of table id {}", token, table_id);
      // A joint quorum of the handover may need this node, so the sender must plan again.
      if (versions.placement < cluster_.get_metadata()->get_topology().placement_epoch) {
        return refuse_request(std::move(reason));
      }
      return std::unexpected(Error{ErrorCode::not_ready, std::move(reason)});
    }
    if (token < last) token = map->get_ring().find_range_end(token);
    if (token >= last) return {};
  }
}

std::unexpected<Error> RequestGate::refuse_request(std::string reason) {
  refused_requests_.increment();
  return std::unexpected(Error{ErrorCode::stale_metadata, std::move(reason)});
}

Task<bool> RequestGate::wait_for_sender(SenderVersions versions) {
  return cluster_.wait_for_epoch(std::max(versions.placement, versions.schema),
                                 get_monotonic_time() + kFetchTimeout);
}

void RequestGate::fetch_metadata(const rpc::Endpoint& source) {
  if (!std::exchange(is_fetching_, true))
    spawn(SchedulingClass::system, run_fetch(source.select_core(0)));
}

Task<> RequestGate::run_fetch(rpc::Endpoint source) {
  const MetadataEpoch epoch = cluster_.get_metadata()->get_epoch() + 1;
  std::ignore =
      co_await cluster_.fetch_metadata(source, epoch, get_monotonic_time() + kFetchTimeout);
  is_fetching_ = false;
}

}  // namespace widecore::replication
