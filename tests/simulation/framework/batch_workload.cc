#include "simulation/framework/batch_workload.h"

#include <fmt/format.h>

#include "simulation/framework/statements.h"

namespace widecore::simulation {
namespace {

constexpr int kPartitionCount = 16;

}  // namespace

std::string BatchWorkload::get_schema_statement() {
  return fmt::format(
      "CREATE TABLE IF NOT EXISTS {}.batch_parts (partition_key int, batch_number int, "
      "PRIMARY KEY (partition_key, batch_number))",
      kKeyspace);
}

Task<Result<>> BatchWorkload::run_batch(client::Session& session, client::RequestOptions options) {
  const size_t number = batches_.size();
  std::set<int32_t>& partitions = batches_.emplace_back().partitions;
  for (const size_t count = get_random().draw_between(2, 4); partitions.size() < count;) {
    partitions.insert(static_cast<int32_t>(get_random().draw_below(kPartitionCount)));
  }
  std::string text = "BEGIN BATCH ";
  for (const int32_t partition : partitions) {
    text +=
        fmt::format("INSERT INTO {}.batch_parts (partition_key, batch_number) VALUES ({}, {}); ",
                    kKeyspace, partition, number);
  }
  text += "APPLY BATCH";
  const Result<client::ResultSet> result = co_await session.execute_query(text, {}, options);
  if (result) {
    batches_[number].outcome = Outcome::acknowledged;
    co_return {};
  }
  if (result.error().code == ErrorCode::unavailable) batches_[number].outcome = Outcome::rejected;
  co_return std::unexpected(result.error());
}

Task<Result<>> BatchWorkload::check_table(client::Session& session) const {
  // With the default timeout, one page of a large cluster can exceed the session's max_silence.
  const std::string text = fmt::format(
      "SELECT partition_key, batch_number FROM {}.batch_parts USING TIMEOUT 2s", kKeyspace);
  std::vector<std::set<int32_t>> partitions_by_batch(batches_.size());
  std::string paging_state;
  do {
    CO_ASSIGN_OR_RETURN(
        const client::ResultSet page,
        co_await session.execute_query(
            text, {}, {.consistency = ConsistencyLevel::all, .paging_state = paging_state}));
    for (size_t index = 0; index < page.get_row_count(); ++index) {
      const auto decode_column = [&](size_t column) {
        return client::decode_integer<int32_t>(page.get_row(index)[column]).value_or(-1);
      };
      partitions_by_batch.at(decode_column(1)).insert(decode_column(0));
    }
    paging_state = page.get_paging_state();
  } while (!paging_state.empty());
  co_return check_rows(partitions_by_batch);
}

Result<> BatchWorkload::check_rows(
    const std::vector<std::set<int32_t>>& partitions_by_batch) const {
  for (size_t number = 0; number < batches_.size(); ++number) {
    const auto& [expected, outcome] = batches_[number];
    const std::set<int32_t>& applied = partitions_by_batch[number];
    if (applied.empty() && outcome != Outcome::acknowledged) continue;
    if (applied == expected && outcome != Outcome::rejected) continue;
    constexpr std::string_view kNames[] = {"unacknowledged", "acknowledged", "rejected"};
    return make_error(ErrorCode::internal, "{} batch {} of partitions [{}] is applied to [{}]",
                      kNames[std::to_underlying(outcome)], number, fmt::join(expected, ", "),
                      fmt::join(applied, ", "));
  }
  return {};
}

}  // namespace widecore::simulation
