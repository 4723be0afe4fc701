#include "simulation/framework/purge_checker.h"

#include "cluster/cluster_service.h"
#include "convergence/purge/purge_gate.h"
#include "model/merge.h"
#include "model/partition_transform.h"
#include "runtime/unix_time.h"
#include "simulation/framework/replica_inspector.h"
#include "simulation/framework/statements.h"
#include "storage/store.h"

namespace widecore::simulation {
namespace {

std::string merge_versions(std::initializer_list<Bytes> versions, WallSeconds horizon) {
  ByteBuffer merged;
  merge_partitions(std::span(versions.begin(), versions.size()), merged, {horizon});
  return std::string(merged.view());
}

std::string remove_tombstones(Bytes partition) {
  return std::string(
      transform_partition(parse_partition(partition), {[](Cell& cell) { return !cell.is_deleted; },
                                                       [](Tombstone) { return Tombstone(); },
                                                       [](Liveness marker) { return marker; }})
          .view());
}

// Whether `version` lacks a tombstone of `source` that is from before `horizon` and above `floor`.
bool lacks_retained_tombstone(Bytes version, Bytes source, WallSeconds horizon, Timestamp floor) {
  const auto is_retained = [&](Tombstone tombstone) {
    return tombstone.deletion_time < horizon && tombstone.timestamp > floor;
  };
  const ByteBuffer tombstones = transform_partition(
      parse_partition(source),
      {[&](Cell& cell) {
         return cell.is_deleted && is_retained({cell.liveness.timestamp, cell.liveness.expiry});
       },
       [&](Tombstone tombstone) { return is_retained(tombstone) ? tombstone : Tombstone(); },
       [](Liveness) { return Liveness(); }});
  return merge_versions({version, tombstones}, 0) != merge_versions({version}, 0);
}

// Returns the latest expiry of a row marker or a regular cell whose value was dropped, or 0.
WallSeconds find_last_dropped_expiry(Bytes partition) {
  WallSeconds expiry = 0;
  const auto add_item = [&](const Liveness& liveness) {
    if (liveness.ttl_seconds == Liveness::kValueDropped) expiry = std::max(expiry, liveness.expiry);
  };
  for (EntryCursor entry(parse_partition(partition).entries); entry.is_valid(); entry.advance()) {
    if (!entry.is_row()) continue;
    const Row row = entry.get_row();
    add_item(row.marker);
    CellCursor cells = row.get_cells();
    for (Cell cell; cells.read_next(cell);) add_item(cell.liveness);
  }
  return expiry;
}

}  // namespace

Result<> PurgeChecker::check_replicas() {
  const auto previous = std::exchange(samples_, std::make_shared<SamplesByPartition>());
  for (const size_t node : cluster_.list_active_nodes()) {
    if (!cluster_.is_serving(node)) continue;
    const Schema& schema = cluster_.get_first_core(node).cluster->get_metadata()->get_schema();
    max_floor_ = std::max(max_floor_, schema.timestamp_floors->get_max_floor());
  }
  for (const auto& [partition, samples] : *previous) {
    for (const Sample& holder : samples) {
      // A horizon is two margins behind a clock, and each exceeds twice the skew by a second.
      const WallSeconds expiry = find_last_dropped_expiry(holder.partition);
      if (expiry + 2 * settings_.max_clock_skew / 1s + 1 >= holder.end_time) {
        return make_error(ErrorCode::internal,
                          "at {}, node{} has dropped a value of partition {} that expires at {}",
                          holder.end_time, holder.node, partition, expiry);
      }
      for (const Sample& other : samples) {
        if (holder.topology_epoch != other.topology_epoch) continue;
        const WallSeconds horizon = std::max(holder.horizon, other.horizon);
        if (settings_.has_late_writes && lacks_retained_tombstone(other.partition, holder.partition,
                                                                  other.horizon, max_floor_)) {
          return make_error(
              ErrorCode::internal,
              "node{} has purged a tombstone of partition {} above the timestamp floor {}",
              other.node, partition, max_floor_);
        }
        const std::string purged = merge_versions({holder.partition}, horizon);
        const std::string actual = merge_versions({purged, other.partition}, horizon);
        const std::string expected = merge_versions({holder.partition, other.partition}, horizon);
        // A late deletion is accepted below a purged one, and so is stored on some replicas only.
        if (actual == expected || (settings_.has_late_writes &&
                                   remove_tombstones(actual) == remove_tombstones(expected))) {
          continue;
        }
        return make_error(ErrorCode::internal,
                          "purging partition {} below {} on node{} would resurrect data of node{}",
                          partition, horizon, holder.node, other.node);
      }
    }
  }
  for (const size_t node : cluster_.list_active_nodes()) {
    if (cluster_.is_serving(node)) start_reads(node);
  }
  return {};
}

void PurgeChecker::start_reads(size_t node) {
  const server::CoreServices& first_core = cluster_.get_first_core(node);
  const cluster::ClusterMetadata& metadata = *first_core.cluster->get_metadata();
  const auto table = metadata.get_schema().find_table(kKeyspace, kTable);
  if (table == nullptr) return;
  std::vector<WallSeconds> horizons;
  for (int partition = 0; partition < settings_.partition_count; ++partition) {
    const Token token = compute_token(encode_integer(partition));
    horizons.push_back(
        first_core.purge_gate->get_state().get_range_state(token).horizon.get_table_horizon(
            table->table_id, 0));
  }
  cluster_.spawn_on_cores(
      node,
      [node, horizons, &simulation = cluster_.get_simulation(), samples = samples_,
       table_id = table->table_id,
       topology_epoch = metadata.get_topology().epoch](server::CoreServices& services) -> Task<> {
        for (int partition = 0; partition < std::ssize(horizons); ++partition) {
          const std::string key = encode_integer(partition);
          const ReadCommand command{.key = {table_id, compute_token(key), key},
                                    .byte_limit = std::numeric_limits<uint32_t>::max(),
                                    .bypass_cache = true};
          const auto can_read = [&] {
            return services.store->owns_token(command.key.token) &&
                   services.cluster->get_metadata()->get_topology().epoch == topology_epoch &&
                   is_serving_replica(services, command.key);
          };
          ReadResult result;
          if (can_read() && co_await services.store->read_partition(command, result) &&
              can_read()) {
            const auto end_time = static_cast<WallSeconds>(
                (kSimulationWallStartTime.time_since_epoch() + simulation.get_elapsed_time()) / 1s);
            (*samples)[partition].push_back({node, topology_epoch, horizons[partition],
                                             std::string(result.partition.view()), end_time});
          }
        }
      });
}

}  // namespace widecore::simulation
