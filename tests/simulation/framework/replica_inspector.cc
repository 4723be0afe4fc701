#include "simulation/framework/replica_inspector.h"

#include <algorithm>

#include "cluster/cluster_service.h"
#include "convergence/recovery/recovery_gate.h"
#include "model/partition_format.h"
#include "runtime/unix_time.h"
#include "server/data_directory.h"
#include "simulation/framework/statements.h"
#include "storage/store.h"

namespace widecore::simulation {
namespace {

int consume_key_integer(Bytes& position) {
  ByteBuffer component;
  consume_component(position, component);
  return load_big_endian<uint32_t>(component.data()) ^ 0x80000000U;
}

Result<> find_first_error(std::vector<Result<>> results) {
  for (Result<>& result : results) RETURN_IF_ERROR(std::move(result));
  return {};
}

}  // namespace

bool is_serving_replica(server::CoreServices& services, const PartitionKey& key) {
  const cluster::ClusterMetadata& metadata = *services.cluster->get_metadata();
  return !metadata.get_topology().transition &&
         std::ranges::count(metadata.find_replica_map(kKeyspace)->get_replicas(key.token),
                            metadata.get_local_node_id()) != 0 &&
         services.recovery_gate->can_serve_reads(key.table_id, key.token, key.token);
}

ReplicaInspector::ReplicaInspector(SimulatedCluster& cluster, const Settings& settings)
    : cluster_(cluster), settings_(settings) {
  cluster.get_simulation().run_task(cluster.get_machine(0), [&] {
    const auto& metadata = *cluster.get_node(0).get_services().cluster->get_metadata();
    table_ = metadata.get_schema().find_table(kKeyspace, kTable);
    for (int partition = 0; partition < settings.partition_count; ++partition) {
      std::vector<size_t>& replicas = replicas_by_partition_.emplace_back();
      const Token token = compute_token(encode_integer(partition));
      for (const NodeId id : metadata.find_replica_map(kKeyspace)->get_replicas(token)) {
        for (size_t index = 0; index < cluster.get_node_count(); ++index) {
          if (cluster.is_same_node(metadata.get_node(id), index)) replicas.push_back(index);
        }
      }
    }
  });
}

ClusterSnapshot ReplicaInspector::take_snapshot() {
  ClusterSnapshot snapshot{get_monotonic_time(), get_wall_seconds()};
  for (size_t index = 0; index < cluster_.get_node_count(); ++index) {
    snapshot.disks.push_back(cluster_.get_machine(index).get_disk().take_snapshot());
  }
  return snapshot;
}

Result<ClusterContents> ReplicaInspector::read_running_nodes() {
  Simulation& simulation = cluster_.get_simulation();
  const WallSeconds now = simulation.run_task(cluster_.get_client_machine(), get_wall_seconds);
  ClusterContents contents(settings_.partition_count);
  for (const size_t index : cluster_.list_active_nodes()) {
    RETURN_IF_ERROR(find_first_error(simulation.run_task(cluster_.get_machine(index), [&] {
      return run_on_all_cores([&] {
        return read_store(*cluster_.get_node(index).get_services().store, index, now, contents);
      });
    })));
  }
  return contents;
}

Result<ClusterContents> ReplicaInspector::read_snapshot(const ClusterSnapshot& snapshot) {
  Simulation simulation(0);
  ClusterContents contents(settings_.partition_count);
  for (size_t index = 0; index < cluster_.get_node_count(); ++index) {
    MachineOptions options = cluster_.get_machine(index).get_options();
    options.disk.sector_bytes = cluster_.get_machine(index).get_disk().get_options().sector_bytes;
    SimulatedMachine& machine = simulation.add_machine(options);
    machine.get_disk().restore_snapshot(snapshot.disks[index]);
    const auto recover_core = [&]() -> Task<Result<>> {
      CO_ASSIGN_OR_RETURN(std::unique_ptr<storage::Store> store,
                          co_await storage::Store::open({
                              .directory = server::get_store_directory(
                                  std::string(SimulatedCluster::kDataDirectory), get_core_id()),
                              .memory_bytes = settings_.memory_bytes_per_core *
                                              settings_.storage_memory_percent / 100,
                              .ignore_msb = settings_.sharding_ignore_msb,
                          }));
      // A Store lives as long as its process.
      co_return co_await read_store(*store.release(), index, snapshot.wall_time, contents);
    };
    RETURN_IF_ERROR(find_first_error(
        simulation.run_task(machine, [&] { return run_on_all_cores(recover_core); })));
    machine.kill_process();
  }
  return contents;
}

Task<Result<>> ReplicaInspector::read_store(storage::Store& store, size_t index, WallSeconds now,
                                            ClusterContents& contents) const {
  for (int partition = 0; partition < settings_.partition_count; ++partition) {
    const std::string key = encode_integer(partition);
    const ReadCommand command{.key = {table_->table_id, compute_token(key), key},
                              .byte_limit = std::numeric_limits<uint32_t>::max(),
                              .now = now};
    if (!store.owns_token(command.key.token)) continue;
    if (std::ranges::count(replicas_by_partition_[partition], index) == 0) continue;
    ReadResult result;
    CO_RETURN_IF_ERROR(co_await store.read_partition(command, result));
    CO_ASSIGN_OR_RETURN(ReplicaCells cells,
                        decode_partition(settings_, *table_, result.partition, now));
    contents[partition].push_back(std::move(cells));
  }
  co_return {};
}

Result<ReplicaCells> decode_partition(const Settings& settings, const TableSchema& table,
                                      Bytes partition, WallSeconds now) {
  const std::array column_ids{table.find_column("value0")->id, table.find_column("value1")->id};
  ReplicaCells cells(kStaticCell + 1);
  for (CellIndex cell = 0; cell <= kStaticCell; ++cell) cells[cell].cell = cell;
  const auto decode_cells = [&](CellCursor cursor, std::optional<RowKey> row) -> Result<> {
    for (Cell cell; cursor.read_next(cell);) {
      if (!cell.is_live(now)) continue;
      const int column = std::ranges::find(column_ids, cell.column_id) - column_ids.begin();
      Observation& observation = cells.at(row ? get_cell_index(*row, column) : kStaticCell);
      observation.is_live = true;
      ASSIGN_OR_RETURN(observation.writer, decode_value(settings, cell.value));
    }
    return {};
  };
  const PartitionView view = parse_partition(partition);
  RETURN_IF_ERROR(decode_cells(CellCursor(view.header.static_cells), std::nullopt));
  for (EntryCursor entry(view.entries); entry.is_valid(); entry.advance()) {
    if (!entry.is_row()) continue;
    Bytes position = entry.get_position();
    const RowKey key{consume_key_integer(position), consume_key_integer(position)};
    const Row row = entry.get_row();
    cells.at(get_cell_index(key, kMarkerColumn)).is_live = row.marker.is_live(now);
    RETURN_IF_ERROR(decode_cells(row.get_cells(), key));
  }
  return cells;
}

}  // namespace widecore::simulation
