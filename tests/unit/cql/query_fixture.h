#pragma once

#include <gtest/gtest.h>

#include <optional>
#include <string>
#include <vector>

#include "cluster/cluster_service.h"
#include "cql/query_processor.h"
#include "protocol/result_message.h"
#include "server/node.h"
#include "support/coroutine_test.h"

namespace widecore::cql {

using protocol::QueryParameters;
using protocol::Value;

template <std::integral T>
std::string encode_integer(T value) {
  ByteBuffer output;
  append_big_endian(output, value);
  return std::string(output.view());
}

struct Page {
  // Each row is the JSON forms of its values, separated by spaces, with ' in place of ".
  std::vector<std::string> rows;
  std::string paging_state;
};

Page decode_page(Bytes body);

// Runs statements on a simulated node with two cores. The session uses the keyspace `test`.
class QueryTest : public testing::Test {
 protected:
  static constexpr uint32_t kCoreCount = 2;

  void SetUp() override;
  // Replaces the node's processors for the requests of this fixture.
  void restart_processors(const QueryOptions& options = {});

  // Returns the RESULT body. Consecutive requests go to different cores.
  template <typename Request>
  Result<std::string> send_request(const Request& request) {
    core_ = (core_ + 1) % kCoreCount;
    RETURN_IF_ERROR(simulation_.run_task(
        machine_, [&] { return run_on_core(core_, [&] { return execute_request(request); }); }));
    return std::string(response_.body.view());
  }
  Result<std::string> send_query(std::string_view text, QueryParameters parameters = {}) {
    return send_request(protocol::QueryRequest{text, std::move(parameters)});
  }

  // The following fail the test if a request fails.
  void execute_statements(std::initializer_list<std::string_view> statements);
  protocol::PreparedResult prepare_statement(std::string_view text);
  Page fetch_page(std::string_view text, QueryParameters parameters);
  // Returns the rows of all pages, separated by "; ".
  std::string fetch_all_pages(std::string_view text, int32_t page_size,
                              const protocol::ValueList& values = {});
  // Returns the unpaged rows, and checks that several page sizes give the same, also if the
  // statement is prepared.
  std::string select_rows(std::string_view text, const protocol::ValueList& values = {});
  // Checks that each statement fails with invalid_argument.
  void expect_invalid(std::initializer_list<std::string_view> statements);

  // Like execute_statements(), but renames a field as 0.3.0 does, also if a table uses its type.
  void execute_as_previous_release(std::initializer_list<std::string_view> statements);
  // Copies the cells of a partition without CQL's checks. The tables must have equal column ids.
  void copy_partition(std::string_view source_table, Bytes source_key,
                      std::string_view target_table, Bytes target_key);
  std::shared_ptr<const cluster::ClusterMetadata> get_metadata();
  // The sum over all cores.
  double read_metric(std::string_view name);
  server::Node& get_node() { return *node_; }
  QueryProcessor& get_processor(CoreId core) { return *processors_[core]; }

  Simulation simulation_{1};
  SimulatedMachine& machine_ = simulation_.add_machine({.core_count = kCoreCount});
  Session session_;
  Response response_;
  // The EXECUTE requests that ended without a coroutine.
  int direct_completion_count_ = 0;

 private:
  template <typename Request>
  Task<Result<>> execute_request(const Request& request) {
    return processors_[core_]->execute_request(session_, request, response_);
  }
  // Starts `request` as a connection does.
  Task<Result<>> execute_request(const protocol::ExecuteRequest& request);

  // Services live as long as their process, so the fixture does not destroy them.
  server::Node* node_ = nullptr;
  std::vector<QueryProcessor*> processors_;
  CoreId core_ = 0;
};

}  // namespace widecore::cql
