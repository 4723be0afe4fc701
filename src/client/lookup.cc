#include "client/lookup.h"

#include <bit>
#include <unordered_map>

#include "protocol/missing_partitions.h"

namespace widecore::client {
namespace {

// The server ends its reads this much earlier than the client, or by a quarter of a short timeout.
constexpr Duration kRoundTripAllowance = 500us;
constexpr Duration kMaxServerTimeout = 23h;

// Otherwise the server could return a key in another form than the request's.
bool has_unique_encoding(TypeKind kind) {
  using enum TypeKind;
  constexpr TypeKind kKinds[] = {ascii,     text, blob, tinyint, smallint, int32, bigint,
                                 timestamp, date, time, uuid,    timeuuid, inet};
  return std::ranges::count(kKinds, kind) != 0;
}

// A CQL duration is its months, days and nanoseconds, each as a zigzag [vint].
ByteBuffer encode_server_timeout(Duration timeout) {
  timeout -= std::max(timeout / 16, std::min(timeout / 4, kRoundTripAllowance));
  const uint64_t zigzag = 2 * std::clamp(timeout, Duration(1), kMaxServerTimeout).count();
  const size_t extra_byte_count = (std::bit_width(zigzag) - 1) / 7;
  char bytes[sizeof(zigzag)];
  store_big_endian(bytes, zigzag);
  char* const first_byte = bytes + sizeof(bytes) - 1 - extra_byte_count;
  *first_byte = static_cast<char>(*first_byte | (0xff00U >> extra_byte_count));
  ByteBuffer encoded(Bytes("\0\0", 2));
  encoded.append(Bytes(first_byte, extra_byte_count + 1));
  return encoded;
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

Task<Result<LookupResult>> fetch_keys(Session& session, const Lookup& lookup,
                                      const RequestOptions& options) {
  if (lookup.keys.empty()) co_return LookupResult();
  // The client can send a single key to its owning core.
  const bool is_list = lookup.keys.size() > 1;
  ByteBuffer list;
  ByteBuffer timeout;
  if (is_list) {
    protocol::append_int(list, lookup.keys.size());
    for (const Value key : lookup.keys) protocol::append_value(list, key);
    timeout = encode_server_timeout(options.timeout);
  }
  protocol::ValueList values = {is_list ? Value(list.view()) : lookup.keys[0]};
  values.insert(values.end(), lookup.values.begin(), lookup.values.end());
  if (is_list) values.push_back(timeout.view());
  CO_ASSIGN_OR_RETURN(
      ResultSet rows,
      co_await session.execute_prepared(
          is_list ? lookup.statement->key_list : lookup.statement->single_key, values, options));
  co_return split_by_key(lookup.keys, std::move(rows));
}

Task<LookupResult> execute_lookup(Session& session, const Lookup& lookup,
                                  const RequestOptions& options) {
  Result<LookupResult> result = co_await fetch_keys(session, lookup, options);
  co_return result ? std::move(*result)
                   : LookupResult(lookup.keys.size(), std::unexpected(result.error()));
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
  co_return lookup;
}

Task<std::vector<LookupResult>> execute_lookups(Session& session, std::span<const Lookup> lookups,
                                                RequestOptions options) {
  options.page_size = 0;
  options.paging_state = {};
  std::vector<Task<LookupResult>> requests;
  requests.reserve(lookups.size());
  for (const Lookup& lookup : lookups) requests.push_back(execute_lookup(session, lookup, options));
  co_return co_await when_all(std::move(requests));
}

}  // namespace widecore::client
