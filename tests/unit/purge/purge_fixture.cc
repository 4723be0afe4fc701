#include "purge_fixture.h"

#include "client/result_set.h"
#include "convergence/repair/repair_service.h"
#include "cql/query_processor.h"
#include "storage/store.h"

namespace widecore::replication {

using server::CoreServices;

void PurgeFixture::SetUp() {
  start_nodes();
  write_to_all(
      "CREATE KEYSPACE ks WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}");
  write_to_all(
      "CREATE TABLE t (k text, c int, v text, PRIMARY KEY (k, c)) WITH gc_grace_seconds = 0 "
      "AND max_write_age_seconds = 0 "
      // The tests measure the files, and search them for values.
      "AND compression = {'enabled': false}");
}

Result<std::vector<std::string>> PurgeFixture::execute_query(size_t node, std::string_view text,
                                                             ConsistencyLevel consistency) {
  cql::Session session{.keyspace = "ks"};
  cql::Response response;
  const protocol::QueryRequest request{text, {.consistency = consistency}};
  const auto send_request = [&](CoreServices& services) {
    response = {};
    return services.query_processor->execute_request(session, request, response);
  };
  RETURN_IF_ERROR(run_on_node(node, send_request));
  ASSIGN_OR_RETURN(const client::ResultSet rows,
                   client::ResultSet::decode(std::move(response.body)));
  std::vector<std::string> values(rows.get_row_count());
  for (size_t index = 0; index < values.size(); ++index)
    values[index] = rows.get_row(index)[0].get_bytes();
  return values;
}

std::vector<std::string> PurgeFixture::select_values(std::string_view key, size_t node,
                                                     ConsistencyLevel consistency) {
  const auto values =
      execute_query(node, fmt::format("SELECT v FROM t WHERE k = '{}'", key), consistency);
  return values ? *values : std::vector{"error: " + values.error().message};
}

void PurgeFixture::advance_clocks(Duration step) {
  clock_offset += step;
  for (size_t node = 0; node < kNodeCount; ++node) set_clock_error(node, 0s);
  for (size_t node = 0; node < kNodeCount; ++node) {
    if (cluster.is_serving(node)) trust_clock(node);
  }
}

void PurgeFixture::trust_clock(size_t node) {
  run_on_node(node,
              [](CoreServices& services) { return services.purge->get_clock().reset_offsets(); });
}

void PurgeFixture::set_clock_error(size_t node, Duration error) {
  cluster.get_machine(node).set_clock_skew(clock_offset + error);
}

void PurgeFixture::start_nodes() {
  cluster.start_all_nodes();
  for (size_t node = 0; node < kNodeCount; ++node) {
    ASSERT_TRUE(simulation.run_until([&] { return cluster.is_serving(node); }, 5min));
  }
  simulation.run_for(10s);
}

Task<Result<>> PurgeFixture::lead_round(size_t node, Bytes key) {
  server::Node& leader = cluster.get_node(node);
  const Token token = compute_token(key);
  convergence::PurgeService& purge = *leader.get_services().purge;
  CO_ASSIGN_OR_RETURN(convergence::PurgeRound round, co_await purge.begin_round(token, token));
  for (auto& outcome : co_await run_on_all_cores([&] {
         return leader.get_services().repair->synchronize_replicas(convergence::RepairMode::repair,
                                                                   {.span = {token, token}});
       })) {
    CO_RETURN_IF_ERROR(outcome);
  }
  co_return co_await purge.complete_round(std::move(round));
}

Result<> PurgeFixture::run_round(Bytes key, size_t node) {
  return run_on_node(node, [&](CoreServices&) { return lead_round(node, key); });
}

void PurgeFixture::advance_horizon(Bytes key) {
  advance_clocks(2 * kMargin + 1s);
  ASSERT_OK(run_round(key));
  if (!raise_floors()) return;
  skip_floor_delay();
  ASSERT_OK(run_round(key));
}

bool PurgeFixture::raise_floors() {
  for (size_t node = 0; node < kNodeCount; ++node) {
    if (cluster.is_serving(node)) flush_node(node);
  }
  return run_on_node(0, [](CoreServices& services) -> Task<bool> {
    EXPECT_OK(co_await services.purge->get_floor_service().raise_floors());
    co_return services.cluster->get_metadata()->get_schema().timestamp_floors->get_version() != 0;
  });
}

void PurgeFixture::skip_floor_delay() {
  constexpr Duration kDelay = 3 * kMargin + 3s;
  simulation.run_for(100ms);
  advance_clocks(kDelay);
  for (size_t node = 0; node < kNodeCount; ++node) {
    run_on_node(node, [&](CoreServices& services) {
      services.purge->get_floor_service().skip_time(kDelay);
    });
  }
}

void PurgeFixture::flush_node(size_t node) {
  for (const Result<>& outcome : run_on_node(node, [&](CoreServices&) {
         return run_on_all_cores(
             [&] { return cluster.get_node(node).get_services().store->flush_memtables(); });
       })) {
    ASSERT_OK(outcome);
  }
}

void PurgeFixture::compact_node(size_t node) {
  for (const Result<>& outcome : run_on_node(node, [&](CoreServices&) {
         return run_on_all_cores(
             [&] { return cluster.get_node(node).get_services().store->compact_sstables(); });
       })) {
    ASSERT_OK(outcome);
  }
}

void PurgeFixture::compact_all_nodes() {
  for (size_t node = 0; node < kNodeCount; ++node) compact_node(node);
}

PartitionKey PurgeFixture::make_key(Bytes key) {
  const TableId table_id = run_on_node(0, [](CoreServices& services) {
    return services.cluster->get_metadata()->get_schema().find_table("ks", "t")->table_id;
  });
  return {table_id, compute_token(key), key};
}

std::string PurgeFixture::read_stored_partition(size_t node, Bytes key) {
  const ReadCommand command{.key = make_key(key)};
  ReadResult result;
  EXPECT_OK(run_on_owner(node, key, [&](CoreServices& services) {
    return services.store->read_partition(command, result);
  }));
  return std::string(result.partition.view());
}

void PurgeFixture::store_partition(size_t node, Bytes key, Bytes partition) {
  const Mutation mutation{make_key(key), partition};
  ASSERT_OK(run_on_owner(
      node, key, [&](CoreServices& services) { return services.store->apply_mutation(mutation); }));
}

bool PurgeFixture::is_purged(size_t node, Bytes key) {
  return read_stored_partition(node, key) == read_stored_partition(node, "never written");
}

convergence::RangePurgeState PurgeFixture::get_range_state(size_t node, Bytes key) {
  return run_on_owner(node, key, [&](CoreServices& services) {
    return services.purge_gate->get_state().get_range_state(compute_token(key));
  });
}

}  // namespace widecore::replication
