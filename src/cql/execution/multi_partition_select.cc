#include "cql/execution/multi_partition_select.h"

#include <algorithm>

#include "cql/execution/execution_services.h"
#include "replication/coordinator.h"

namespace widecore::cql {
namespace {

using replication::KeyRead;
using replication::MultiRead;

// The partitions of an IN relation are read concurrently, and share this limit of result bytes.
constexpr size_t kMaxConcurrentReadBytes = ConcurrentReadLimiter::kMaxRequestBytes;
// The limit of a partition that is read in one step beside a late key.
constexpr size_t kMaxRereadBytes = 1_MiB;

}  // namespace

size_t MultiPartitionSelect::get_full_size_read_count() const {
  const Slice slice = reader_.get_page().get_slice(select_.ranges);
  return std::max<size_t>(kMaxConcurrentReadBytes / get_isolation_byte_limit(slice), 1);
}

// System tables have no replicas, and a key with a legacy form needs two reads.
Task<> MultiPartitionSelect::read_each_key(MultiRead& read) {
  const auto read_key = [&](size_t index) -> Task<> {
    const ReadCommand command = read.make_command(index);
    read.store_result(index, co_await reader_.read_partition(command, read.keys[index].trace));
  };
  WaitGroup pending;
  for (size_t index = 0; index < read.keys.size(); ++index) pending.spawn(read_key(index));
  co_await pending.wait();
}

Task<> MultiPartitionSelect::reread_large_partitions(const MultiRead& read, Wave& large_wave) {
  std::vector<KeyRead> keys;
  for (const KeyRead& key_read : read.keys) {
    if (!key_read.result || !*key_read.result) continue;
    if (key_read.discarded_bytes != 0 || is_cut_short(read.command.slice, **key_read.result)) {
      keys.push_back({key_read.key, key_read.token});
    }
  }
  if (keys.empty()) co_return;
  // The request's admission permit covers none of these reads.
  large_wave.reservation = select_.services.concurrent_reads.reserve_reads(
      select_.plan.table->table_id, keys.size() + 1, kMaxRereadBytes + select_.ranges.size());
  keys.resize(large_wave.reservation.read_count - 1);
  if (keys.empty()) co_return;
  large_wave.read = {.replica_map = read.replica_map,
                     .command = read.command,
                     .options = read.options,
                     .expected_result_bytes = kMaxRereadBytes,
                     .retains_first_result = false,
                     .allows_partial_results = true,
                     .keys = std::move(keys)};
  large_wave.read.command.byte_limit = kMaxRereadBytes;
  co_await select_.services.coordinator.read_partitions(large_wave.read);
}

void MultiPartitionSelect::adopt_complete_results(Wave& large_wave, Wave& wave) {
  MultiRead& read = wave.read;
  large_wave.reservation = {};
  for (KeyRead& large_read : large_wave.read.keys) {
    const Result<ReadResult>& result = *large_read.result;
    if (!result || large_read.discarded_bytes != 0 || is_cut_short(read.command.slice, *result) ||
        !select_.services.concurrent_reads.try_retain_result(wave.reservation,
                                                             result->partition.size())) {
      continue;
    }
    *std::ranges::find(read.keys, large_read.key, &KeyRead::key) = std::move(large_read);
  }
}

void MultiPartitionSelect::record_results(Wave& wave) {
  ConcurrentReadLimiter& limiter = select_.services.concurrent_reads;
  const TableId table_id = select_.plan.table->table_id;
  std::vector<replication::RequestTrace> traces;
  traces.reserve(wave.read.keys.size());
  for (KeyRead& key_read : wave.read.keys) {
    key_read.trace.table_id = table_id;
    key_read.trace.token = key_read.token;
    traces.push_back(key_read.trace);
    Result<ReadResult>& result = *key_read.result;
    if (!result) continue;
    const size_t size = result->partition.size();
    limiter.record_result(table_id, std::max(size, key_read.discarded_bytes));
    if (&key_read != wave.read.keys.data() && !limiter.try_retain_result(wave.reservation, size)) {
      key_read.discarded_bytes = size;
      *result = {};
    }
  }
  response_.trace.add_concurrent_parts(traces);
}

Task<MultiPartitionSelect::Wave> MultiPartitionSelect::read_wave(std::span<const Bytes> keys,
                                                                 WaveKind kind) {
  const PageBuilder& page = reader_.get_page();
  const TableId table_id = select_.plan.table->table_id;
  const size_t full_size_count = get_full_size_read_count();
  const size_t demand = std::max<size_t>(page.get_row_demand(), full_size_count);
  const size_t max_read_count =
      kind == WaveKind::first ? ConcurrentReadLimiter::kMaxReadCount : full_size_count;
  Wave wave{select_.services.concurrent_reads.reserve_reads(
      table_id, std::min({keys.size(), demand, max_read_count}), select_.ranges.size())};
  const size_t read_count = wave.reservation.read_count;
  MultiRead& read = wave.read;
  read = {.replica_map = select_.replica_map,
          .command = select_.make_command({}, page.get_slice(select_.ranges)),
          .options = select_.get_request_options(),
          .expected_result_bytes = wave.reservation.bytes_per_read,
          .allows_partial_results = select_.plan.allows_partial_results};
  if (read_count > full_size_count) read.command.byte_limit = kMaxConcurrentReadBytes / read_count;
  // The size of a cut result understates that of its partition.
  if (kind == WaveKind::second) {
    read.expected_result_bytes = std::max<size_t>(read.expected_result_bytes, kDefaultByteLimit);
  }
  read.keys.reserve(read_count);
  for (const Bytes key : keys.first(read_count)) read.keys.push_back({key, compute_token(key)});
  Wave large_wave;
  WaitGroup rereads;
  if (select_.is_system_table() || !select_.legacy_keys.empty()) {
    co_await read_each_key(read);
  } else if (read.allows_partial_results && read_count > 1) {
    // Once a late key has used up the timeout, no further read can complete a large partition.
    const auto start_rereads = [&, scheduling_class = get_scheduling_class()] {
      rereads.spawn(run_in_class(scheduling_class, reread_large_partitions(read, large_wave)));
    };
    Timer reread_timer([&start_rereads] { start_rereads(); });
    reread_timer.arm_after((read.options.deadline - get_cached_time()) / 2);
    co_await select_.services.coordinator.read_partitions(read);
  } else {
    co_await select_.services.coordinator.read_partitions(read);
  }
  co_await rereads.wait();
  record_results(wave);
  if (!large_wave.read.keys.empty()) [[unlikely]]
    adopt_complete_results(large_wave, wave);
  co_return wave;
}

bool MultiPartitionSelect::needs_second_read(const MultiRead& read, size_t index) const {
  const KeyRead& key_read = read.keys[index];
  if (key_read.discarded_bytes != 0) return true;
  // A partition within the default limit comes from one read, and needs no view.
  const Slice& slice = read.command.slice;
  return *key_read.result && is_cut_short(slice, **key_read.result) &&
         read.command.byte_limit < get_isolation_byte_limit(slice);
}

Task<Result<size_t>> MultiPartitionSelect::consume_wave(Wave& wave,
                                                        protocol::MissingPartitions& missing) {
  PageBuilder& page = reader_.get_page();
  std::vector<KeyRead>& key_reads = wave.read.keys;
  // The second reads of the next keys that need one. Those before `second_index` are consumed.
  Wave second_wave;
  size_t second_index = 0;
  size_t index = 0;
  for (; index < key_reads.size() && !page.is_page_complete(); ++index) {
    KeyRead* key_read = &key_reads[index];
    if (needs_second_read(wave.read, index)) [[unlikely]] {
      if (second_index == second_wave.read.keys.size() ||
          second_wave.read.keys[second_index].discarded_bytes != 0) {
        reader_.end_page_if_slow();
        if (page.is_page_complete()) break;
        std::vector<Bytes> keys;
        for (size_t next = index; next < key_reads.size(); ++next) {
          if (needs_second_read(wave.read, next)) keys.push_back(key_reads[next].key);
        }
        second_wave = {};
        second_wave = co_await read_wave(keys, WaveKind::second);
        second_index = 0;
      }
      key_read = &second_wave.read.keys[second_index++];
    }
    const Result<ReadResult> result = std::move(*key_read->result);
    const PageBuilder::Checkpoint checkpoint = page.get_checkpoint();
    Result<> status;
    if (result) [[likely]] {
      status = co_await reader_.consume_partition(key_read->key, *result);
      if (status) [[likely]]
        continue;
    }
    const Error& error = result ? status.error() : result.error();
    if (!select_.plan.allows_partial_results || response_.memory.get_required_bytes() != 0 ||
        !missing.try_add_partition(key_read->key, error)) {
      co_return std::unexpected(error);
    }
    page.discard_partition(checkpoint);
  }
  co_return index;
}

Task<Result<>> MultiPartitionSelect::read_partitions() {
  CO_RETURN_IF_ERROR(co_await reader_.resume_previous_page());
  std::span<const Bytes> keys = select_.keys;
  if (select_.paging_state)
    keys = {std::ranges::find(keys, select_.paging_state->partition_key) + 1, keys.end()};
  protocol::MissingPartitions missing;
  while (!keys.empty() && !reader_.get_page().is_page_complete()) {
    Wave wave = co_await read_wave(keys, WaveKind::first);
    CO_ASSIGN_OR_RETURN(const size_t consumed_count, co_await consume_wave(wave, missing));
    keys = keys.subspan(consumed_count);
    // Only here, so that the next page does not read the rest of a wave again.
    reader_.end_page_if_slow();
  }
  missing.append_warnings(response_.warnings);
  reader_.set_has_more_partitions(!keys.empty());
  co_return Result<>();
}

}  // namespace widecore::cql
