#include "client/lookup.h"

#include <unordered_map>

#include "protocol/missing_partitions.h"

namespace widecore::client {
namespace {

// The first execution of a list of keys, and one on each replica of an unavailable key.
constexpr size_t kMaxExecutionCount = 4;

// Otherwise the server could return a key in another form than the request's.
bool has_unique_encoding(TypeKind kind) {
  using enum TypeKind;
  constexpr TypeKind kKinds[] = {ascii,     text, blob, tinyint, smallint, int32, bigint,
                                 timestamp, date, time, uuid,    timeuuid, inet};
  return std::ranges::count(kKinds, kind) != 0;
}

// Errors: protocol_error: the response names a key that is not among `keys`.
Result<LookupResult> split_by_key(std::span<const Value> keys, ResultSet response) {
  const auto rows = std::make_shared<const ResultSet>(std::move(response));
  std::unordered_map<Bytes, Result<PartitionRows>> results;
  results.reserve(keys.size());
  for (const Value key : keys) results.try_emplace(key.get_bytes());
  const size_t key_count = results.size();
  const auto get_key = [&](size_t row) { return rows->get_row(row)[0].get_bytes(); };
  for (size_t start = 0, end = 0; start < rows->get_row_count(); start = end) {
    while (end < rows->get_row_count() && get_key(end) == get_key(start)) ++end;
    results[get_key(start)] = PartitionRows(rows, start, end - start);
  }
  ASSIGN_OR_RETURN(const auto missing, protocol::parse_missing_partitions(rows->get_warnings()));
  for (const auto& [key, code] : missing) {
    results[key] = make_error(code, "the partition did not reach the consistency level");
  }
  if (results.size() != key_count) {
    return make_error(ErrorCode::protocol_error, "the response has a key that was not requested");
  }
  LookupResult ordered;
  ordered.reserve(keys.size());
  for (const Value key : keys) ordered.push_back(results.at(key.get_bytes()));
  return ordered;
}

LookupResult split_outcome(std::span<const Value> keys, Result<ResultSet> outcome) {
  Result<LookupResult> result =
      outcome ? split_by_key(keys, std::move(*outcome)) : std::unexpected(outcome.error());
  return result ? std::move(*result) : LookupResult(keys.size(), std::unexpected(result.error()));
}

bool has_error(const Result<PartitionRows>& rows, ErrorCode code) {
  return !rows && rows.error().code == code;
}

// The client can send a single key to its owning core.
Task<LookupResult> fetch_single_key(Session& session, const Lookup& lookup,
                                    const RequestOptions& options) {
  if (lookup.keys.empty()) co_return LookupResult();
  protocol::ValueList values = {lookup.keys[0]};
  values.insert(values.end(), lookup.values.begin(), lookup.values.end());
  co_return split_outcome(lookup.keys, co_await session.execute_prepared(
                                           lookup.statement->single_key, values, options));
}

Task<LookupResult> execute_key_list(Session& session, const Lookup& lookup, PartialQuery& query,
                                    const RequestOptions& options) {
  ByteBuffer list;
  protocol::append_int(list, lookup.keys.size());
  for (const Value key : lookup.keys) protocol::append_value(list, key);
  query.values = {Value(list.view())};
  query.values.insert(query.values.end(), lookup.values.begin(), lookup.values.end());
  LookupResult results =
      split_outcome(lookup.keys, co_await session.execute_partial_query(query, options));
  const auto is_late = [](const auto& rows) { return has_error(rows, ErrorCode::timeout); };
  if (std::ranges::any_of(results, is_late)) session.refresh_round_trip();
  co_return results;
}

// A node that is cut off from its peers reports keys as unavailable that other nodes can read.
Task<LookupResult> fetch_key_list(Session& session, const Lookup& lookup,
                                  const RequestOptions& options) {
  PartialQuery query{.statement = &lookup.statement->key_list,
                     .deadline = get_monotonic_time() + options.timeout};
  LookupResult results = co_await execute_key_list(session, lookup, query, options);
  for (size_t execution_count = 1;
       execution_count == query.responders.size() && execution_count < kMaxExecutionCount;
       ++execution_count) {
    std::vector<size_t> indexes;
    std::vector<Value> keys;
    for (size_t index = 0; index < results.size(); ++index) {
      if (!has_error(results[index], ErrorCode::unavailable)) continue;
      indexes.push_back(index);
      keys.push_back(lookup.keys[index]);
    }
    if (keys.empty() || get_cached_time() >= query.deadline) break;
    query.token = compute_token(keys[0].get_bytes());
    LookupResult retried =
        co_await execute_key_list(session, {lookup.statement, keys, lookup.values}, query, options);
    for (size_t position = 0; position < keys.size(); ++position) {
      if (!retried[position]) continue;
      results[indexes[position]] = std::move(retried[position]);
      // Only now is the node at fault. Keys without a quorum must not make all nodes avoided.
      query.responders[execution_count - 1]->get_score().record_refusal(get_cached_time());
    }
  }
  co_return results;
}

}  // namespace

Task<Result<PreparedLookup>> prepare_lookup(Session& session, LookupQuery query) {
  const std::string prefix = fmt::format("SELECT {0}, {1} FROM {2} WHERE {0}", query.key_column,
                                         query.selectors, query.table);
  PreparedLookup lookup;
  CO_ASSIGN_OR_RETURN(lookup.single_key, co_await session.prepare_statement(
                                             fmt::format("{} = ? {}", prefix, query.clauses)));
  const protocol::PreparedResult& metadata = lookup.single_key.get_metadata();
  if (metadata.partition_key_indexes != std::vector<uint16_t>{0} ||
      !has_unique_encoding(protocol::decode_type(metadata.bind_columns[0].type).kind)) {
    co_return make_error(ErrorCode::invalid_argument,
                         "key_column {} must be the whole partition key of {}, and a string, blob, "
                         "fixed-size integer, time, UUID or address",
                         query.key_column, query.table);
  }
  CO_ASSIGN_OR_RETURN(lookup.key_list, co_await session.prepare_statement(fmt::format(
                                           "{} IN ? {} USING TIMEOUT ? ALLOW PARTIAL RESULTS",
                                           prefix, query.clauses)));
  session.refresh_round_trip();
  co_return lookup;
}

Task<std::vector<LookupResult>> execute_lookups(Session& session, std::span<const Lookup> lookups,
                                                RequestOptions options) {
  options.page_size = 0;
  options.paging_state = {};
  std::vector<Task<LookupResult>> requests;
  requests.reserve(lookups.size());
  for (const Lookup& lookup : lookups) {
    requests.push_back(lookup.keys.size() > 1 ? fetch_key_list(session, lookup, options)
                                              : fetch_single_key(session, lookup, options));
  }
  co_return co_await when_all(std::move(requests));
}

}  // namespace widecore::client
