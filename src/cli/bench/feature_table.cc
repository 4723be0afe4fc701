#include "cli/bench/feature_table.h"

namespace widecore::cli::bench {
namespace {

using client::IntegerValue;
using client::Value;

constexpr UserId kLoadRecordUser = -1;
constexpr int kMaxLoadAttempts = 10;
constexpr Duration kSetupTimeout = 30s;

Task<Result<>> execute_all(client::Session& session, std::vector<std::string> statements) {
  for (const std::string& statement : statements) {
    CO_RETURN_IF_ERROR(co_await session.execute_query(statement, {}, {.timeout = kSetupTimeout}));
  }
  co_return {};
}

}  // namespace

Task<Result<>> FeatureTable::create_schema(const BenchOptions& options) {
  std::vector<std::string> statements = {
      fmt::format("CREATE KEYSPACE IF NOT EXISTS {} WITH replication = "
                  "{{'class': 'NetworkTopologyStrategy', 'replication_factor': {}}}",
                  options.keyspace, options.replication_factor)};
  if (options.reloads) {
    statements.push_back(fmt::format("DROP TABLE IF EXISTS {}.user_features", options.keyspace));
  }
  statements.push_back(fmt::format(
      "CREATE TABLE IF NOT EXISTS {}.user_features (user_id bigint, feature text, event_time "
      "timestamp, value blob, PRIMARY KEY (user_id, feature, event_time)) WITH CLUSTERING ORDER BY "
      "(feature ASC, event_time DESC) AND default_time_to_live = 2592000{}{}",
      options.keyspace, options.table_options.empty() ? "" : " AND ", options.table_options));
  CO_ASSIGN_OR_RETURN(const auto session, co_await client::Session::connect(options.session));
  Result<> result = co_await execute_all(*session, std::move(statements));
  co_await session->close();
  co_return result;
}

FeatureTable::FeatureTable(const BenchOptions& options, const Dataset& dataset,
                           std::unique_ptr<client::Session> session)
    : dataset_(dataset),
      session_(std::move(session)),
      request_options_{.consistency = options.consistency,
                       .timeout = std::chrono::milliseconds(options.timeout_ms)},
      load_options_{.consistency = ConsistencyLevel::quorum, .timeout = kSetupTimeout} {}

Task<Result<std::unique_ptr<FeatureTable>>> FeatureTable::open(const BenchOptions& options,
                                                               const Dataset& dataset) {
  CO_ASSIGN_OR_RETURN(auto session, co_await client::Session::connect(options.session));
  auto table = std::make_unique<FeatureTable>(options, dataset, std::move(session));
  const std::string select =
      fmt::format("SELECT feature, event_time, value FROM {}.user_features WHERE user_id = ?",
                  options.keyspace);
  const std::pair<client::PreparedStatement*, std::string> statements[] = {
      {&table->insert_,
       fmt::format("INSERT INTO {}.user_features (user_id, feature, event_time, value) "
                   "VALUES (?, ?, ?, ?)",
                   options.keyspace)},
      {&table->selects_[0], select + " GROUP BY feature"},
      {&table->selects_[1], fmt::format("{} AND feature = ? LIMIT {}", select, kHistoryLimit)},
      {&table->selects_[2], fmt::format("{} LIMIT {}", select, kFirstRowsLimit)}};
  for (const auto& [statement, text] : statements) {
    auto prepared = co_await table->session_->prepare_statement(text);
    if (!prepared) {
      co_await table->session_->close();
      co_return std::unexpected(std::move(prepared.error()));
    }
    *statement = std::move(*prepared);
  }
  co_return table;
}

Task<Result<client::ResultSet>> FeatureTable::read_rows(ReadRequest request) {
  const IntegerValue user(request.user);
  const Value values[] = {user, dataset_.get_feature_name(request.feature)};
  co_return co_await session_->execute_prepared(
      selects_[static_cast<size_t>(request.kind)],
      std::span(values).first(request.kind == ReadKind::history ? 2 : 1), request_options_);
}

Task<Result<client::ResultSet>> FeatureTable::write_row(UserId user, uint32_t feature,
                                                        EventTime time) {
  ByteBuffer value;
  dataset_.generate_value(user, feature, time, value);
  const IntegerValue user_value(user);
  const IntegerValue time_value(time);
  const Value values[] = {user_value, dataset_.get_feature_name(feature), time_value, value.view()};
  co_return co_await session_->execute_prepared(insert_, values, request_options_);
}

Task<Result<size_t>> FeatureTable::load_version(UserId user, uint32_t version) {
  const EventTime time = Dataset::get_loaded_event_time(version);
  const IntegerValue user_value(user);
  const IntegerValue time_value(time);
  std::vector<ByteBuffer> values;
  std::vector<client::BoundStatement> statements;
  for (uint32_t feature = 0; feature < dataset_.get_feature_count(user); ++feature) {
    if (version >= Dataset::get_loaded_version_count(user, feature)) continue;
    dataset_.generate_value(user, feature, time, values.emplace_back());
    statements.push_back(
        {&insert_,
         {user_value, dataset_.get_feature_name(feature), time_value, values.back().view()}});
  }
  for (int attempt = 1; !statements.empty(); ++attempt) {
    auto result = co_await session_->execute_batch(statements, load_options_);
    if (result) break;
    if (attempt == kMaxLoadAttempts) co_return std::unexpected(std::move(result.error()));
    co_await sleep_for(attempt * 200ms);
  }
  co_return statements.size();
}

std::string FeatureTable::describe_dataset() const {
  const DatasetOptions& options = dataset_.get_options();
  return fmt::format("--features {} --min-value-bytes {} --max-value-bytes {}",
                     options.median_feature_count, options.min_value_bytes,
                     options.max_value_bytes);
}

Task<Result<uint32_t>> FeatureTable::read_loaded_user_count() {
  const IntegerValue user(kLoadRecordUser);
  const Value values[] = {user};
  CO_ASSIGN_OR_RETURN(
      const client::ResultSet rows,
      co_await session_->execute_prepared(selects_[static_cast<size_t>(ReadKind::first_rows)],
                                          values, load_options_));
  if (rows.get_row_count() == 0) co_return 0;
  if (rows.get_row(0)[0].get_bytes() != describe_dataset()) {
    co_return make_error(ErrorCode::invalid_argument,
                         "the table was loaded with {}; pass those options, or --reload",
                         rows.get_row(0)[0].get_bytes());
  }
  co_return client::decode_integer<int64_t>(rows.get_row(0)[1]).value_or(0);
}

Task<Result<>> FeatureTable::write_loaded_user_count(uint32_t user_count) {
  const IntegerValue user(kLoadRecordUser);
  const IntegerValue<int64_t> count(user_count);
  const std::string description = describe_dataset();
  const Value values[] = {user, Bytes(description), count, Bytes("")};
  CO_RETURN_IF_ERROR(co_await session_->execute_prepared(insert_, values, load_options_));
  co_return {};
}

}  // namespace widecore::cli::bench
