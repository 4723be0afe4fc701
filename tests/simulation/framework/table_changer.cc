#include "simulation/framework/table_changer.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/logging.h"
#include "simulation/framework/fault_injector.h"
#include "simulation/framework/reply_checks.h"
#include "simulation/framework/statements.h"

namespace widecore::simulation {
namespace {

// A change that takes longer continues during the next rounds.
constexpr Duration kMaxChangeWait = 3s;
constexpr size_t kMaxColumnCount = 3;
constexpr int kRequestsPerNode = 3;
constexpr Duration kCreationRetryDuration = 10s;

std::string format_default_ttl(const InsertTable& table, int seconds) {
  return fmt::format("ALTER TABLE {} WITH default_time_to_live = {}", table.format_name(), seconds);
}

}  // namespace

Result<> TableChanger::inject_change() {
  Target& target = targets_[random_.draw_below(targets_.size())];
  if (target.is_changing) return {};
  const bool has_stale_nodes = random_.draw_bool(0.7);
  if (has_stale_nodes && random_.draw_bool(0.7)) RETURN_IF_ERROR(faults_.end_all_faults());
  if (!target.table || !inserts_.get_table(*target.table).is_defined) {
    start_on_target(target, [this, &target] { return create_table(target); });
    wait_for_target(target, kMaxChangeWait);
  }
  if (target.table && !target.is_changing && !target.expiry && random_.draw_bool(0.15)) {
    start_on_target(target, [this, &target] { return set_default_ttl(target); });
    wait_for_target(target, kMaxChangeWait);
  }
  if (!target.table || target.is_changing || !inserts_.get_table(*target.table).is_defined)
    return {};
  const size_t table = *target.table;

  std::vector<size_t> nodes = cluster_.list_active_nodes();
  std::ranges::shuffle(nodes, random_);
  const size_t coordinator = nodes.back();
  // With five nodes, two stale ones are a quorum of some ranges.
  nodes.resize(random_.draw_between(1, std::max<size_t>(1, (nodes.size() - 1) / 2)));
  start_requests(table, nodes);
  simulation_.run_for(draw_duration(random_, 1ms, 200ms));
  if (has_stale_nodes) keep_nodes_stale(nodes);
  start_on_target(target, [=, this, change = draw_change(target)] {
    return run_change(table, change, coordinator, nodes);
  });
  for (int count = 0; count < 2; ++count) {
    simulation_.run_for(draw_duration(random_, 1ms, 300ms));
    if (target.is_changing) start_requests(table, {coordinator, nodes.front()});
  }
  if (!has_stale_nodes) return {};

  wait_for_target(target, kMaxChangeWait);
  simulation_.run_for(draw_duration(random_, 1ms, 4s));
  for (const size_t node : nodes) {
    // Otherwise the metadata arrives with the first bytes.
    if (random_.draw_bool(0.7)) cluster_.reset_internode_connections(node);
  }
  RETURN_IF_ERROR(faults_.end_all_faults());
  simulation_.run_until(
      [&] {
        return std::ranges::all_of(nodes,
                                   std::bind_front(&SimulatedCluster::is_serving, &cluster_));
      },
      1s);
  for (int count = 0; count < 2; ++count) {
    start_requests(table, nodes);
    simulation_.run_for(draw_duration(random_, 1ms, 200ms));
  }
  return {};
}

void TableChanger::keep_nodes_stale(const std::vector<size_t>& nodes) {
  using enum FaultKind;
  FaultKind kind = draw_element(random_, {partition, partition, isolation, pause, kill});
  if (settings_.has_fault(disk_exhaustion) && random_.draw_bool(0.3)) kind = disk_exhaustion;
  log_info("nodes {} miss a schema change: {}", fmt::join(nodes, ", "), get_fault_name(kind));
  if (kind == partition) return faults_.separate_nodes(nodes);
  for (const size_t node : nodes) faults_.inject_fault(kind, node);
}

void TableChanger::start_requests(size_t table, const std::vector<size_t>& nodes) {
  for (const size_t node : nodes) inserts_.start_requests(node, table, kRequestsPerNode);
  inserts_.start_requests(inserts_.draw_node(), table, 1);
}

void TableChanger::start_on_target(Target& target, std::function<Task<>()> task) {
  target.is_changing = true;
  inserts_.start_task([&target, task = std::move(task)]() -> Task<> {
    co_await task();
    target.is_changing = false;
  });
}

void TableChanger::wait_for_target(const Target& target, Duration timeout) {
  simulation_.run_until([&] { return !target.is_changing; }, timeout);
}

std::string TableChanger::format_keyspace_creation(const InsertTable& table) const {
  return fmt::format(
      "CREATE KEYSPACE {} WITH replication = {{'class': 'SimpleStrategy', 'replication_factor': "
      "{}}}",
      table.keyspace, settings_.replication_factor);
}

Task<> TableChanger::create_table(Target& target) {
  const std::string name = fmt::format("changing{}", created_table_count_++);
  Change change{.is_erasure = false,
                .result = {target.has_own_keyspace ? name : std::string(kKeyspace), name}};
  if (target.has_own_keyspace) change.statements = {format_keyspace_creation(change.result)};
  change.statements.push_back(change.result.format_creation());
  const size_t table = inserts_.add_table(change.result);
  target.table = table;
  co_await run_change(table, std::move(change), inserts_.draw_node(), {});
}

Task<> TableChanger::set_default_ttl(Target& target) {
  const size_t table = target.table.value();
  const size_t expiry = inserts_.get_history().start_expiry(table, get_simulation_time());
  const DirectReply reply = co_await inserts_.execute_schema_statement(
      inserts_.draw_node(), format_default_ttl(inserts_.get_table(table), 1));
  // No write is checked for loss during the period, so it must end, or the table be replaced.
  if (reply.message) {
    target.expiry = expiry;
  } else if (is_rejection(reply.message.error().code)) {
    inserts_.get_history().finish_erasure(expiry, Outcome::acknowledged, reply.end_time);
  } else {
    inserts_.get_table(table).is_defined = false;
  }
}

TableChanger::Change TableChanger::draw_change(Target& target) const {
  Change change{.result = inserts_.get_table(target.table.value())};
  InsertTable& table = change.result;
  if (target.expiry) {
    change.is_erasure = false;
    change.ended_expiry = std::exchange(target.expiry, std::nullopt);
    change.statements = {format_default_ttl(table, 0)};
    return change;
  }
  const std::string name = table.format_name();
  const auto draw_type = [this] {
    return draw_element<std::string_view>(random_, {"bigint", "double"});
  };
  const auto format_addition = [&](size_t column) {
    return fmt::format("ALTER TABLE {} ADD value{} {}", name, column, table.column_types[column]);
  };
  const size_t column = random_.draw_below(table.column_types.size());
  const uint64_t choice = random_.draw_below(7);
  if (choice == 0 && table.column_types.size() < kMaxColumnCount) {
    change.is_erasure = false;
    table.column_types.push_back(draw_type());
    change.statements = {format_addition(table.column_types.size() - 1)};
  } else if (choice <= 2) {
    change.erased_column = static_cast<int>(column);
    table.column_types[column] = draw_type();
    change.statements = {fmt::format("ALTER TABLE {} DROP value{}", name, column),
                         format_addition(column)};
  } else if (choice == 3) {
    change.statements = {"TRUNCATE " + name};
  } else if (choice == 4 || !target.has_own_keyspace) {
    table.column_types[column] = draw_type();
    change.statements = {"DROP TABLE " + name, table.format_creation()};
  } else {
    change.statements = {"DROP KEYSPACE " + table.keyspace, format_keyspace_creation(table),
                         table.format_creation()};
  }
  return change;
}

Task<DirectReply> TableChanger::execute_creation(size_t node, std::string text) {
  const MonotonicTime deadline = get_monotonic_time() + kCreationRetryDuration;
  while (true) {
    DirectReply reply = co_await inserts_.execute_schema_statement(node, text);
    if (reply.message || reply.message.error().code != ErrorCode::unavailable ||
        get_monotonic_time() >= deadline) {
      co_return reply;
    }
    co_await sleep_for(500ms);
  }
}

Task<> TableChanger::run_change(size_t table, Change change, size_t node,
                                std::vector<size_t> stale_nodes) {
  InsertHistory& history = inserts_.get_history();
  std::optional<size_t> erasure = change.ended_expiry;
  if (change.is_erasure) {
    erasure = history.start_erasure(table, change.erased_column, get_simulation_time(),
                                    change.statements.front());
  }
  for (size_t index = 0; index < change.statements.size(); ++index) {
    const std::string& text = change.statements[index];
    const DirectReply reply = co_await (index == 0 ? inserts_.execute_schema_statement(node, text)
                                                   : execute_creation(node, text));
    if (reply.message) {
      // An object can be created again only if its DROP, whatever that returned, was applied.
      if (erasure) {
        history.finish_erasure(*erasure, Outcome::acknowledged, reply.end_time);
        events_.count_event(ClientEvent::erasure);
      }
      erasure.reset();
    } else if (index == 0 && !change.ended_expiry && is_rejection(reply.message.error().code)) {
      if (erasure) history.finish_erasure(*erasure, Outcome::rejected, reply.end_time);
      co_return;
    } else if (index > 0 || !erasure || change.statements.size() == 1) {
      inserts_.get_table(table).is_defined = false;
      co_return;
    }
  }
  change.result.is_defined = true;
  inserts_.get_table(table) = std::move(change.result);
  start_requests(table, stale_nodes);
  if (!change.is_erasure && !change.ended_expiry) co_return;
  for (const size_t stale_node : stale_nodes) inserts_.start_write_at_one(stale_node, table);
}

}  // namespace widecore::simulation
