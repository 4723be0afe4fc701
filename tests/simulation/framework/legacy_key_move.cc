#include "simulation/framework/legacy_key_move.h"

#include <algorithm>

#include "base/logging.h"
#include "client/result_set.h"
#include "cluster/cluster_service.h"
#include "protocol/request.h"
#include "replication/coordinator.h"
#include "runtime/unix_time.h"
#include "server/legacy_key_mover.h"
#include "simulation/framework/direct_request.h"
#include "simulation/framework/fault_injector.h"
#include "simulation/framework/replica_divergence.h"

namespace widecore::simulation {
namespace {

constexpr std::string_view kLegacyTable = "legacy_keys";
constexpr int kPartitionCount = 4;
constexpr int kMaxStepCount = 150;
constexpr Duration kPreparationTimeout = 10s;
constexpr int32_t kOmittedFieldSize = -2;
constexpr int32_t kNullFieldSize = -1;

// A tuple<int, int> whose first field has no value.
std::string make_key(int32_t first_field_size, int second_field) {
  return encode_integer(first_field_size) + encode_integer(sizeof(int32_t)) +
         encode_integer(second_field);
}

std::string make_scratch_key(int partition) { return make_key(kNullFieldSize, -1 - partition); }

CellIndex get_item_cell(int item) { return get_cell_index({0, item}, 0); }

std::string format_update() {
  return fmt::format("UPDATE {}.{} SET value = ? WHERE key = ? AND item = ?", kKeyspace,
                     kLegacyTable);
}

std::shared_ptr<const TableSchema> find_table(const server::CoreServices& services) {
  return services.cluster->get_metadata()->get_schema().find_table(kKeyspace, kLegacyTable);
}

}  // namespace

LegacyKeyMove::LegacyKeyMove(FaultInjector& faults, SimulatedCluster& cluster,
                             const Settings& settings)
    : faults_(faults),
      cluster_(cluster),
      settings_(settings),
      simulation_(cluster.get_simulation()),
      random_(simulation_.get_random()),
      history_({kPartitionCount, settings.replication_factor}) {}

Result<> LegacyKeyMove::run_move() {
  RETURN_IF_ERROR(faults_.end_all_faults());
  if (!prepare_table()) return {};
  has_started_ = true;
  const std::vector<size_t> nodes = cluster_.list_active_nodes();
  const auto draw_node = [&] { return nodes[random_.draw_below(nodes.size())]; };
  const int64_t first_moving_step = random_.draw_below(20);
  const double fault_probability = draw_element(random_, {0.0, 0.05, 0.2});
  // It still lacks the first writes when the partitions are copied.
  std::optional<size_t> stale_node;
  if (random_.draw_bool(0.5)) {
    stale_node =
        random_.draw_bool(0.7) ? nodes.front() : draw_node();  // The first one moves the keys.
    set_catch_up_postponement(cluster_, *stale_node, true);
    cluster_.isolate_node(*stale_node);
  }
  for (int step = 0; step < kMaxStepCount && verdict_; ++step) {
    if (step == first_moving_step && stale_node) {
      cluster_.reset_internode_connections(*stale_node);
      cluster_.end_isolations();
    }
    if (step == first_moving_step) start_movers();
    for (int64_t count = random_.draw_between(1, 3); count > 0; --count) start_request(draw_node());
    if (random_.draw_bool(fault_probability)) {
      using enum FaultKind;
      faults_.inject_fault(draw_element(random_, {kill, power_loss, pause, isolation, partition,
                                                  link_delay, connection_reset}),
                           draw_node());
    } else if (fault_probability != 0 && random_.draw_bool(0.2)) {
      RETURN_IF_ERROR(faults_.end_all_faults());
    }
    // The copy takes only a few round trips, in which requests must arrive.
    const std::optional<LegacyKeyStage> stage = find_earliest_stage();
    if (step > first_moving_step && stage >= LegacyKeyStage::deleted) break;
    const Duration latency = settings_.get_operation_latency();
    simulation_.run_for(
        draw_duration(random_, latency, (step < kMaxStepCount / 2 ? 8 : 64) * latency));
  }
  if (stale_node) set_catch_up_postponement(cluster_, *stale_node, false);
  return verdict_;
}

bool LegacyKeyMove::prepare_table() {
  const std::vector<size_t> nodes = cluster_.list_active_nodes();
  const auto is_ready = [this](size_t node) {
    return cluster_.has_recovered(node) && cluster_.is_up_everywhere(node);
  };
  const auto are_all_ready = [&] { return std::ranges::all_of(nodes, is_ready); };
  if (!simulation_.run_until(are_all_ready, kPreparationTimeout)) return false;
  const size_t node = nodes.front();
  const auto write_scratch_rows = [&]() -> Task<bool> {
    if (!co_await send_query(node,
                             fmt::format("CREATE TABLE {}.{} (key tuple<int, int>, item int, "
                                         "value int, PRIMARY KEY (key, item))",
                                         kKeyspace, kLegacyTable),
                             {}, ConsistencyLevel::all)) {
      co_return false;
    }
    for (int partition = 0; partition < kPartitionCount; ++partition) {
      Write write{.partition = partition,
                  .timestamp = draw_timestamp(),
                  .replica_count = settings_.replication_factor,
                  .description = "the legacy rows"};
      const WriteId id = history_.get_write_count();
      for (int item = 0; item < kItemCount; ++item) {
        write.written_cells.push_back(get_item_cell(item));
        std::vector values{encode_integer(id), make_scratch_key(partition), encode_integer(item)};
        if (!co_await send_query(node, format_update(), std::move(values), ConsistencyLevel::all,
                                 write.timestamp)) {
          co_return false;
        }
      }
      history_.acknowledge_write(history_.start_write(std::move(write)), get_monotonic_time());
    }
    co_return true;
  };
  if (!simulation_.run_task(cluster_.get_client_machine(), write_scratch_rows)) return false;

  // The node may exit for a damaged disk, which abandons its task.
  const auto outcome = std::make_shared<std::optional<bool>>();
  if (!cluster_.is_serving(node)) return false;
  cluster_.get_machine(node).spawn_task([this, node, outcome]() -> Task<> {
    const server::CoreServices& services = cluster_.get_first_core(node);
    const auto table = find_table(services);
    bool is_stored = table != nullptr && co_await services.cluster->change_schema(
                                             SetLegacyKeyStage{{table->keyspace, table->name},
                                                               table->table_id,
                                                               LegacyKeyStage::absent,
                                                               LegacyKeyStage::stored});
    for (int partition = 0; partition < kPartitionCount && is_stored; ++partition) {
      is_stored = co_await store_legacy_partition(node, partition);
    }
    *outcome = is_stored;
  });
  return simulation_.run_until(
      [&] {
        return *outcome == true && are_all_ready() &&
               std::ranges::all_of(nodes, [this](size_t index) {
                 const auto table = find_table(cluster_.get_first_core(index));
                 return table != nullptr && table->legacy_key_stage == LegacyKeyStage::stored;
               });
      },
      kPreparationTimeout);
}

Task<bool> LegacyKeyMove::store_legacy_partition(size_t node, int partition) {
  const server::CoreServices& services = cluster_.get_first_core(node);
  const auto replica_map = services.cluster->get_metadata()->find_replica_map(kKeyspace);
  const TableId table_id = find_table(services)->table_id;
  const std::string source = make_scratch_key(partition);
  const std::string target = make_key(kOmittedFieldSize, partition);
  const replication::RequestOptions options{.consistency = ConsistencyLevel::all,
                                            .deadline = get_monotonic_time() + 2s,
                                            .creation_time = get_wall_seconds()};
  const ReadCommand command{.key = {table_id, compute_token(source), source}};
  const Result<ReadResult> rows =
      co_await services.coordinator->read(*replica_map, command, options);
  co_return rows&& co_await services.coordinator->write(
      *replica_map, {{table_id, compute_token(target), target}, rows->partition}, options);
}

// The mover that a node has started with has ended, because the cluster had no legacy keys.
void LegacyKeyMove::start_movers() {
  for (const size_t node : cluster_.list_active_nodes()) {
    cluster_.spawn_on_cores(node, [this, node](server::CoreServices& services) -> Task<> {
      // Abandoned, like the other objects of a simulated process.
      if (get_core_id() == 0)
        new server::LegacyKeyMover(services, cluster_.get_node(node).get_backup_context());
      co_return;
    });
  }
}

std::optional<LegacyKeyStage> LegacyKeyMove::find_earliest_stage() const {
  std::optional<LegacyKeyStage> stage;
  for (const size_t node : cluster_.list_active_nodes()) {
    if (!cluster_.is_serving(node)) continue;
    const auto table = find_table(cluster_.get_first_core(node));
    if (table == nullptr) return std::nullopt;
    stage = std::min(stage.value_or(table->legacy_key_stage), table->legacy_key_stage);
  }
  return stage;
}

void LegacyKeyMove::start_request(size_t node) {
  cluster_.get_client_machine().spawn_task([this, node]() -> Task<> {
    const int partition = static_cast<int>(random_.draw_below(kPartitionCount));
    // A read would repair the stale replica, so some writes have none.
    if (random_.draw_bool(0.6)) {
      co_await send_write(node, partition);
      if (random_.draw_bool(0.6)) co_return;
    }
    co_await send_read(node, partition, make_key(kOmittedFieldSize, partition));
  });
}

// A failed write may have reached one of its two partitions, so none counts as rejected.
Task<> LegacyKeyMove::send_write(size_t node, int partition) {
  const int item = static_cast<int>(random_.draw_below(kItemCount));
  const int64_t timestamp = draw_timestamp();
  Write write{.partition = partition,
              .timestamp = timestamp,
              .replica_count = settings_.replication_factor / 2 + 1,
              .start_time = get_monotonic_time()};
  std::string text = fmt::format("DELETE FROM {}.{} WHERE key = ?", kKeyspace, kLegacyTable);
  std::vector values{make_key(kOmittedFieldSize, partition)};
  if (random_.draw_bool(0.05)) {
    for (int index = 0; index < kItemCount; ++index)
      write.deleted_cells.push_back(get_item_cell(index));
  } else if (random_.draw_bool(0.25)) {
    text += " AND item = ?";
    values.push_back(encode_integer(item));
    write.deleted_cells = {get_item_cell(item)};
  } else {
    text = format_update();
    values = {encode_integer(history_.get_write_count()), values[0], encode_integer(item)};
    write.written_cells = {get_item_cell(item)};
  }
  write.description = text;
  const WriteId id = history_.start_write(std::move(write));
  log_debug("legacy write {} of partition {} and item {} starts on node{}: {}", id, partition, item,
            node, text);
  const Result<ByteBuffer> reply = co_await send_query(node, std::move(text), std::move(values),
                                                       ConsistencyLevel::quorum, timestamp);
  log_debug("legacy write {} ends: {}", id, reply ? "acknowledged" : reply.error().message);
  if (reply) history_.acknowledge_write(id, get_monotonic_time());
}

Task<bool> LegacyKeyMove::send_read(size_t node, int partition, std::string key) {
  Read read{.partition = partition,
            .replica_count = settings_.replication_factor / 2 + 1,
            .start_time = get_monotonic_time()};
  std::vector values{std::move(key)};
  Result<ByteBuffer> reply = co_await send_query(
      node, fmt::format("SELECT item, value FROM {}.{} WHERE key = ?", kKeyspace, kLegacyTable),
      std::move(values), ConsistencyLevel::quorum);
  if (!reply) co_return false;
  read.end_time = get_monotonic_time();
  const client::ResultSet rows = client::ResultSet::decode(std::move(*reply)).value();
  for (int item = 0; item < kItemCount; ++item) read.observations.push_back({get_item_cell(item)});
  for (size_t index = 0; index < rows.get_row_count(); ++index) {
    const std::span<const client::Value> row = rows.get_row(index);
    Observation& observation =
        read.observations.at(client::decode_integer<int32_t>(row[0]).value());
    observation.is_live = true;
    observation.writer = client::decode_integer<int32_t>(row[1]).value_or(-1);
  }
  if (const Result<> verdict = history_.record_read(read); !verdict && verdict_) {
    verdict_ = make_error(ErrorCode::internal, "table {} through node{}: {}", kLegacyTable, node,
                          verdict.error().message);
  }
  co_return true;
}

Task<Result<ByteBuffer>> LegacyKeyMove::send_query(size_t node, std::string text,
                                                   std::vector<std::string> values,
                                                   ConsistencyLevel consistency,
                                                   std::optional<int64_t> timestamp) const {
  protocol::QueryRequest request{text,
                                 {.consistency = consistency, .default_timestamp = timestamp}};
  for (const std::string& value : values) request.parameters.values.push_back(Bytes(value));
  ByteBuffer frame;
  protocol::append_request_frame(frame, 0, request);
  DirectReply reply = co_await send_direct_request(cluster_.get_machine(node).get_address(),
                                                   std::move(frame), kPreparationTimeout);
  co_return std::move(reply.message);
}

int64_t LegacyKeyMove::draw_timestamp() {
  int64_t timestamp = get_wall_microseconds();
  while (!used_timestamps_.insert(timestamp).second) ++timestamp;
  return timestamp;
}

Result<> LegacyKeyMove::check_moved_rows() {
  if (!has_started_) return {};
  if (find_earliest_stage() < LegacyKeyStage::deleted) {
    // The mover of a node that started without the table has ended. After a real upgrade, no
    // metadata of the new feature level precedes the table's first stage.
    if ((settings_.has_disk_loss_faults() || settings_.has_topology_changes()) &&
        !std::exchange(has_restarted_movers_, true)) {
      start_movers();
    }
    return make_error(ErrorCode::internal, "the keys of table {} have not moved", kLegacyTable);
  }
  const size_t node = cluster_.list_active_nodes().front();
  const bool is_read = simulation_.run_task(cluster_.get_client_machine(), [&]() -> Task<bool> {
    for (int partition = 0; partition < kPartitionCount; ++partition) {
      for (const int32_t size : {kOmittedFieldSize, kNullFieldSize}) {
        if (!co_await send_read(node, partition, make_key(size, partition))) co_return false;
      }
    }
    co_return true;
  });
  return is_read ? verdict_ : make_error(ErrorCode::internal, "a request failed");
}

}  // namespace widecore::simulation
