#include "simulation/backup/backup_fixture.h"

#include "client/result_set.h"
#include "cluster/cluster_service.h"
#include "protocol/request.h"
#include "server/admin/admin_client.h"
#include "simulation/framework/direct_request.h"

namespace widecore::server {

BackupFixture::BackupFixture(size_t node_count, int replication_factor,
                             uint32_t storage_memory_percent, uint32_t core_count)
    : settings_{.core_counts = std::vector<uint32_t>(node_count, core_count),
                .replication_factor = replication_factor,
                .storage_memory_percent = storage_memory_percent,
                .max_disk_latency = 100us,
                .request_timeout = 2s,
                .has_fast_purging = true} {}

void BackupFixture::SetUp() {
  cluster_.start_all_nodes();
  for (const size_t index : cluster_.list_active_nodes()) start_node(index);
  simulation_.run_for(5s);
  ASSERT_OK(
      send_query(fmt::format("CREATE KEYSPACE ks WITH replication = {{'class': 'SimpleStrategy', "
                             "'replication_factor': {}}}",
                             settings_.replication_factor)));
}

Result<ByteBuffer> BackupFixture::send_query(std::string_view text, ConsistencyLevel consistency) {
  ByteBuffer frame;
  protocol::append_request_frame(frame, 0,
                                 protocol::QueryRequest{text, {.consistency = consistency}});
  const auto send_frame = [&] {
    return simulation::send_direct_request(cluster_.get_machine(0).get_address(), std::move(frame),
                                           30s);
  };
  return simulation_.run_task(cluster_.get_client_machine(), send_frame).message;
}

void BackupFixture::execute_queries(std::initializer_list<std::string_view> texts) {
  for (const std::string_view text : texts) ASSERT_OK(send_query(text)) << text.substr(0, 200);
}

std::vector<std::string> BackupFixture::select_rows(std::string_view text) {
  Result<ByteBuffer> reply = send_query(text);
  const auto result =
      reply ? client::ResultSet::decode(std::move(*reply)) : std::unexpected(reply.error());
  EXPECT_OK(result) << text;
  std::vector<std::string> rows;
  for (size_t index = 0; result && index < result->get_row_count(); ++index) {
    rows.emplace_back(result->get_row(index)[0].get_bytes());
  }
  return rows;
}

void BackupFixture::create_table(int row_count, size_t value_size) {
  execute_queries(
      {"CREATE TABLE ks.t (k int PRIMARY KEY, v text) WITH gc_grace_seconds = 0 AND "
       "max_write_age_seconds = 0 AND compression = "
       "{}"});
  for (int key = 0; key < row_count; ++key) {
    ASSERT_OK(send_query(
        fmt::format("INSERT INTO ks.t (k, v) VALUES ({}, '{:{}}')", key, "value", value_size)));
  }
}

Task<Result<Json>> BackupFixture::call_command(size_t index, std::string name,
                                               AdminArguments arguments) {
  return call_admin_command({cluster_.get_machine(index).get_address(), Configuration().http_port},
                            std::move(name), std::move(arguments));
}

Result<Json> BackupFixture::run_command(size_t index, std::string name, AdminArguments arguments) {
  return simulation_.run_task(cluster_.get_client_machine(),
                              [&] { return call_command(index, name, arguments); });
}

std::string BackupFixture::get_command_error(size_t index, std::string name,
                                             AdminArguments arguments) {
  const Result<Json> result = run_command(index, std::move(name), std::move(arguments));
  return result ? "" : result.error().message;
}

void BackupFixture::run_on_all_nodes(std::string name, AdminArguments arguments) {
  for (const size_t index : cluster_.list_active_nodes()) {
    ASSERT_OK(run_command(index, name, arguments)) << name << " on node " << index;
  }
}

void BackupFixture::start_node(size_t index) {
  cluster_.start_node(index);
  ASSERT_TRUE(simulation_.run_until([&] { return cluster_.has_recovered(index); }, 2min));
}

const cluster::ClusterMetadata& BackupFixture::get_metadata(size_t index) const {
  return *cluster_.get_first_core(index).cluster->get_metadata();
}

}  // namespace widecore::server
