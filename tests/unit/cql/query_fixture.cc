#include "unit/cql/query_fixture.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "cluster/cluster_service.h"
#include "cql/execution/select_execution.h"
#include "cql/term/term.h"
#include "cql/value/json.h"
#include "replication/coordinator.h"
#include "support/field_rename.h"

namespace widecore::cql {
namespace {

CqlType read_type_option(ByteReader& reader) {
  CqlType type{static_cast<TypeKind>(protocol::read_short(reader))};
  if (type.kind == TypeKind{0} && protocol::read_string(reader).ends_with("DurationType")) {
    type.kind = TypeKind::duration;
  }
  if (type.is_native()) return type;
  if (type.kind == TypeKind::user_type) {
    type.keyspace = protocol::read_string(reader);
    type.name = protocol::read_string(reader);
  }
  size_t parameter_count = type.kind == TypeKind::map ? 2 : 1;
  if (!type.is_collection()) parameter_count = protocol::read_short(reader);
  while (type.parameters.size() < parameter_count) {
    if (!type.name.empty()) type.field_names.emplace_back(protocol::read_string(reader));
    type.parameters.push_back(read_type_option(reader));
  }
  return type;
}

struct RecordingListener final : RequestListener {
  ByteBuffer acquire_body_buffer() override { return {}; }
  void finish_request(const Result<>& status) override {
    result = status;
    is_called.set();
  }
  void continue_request(Task<Result<>> task) override {
    remainder = std::move(task);
    is_called.set();
  }

