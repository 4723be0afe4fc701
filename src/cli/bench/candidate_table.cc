#include "cli/bench/candidate_table.h"

#include "cli/bench/setup_requests.h"
#include "runtime/unix_time.h"

namespace widecore::cli::bench {
namespace {

constexpr CandidateId kLoadRecordId = -1;
constexpr client::RequestOptions kSetupOptions{.consistency = ConsistencyLevel::quorum,
                                               .timeout = kSetupTimeout};

std::string format_table_name(const BenchOptions& options) {
  return options.keyspace + ".candidates";
}

}  // namespace

ByteBuffer make_candidate_value(CandidateId id, int64_t version) {
  std::array<uint64_t, kCandidateValueBytes / sizeof(uint64_t) + 1> words{};
  uint64_t counter = mix_bits(mix_bits(id) + version);
  for (uint64_t& word : words) word = mix_bits(counter++);
  return ByteBuffer(Bytes(reinterpret_cast<const char*>(words.data()), kCandidateValueBytes));
}

void CandidateTracker::acknowledge_write(CandidateId id, int64_t version) {
  int64_t previous = versions_[id];
  while (previous < version && !versions_[id].compare_exchange_weak(previous, version)) {
  }
}

CandidateChecker::CandidateChecker(const CandidateTracker& tracker,
                                   std::span<const CandidateId> ids, bool requires_fresh_rows)
    : ids_(ids), requires_fresh_rows_(requires_fresh_rows), is_returned_(ids.size()) {
  min_versions_.reserve(ids.size());
  for (const CandidateId id : ids) {
    min_versions_.push_back(requires_fresh_rows ? tracker.get_version(id) : 0);
  }
}

Result<> CandidateChecker::check_row(std::span<const client::Value> row) {
  const CandidateId id = client::decode_integer<int64_t>(row[0]).value_or(kLoadRecordId);
  const size_t index = std::ranges::lower_bound(ids_, id) - ids_.begin();
  if (index == ids_.size() || ids_[index] != id || is_returned_[index]) {
    return make_error(ErrorCode::corruption, "candidate {} is repeated or was not requested", id);
  }
  is_returned_[index] = true;
  const int64_t version = client::decode_integer<int64_t>(row[1]).value_or(-1);
  if (version < min_versions_[index]) {
    return make_error(ErrorCode::corruption,
                      "candidate {} has version {}, but version {} was acknowledged", id, version,
                      min_versions_[index]);
  }
  if (row[2].get_bytes() == make_candidate_value(id, version).view()) return {};
  return make_error(ErrorCode::corruption, "version {} of candidate {} has a wrong value", version,
                    id);
}

Result<> CandidateChecker::check_completeness() const {
  const auto missing = std::find(is_returned_.begin(), is_returned_.end(), false);
  if (!requires_fresh_rows_ || missing == is_returned_.end()) return {};
  return make_error(ErrorCode::corruption, "candidate {} is missing",
                    ids_[missing - is_returned_.begin()]);
}

CandidateTable::CandidateTable(const BenchOptions& options, CandidateTracker& tracker,
                               client::Session& session)
    : options_(options),
      tracker_(tracker),
      session_(session),
      read_candidates_(options.ranking.candidate_count, options.traffic.read_skew),
      written_candidates_(options.ranking.candidate_count, options.traffic.write_skew),
      request_options_{.consistency = options.consistency,
                       .timeout = std::chrono::milliseconds(options.timeout_ms),
                       .page_size = 0,
                       .is_idempotent = options.has_idempotent_writes} {}

Task<Result<>> CandidateTable::create_table(const BenchOptions& options, client::Session& session) {
  const std::string table = format_table_name(options);
  if (options.reloads) CO_RETURN_IF_ERROR(co_await drop_generated_table(session, table));
  const std::string create = fmt::format(
      "CREATE TABLE IF NOT EXISTS {} (candidate_id bigint PRIMARY KEY, version bigint, value blob)",
      table);
  CO_RETURN_IF_ERROR(co_await session.execute_query(create, {}, kSetupOptions));
  co_return {};
}

Task<Result<>> CandidateTable::prepare_statements() {
  const std::string table = format_table_name(options_);
  const std::string select =
      fmt::format("SELECT candidate_id, version, value FROM {} WHERE candidate_id", table);
  CO_ASSIGN_OR_RETURN(single_select_, co_await session_.prepare_statement(select + " = ?"));
  CO_ASSIGN_OR_RETURN(list_select_, co_await session_.prepare_statement(select + " IN ?"));
  CO_ASSIGN_OR_RETURN(
      insert_, co_await session_.prepare_statement(fmt::format(
                   "INSERT INTO {} (candidate_id, version, value) VALUES (?, ?, ?)", table)));
  co_return {};
}

std::vector<CandidateId> CandidateTable::draw_candidates(Random& random) const {
  const RankingOptions& ranking = options_.ranking;
  std::vector<CandidateId> ids;
  ids.reserve(ranking.candidates_per_bid);
  while (ids.size() < ranking.candidates_per_bid) {
    // A repeated candidate is replaced by the next one, so that no skew makes this loop long.
    CandidateId id = read_candidates_.draw_index(random);
    while (std::ranges::binary_search(ids, id)) id = (id + 1) % ranking.candidate_count;
    ids.insert(std::ranges::lower_bound(ids, id), id);
  }
  return ids;
}

Task<Result<client::ResultSet>> CandidateTable::read_rows(std::span<const CandidateId> ids,
                                                          client::RequestOptions options) {
  ByteBuffer encoded;
  const bool is_list = ids.size() != 1;
  if (is_list) append_big_endian<int32_t>(encoded, ids.size());
  for (const CandidateId id : ids) {
    if (is_list) append_big_endian<int32_t>(encoded, sizeof(id));
    append_big_endian(encoded, id);
  }
  const client::Value values[] = {encoded.view()};
  co_return co_await session_.execute_prepared(is_list ? list_select_ : single_select_, values,
                                               options);
}

Task<CandidateTable::ReadOutcome> CandidateTable::read_candidates(std::vector<CandidateId> ids,
                                                                  bool requires_fresh_rows) {
  CandidateChecker checker(tracker_, ids, requires_fresh_rows);
  ReadOutcome outcome;
  const auto read_part = [&](std::span<const CandidateId> part) -> Task<> {
    const Result<client::ResultSet> rows = co_await read_rows(part, request_options_);
    if (!rows) outcome.status = std::unexpected(rows.error());
    for (size_t index = 0; rows && index < rows->get_row_count() && outcome.check; ++index) {
      outcome.check = checker.check_row(rows->get_row(index));
    }
  };
  const size_t part_size = options_.ranking.reads_each_candidate ? 1 : ids.size();
  WaitGroup parts;
  for (size_t start = 0; start < ids.size(); start += part_size) {
    parts.spawn(read_part(std::span(ids).subspan(start, part_size)));
  }
  co_await parts.wait();
  if (outcome.status && outcome.check) outcome.check = checker.check_completeness();
  co_return outcome;
}

Task<Result<client::ResultSet>> CandidateTable::write_row(CandidateId id, int64_t version,
                                                          client::RequestOptions options) {
  const client::IntegerValue key(id);
  const client::IntegerValue encoded_version(version);
  const ByteBuffer value = make_candidate_value(id, version);
  const client::Value values[] = {key, encoded_version, value.view()};
  if (id != kLoadRecordId) options.timestamp = version;
  co_return co_await session_.execute_prepared(insert_, values, options);
}

Task<Result<>> CandidateTable::write_candidate(CandidateId id) {
  const int64_t version = get_wall_microseconds();
  CO_RETURN_IF_ERROR(co_await write_row(id, version, request_options_));
  tracker_.acknowledge_write(id, version);
  co_return {};
}

Task<Result<>> CandidateTable::load_candidate(CandidateId id) {
  CO_RETURN_IF_ERROR(co_await retry_request(
      [&] { return write_row(id, get_wall_microseconds(), kSetupOptions); }));
  co_return {};
}

Task<Result<uint32_t>> CandidateTable::read_loaded_count() {
  CO_ASSIGN_OR_RETURN(const client::ResultSet rows, co_await retry_request([&] {
                        return read_rows({&kLoadRecordId, 1}, kSetupOptions);
                      }));
  if (rows.get_row_count() == 0) co_return 0;
  co_return client::decode_integer<int64_t>(rows.get_row(0)[1]).value_or(0);
}

Task<Result<>> CandidateTable::write_loaded_count(uint32_t candidate_count) {
  CO_RETURN_IF_ERROR(co_await retry_request(
      [&] { return write_row(kLoadRecordId, candidate_count, kSetupOptions); }));
  co_return {};
}

}  // namespace widecore::cli::bench
