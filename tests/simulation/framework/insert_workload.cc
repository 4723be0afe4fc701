#include "simulation/framework/insert_workload.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "base/logging.h"
#include "client/result_set.h"
#include "simulation/framework/reply_checks.h"
#include "simulation/framework/statements.h"

namespace widecore::simulation {
namespace {

constexpr Duration kSchemaChangeTimeout = 30s;
constexpr Duration kFinalScanTimeout = 10s;
// The batch log replays a record within this time.
constexpr Duration kBatchReplayDelay = 11s;
constexpr std::string_view kValueMarkers = "?, ?, ?, ?";
constexpr std::string_view kDoubleType{"\x00\x07", 2};
constexpr std::string_view kValueColumnPrefix = "value";
// A core samples about 500 requests before a partition is hot.
constexpr int kHotReadCount = 1500;
// A core sheds requests when it admits no more and 2,048 are queued.
constexpr int kFloodWriteCount = 3200;
// A connection without reads is a bulk load, which is not shed.
constexpr size_t kFloodReadCount = 16;

template <typename Request>
ByteBuffer encode_frame(const Request& request) {
  ByteBuffer frame;
  protocol::append_request_frame(frame, 0, request);
  return frame;
}

std::string encode_number(const protocol::ColumnSpec& column, RowId id) {
  std::string bytes(sizeof(int64_t), '\0');
  store_big_endian(bytes.data(), column.type == kDoubleType
                                     ? std::bit_cast<int64_t>(static_cast<double>(id))
                                     : int64_t{id});
  return bytes;
}

std::optional<double> decode_number(const protocol::ColumnSpec& column, client::Value value) {
  return client::decode_integer<int64_t>(value).transform([&](int64_t bits) {
    return column.type == kDoubleType ? std::bit_cast<double>(bits) : static_cast<double>(bits);
  });
}

// `columns` are the client's metadata of the result.
Result<> append_page(const client::ResultSet& page, std::span<const protocol::ColumnSpec> columns,
                     RowRead& read) {
  RETURN_IF_ERROR(check_page_size(page));
  for (size_t index = 0; index < page.get_row_count(); ++index) {
    const std::span<const client::Value> row = page.get_row(index);
    if (row.size() != columns.size()) {
      return make_error(ErrorCode::internal, "a row has {} values, and its metadata {} columns",
                        row.size(), columns.size());
    }
    RowId id = -1;
    std::vector<std::optional<double>> values(read.columns.size());
    for (size_t column = 0; column < columns.size(); ++column) {
      const std::string& name = columns[column].name;
      if (name == "id") id = client::decode_integer<RowId>(row[column]).value_or(-1);
      if (!name.starts_with(kValueColumnPrefix)) continue;
      const auto selected = std::ranges::find(read.columns, name.back() - '0');
      if (selected == read.columns.end()) continue;
      values[selected - read.columns.begin()] = decode_number(columns[column], row[column]);
    }
    if (!read.rows.emplace(id, std::move(values)).second)
      return make_error(ErrorCode::internal, "row {} is returned twice", id);
  }
  return {};
}

// `SELECT *` returns the columns that the table had when the statement was prepared.
void remove_absent_columns(std::span<const protocol::ColumnSpec> columns, RowRead& read) {
  for (size_t index = read.columns.size(); index-- > 0;) {
    const std::string name = fmt::format("{}{}", kValueColumnPrefix, read.columns[index]);
    if (std::ranges::count(columns, name, &protocol::ColumnSpec::name) > 0) continue;
    const auto offset = static_cast<ptrdiff_t>(index);
    read.columns.erase(read.columns.begin() + offset);
    for (auto& [id, values] : read.rows) values.erase(values.begin() + offset);
  }
}

}  // namespace

std::string InsertTable::format_creation() const {
  std::string columns;
  for (size_t index = 0; index < column_types.size(); ++index) {
    columns += fmt::format("{}{} {}, ", kValueColumnPrefix, index, column_types[index]);
  }
  return fmt::format(
      "CREATE TABLE {} (partition_key int, id int, padding blob, {}PRIMARY KEY (partition_key, "
      "id)) WITH gc_grace_seconds = 0",
      format_name(), columns);
}

InsertWorkload::InsertWorkload(SimulatedCluster& cluster, const Settings& settings,
                               ClientEventCounts& events)
    : cluster_(cluster), settings_(settings), events_(events) {
  add_table({std::string(kKeyspace), "inserts"});
}

Task<bool> InsertWorkload::create_stable_table() {
  InsertTable& table = tables_[kStableTable];
  const DirectReply reply = co_await execute_schema_statement(0, table.format_creation());
  table.is_defined = reply.message || reply.message.error().code == ErrorCode::already_exists;
  co_return table.is_defined;
}

size_t InsertWorkload::add_table(InsertTable table) {
  tables_.push_back(std::move(table));
  return tables_.size() - 1;
}

Task<DirectReply> InsertWorkload::execute_schema_statement(size_t node, std::string text) {
  log_info("node{} gets {}", node, text);
  DirectReply reply = co_await send_direct_request(cluster_.get_machine(node).get_address(),
                                                   encode_frame(protocol::QueryRequest{text, {}}),
                                                   kSchemaChangeTimeout);
  log_info("{}: {}", text, reply.message ? "acknowledged" : reply.message.error().message);
  co_return reply;
}

size_t InsertWorkload::draw_node() const {
  const std::vector<size_t> nodes = cluster_.list_active_nodes();
  return nodes[cluster_.get_simulation().get_random().draw_below(nodes.size())];
}

void InsertWorkload::start_task(std::function<Task<>()> task) {
  ++pending_count_;
  cluster_.get_client_machine().spawn_task([this, task = std::move(task)]() -> Task<> {
    co_await task();
    --pending_count_;
  });
}

void InsertWorkload::start_requests(size_t node, size_t table, int request_count) {
  for (; request_count > 0; --request_count) {
    start_task([=, this] { return run_request(node, table); });
  }
}

Task<> InsertWorkload::run_request(size_t node, size_t table) {
  using enum WriteKind;
  Random& random = get_random();
  if (random.draw_bool(0.4)) {
    std::ignore = co_await run_read(node, draw_read(table));
    co_return;
  }
  const WriteRequest write =
      draw_write(table, draw_element(random, {statement, statement, unlogged_batch, logged_batch}));
  if (!co_await run_write(node, write) || random.draw_bool(0.5)) co_return;
  const InsertedRow& row = write.rows.front();
  std::ignore = co_await run_read(
      draw_node(), {.read = {.table = table, .partition = row.partition, .columns = {row.column}},
                    .timeout = settings_.request_timeout});
}

void InsertWorkload::start_write_at_one(size_t node, size_t table) {
  if (settings_.has_disk_loss_faults() || settings_.has_topology_changes()) return;
  start_task([=, this]() -> Task<> {
    WriteRequest write = draw_write(table, WriteKind::statement);
    write.consistency = ConsistencyLevel::one;
    std::ignore = co_await run_write(node, std::move(write));
  });
}

void InsertWorkload::start_logged_batches(int batch_count, Duration window) {
  for (; batch_count > 0; --batch_count) {
    start_task([=, this]() -> Task<> {
      co_await sleep_for(Duration(get_random().draw_below(window.count())));
      std::ignore =
          co_await run_write(draw_node(), draw_write(kStableTable, WriteKind::logged_batch));
    });
  }
}

void InsertWorkload::start_large_writes(size_t node) {
  start_task([=, this]() -> Task<> {
    using enum WriteKind;
    Random& random = get_random();
    const size_t max_partition_bytes =
        settings_.memory_bytes_per_core * settings_.storage_memory_percent / 100 / 64;
    std::vector<WriteRequest> requests;
    for (int64_t count = random.draw_between(2, 6); count > 0; --count) {
      WriteRequest& request = requests.emplace_back(draw_write(
          kStableTable, draw_element(random, {statement, unlogged_batch, logged_batch})));
      if (request.kind != statement && random.draw_bool(0.3)) {
        request.padding_sizes.resize(random.draw_between(1, request.rows.size()));
        request.padding_sizes.back() = max_partition_bytes + 1_KiB;
        continue;
      }
      // The record of a logged batch has the size limit of one partition.
      request.padding_sizes.assign(request.rows.size(),
                                   std::min<size_t>(max_partition_bytes / 6, 8_KiB));
      while (request.kind == unlogged_batch && request.rows.size() < 16) {
        request.rows.push_back(draw_row(kStableTable));
        request.padding_sizes.push_back(std::min<size_t>(max_partition_bytes / 2, 16_KiB));
      }
    }
    std::ignore = co_await run_writes(node, std::move(requests));
  });
}

void InsertWorkload::start_write_flood(size_t node) {
  start_task([=, this]() -> Task<> {
    const InsertedRow row{kStableTable, next_partition_++};
    std::vector<WriteRequest> writes(kFloodWriteCount, {.rows = {row}});
    for (const WriteKind kind : {WriteKind::unlogged_batch, WriteKind::logged_batch}) {
      writes.push_back({kind, {draw_row(kStableTable), row}});
    }
    std::ignore = co_await run_writes(node, std::move(writes));
  });
}

void InsertWorkload::start_hot_partition_writes(size_t node) {
  start_task([=, this]() -> Task<> {
    using enum WriteKind;
    const InsertedRow hot_row{kStableTable, next_partition_++};
    const std::string text = fmt::format("SELECT id FROM {} WHERE partition_key = ?",
                                         tables_[kStableTable].format_name());
    std::vector<ByteBuffer> reads;
    for (int index = 0; index < kHotReadCount; ++index) {
      const std::string key = encode_integer(index % 4 == 0 ? -index - 1 : hot_row.partition);
      reads.push_back(encode_frame(protocol::QueryRequest{text, {.values = {Bytes(key)}}}));
    }
    // Only a prepared statement is limited by its partition.
    if (!co_await prepare_statement(node, format_insert(hot_row, kValueMarkers))) co_return;
    co_await send_direct_requests(cluster_.get_machine(node).get_address(), std::move(reads),
                                  settings_.request_timeout);
    std::vector<WriteRequest> writes(kFloodWriteCount, {.rows = {hot_row}, .is_prepared = true});
    for (const WriteKind kind : {unlogged_batch, unlogged_batch, logged_batch}) {
      writes.push_back({kind, {draw_row(kStableTable), hot_row, draw_row(kStableTable)}});
    }
    std::ignore = co_await run_writes(node, std::move(writes));
  });
}

InsertedRow InsertWorkload::draw_row(size_t table) {
  return {table, next_partition_++,
          static_cast<int>(get_random().draw_below(tables_[table].column_types.size()))};
}

InsertWorkload::WriteRequest InsertWorkload::draw_write(size_t table, WriteKind kind) {
  Random& random = get_random();
  WriteRequest request{
      .kind = kind, .rows = {draw_row(table)}, .is_prepared = random.draw_bool(0.5)};
  if (kind == WriteKind::statement) return request;
  const bool has_one_partition = random.draw_bool(0.15);
  for (int64_t count = random.draw_between(1, 3); count > 0; --count) {
    const size_t other = table == kStableTable ? table : random.draw_below(tables_.size());
    const size_t row_table = tables_[other].is_defined ? other : kStableTable;
    request.rows.push_back(draw_row(has_one_partition ? table : row_table));
    if (has_one_partition) request.rows.back().partition = request.rows.front().partition;
  }
  return request;
}

InsertWorkload::ReadRequest InsertWorkload::draw_read(size_t table) {
  Random& random = get_random();
  std::vector<RowId> ids;
  for (RowId id = 0; id < history_.get_row_count(); ++id) {
    if (history_.get_row(id).table == table) ids.push_back(id);
  }
  ReadRequest request{.read = {.table = table, .columns = {0}},
                      .is_prepared = random.draw_bool(0.5),
                      .timeout = settings_.request_timeout};
  if (ids.empty()) return request;
  const RowId id = ids[random.draw_below(ids.size())];
  request.read.columns = {history_.get_row(id).column};
  if (random.draw_bool(0.85)) {
    request.read.partition = history_.get_row(id).partition;
    request.selects_all_columns = random.draw_bool(0.3);
  } else if (random.draw_bool(0.5)) {
    // Most ranges have no matching row, and the page runs out of time.
    request.read.filter_value = id;
    request.is_prepared = false;
    request.timeout = draw_duration(random, 2ms, 200ms);
  } else {
    request.page_size = draw_element(random, {8, 5000});
    request.timeout = 2s;
  }
  return request;
}

std::string InsertWorkload::format_insert(const InsertedRow& row, std::string_view values) const {
  return fmt::format("INSERT INTO {} (partition_key, id, padding, {}{}) VALUES ({})",
                     tables_[row.table].format_name(), kValueColumnPrefix, row.column, values);
}

ByteBuffer InsertWorkload::encode_write(const WriteRequest& request, RowId first_id) const {
  std::deque<std::string> strings;
  const auto store_string = [&](std::string text) -> Bytes {
    return strings.emplace_back(std::move(text));
  };
  protocol::BatchRequest batch{.type = request.kind == WriteKind::logged_batch
                                           ? protocol::BatchType::logged
                                           : protocol::BatchType::unlogged,
                               .consistency = request.consistency};
  for (size_t index = 0; index < request.rows.size(); ++index) {
    const InsertedRow& row = request.rows[index];
    const RowId id = first_id + static_cast<RowId>(index);
    const Bytes padding = store_string(
        std::string(index < request.padding_sizes.size() ? request.padding_sizes[index] : 0, 'x'));
    if (!request.is_prepared) {
      const std::string values = fmt::format("{}, {}, ?, {}", row.partition, id, id);
      batch.entries.push_back({false, store_string(format_insert(row, values)), {padding}});
      continue;
    }
    const auto& metadata = prepared_statements_.at(format_insert(row, kValueMarkers));
    batch.entries.push_back(
        {true,
         metadata.statement_id,
         {store_string(encode_integer(row.partition)), store_string(encode_integer(id)), padding,
          store_string(encode_number(metadata.bind_columns.back(), id))}});
  }
  if (request.kind != WriteKind::statement) return encode_frame(batch);
  const protocol::BatchEntry& entry = batch.entries.front();
  const protocol::QueryParameters parameters{.consistency = batch.consistency,
                                             .values = entry.values};
  return request.is_prepared ? encode_frame(protocol::ExecuteRequest{entry.statement, parameters})
                             : encode_frame(protocol::QueryRequest{entry.statement, parameters});
}

// After Unprepared, it prepares the statements on the node and writes other rows.
Task<Result<>> InsertWorkload::run_write(size_t node, WriteRequest request) {
  const std::vector<WriteRequest> requests = {request};
  const Result<> result = co_await run_writes(node, requests);
  if (result || result.error().code != ErrorCode::unprepared) co_return result;
  for (const InsertedRow& row : request.rows) {
    CO_RETURN_IF_ERROR(co_await prepare_statement(node, format_insert(row, kValueMarkers)));
  }
  co_return co_await run_writes(node, requests);
}

Task<Result<>> InsertWorkload::run_writes(size_t node, std::vector<WriteRequest> requests) {
  for (const WriteRequest& request : requests) {
    for (const InsertedRow& row : request.rows) {
      std::string text = format_insert(row, kValueMarkers);
      if (request.is_prepared && !prepared_statements_.contains(text))
        CO_RETURN_IF_ERROR(co_await prepare_statement(node, std::move(text)));
    }
  }
  std::vector<ByteBuffer> frames;
  std::vector<size_t> writes;
  for (const WriteRequest& request : requests) {
    constexpr std::string_view kNames[] = {"INSERT", "unlogged batch", "logged batch"};
    const RowId first_id = history_.get_row_count();
    frames.push_back(encode_write(request, first_id));
    const bool is_atomic = request.kind == WriteKind::logged_batch ||
                           std::ranges::all_of(request.rows, [&](const InsertedRow& row) {
                             return row.partition == request.rows.front().partition;
                           });
    writes.push_back(history_.start_write(request.rows, is_atomic, get_simulation_time(),
                                          fmt::format("{}{} of {} rows from id {} through node{}",
                                                      request.is_prepared ? "prepared " : "",
                                                      kNames[std::to_underlying(request.kind)],
                                                      request.rows.size(), first_id, node)));
  }
  const size_t read_count = requests.size() >= kFloodWriteCount ? kFloodReadCount : 0;
  for (size_t index = 0; index < read_count; ++index) {
    frames.insert(frames.begin(),
                  encode_frame(protocol::QueryRequest{"SELECT key FROM system.local"}));
  }
  const std::vector<DirectReply> replies = co_await send_direct_requests(
      cluster_.get_machine(node).get_address(), std::move(frames), 2 * settings_.request_timeout);
  Result<> status;
  for (size_t index = 0; index < requests.size(); ++index) {
    const DirectReply& reply = replies[read_count + index];
    record_write_reply(writes[index], requests[index], reply);
    if (status && !reply.message) status = std::unexpected(reply.message.error());
  }
  co_return status;
}

void InsertWorkload::record_write_reply(size_t write, const WriteRequest& request,
                                        const DirectReply& reply) {
  if (reply.message) {
    const Outcome outcome =
        request.consistency == ConsistencyLevel::one ? Outcome::committed : Outcome::acknowledged;
    return record_verdict(history_.finish_write(write, outcome, reply.end_time, {}));
  }
  const Error& error = reply.message.error();
  record_failure(error, !request.padding_sizes.empty());
  Outcome outcome = Outcome::unknown;
  if (reply.write_type == "BATCH") {
    outcome = Outcome::committed;
    events_.count_event(ClientEvent::batch_timeout);
  } else if (is_rejection(error.code)) {
    outcome = Outcome::rejected;
    events_.count_rejection(error.code);
    if (request.kind == WriteKind::logged_batch) last_batch_rejection_time_ = reply.end_time;
  }
  record_verdict(history_.finish_write(
      write, outcome, reply.end_time,
      fmt::format("{} {}: {}", get_error_code_name(error.code), reply.write_type, error.message)));
}

std::string InsertWorkload::format_select(const ReadRequest& request) const {
  const RowRead& read = request.read;
  std::string columns = "id";
  for (const int column : read.columns)
    columns += fmt::format(", {}{}", kValueColumnPrefix, column);
  std::string text = fmt::format("SELECT {} FROM {}", request.selects_all_columns ? "*" : columns,
                                 tables_[read.table].format_name());
  if (read.partition) return text + " WHERE partition_key = ?";
  if (read.filter_value) {
    text += fmt::format(" WHERE {}{} = {} ALLOW FILTERING", kValueColumnPrefix, read.columns[0],
                        *read.filter_value);
  }
  return text + fmt::format(" USING TIMEOUT {}ms", request.timeout / 1ms);
}

Task<Result<RowRead>> InsertWorkload::run_read(size_t node, ReadRequest request) {
  const std::string text = format_select(request);
  const std::string key = encode_integer(request.read.partition.value_or(0));
  protocol::QueryParameters parameters{.consistency = request.consistency,
                                       .skip_metadata = request.is_prepared,
                                       .page_size = request.page_size};
  if (request.read.partition) parameters.values.push_back(Bytes(key));
  if (request.is_prepared && !prepared_statements_.contains(text))
    CO_RETURN_IF_ERROR(co_await prepare_statement(node, text));
  const protocol::PreparedResult metadata =
      request.is_prepared ? prepared_statements_.at(text) : protocol::PreparedResult();
  RowRead& read = request.read;
  read.start_time = get_simulation_time();
  std::string paging_state;
  do {
    parameters.paging_state = paging_state;
    DirectReply reply = co_await send_direct_request(
        cluster_.get_machine(node).get_address(),
        request.is_prepared
            ? encode_frame(protocol::ExecuteRequest{metadata.statement_id, parameters})
            : encode_frame(protocol::QueryRequest{text, parameters}),
        request.timeout + settings_.request_timeout);
    if (!reply.message) {
      record_failure(reply.message.error(), /*may_be_invalid=*/false);
      if (reply.message.error().code == ErrorCode::unprepared)
        std::ignore = co_await prepare_statement(node, text);
      co_return std::unexpected(reply.message.error());
    }
    const client::ResultSet page = client::ResultSet::decode(std::move(*reply.message)).value();
    const std::span<const protocol::ColumnSpec> columns =
        page.get_columns().empty() ? metadata.result_columns : page.get_columns();
    if (request.selects_all_columns) remove_absent_columns(columns, read);
    record_verdict(append_page(page, columns, read));
    paging_state = page.get_paging_state();
  } while (!paging_state.empty() && verdict_);
  read.end_time = get_simulation_time();
  if (const Result<> verdict = history_.record_read(read); !verdict) {
    record_verdict(make_error(ErrorCode::internal, "{} (statement: {}{} through node{})",
                              verdict.error().message, request.is_prepared ? "prepared " : "", text,
                              node));
  }
  if (read.filter_value) events_.count_event(ClientEvent::filtered_scan);
  co_return std::move(read);
}

// A driver keeps the metadata that it has for a statement id.
Task<Result<>> InsertWorkload::prepare_statement(size_t node, std::string text) {
  const DirectReply reply = co_await send_direct_request(
      cluster_.get_machine(node).get_address(), encode_frame(protocol::PrepareRequest{text}),
      2 * settings_.request_timeout);
  if (!reply.message) {
    record_failure(reply.message.error(), /*may_be_invalid=*/false);
    co_return std::unexpected(reply.message.error());
  }
  protocol::PreparedResult metadata = protocol::decode_prepared_result(*reply.message).value();
  protocol::PreparedResult& known = prepared_statements_[text];
  if (known.statement_id != metadata.statement_id) known = std::move(metadata);
  co_return {};
}

Task<Result<>> InsertWorkload::write_and_read_row(size_t node) {
  const WriteRequest write = draw_write(kStableTable, WriteKind::statement);
  CO_RETURN_IF_ERROR(co_await run_write(node, write));
  CO_RETURN_IF_ERROR(
      co_await run_read(node, {.read = {.partition = write.rows.front().partition, .columns = {0}},
                               .timeout = settings_.request_timeout}));
  co_return {};
}

Task<Result<>> InsertWorkload::check_all_tables() {
  // A rejected batch that has left a record in the batch log shows only after its replay.
  if (last_batch_rejection_time_) {
    co_await sleep_until(kSimulationStartTime + *last_batch_rejection_time_ + kBatchReplayDelay);
  }
  std::vector<RowRead> reads;
  for (size_t table = 0; table < tables_.size() && history_.get_row_count() > 0; ++table) {
    ReadRequest request{.read = {.table = table},
                        .consistency = ConsistencyLevel::all,
                        .timeout = kFinalScanTimeout};
    for (int column = 0;
         tables_[table].is_defined && std::cmp_less(column, tables_[table].column_types.size());
         ++column) {
      request.read.columns.push_back(column);
    }
    Result<RowRead> read = co_await run_read(draw_node(), std::move(request));
    if (read) {
      reads.push_back(std::move(*read));
    } else if (tables_[table].is_defined || read.error().code != ErrorCode::invalid_argument) {
      co_return std::unexpected(read.error());
    }
  }
  for (const RowRead& read : reads) CO_RETURN_IF_ERROR(history_.check_completion(read));
  co_return {};
}

void InsertWorkload::record_failure(const Error& error, bool may_be_invalid) {
  // A node may not know a table or a column, or a batch may name one that has been dropped.
  may_be_invalid |= tables_.size() > 1;
  if (error.code == ErrorCode::invalid_argument && may_be_invalid) return;
  record_verdict(check_error_code(error));
}

void InsertWorkload::record_verdict(const Result<>& verdict) {
  if (verdict_) verdict_ = verdict;
}

}  // namespace widecore::simulation
