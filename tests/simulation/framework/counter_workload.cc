#include "simulation/framework/counter_workload.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <utility>

#include "base/logging.h"
#include "client/result_set.h"
#include "cluster/cluster_service.h"
#include "protocol/request.h"
#include "runtime/unix_time.h"
#include "server/admin/admin_client.h"
#include "simulation/framework/reply_checks.h"
#include "simulation/framework/statements.h"

namespace widecore::simulation {
namespace {

constexpr std::string_view kCounterTable = "counters";
constexpr std::string_view kDeletionTable = "counter_deletions";
constexpr int kMaxSnapshotCount = 4;
constexpr double kSnapshotProbability = 0.001;
constexpr size_t kDigitCount = 31;
constexpr int kActiveRowCount = 4;
constexpr int kRequestsPerBurst = 12;
constexpr int kRequestsPerStep = 4;
constexpr Duration kPollInterval = 5ms;
constexpr double kIdleRequestProbability = 0.01;

// The deltas descend, so that of two totals with one version, the one with the earlier delta wins.
uint64_t get_delta(size_t index) { return uint64_t{1} << 2 * (kDigitCount - 1 - index); }

uint64_t get_digit(uint64_t value, size_t index) { return value / get_delta(index) % 4; }

int draw_partition() { return draw_element(get_random(), {0, 0, 0, 1, 2}); }

}  // namespace

Task<bool> CounterWorkload::create_table() {
  for (const std::string_view table : {kCounterTable, kDeletionTable}) {
    const std::string text = fmt::format(
        "CREATE TABLE IF NOT EXISTS {}.{} (partition_key int, row_key int, total counter, PRIMARY "
        "KEY (partition_key, row_key)) WITH max_write_age_seconds = 0 AND gc_grace_seconds = {}",
        kKeyspace, table, settings_.gc_grace_seconds);
    if (!(co_await send_query(0, text, ConsistencyLevel::quorum)).message) co_return false;
  }
  co_return true;
}

size_t CounterWorkload::draw_node() const {
  const std::vector<size_t> nodes = cluster_.list_active_nodes();
  return nodes[get_random().draw_below(nodes.size())];
}

void CounterWorkload::start_monitoring() {
  cluster_.get_client_machine().spawn_task([this] { return monitor_nodes(); });
}

void CounterWorkload::start_requests(Duration window) {
  cluster_.get_client_machine().spawn_task([this, window]() -> Task<> {
    for (int count = 0; count < kRequestsPerBurst; ++count) {
      spawn(run_request(draw_node(), Duration(get_random().draw_below(window.count()))));
    }
    co_return;
  });
}

Task<> CounterWorkload::monitor_nodes() {
  std::map<size_t, std::pair<MetadataEpoch, bool>> states;
  while (is_monitoring_) {
    for (size_t node = 0; node < cluster_.get_node_count(); ++node) {
      if (!cluster_.is_serving(node)) {
        states.erase(node);
        continue;
      }
      const std::pair state(
          cluster_.get_first_core(node).cluster->get_metadata()->get_topology().epoch,
          cluster_.has_recovered(node));
      if (std::exchange(states[node], state) == state) continue;
      for (int count = 0; count < kRequestsPerStep; ++count) {
        spawn(run_request(node, draw_duration(get_random(), 100us, 500ms)));
      }
    }
    if (get_random().draw_bool(kIdleRequestProbability)) spawn(run_request(draw_node(), {}));
    if (get_random().draw_bool(kIdleRequestProbability)) {
      spawn(request_folds(draw_node(), draw_partition()));
    }
    if (snapshot_count_ < kMaxSnapshotCount && get_random().draw_bool(kSnapshotProbability)) {
      spawn(restore_snapshot(draw_node()));
    }
    co_await sleep_for(kPollInterval);
  }
}

CounterWorkload::Request& CounterWorkload::add_request() {
  using enum ConsistencyLevel;
  Random& random = get_random();
  Request& request = requests_.emplace_back(random.draw_bool(0.8 * settings_.quorum_fraction)
                                                ? draw_element(random, {quorum, local_quorum})
                                                : draw_element(random, {one, local_one, all}),
                                            get_simulation_time());
  if (random.draw_bool(0.2)) request.clock_lag = draw_duration(random, 1ms, 10min);
  return request;
}

Task<> CounterWorkload::restore_snapshot(size_t node) {
  const std::string name = fmt::format("counters{}", snapshot_count_++);
  const auto call_command = [&](std::string command,
                                server::AdminArguments arguments) -> Task<bool> {
    const Result<server::Json> result = co_await server::call_admin_command(
        {cluster_.get_machine(node).get_address(), server::Configuration().http_port}, command,
        std::move(arguments));
    log_debug("node{} got {} of {}: {}", node, command, name,
              result ? "succeeded" : result.error().message);
    co_return result.has_value();
  };
  const bool is_own_table = get_random().draw_bool(0.5);
  server::AdminArguments arguments{
      {"name", name},
      {"table", fmt::format("{}.{}", kKeyspace, is_own_table ? kCounterTable : kDeletionTable)}};
  if (!is_own_table) {
    co_await send_query(node,
                        fmt::format("DELETE FROM {}.{} WHERE partition_key IN (0, 1, 2)", kKeyspace,
                                    kDeletionTable),
                        ConsistencyLevel::all);
  }
  if (!co_await call_command("snapshot", arguments)) co_return;
  co_await sleep_for(draw_duration(get_random(), 10ms, 20s));
  if (!is_own_table) {
    arguments.insert({{"into", std::string(kCounterTable)}, {"allow_purged_deletions", "true"}});
  }
  if (is_monitoring_) co_await call_command("restore", arguments);
  co_await call_command("delete-snapshot", {{"name", name}});
}

std::string CounterWorkload::add_increment(Request& request, int partition) {
  auto& rows = partitions_[partition].increments;
  size_t row = 0;
  for (uint64_t skip_count = get_random().draw_below(kActiveRowCount);; ++row) {
    if (row == rows.size()) rows.emplace_back();
    if (rows[row].size() < kDigitCount && skip_count-- == 0) break;
  }
  const uint64_t delta = get_delta(rows[row].size());
  rows[row].push_back(&request);
  return fmt::format(
      "UPDATE {}.{} SET total = total {}{} WHERE partition_key = {} AND row_key = {}", kKeyspace,
      kCounterTable, get_random().draw_bool(0.5) ? "+ " : "- -", delta, partition, row);
}

std::string CounterWorkload::add_deletion(const Request& request, int partition) {
  const int row_count = static_cast<int>(partitions_[partition].increments.size());
  const int row = std::max<int>(0, row_count - 1 - get_random().draw_below(kActiveRowCount));
  Deletion deletion{row, row, &request};
  std::string condition = fmt::format(" AND row_key = {}", row);
  const uint64_t kind = get_random().draw_below(4);
  if (kind == 0) {
    deletion = {0, INT32_MAX, &request};
    condition.clear();
  } else if (kind == 1) {
    deletion.last_row = INT32_MAX;
    condition = fmt::format(" AND row_key >= {}", row);
  }
  partitions_[partition].deletions.push_back(deletion);
  return fmt::format("DELETE {}FROM {}.{} WHERE partition_key = {}{}", kind == 2 ? "total " : "",
                     kKeyspace, kCounterTable, partition, condition);
}

Task<> CounterWorkload::request_folds(size_t node, int partition) {
  const auto rows = std::views::iota(size_t{0}, partitions_[partition].increments.size());
  if (rows.empty()) co_return;
  co_await run_write(
      node, add_request(),
      fmt::format("UPDATE {}.{} SET total += 0 WHERE partition_key = {} AND row_key IN ({})",
                  kKeyspace, kCounterTable, partition, fmt::join(rows, ", ")));
}

Task<> CounterWorkload::run_request(size_t node, Duration delay) {
  co_await sleep_for(delay);
  Random& random = get_random();
  if (random.draw_bool(0.3)) {
    co_await run_read(node, draw_partition(),
                      draw_element(random, {ConsistencyLevel::one, ConsistencyLevel::one,
                                            ConsistencyLevel::quorum, ConsistencyLevel::quorum,
                                            ConsistencyLevel::quorum}));
    co_return;
  }
  Request& request = add_request();
  // Partition 2 has no deletions.
  const auto add_statement = [&](int partition) {
    const double weight = std::array{0.07, 0.4, 0.0}[partition];
    return random.draw_bool(settings_.delete_fraction * weight) ? add_deletion(request, partition)
                                                                : add_increment(request, partition);
  };
  const int partition = draw_partition();
  std::string text = add_statement(partition);
  if (random.draw_bool(0.4)) {
    for (int count = draw_element(random, {1, 1, 2}); count > 0; --count) {
      text += "; " + add_statement(random.draw_bool(0.7) ? partition : draw_partition());
    }
    text = fmt::format("BEGIN COUNTER BATCH {} APPLY BATCH", text);
  }
  co_await run_write(node, request, std::move(text));
  // A replica may have this write before it has caught up with earlier ones.
  if (random.draw_bool(0.5)) co_await run_read(draw_node(), partition, ConsistencyLevel::one);
}

Task<DirectReply> CounterWorkload::send_query(size_t node, std::string text,
                                              ConsistencyLevel consistency, Duration clock_lag) {
  protocol::QueryRequest query{text, {.consistency = consistency}};
  if (clock_lag != Duration() || get_random().draw_bool(0.5)) {
    query.parameters.default_timestamp = get_wall_microseconds() - to_microseconds(clock_lag);
  }
  ByteBuffer frame;
  protocol::append_request_frame(frame, 0, query);
  const Duration start_time = get_simulation_time();
  DirectReply reply = co_await send_direct_request(cluster_.get_machine(node).get_address(),
                                                   std::move(frame), 3 * settings_.request_timeout);
  log_debug("node{} got {} at {} at {:.6f}: {}", node, text,
            get_consistency_level_name(consistency), to_seconds(start_time),
            reply.message ? "acknowledged" : reply.message.error().message);
  co_return reply;
}

Task<bool> CounterWorkload::run_write(size_t node, Request& request, std::string text) {
  const DirectReply reply = co_await send_query(node, text, request.consistency, request.clock_lag);
  if (reply.message) {
    request.acknowledgement_time = reply.end_time;
    co_return true;
  }
  const Error& error = reply.message.error();
  // A delayed request can be below the timestamp floor, and any can be ahead of a stepped clock.
  if (!error.message.contains("timestamp floor") &&
      !(settings_.has_fault(FaultKind::clock_step) && error.message.contains("in the future"))) {
    record_verdict(check_error_code(error));
  }
  request.is_rejected = is_rejection(error.code);
  if (request.is_rejected && request.is_visible) {
    record_verdict(make_error(ErrorCode::internal, "{} is visible, but was rejected: {}", text,
                              error.message));
  }
  if (!reply.write_type.empty() && reply.write_type != "COUNTER" && !text.starts_with("DELETE")) {
    record_verdict(
        make_error(ErrorCode::internal, "{} has the write type {}", text, reply.write_type));
  }
  co_return false;
}

Task<bool> CounterWorkload::run_read(size_t node, int partition, ConsistencyLevel consistency) {
  Request read{consistency, get_simulation_time()};
  DirectReply reply =
      co_await send_query(node,
                          fmt::format("SELECT row_key, total FROM {}.{} WHERE partition_key = {}",
                                      kKeyspace, kCounterTable, partition),
                          consistency);
  if (!reply.message) {
    record_verdict(check_error_code(reply.message.error()));
    co_return false;
  }
  const client::ResultSet rows = client::ResultSet::decode(std::move(*reply.message)).value();
  std::vector<uint64_t> values(partitions_[partition].increments.size());
  for (size_t index = 0; index < rows.get_row_count(); ++index) {
    values.at(client::decode_integer<int32_t>(rows.get_row(index)[0]).value()) =
        client::decode_integer<int64_t>(rows.get_row(index)[1]).value();
  }
  for (size_t row = 0; row < values.size(); ++row) {
    record_verdict(check_counter(partition, static_cast<int>(row), values[row], read));
  }
  record_verdict(check_atomicity(partition, values, read));
  co_return true;
}

Result<> CounterWorkload::check_counter(int partition, int row, uint64_t value,
                                        const Request& read) {
  const std::vector<Request*>& increments = partitions_[partition].increments[row];
  const auto report_violation = [&](size_t digit, std::string_view violation) {
    return make_error(ErrorCode::internal,
                      "a read at {} at {:.6f} returns {:#x} for counter {} of partition {}: the "
                      "increment by {} {}",
                      get_consistency_level_name(read.consistency), to_seconds(read.start_time),
                      value, row, partition, get_delta(digit), violation);
  };
  const bool has_unsent_digit =
      increments.empty() ? value != 0 : value % get_delta(increments.size() - 1) != 0;
  if (has_unsent_digit || value / get_delta(0) > 3) {
    return report_violation(0, "is beside a digit that was never sent");
  }
  for (size_t digit = 0; digit < increments.size(); ++digit) {
    Request& increment = *increments[digit];
    const uint64_t count = get_digit(value, digit);
    increment.is_visible |= count != 0;
    if (count > 1) return report_violation(digit, "counts more than once");
    if (count == 1 && increment.is_rejected) return report_violation(digit, "was rejected");
    if (!read.is_at_quorum()) continue;
    if (count == 1) increment.first_read_times.try_emplace({partition, row}, get_simulation_time());
    bool may_be_deleted = false;
    for (const Deletion& deletion : partitions_[partition].deletions) {
      if (!deletion.may_affect_row(row)) continue;
      may_be_deleted |= !deletion.request->precedes(increment.start_time);
      if (count == 1 && deletion.request->precedes(read.start_time) &&
          is_covered_by(increment, *deletion.request)) {
        return report_violation(digit, "was deleted");
      }
    }
    if (count == 0 && !may_be_deleted && must_include(read, increment, partition, row)) {
      return report_violation(digit, "is lost");
    }
  }
  return {};
}

bool CounterWorkload::must_include(const Request& read, const Request& increment, int partition,
                                   int row) const {
  const auto first_read = increment.first_read_times.find({partition, row});
  if (first_read != increment.first_read_times.end() && first_read->second < read.start_time) {
    return true;
  }
  const bool keeps_all_disks = !settings_.has_disk_loss_faults() &&
                               !settings_.has_topology_changes() && !settings_.has_address_faults();
  return increment.precedes(read.start_time) &&
         (increment.is_at_quorum() ||
          (read.consistency == ConsistencyLevel::all && keeps_all_disks));
}

// A deletion may not find an increment below a quorum. Timestamps then decide, so it covers that
// only if the clocks cannot have reversed the order.
bool CounterWorkload::is_covered_by(const Request& increment, const Request& deletion) const {
  if (increment.is_at_quorum() && increment.precedes(deletion.start_time)) return true;
  return !settings_.has_fault(FaultKind::clock_step) &&
         increment.acknowledgement_time <
             deletion.start_time - deletion.clock_lag - 2 * settings_.max_clock_skew;
}

Result<> CounterWorkload::check_atomicity(int partition, std::span<const uint64_t> values,
                                          const Request& read) const {
  const auto& [increments, deletions] = partitions_[partition];
  std::map<const Request*, std::set<int>> visible_rows;
  for (size_t row = 0; row < values.size(); ++row) {
    for (size_t digit = 0; digit < increments[row].size(); ++digit) {
      if (get_digit(values[row], digit) != 0) visible_rows[increments[row][digit]].insert(row);
    }
  }
  for (int row = 0; std::cmp_less(row, values.size()); ++row) {
    for (size_t digit = 0; digit < increments[row].size(); ++digit) {
      const Request& increment = *increments[row][digit];
      const bool is_visible = get_digit(values[row], digit) != 0;
      const auto report_violation = [&](const Request& batch, std::string_view missing_change) {
        return make_error(ErrorCode::internal,
                          "a read at {} at {:.6f} shows the batch of {:.6f} in counter {} of "
                          "partition {}, but not {} by {} of counter {}",
                          get_consistency_level_name(read.consistency), to_seconds(read.start_time),
                          to_seconds(batch.start_time), *visible_rows.at(&batch).begin(), partition,
                          missing_change, get_delta(digit), row);
      };
      bool may_be_deleted = false;
      for (const Deletion& deletion : deletions) {
        if (!deletion.may_affect_row(row)) continue;
        const Request& request = *deletion.request;
        // A deletion that removes this part removes all others in its rows.
        may_be_deleted |=
            !request.precedes(increment.start_time) && visible_rows.contains(&increment) &&
            std::ranges::none_of(visible_rows.at(&increment),
                                 [&](int other_row) { return deletion.may_affect_row(other_row); });
        if (is_visible && visible_rows.contains(&request) && is_covered_by(increment, request)) {
          return report_violation(request, "its deletion of the increment");
        }
      }
      if (!is_visible && !may_be_deleted && visible_rows.contains(&increment)) {
        return report_violation(increment, "its increment");
      }
    }
  }
  return {};
}

Task<bool> CounterWorkload::access_all_counters() {
  for (const size_t node : cluster_.list_active_nodes()) {
    for (int partition = 0; partition < kPartitionCount; ++partition) {
      co_await request_folds(node, partition);
    }
  }
  bool has_succeeded = true;
  for (const size_t node : cluster_.list_active_nodes()) {
    Request& request = add_request();
    has_succeeded &= co_await run_write(node, request, add_increment(request, draw_partition()));
  }
  for (int partition = 0; partition < kPartitionCount; ++partition) {
    has_succeeded &= co_await run_read(draw_node(), partition, ConsistencyLevel::all);
  }
  co_return has_succeeded;
}

void CounterWorkload::record_verdict(const Result<>& verdict) {
  if (verdict_) verdict_ = verdict;
}

}  // namespace widecore::simulation
