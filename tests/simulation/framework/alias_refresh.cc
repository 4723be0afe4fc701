#include "simulation/framework/alias_refresh.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/logging.h"
#include "client/result_set.h"
#include "protocol/notation.h"
#include "protocol/request.h"
#include "runtime/unix_time.h"
#include "simulation/framework/direct_request.h"
#include "simulation/framework/fault_injector.h"
#include "simulation/framework/statements.h"

namespace widecore::simulation {
namespace {

constexpr std::string_view kAlias = "simulation.current";
constexpr int kPartitionCount = 3;
// The clustering key of the row whose value is the version of its table.
constexpr int kVersionItem = -1;
// No read may return it.
constexpr int kLateValue = -1;
constexpr int kStepsPerCall = 6;
constexpr Duration kRequestTimeout = 10s;
// Of a deletion from a client with a fast clock.
constexpr Duration kMaxDeletionLead = 300ms;
// Longer than a simulation, even with its clock steps.
constexpr int kTtlSeconds = 10 * 365 * 24 * 3600;
// A paused coordinator must be able to finish a write after the next steps.
constexpr std::string_view kLongTimeout = "TIMEOUT 9s";

std::string format_table_name(int version) {
  return fmt::format("{}.version{}", kKeyspace, version);
}

std::string format_loaded_row(std::string_view table, int partition, int item, int value) {
  return fmt::format("INSERT INTO {} (key, item, value, tags) VALUES ({}, {}, {}, [1])", table,
                     partition, item, value);
}

std::string format_select(std::string_view table) {
  return fmt::format("SELECT key, item, value, tags FROM {}", table);
}

struct RowValue {
  int value = 0;
  int list_size = 0;
};
// By partition and item.
using RowValues = std::map<std::pair<int, int>, RowValue>;

RowValues decode_rows(ByteBuffer message) {
  const client::ResultSet rows = client::ResultSet::decode(std::move(message)).value();
  RowValues values;
  for (size_t index = 0; index < rows.get_row_count(); ++index) {
    const auto get_integer = [&](size_t column) {
      return client::decode_integer<int32_t>(rows.get_row(index)[column]).value_or(INT32_MIN);
    };
    ByteReader list(rows.get_row(index)[3].get_bytes());
    values[{get_integer(0), get_integer(1)}] = {get_integer(2), protocol::read_int(list)};
  }
  return values;
}

template <typename Request>
ByteBuffer make_frame(const Request& request) {
  ByteBuffer frame;
  protocol::append_request_frame(frame, 0, request);
  return frame;
}

}  // namespace

AliasRefresh::AliasRefresh(FaultInjector& faults, SimulatedCluster& cluster,
                           const Settings& settings)
    : faults_(faults),
      cluster_(cluster),
      settings_(settings),
      simulation_(cluster.get_simulation()),
      random_(simulation_.get_random()) {}

void AliasRefresh::plan_refresh() {
  const int version = planned_version_count_++;
  const std::string table = format_table_name(version);
  // A column that is added later has another id.
  const bool adds_column = random_.draw_bool(0.5);
  steps_.push_back(
      {fmt::format("CREATE TABLE IF NOT EXISTS {} (key int, item int, value int, tags list<int>, {}"
                   "PRIMARY KEY (key, item))",
                   table, adds_column ? "" : "other int, ")});
  if (adds_column)
    steps_.push_back({fmt::format("ALTER TABLE {} ADD IF NOT EXISTS other int", table)});
  if (version == 0) {
    steps_.push_back({.version = 0});
    steps_.push_back({fmt::format("CREATE ALIAS IF NOT EXISTS {} FOR {}", kAlias, table), 0, true});
    return;
  }
  const auto add_change = [&](int read_version, std::optional<int> other_version) {
    steps_.push_back(
        {fmt::format("ALTER ALIAS {} FOR {}{}", kAlias, format_table_name(read_version),
                     other_version ? " ALSO WRITE " + format_table_name(*other_version) : ""),
         read_version, true});
  };
  add_change(version - 1, version);
  steps_.back().adds_table = true;
  steps_.push_back({.version = version});
  add_change(version, version - 1);
  if (random_.draw_bool(0.5)) {
    add_change(version - 1, version);
    add_change(version, version - 1);
  }
  add_change(version, std::nullopt);
  steps_.push_back({"DROP TABLE IF EXISTS " + format_table_name(version - 1)});
}

Result<> AliasRefresh::run_steps() {
  RETURN_IF_ERROR(faults_.end_all_faults());
  for (int count = 0; count < kStepsPerCall && verdict_;) {
    if (steps_.empty()) plan_refresh();
    std::vector<size_t> nodes = cluster_.list_active_nodes();
    std::ranges::shuffle(nodes, random_);
    const size_t coordinator = nodes.back();
    // With five nodes, two stale ones are a quorum of some ranges.
    nodes.resize(random_.draw_between(1, std::max<size_t>(1, (nodes.size() - 1) / 2)));
    for (const size_t node : nodes) start_requests(node);
    const Duration latency = settings_.get_operation_latency();
    simulation_.run_for(draw_duration(random_, latency, 16 * latency));
    if (steps_.front().selects_version && confirmed_switch_count_ != 0 && random_.draw_bool(0.8)) {
      make_nodes_stale(nodes);
    }
    // The nodes may stay stale for several steps.
    do {
      ++count;
      start_requests(coordinator);
      if (!attempt_step(steps_.front(), coordinator)) break;
      steps_.pop_front();
    } while (!steps_.empty() && (steps_.front().statement.empty() || random_.draw_bool(0.5)));
    for (const size_t node : nodes) {
      start_requests(node);
      // Otherwise the metadata arrives with the first bytes.
      if (random_.draw_bool(0.5)) cluster_.reset_internode_connections(node);
    }
    simulation_.run_for(draw_duration(random_, latency, 50ms));
    RETURN_IF_ERROR(faults_.end_all_faults());
    for (int index = 0; index < 2; ++index) {
      for (const size_t node : nodes) start_requests(node);
      simulation_.run_for(draw_duration(random_, latency, 300ms));
    }
  }
  return verdict_;
}

void AliasRefresh::make_nodes_stale(const std::vector<size_t>& nodes) {
  using enum FaultKind;
  const FaultKind kind =
      draw_element(random_, {partition, partition, isolation, pause, pause, kill});
  log_info("nodes {} miss a change of the alias: {}", fmt::join(nodes, ", "), get_fault_name(kind));
  if (kind == partition) return faults_.separate_nodes(nodes);
  for (const size_t node : nodes) faults_.inject_fault(kind, node);
}

bool AliasRefresh::attempt_step(const Step& step, size_t node) {
  if (step.selects_version && !std::exchange(is_step_started_, true)) {
    selected_versions_.push_back(step.version);
  }
  if (step.adds_table) max_added_version_ = step.version + 1;
  const bool has_succeeded =
      simulation_.run_task(cluster_.get_client_machine(), [&]() -> Task<bool> {
        if (step.statement.empty()) co_return co_await load_table(step.version, node);
        const Result<ByteBuffer> reply =
            co_await send_query(node, step.statement, get_wall_microseconds());
        log_info("{} through node{}: {}", step.statement, node,
                 reply ? "done" : reply.error().message);
        co_return reply.has_value();
      });
  if (!has_succeeded) return false;
  is_step_started_ = false;
  confirmed_switch_count_ = selected_versions_.size();
  return true;
}

Task<bool> AliasRefresh::load_table(int version, size_t node) {
  RowValues values;
  if (version == 0) {
    load_timestamp_ = get_wall_microseconds();
  } else {
    Result<ByteBuffer> input =
        co_await send_query(node, format_select(format_table_name(version - 1)));
    if (!input) co_return false;
    values = decode_rows(std::move(*input));
  }
  for (int partition = 0; partition < kPartitionCount; ++partition) {
    values[{partition, kVersionItem}] = {version};
  }
  std::string batch = "BEGIN UNLOGGED BATCH ";
  for (const auto& [key, row] : values) {
    batch += format_loaded_row(format_table_name(version), key.first, key.second, row.value) + "; ";
  }
  const Result<ByteBuffer> reply =
      co_await send_query(node, batch + "APPLY BATCH", load_timestamp_);
  log_info("load of version {} through node{}: {}", version, node,
           reply ? "done" : reply.error().message);
  co_return reply.has_value();
}

void AliasRefresh::start_requests(size_t node) {
  if (confirmed_switch_count_ == 0) return;
  SimulatedMachine& client = cluster_.get_client_machine();
  for (int count = 0; count < 2; ++count) {
    client.spawn_task([this, node] { return send_insertions(node); });
  }
  client.spawn_task([this, node] { return send_deletion(node); });
  client.spawn_task([this, node] { return send_late_write(node); });
  client.spawn_task([this, node]() -> Task<> {
    co_await send_read(node, random_.draw_bool(0.3)
                                 ? std::nullopt
                                 : std::optional<int>(random_.draw_below(kPartitionCount)));
  });
}

std::string AliasRefresh::start_insertion(int partition) {
  const int item = static_cast<int>(rows_.size());
  // Timestamps ascend with the items, and leave room for a late write.
  const int64_t previous_timestamp = rows_.empty() ? load_timestamp_ : rows_.back().timestamp;
  rows_.push_back({partition, std::max(get_wall_microseconds(), previous_timestamp + 2)});
  max_timestamp_ = std::max(max_timestamp_, rows_.back().timestamp);
  return fmt::format(
      "UPDATE {0} USING TIMESTAMP {1} AND TTL {2} AND {3} SET value = {5}, tags = tags + [1] "
      "WHERE key = {4} AND item = {5}",
      kAlias, rows_.back().timestamp, random_.draw_bool(0.5) ? kTtlSeconds : 0, kLongTimeout,
      partition, item);
}

Task<> AliasRefresh::send_insertions(size_t node) {
  const size_t first_item = rows_.size();
  const int partition = static_cast<int>(random_.draw_below(kPartitionCount));
  std::string text = start_insertion(partition);
  if (random_.draw_bool(0.6)) {
    text =
        fmt::format("BEGIN {} BATCH {}; {}; APPLY BATCH", random_.draw_bool(0.7) ? "" : "UNLOGGED",
                    text, start_insertion((partition + 1) % kPartitionCount));
  }
  const size_t end_item = rows_.size();
  const Result<ByteBuffer> reply = co_await send_write(node, text);
  log_debug("{} through node{}: {}", text, node, reply ? "acknowledged" : reply.error().message);
  for (size_t item = first_item; reply && item < end_item; ++item) {
    rows_[item].state = RowState::present;
    rows_[item].first_loaded_version = max_added_version_ + 1;
  }
}

size_t AliasRefresh::draw_item() {
  const size_t count = random_.draw_bool(0.5) ? rows_.size() : std::min<size_t>(rows_.size(), 16);
  return rows_.size() - 1 - random_.draw_below(count);
}

Task<> AliasRefresh::send_deletion(size_t node) {
  if (rows_.empty()) co_return;
  const size_t item = draw_item();
  if (rows_[item].state != RowState::present) co_return;
  rows_[item].state = RowState::deleting;
  const int64_t now = get_wall_microseconds();
  const int64_t timestamp = std::max(
      rows_[item].timestamp + 1,
      draw_element(random_, {int64_t{0}, now, now, now + to_microseconds(kMaxDeletionLead)}));
  max_timestamp_ = std::max(max_timestamp_, timestamp);
  rows_[item].deletion_timestamp = timestamp;
  const std::string text =
      fmt::format("DELETE FROM {} USING TIMESTAMP {} AND {} WHERE key = {} AND {}", kAlias,
                  timestamp, kLongTimeout, rows_[item].partition,
                  random_.draw_bool(0.5) ? fmt::format("item = {}", item)
                                         : fmt::format("item >= {0} AND item <= {0}", item));
  const Result<ByteBuffer> reply = co_await send_write(node, text);
  log_debug("{} through node{}: {}", text, node, reply ? "acknowledged" : reply.error().message);
  if (reply) rows_[item].state = RowState::deleted;
}

Task<> AliasRefresh::send_late_write(size_t node) {
  if (rows_.empty()) co_return;
  const int item = static_cast<int>(draw_item());
  const Row row = rows_[item];
  if (row.state == RowState::inserting) co_return;
  const auto format_late_insertion = [&](int value, int64_t timestamp) {
    return fmt::format(
        "INSERT INTO {} (key, item, value) VALUES ({}, {}, {}) USING TIMESTAMP {} AND {}", kAlias,
        row.partition, item, value, timestamp, kLongTimeout);
  };
  std::string text;
  if (random_.draw_bool(0.2)) {
    // It is below the load too, and merges with an insertion at the present time.
    text = fmt::format("DELETE FROM {} USING TIMESTAMP {} AND {} WHERE key = {}; {}", kAlias,
                       load_timestamp_ - 2, kLongTimeout, row.partition,
                       start_insertion(row.partition));
  } else if (row.state != RowState::present) {
    text = format_late_insertion(item, row.deletion_timestamp);
  } else if (random_.draw_bool(0.5)) {
    text = format_late_insertion(kLateValue, row.timestamp - 1);
  } else {
    text = fmt::format("DELETE FROM {} USING TIMESTAMP {} AND {} WHERE key = {} AND item {} {}",
                       kAlias, row.timestamp - 1, kLongTimeout, row.partition,
                       random_.draw_bool(0.5) ? "=" : ">=", item);
  }
  if (text.contains(';') || random_.draw_bool(0.3)) {
    text = fmt::format("BEGIN BATCH {}; {}; APPLY BATCH", text,
                       start_insertion((row.partition + 1) % kPartitionCount));
  }
  const Result<ByteBuffer> reply = co_await send_write(node, text);
  log_debug("{} through node{}: {}", text, node, reply ? "acknowledged" : reply.error().message);
}

Task<bool> AliasRefresh::send_read(size_t node, std::optional<int> partition) {
  const std::vector<Row> initial_rows = rows_;
  const size_t first_switch_index = confirmed_switch_count_ - 1;
  Result<ByteBuffer> reply = co_await (
      partition ? send_prepared_read(node, *partition)
                : send_query(node, format_select(kAlias) +
                                       (random_.draw_bool(0.5) ? " WHERE key IN (0, 1, 2)" : "")));
  if (!reply) co_return false;
  const RowValues values = decode_rows(std::move(*reply));
  std::set<int> versions;
  for (int index = 0; index < kPartitionCount; ++index) {
    if (partition.value_or(index) != index) continue;
    const auto entry = values.find({index, kVersionItem});
    versions.insert(entry == values.end() ? -1 : entry->second.value);
  }
  const auto allowed_versions = std::span(selected_versions_).subspan(first_switch_index);
  if (versions.size() != 1 || std::ranges::count(allowed_versions, *versions.begin()) == 0) {
    report_violation(node,
                     fmt::format("it has the versions {}, but must have one of {}",
                                 fmt::join(versions, ", "), fmt::join(allowed_versions, ", ")));
  }
  for (int item = 0; std::cmp_less(item, initial_rows.size()); ++item) {
    const Row& row = initial_rows[item];
    if (partition.value_or(row.partition) != row.partition) continue;
    const auto entry = values.find({row.partition, item});
    const bool is_absent = entry == values.end();
    const bool is_lost = row.state == RowState::present && rows_[item].state == RowState::present;
    if (is_absent ? is_lost : row.state == RowState::deleted || entry->second.value != item) {
      report_violation(node, fmt::format("item {} of version {} is {}", item, *versions.begin(),
                                         is_absent ? "lost" : "deleted or has another value"));
    }
    if (is_absent || !is_lost) continue;
    const int size = entry->second.list_size;
    if (size != 1 && (size != 2 || *versions.begin() >= row.first_loaded_version)) {
      report_violation(node, fmt::format("the list of item {} of version {} has {} elements", item,
                                         *versions.begin(), size));
    }
  }
  co_return true;
}

Task<Result<ByteBuffer>> AliasRefresh::send_prepared_read(size_t node, int partition) {
  const std::string key = encode_integer(partition);
  const auto send_execution = [&] {
    protocol::ExecuteRequest request{read_statement_id_, {.consistency = ConsistencyLevel::quorum}};
    request.parameters.values.push_back(Bytes(key));
    return send_frame(node, make_frame(request));
  };
  if (!read_statement_id_.empty()) {
    Result<ByteBuffer> reply = co_await send_execution();
    if (reply || reply.error().code != ErrorCode::unprepared) co_return reply;
  }
  const std::string text = format_select(kAlias) + " WHERE key = ?";
  CO_ASSIGN_OR_RETURN(const ByteBuffer prepared,
                      co_await send_frame(node, make_frame(protocol::PrepareRequest{text})));
  ByteReader reader(prepared);
  protocol::read_int(reader);  // The kind of the result.
  const std::string id(protocol::read_string(reader));
  if (!read_statement_id_.empty() && id != read_statement_id_) {
    report_violation(node, "the id of its prepared statement has changed");
  }
  read_statement_id_ = id;
  co_return co_await send_execution();
}

Task<Result<ByteBuffer>> AliasRefresh::send_write(size_t node, std::string text) const {
  using enum ConsistencyLevel;
  const ConsistencyLevel level = draw_element(random_, {quorum, local_quorum, one, local_one});
  return send_frame(node, make_frame(protocol::QueryRequest{text, {.consistency = level}}));
}

Task<Result<ByteBuffer>> AliasRefresh::send_query(size_t node, std::string text,
                                                  std::optional<int64_t> timestamp) const {
  return send_frame(
      node, make_frame(protocol::QueryRequest{
                text, {.consistency = ConsistencyLevel::quorum, .default_timestamp = timestamp}}));
}

Task<Result<ByteBuffer>> AliasRefresh::send_frame(size_t node, ByteBuffer frame) const {
  DirectReply reply = co_await send_direct_request(cluster_.get_machine(node).get_address(),
                                                   std::move(frame), kRequestTimeout);
  co_return std::move(reply.message);
}

void AliasRefresh::report_violation(size_t node, std::string_view description) {
  if (!verdict_) return;
  verdict_ = make_error(ErrorCode::internal, "wrong read of alias {} through node{}: {}", kAlias,
                        node, description);
}

Result<> AliasRefresh::check_all_rows() {
  // The alias keeps an old table until the greatest timestamp in it has passed.
  const auto get_time = [&] {
    return simulation_.run_task(cluster_.get_client_machine(), get_wall_microseconds);
  };
  if (const int64_t lead = max_timestamp_ - get_time(); lead > 0) simulation_.run_for(lead * 1us);
  // A seed must not pass because no step succeeds.
  for (; !steps_.empty(); steps_.pop_front()) {
    if (attempt_step(steps_.front(), cluster_.list_active_nodes().front())) continue;
    return make_error(ErrorCode::internal, "the step '{}' of a refresh failed",
                      steps_.front().statement);
  }
  if (confirmed_switch_count_ == 0) return {};
  for (const size_t node : cluster_.list_active_nodes()) {
    if (!simulation_.run_task(cluster_.get_client_machine(),
                              [&] { return send_read(node, std::nullopt); })) {
      return make_error(ErrorCode::internal, "a read through node{} failed", node);
    }
  }
  return verdict_;
}

}  // namespace widecore::simulation
