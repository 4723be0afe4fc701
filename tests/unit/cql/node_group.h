#pragma once

#include "unit/cql/query_fixture.h"

namespace widecore::cql {

// Simulated nodes with a configuration each, which is read again at every restart.
class NodeGroupTest : public testing::Test {
 protected:
  void start_nodes() {
    nodes_.resize(configurations_.size());
    for (size_t index = 0; index < nodes_.size(); ++index) {
      machines_.push_back(&simulation_.add_machine());
      configurations_[index].seeds = {"machine1", "machine2", "machine3"};
      configurations_[index].listen_address = machines_[index]->get_address();
    }
    for (size_t index = 0; index < nodes_.size(); ++index) {
      machines_[index]->start_process([this, index]() -> Task<> {
        nodes_[index] = new server::Node(configurations_[index]);
        EXPECT_OK(co_await nodes_[index]->start());
      });
    }
    simulation_.run_for(60s);
  }

  Task<Result<>> send_query(size_t node, std::string text, ConsistencyLevel consistency) {
    Session session;
    const protocol::QueryRequest request{text, {.consistency = consistency}};
    // A batch keeps its state in the response, so concurrent queries must not share one.
    Response response;
    const Result<> status = co_await nodes_[node]->get_services().query_processor->execute_request(
        session, request, response);
    response_ = std::move(response);
    co_return status;
  }
  Result<> execute_query(const std::string& text,
                         ConsistencyLevel consistency = ConsistencyLevel::quorum, size_t node = 0) {
    return simulation_.run_task(*machines_[node],
                                [&] { return send_query(node, text, consistency); });
  }
  // Returns -1 if the query fails.
  int count_rows(const std::string& source, ConsistencyLevel consistency, size_t node = 0) {
    const Result<> status = execute_query("SELECT count(*) FROM " + source, consistency, node);
    return status ? std::stoi(decode_page(response_.body).rows.at(0)) : -1;
  }

  Simulation simulation_{1};
  std::vector<server::Configuration> configurations_;
  std::vector<SimulatedMachine*> machines_;
  std::vector<server::Node*> nodes_;
  Response response_;
};

}  // namespace widecore::cql
