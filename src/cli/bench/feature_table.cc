#include "cli/bench/feature_table.h"

#include "cli/bench/candidate_table.h"
#include "cli/bench/setup_requests.h"
#include "model/token.h"

namespace widecore::cli::bench {
namespace {

using client::Value;

constexpr UserId kLoadRecordUser = -1;

// Returns "value", "value1", ..., each followed by `suffix`, separated by commas.
std::string format_value_columns(const DatasetOptions& options, std::string_view suffix = "") {
  std::string text = fmt::format("value{}", suffix);
  for (uint32_t column = 1; column < options.value_column_count; ++column) {
    text += fmt::format(", value{}{}", column, suffix);
  }
  return text;
}

}  // namespace

std::string format_table_name(const BenchOptions& options, const Dataset& dataset) {
  const std::string description = dataset.format_options();
  std::string name = options.keyspace + ".user_features";
  if (description == Dataset({}).format_options()) return name;
  return fmt::format("{}_{:08x}", name, static_cast<uint32_t>(compute_token(description)));
}

Task<Result<>> FeatureTable::create_schema(const BenchOptions& options, const Dataset& dataset) {
  const std::string table = format_table_name(options, dataset);
  const std::string create_keyspace = fmt::format(
      "CREATE KEYSPACE IF NOT EXISTS {} WITH replication = "
      "{{'class': 'NetworkTopologyStrategy', 'replication_factor': {}}}",
      options.keyspace, options.replication_factor);
  const std::string create_table = fmt::format(
      "CREATE TABLE IF NOT EXISTS {} (user_id {}, feature text, event_time timestamp, {}, {} "
      "default_time_to_live = 2592000{}{}{}",
      table, get_key_type_name(options.dataset.key_type),
      format_value_columns(options.dataset, " blob"),
      options.dataset.overwrites ? "PRIMARY KEY (user_id, feature)) WITH"
                                 : "PRIMARY KEY (user_id, feature, event_time)) WITH CLUSTERING "
                                   "ORDER BY (feature ASC, event_time DESC) AND",
      options.dataset.has_aged_rows && !options.table_options.contains("gc_grace_seconds") &&
              !options.table_options.contains("max_write_age_seconds")
          ? " AND gc_grace_seconds = 0 AND max_write_age_seconds = 0"
          : "",
      options.table_options.empty() ? "" : " AND ", options.table_options);
  CO_ASSIGN_OR_RETURN(const auto session, co_await client::Session::connect(options.session));
  const auto create_tables = [&]() -> Task<Result<>> {
    CO_RETURN_IF_ERROR(
        co_await session->execute_query(create_keyspace, {}, {.timeout = kSetupTimeout}));
    if (options.reloads) CO_RETURN_IF_ERROR(co_await drop_generated_table(*session, table));
    CO_RETURN_IF_ERROR(
        co_await session->execute_query(create_table, {}, {.timeout = kSetupTimeout}));
    if (options.has_candidates())
      co_return co_await CandidateTable::create_table(options, *session);
    co_return {};
  };
  Result<> result = co_await create_tables();
  co_await session->close();
  co_return result;
}

FeatureTable::FeatureTable(const BenchOptions& options, const Dataset& dataset,
                           const WriteTracker& tracker, std::unique_ptr<client::Session> session)
    : dataset_(dataset),
      tracker_(tracker),
      session_(std::move(session)),
      request_options_{.consistency = options.consistency,
                       .timeout = std::chrono::milliseconds(options.timeout_ms),
                       .is_idempotent = options.has_idempotent_writes},
      load_options_{.consistency = ConsistencyLevel::quorum, .timeout = kSetupTimeout} {}

Task<Result<std::unique_ptr<FeatureTable>>> FeatureTable::open(const BenchOptions& options,
                                                               const Dataset& dataset,
                                                               const WriteTracker& tracker) {
  CO_ASSIGN_OR_RETURN(auto session, co_await client::Session::connect(options.session));
  auto table = std::make_unique<FeatureTable>(options, dataset, tracker, std::move(session));
  const std::string name = format_table_name(options, dataset);
  const std::string columns = "feature, event_time, " + format_value_columns(options.dataset);
  const std::string select = fmt::format("SELECT {} FROM {} WHERE user_id = ?", columns, name);
  std::string insert = fmt::format("INSERT INTO {} (user_id, {}) VALUES (?, ?, ?", name, columns);
  for (uint32_t column = 0; column < options.dataset.value_column_count; ++column) insert += ", ?";
  const std::pair<client::PreparedStatement*, std::string> statements[] = {
      {&table->insert_, insert + ")"},
      {&table->expiring_insert_,
       fmt::format("{}) USING TTL {}", insert, options.dataset.ttl_seconds)},
      {&table->aged_insert_, insert + ") USING TTL ?"},
      {&table->delete_, fmt::format("DELETE FROM {} WHERE user_id = ? AND feature = ?", name)},
      {&table->selects_[0], options.dataset.overwrites ? select : select + " GROUP BY feature"},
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

Task<Result<client::ResultSet>> FeatureTable::read_rows_for_setup(ReadRequest request) {
  return retry_request([this, request] {
    return send_read(request,
                     {.consistency = request_options_.consistency, .timeout = kSetupTimeout});
  });
}

Task<Result<client::ResultSet>> FeatureTable::send_read(ReadRequest request,
                                                        client::RequestOptions options) {
  const UserKey key(dataset_.get_options().key_type, request.user);
  const Value values[] = {key.get_bytes(), dataset_.get_feature_name(request.feature)};
  while (true) {
    Result<client::ResultSet> rows = co_await session_->execute_prepared(
        selects_[static_cast<size_t>(request.kind)],
        std::span(values).first(request.kind == ReadKind::history ? 2 : 1), options);
    // A large or slow read may end its page early, and the checker needs the whole result.
    if (!rows || rows->get_paging_state().empty() || options.page_size == 0) co_return rows;
    options.page_size = 0;
  }
}

protocol::ValueList FeatureTable::bind_insert(const UserKey& key, UserId user, uint32_t feature,
                                              EventTime time, ByteBuffer& buffer) const {
  const DatasetOptions& options = dataset_.get_options();
  // The values refer to `buffer`, so it must not grow after the first one.
  buffer.reserve(2 * sizeof(time) + size_t{options.value_column_count} * options.max_value_bytes);
  store_big_endian(buffer.extend(sizeof(time)), time);
  protocol::ValueList values = {key.get_bytes(), dataset_.get_feature_name(feature), buffer.view()};
  for (uint32_t column = 0; column < options.value_column_count; ++column) {
    const size_t offset = buffer.size();
    dataset_.append_value(user, feature, time, column, buffer);
    values.push_back(buffer.view().substr(offset));
  }
  return values;
}

// Where writes replace each other, their timestamps must be in version order, whichever thread
// sends them. `sequence` is the version, less kMaxVersionCount for a loaded one.
client::RequestOptions FeatureTable::order_write(client::RequestOptions options,
                                                 int64_t sequence) const {
  if (dataset_.get_options().overwrites || dataset_.get_options().deleted_fraction > 0) {
    options.timestamp = tracker_.get_first_event_time() * 1000 + sequence;
  }
  return options;
}

Task<Result<client::ResultSet>> FeatureTable::write_row(UserId user, uint32_t feature,
                                                        WriteVersion version) {
  const EventTime time = version.time;
  const UserKey key(dataset_.get_options().key_type, user);
  const FeatureKind kind = dataset_.get_feature_kind(user, feature);
  ByteBuffer buffer;
  protocol::ValueList values = bind_insert(key, user, feature, time, buffer);
  const auto* statement = kind == FeatureKind::expiring ? &expiring_insert_ : &insert_;
  if (tracker_.is_deletion(kind, time)) {
    statement = &delete_;
    values.resize(2);
  }
  // A timestamp in the past would keep the server from purging the partition's tombstones.
  client::RequestOptions options = request_options_;
  options.timestamp = version.timestamp;
  if (dataset_.get_options().overwrites) {
    options = order_write(options, time - tracker_.get_first_event_time());
  }
  co_return co_await session_->execute_prepared(*statement, values, options);
}

Task<Result<>> FeatureTable::load_version(UserId user, uint32_t version) {
  const UserKey key(dataset_.get_options().key_type, user);
  std::vector<ByteBuffer> buffers;
  std::vector<client::BoundStatement> statements;
  for (uint32_t feature = 0; feature < dataset_.get_feature_count(user); ++feature) {
    if (version >= dataset_.get_loaded_version_count(user, feature)) continue;
    statements.push_back(
        {&insert_, bind_insert(key, user, feature, Dataset::get_loaded_event_time(version),
                               buffers.emplace_back())});
    if (!dataset_.get_options().has_aged_rows) continue;
    ByteBuffer& ttl = buffers.emplace_back();
    append_big_endian(ttl, dataset_.get_loaded_ttl_seconds(user, feature, version));
    statements.back().statement = &aged_insert_;
    statements.back().values.push_back(ttl.view());
  }
  if (statements.empty()) co_return {};
  CO_RETURN_IF_ERROR(co_await retry_request([&] {
    return session_->execute_batch(statements,
                                   order_write(load_options_, int64_t{version} - kMaxVersionCount));
  }));
  co_return {};
}

Task<Result<uint32_t>> FeatureTable::read_loaded_user_count() {
  CO_ASSIGN_OR_RETURN(const client::ResultSet rows, co_await retry_request([this] {
                        return send_read({ReadKind::first_rows, kLoadRecordUser}, load_options_);
                      }));
  if (rows.get_row_count() == 0) co_return 0;
  co_return client::decode_integer<int64_t>(rows.get_row(0)[1]).value_or(0);
}

Task<Result<>> FeatureTable::write_loaded_user_count(uint32_t user_count) {
  const UserKey key(dataset_.get_options().key_type, kLoadRecordUser);
  const std::string description = dataset_.format_options();
  ByteBuffer buffer;
  protocol::ValueList values = bind_insert(key, kLoadRecordUser, 0, user_count, buffer);
  values[1] = Bytes(description);
  CO_RETURN_IF_ERROR(co_await session_->execute_prepared(insert_, values, load_options_));
  co_return {};
}

}  // namespace widecore::cli::bench
