#include "simulation/framework/workload.h"

#include <algorithm>

#include "base/logging.h"
#include "runtime/unix_time.h"
#include "simulation/framework/cold_key_workload.h"
#include "simulation/framework/reply_checks.h"

namespace widecore::simulation {
namespace {

// Timestamps are in the past by up to this much, so their order differs from the order of arrival.
constexpr int64_t kMaxTimestampLagUs = 3000;
constexpr int64_t kMaxLateWriteAgeUs = to_microseconds(40s);
constexpr size_t kMaxPageCount = 1000;

}  // namespace

Task<Result<>> Workload::set_up(std::vector<std::string> hosts) {
  for (const bool is_tuned : {true, false}) {
    // The second session routes like a stock driver. The first one hedges, which duplicates writes.
    client::SessionOptions options{
        .hosts = hosts, .prefers_one_replica = is_tuned, .max_silence = 3s};
    if (!is_tuned) options.min_hedge_delay.reset();
    CO_ASSIGN_OR_RETURN(auto session, co_await client::Session::connect(std::move(options)));
    clients_.push_back({std::move(session)});
    for (const std::string& text : list_schema_statements(settings_)) {
      CO_RETURN_IF_ERROR(co_await clients_.back().session->execute_query(text));
    }
  }
  CO_RETURN_IF_ERROR(co_await clients_.back().session->execute_query(
      ColdKeyWorkload::get_schema_statement(settings_)));
  co_return {};
}

void Workload::start_burst(const Burst& burst) {
  Random& random = get_random();
  const auto draw_partition = [&] {
    return burst.partition.value_or(random.draw_below(settings_.partition_count));
  };
  const int hot_partition = draw_partition();
  for (int count = burst.request_count.value_or(random.draw_between(4, settings_.max_burst_size));
       count > 0; --count) {
    pending_.spawn(run_operation(burst, random.draw_bool(0.7) ? hot_partition : draw_partition()));
  }
}

Task<> Workload::run_operation(Burst burst, int partition) {
  Random& random = get_random();
  co_await sleep_for(Duration(random.draw_below(burst.window.count())));
  const auto draw_client = [&]() -> Client& {
    return clients_[random.draw_below(clients_.size())];
  };
  if (random.draw_bool(burst.write_fraction)) {
    const bool is_late = settings_.has_late_writes && get_random().draw_bool(0.3);
    co_await run_write(draw_client(), partition, draw_consistency(),
                       is_late ? kMaxLateWriteAgeUs : kMaxTimestampLagUs, burst.has_wide_batches);
    // A read that starts at the acknowledgement is the most likely one to miss the write.
    if (burst.write_fraction == 1 || random.draw_bool(0.7)) co_return;
  }
  Client& client = draw_client();
  ReadStatement read = burst.is_read_repeated && random.draw_bool(0.7)
                           ? make_partition_read(settings_, partition)
                           : draw_read_statement(random, settings_, partition);
  co_await run_read(client, std::move(read), draw_consistency());
}

Task<bool> Workload::access_all_partitions(ConsistencyLevel consistency) {
  for (int partition = 0; partition < settings_.partition_count; ++partition) {
    for (Client& client : clients_) {
      if (!co_await run_write(client, partition, consistency, kMaxTimestampLagUs)) co_return false;
      if (!co_await run_read(client, make_partition_read(settings_, partition), consistency)) {
        co_return false;
      }
    }
  }
  co_return true;
}

Task<bool> Workload::change_schema() {
  pending_.add_pending();
  const auto existing =
      std::ranges::find_if(expected_tables_, [](const auto& entry) { return entry.second; });
  const bool is_creation = existing == expected_tables_.end() || get_random().draw_bool(0.6);
  const std::string name =
      is_creation ? fmt::format("extra{}", created_table_count_++) : existing->first;
  expected_tables_.erase(name);
  Statement statement;
  statement.text = statement.description =
      is_creation ? fmt::format("CREATE TABLE {}.{} (id int PRIMARY KEY)", kKeyspace, name)
                  : fmt::format("DROP TABLE {}.{}", kKeyspace, name);
  const auto result = co_await clients_.back().session->execute_query(statement.text);
  // The protocol has no timeout error for schema changes, so only the message identifies one.
  const bool is_committed =
      result || (!is_creation && result.error().message.contains("schema change is committed"));
  if (!is_committed && !result.error().message.contains("may or may not have been applied")) {
    record_failure(statement, result.error());
  }
  if (is_committed || result.error().code == ErrorCode::unavailable) {
    expected_tables_[name] = is_committed == is_creation;
  }
  pending_.mark_done();
  co_return result.has_value();
}

Task<bool> Workload::run_write(Client& client, int partition, ConsistencyLevel consistency,
                               int64_t max_lag_us, bool is_wide_batch) {
  const auto draw_statement = is_wide_batch ? draw_wide_batch : draw_write_statement;
  auto [statement, write] =
      draw_statement(get_random(), settings_, partition, history_.get_write_count());
  client::RequestOptions options = make_request_options(consistency);
  options.timestamp = write.timestamp = draw_timestamp(max_lag_us);
  // A repeated write with a TTL would expire later than the acknowledgement implies.
  options.is_idempotent = write.ttl == 0s && get_random().draw_bool(0.5);
  write.replica_count = count_replicas(consistency);
  const MonotonicTime start_time = write.start_time = get_monotonic_time();
  log_debug("write {} starts: {}; timestamp {}; {} replicas", history_.get_write_count(),
            statement.description, write.timestamp, write.replica_count);
  const WriteId id = history_.start_write(std::move(write));

  const Result<client::ResultSet> result = co_await execute_statement(client, statement, options);
  log_debug("write {} ends: {}", id, result ? "acknowledged" : result.error().message);
  if (!result) {
    if (is_timestamp_refusal_allowed(result.error(), start_time)) {
      ++statistics_.failed_request_count;
    } else {
      record_failure(statement, result.error());
    }
    if (is_rejection(result.error().code)) record_verdict(statement, history_.reject_write(id));
    co_return false;
  }
  history_.acknowledge_write(id, get_monotonic_time());
  ++statistics_.acknowledged_write_count;
  if (on_write_acknowledged) on_write_acknowledged(start_time);
  co_return true;
}

Task<bool> Workload::run_read(Client& client, ReadStatement read, ConsistencyLevel consistency) {
  const MonotonicTime start_time = get_monotonic_time();
  client::RequestOptions options = make_request_options(consistency);
  options.page_size = read.page_size;
  read.statement.description += fmt::format("; page size {}", options.page_size);
  RowsByPartition partitions;
  std::string paging_state;
  size_t page_count = 0;
  do {
    options.paging_state = paging_state;
    const auto page = co_await execute_statement(client, read.statement, options);
    if (!page) {
      record_failure(read.statement, page.error());
      co_return false;
    }
    record_verdict(read.statement, append_page(*page, partitions));
    paging_state = page->get_paging_state();
    if (++page_count == kMaxPageCount) {
      record_verdict(read.statement, make_error(ErrorCode::internal, "paging does not end"));
    }
  } while (!paging_state.empty() && verdict_);
  const Read record{.replica_count = count_replicas(consistency),
                    .start_time = start_time,
                    .end_time = get_monotonic_time(),
                    .is_atomic = page_count == 1};
  log_debug("read of {} replicas ends after {} us: {}", record.replica_count,
            to_microseconds(record.end_time - start_time), read.statement.description);
  record_verdict(read.statement, check_rows(read, record, partitions));
  ++statistics_.checked_read_count;
  co_return true;
}

Task<Result<client::ResultSet>> Workload::execute_statement(Client& client,
                                                            const Statement& statement,
                                                            const client::RequestOptions& options) {
  protocol::ValueList values;
  for (const std::string& value : statement.values) values.push_back(Bytes(value));
  // An unprepared statement goes to any node and core.
  if (get_random().draw_bool(0.25)) {
    co_return co_await client.session->execute_query(statement.text, values, options);
  }
  if (!client.statements.contains(statement.text)) {
    CO_ASSIGN_OR_RETURN(client::PreparedStatement prepared,
                        co_await client.session->prepare_statement(statement.text, options));
    client.statements.try_emplace(statement.text, std::move(prepared));
  }
  co_return co_await client.session->execute_prepared(client.statements.at(statement.text), values,
                                                      options);
}

Result<> Workload::append_page(const client::ResultSet& page, RowsByPartition& partitions) const {
  RETURN_IF_ERROR(check_page_size(page));
  const auto decode_cell = [&](client::Value value) -> Result<std::optional<WriteId>> {
    if (value.is_null()) return std::nullopt;
    return decode_value(settings_, value.get_bytes());
  };
  for (size_t index = 0; index < page.get_row_count(); ++index) {
    const std::span<const client::Value> columns = page.get_row(index);
    const int partition = client::decode_integer<int32_t>(columns[0]).value_or(-1);
    if (partitions.empty() || partitions.back().first != partition)
      partitions.push_back({partition, {}});
    ResultRow& row = partitions.back().second.emplace_back();
    if (const auto group = client::decode_integer<int32_t>(columns[1])) {
      row.key = RowKey{*group, client::decode_integer<int32_t>(columns[2]).value_or(-1)};
    }
    ASSIGN_OR_RETURN(row.static_value, decode_cell(columns[3]));
    for (int column = 0; column < kValueColumnCount; ++column) {
      ASSIGN_OR_RETURN(row.values[column], decode_cell(columns[4 + column]));
    }
  }
  return {};
}

Result<> Workload::check_rows(const ReadStatement& statement, Read read,
                              const RowsByPartition& partitions) {
  size_t matched_count = 0;
  for (read.partition = 0; read.partition < settings_.partition_count; ++read.partition) {
    if (statement.partition && statement.partition != read.partition) continue;
    const std::vector<int>& listed = statement.listed_partitions;
    if (!listed.empty() && std::ranges::count(listed, read.partition) == 0) continue;
    const auto found =
        std::ranges::find(partitions, read.partition, &RowsByPartition::value_type::first);
    matched_count += found != partitions.end();
    ASSIGN_OR_RETURN(
        read.observations,
        derive_observations(statement.selection,
                            found != partitions.end() ? found->second : std::vector<ResultRow>()));
    RETURN_IF_ERROR(history_.record_read(read));
  }
  if (matched_count == partitions.size()) return {};
  return make_error(ErrorCode::internal, "a partition was returned twice, or was not selected");
}

void Workload::check_replica(size_t node, int partition, MonotonicTime start_time,
                             std::vector<Observation> cells) {
  // With no replica counted, no earlier write must be present.
  record_verdict({.description = fmt::format("a read of the store of node{}", node)},
                 history_.record_read({.partition = partition,
                                       .start_time = start_time,
                                       .end_time = get_monotonic_time(),
                                       .observations = std::move(cells),
                                       .is_atomic = true}));
}

void Workload::record_failure(const Statement& statement, const Error& error) {
  ++statistics_.failed_request_count;
  record_verdict(statement, check_error_code(error));
}

bool Workload::is_timestamp_refusal_allowed(const Error& error, MonotonicTime start_time) const {
  if (error.code != ErrorCode::invalid_argument) return false;
  // With a grace period, no deletion becomes purgeable within a seed, so no floor may rise.
  if (error.message.contains("timestamp floor")) {
    return settings_.has_fast_purging && settings_.gc_grace_seconds == 0;
  }
  return error.message.contains("seconds in the future") &&
         history_.has_clock_error(start_time, get_monotonic_time());
}

void Workload::record_verdict(const Statement& statement, const Result<>& verdict) {
  if (verdict || !verdict_) return;
  verdict_ = make_error(ErrorCode::internal, "{} (statement: {})", verdict.error().message,
                        statement.description);
}

client::RequestOptions Workload::make_request_options(ConsistencyLevel consistency) const {
  return {.consistency = consistency, .timeout = settings_.request_timeout + 200ms};
}

ConsistencyLevel Workload::draw_consistency() const {
  using enum ConsistencyLevel;
  if (get_random().draw_bool(settings_.quorum_fraction)) {
    return draw_element(get_random(), {quorum, quorum, local_quorum});
  }
  return draw_element(get_random(), {one, one, local_one, two, three, all});
}

int Workload::count_replicas(ConsistencyLevel consistency) const {
  using enum ConsistencyLevel;
  if (consistency == one || consistency == local_one) return 1;
  if (consistency == two) return 2;
  if (consistency == three) return 3;
  return consistency == all ? settings_.replication_factor : settings_.replication_factor / 2 + 1;
}

int64_t Workload::draw_timestamp(int64_t max_lag_us) {
  int64_t timestamp = get_wall_microseconds() - get_random().draw_below(max_lag_us);
  while (!used_timestamps_.insert(timestamp).second) ++timestamp;
  return timestamp;
}

}  // namespace widecore::simulation