  Event is_called;
  Result<> result;
  std::optional<Task<Result<>>> remainder;
};

// Returns the rows of all pages, separated by "; ".
template <typename Function>
std::string join_pages(std::string_view text, int32_t page_size, const protocol::ValueList& values,
                       Function fetch_page) {
  std::vector<std::string> rows;
  Page page;
  do {
    page =
        fetch_page({.page_size = page_size, .paging_state = page.paging_state, .values = values});
    EXPECT_TRUE(page_size == 0 || std::ssize(page.rows) <= page_size) << text;
    rows.insert(rows.end(), page.rows.begin(), page.rows.end());
  } while (!page.paging_state.empty());
  return fmt::format("{}", fmt::join(rows, "; "));
}

}  // namespace

Page decode_page(Bytes body) {
  const Result<protocol::RowsResult> result = protocol::decode_rows_result(body);
  EXPECT_OK(result);
  if (!result) return {};
  Page page{.paging_state = std::string(result->paging_state)};
  ByteReader values(result->values);
  while (page.rows.size() < result->row_count) {
    ByteBuffer text;
    for (const protocol::ColumnSpec& column : result->columns) {
      ByteReader option(column.type);
      if (!text.empty()) text.push_back(' ');
      EXPECT_OK(convert_to_json(text, read_type_option(option),
                                get_optional_bytes(protocol::read_value(values))));
    }
    std::ranges::replace(page.rows.emplace_back(text.view()), '"', '\'');
  }
  EXPECT_TRUE(values.is_at_end() && !values.has_failed());
  return page;
}

void QueryTest::SetUp() {
  ASSERT_OK(simulation_.run_task(machine_, [this] {
    node_ = new server::Node({.listen_address = machine_.get_address()});
    return node_->start();
  }));
  restart_processors();
  execute_statements(
      {"CREATE KEYSPACE test WITH replication = "
       "{'class': 'SimpleStrategy', 'replication_factor': 1}",
       "USE test"});
}

void QueryTest::restart_processors(const QueryOptions& options) {
  processors_ = simulation_.run_task(machine_, [&] {
    return run_on_all_cores([&] {
      const server::CoreServices& services = node_->get_services();
      return new QueryProcessor(*services.cluster, *services.coordinator, options);
    });
  });
  for (QueryProcessor* processor : processors_) processor->connect_cores(processors_);
}

Task<Result<>> QueryTest::execute_request(const protocol::ExecuteRequest& request) {
  RecordingListener listener;
  std::optional<SelectExecution> select;
  if (std::optional<Task<Result<>>> execution =
          processors_[core_]->start_request(session_, request, response_, {}, select, listener)) {
    co_return co_await *execution;
  }
  co_await listener.is_called.wait();
  if (listener.remainder) co_return co_await *listener.remainder;
  ++direct_completion_count_;
  co_return listener.result;
}

void QueryTest::execute_statements(std::initializer_list<std::string_view> statements) {
  for (const std::string_view statement : statements) EXPECT_OK(send_query(statement)) << statement;
}

protocol::PreparedResult QueryTest::prepare_statement(std::string_view text) {
  const Result<std::string> body = send_request(protocol::PrepareRequest{text});
  EXPECT_OK(body) << text;
  return body ? protocol::decode_prepared_result(*body).value() : protocol::PreparedResult();
}

Page QueryTest::fetch_page(std::string_view text, QueryParameters parameters) {
  const Result<std::string> body = send_query(text, std::move(parameters));
  EXPECT_OK(body) << text;
  return body ? decode_page(*body) : Page();
}

std::string QueryTest::fetch_all_pages(std::string_view text, int32_t page_size,
                                       const protocol::ValueList& values) {
  return join_pages(text, page_size, values, [&](const QueryParameters& parameters) {
    return fetch_page(text, parameters);
  });
}

std::string QueryTest::select_rows(std::string_view text, const protocol::ValueList& values) {
  std::string rows = fetch_all_pages(text, 0, values);
  for (const int32_t page_size : {1, 2, 3, 5000}) {
    EXPECT_EQ(fetch_all_pages(text, page_size, values), rows)
        << text << "; page_size=" << page_size;
  }
  const std::string id(prepare_statement(text).statement_id);
  const auto execute_page = [&](const QueryParameters& parameters) {
    const Result<std::string> body = send_request(protocol::ExecuteRequest{id, parameters});
    EXPECT_OK(body) << text;
    return body ? decode_page(*body) : Page();
  };
  for (const int32_t page_size : {0, 2}) {
    for (CoreId core = 0; core < kCoreCount; ++core) {
      core_ = core;
      EXPECT_EQ(join_pages(text, page_size, values, execute_page), rows)
          << text << "; prepared, page_size=" << page_size;
    }
  }
  return rows;
}

void QueryTest::expect_invalid(std::initializer_list<std::string_view> statements) {
  for (const std::string_view statement : statements) {
    EXPECT_EQ(get_error_code(send_query(statement)), ErrorCode::invalid_argument) << statement;
  }
}

void QueryTest::execute_as_previous_release(std::initializer_list<std::string_view> statements) {
  for (const std::string_view text : statements) {
    if (!is_field_rename(text)) {
      execute_statements({text});
      continue;
    }
    EXPECT_OK(simulation_.run_task(machine_, [&] {
      return propose_field_rename(*node_->get_services().cluster, text, "test");
    }));
  }
}

void QueryTest::copy_partition(std::string_view source_table, Bytes source_key,
                               std::string_view target_table, Bytes target_key) {
  simulation_.run_task(machine_, [&]() -> Task<> {
    const server::CoreServices& services = node_->get_services();
    const auto metadata = services.cluster->get_metadata();
    const auto replica_map = metadata->find_replica_map("test");
    const auto make_key = [&](std::string_view table, Bytes key) {
      return PartitionKey{metadata->get_schema().find_table("test", table)->table_id,
                          compute_token(key), key};
    };
    const replication::RequestOptions options{ConsistencyLevel::one, get_monotonic_time() + 1s};
    const ReadCommand command{.key = make_key(source_table, source_key)};
    CO_ASSERT_OK_AND_ASSIGN(const ReadResult result,
                            co_await services.coordinator->read(*replica_map, command, options));
    CO_ASSERT_OK(co_await services.coordinator->write(
        *replica_map, {make_key(target_table, target_key), result.partition}, options));
  });
}

std::shared_ptr<const cluster::ClusterMetadata> QueryTest::get_metadata() {
  return simulation_.run_task(machine_,
                              [&] { return node_->get_services().cluster->get_metadata(); });
}

double QueryTest::read_metric(std::string_view name) {
  const std::vector<double> values = simulation_.run_task(
      machine_, [&] { return run_on_all_cores([&] { return get_metric_value(name); }); });
  return std::reduce(values.begin(), values.end());
}

}  // namespace widecore::cql
