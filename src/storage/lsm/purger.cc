#include "storage/lsm/purger.h"

#include <algorithm>

#include "runtime/unix_time.h"

namespace widecore::storage {
namespace {

bool is_within_bound(const DataItem& item, PurgeBound bound) {
  return item.purge_time != 0 && item.purge_time < bound.time &&
         is_purge_allowed_by_floor(item.timestamp, bound.timestamp_floor);
}

}  // namespace

Purger::Purger(const PurgeEnvironment* environment, const VersionSet& versions,
               const RunList& inputs, TokenSpan span)
    : environment_(environment), versions_(versions), inputs_(inputs) {
  for (const auto& run : inputs) {
    for (const RunFile& file : run->get_files_from(span.first)) {
      if (file.span.first > span.last) break;
      if (first_input_ == nullptr) first_input_ = file.sstable.get();
      min_purge_time_ =
          std::min(min_purge_time_, file.sstable->get_index().purge_statistics.min_purge_time);
    }
  }
}

void Purger::begin_partition(const PartitionKey& key) {
  if (environment_ == nullptr) return;
  cleanup_rule_ = first_input_->get_cleanup_rule(key.token);
  if (cleanup_rule_.replicated_horizon <= min_purge_time_) cleanup_rule_.replicated_horizon = 0;
  if (cleanup_rule_.expiry_horizon <= min_purge_time_) cleanup_rule_.expiry_horizon = 0;
  if (min_purge_time_ == PurgeStatistics::kNever) return;
  key_ = key;
  is_key_recorded_ = has_retained_item_ = false;
  const WallSeconds horizon = environment_->get_horizon(key.table_id, key.token);
  horizon_ = horizon > min_purge_time_ ? horizon : 0;
}

// The current version is used, so that data which was flushed during the step is seen.
Timestamp Purger::find_outside_min_timestamp(const PartitionKey& key) const {
  Timestamp timestamp = environment_->get_unflushed_min_timestamp(key);
  for (const auto& run : versions_.get_snapshot(key.table_id)->runs) {
    if (std::ranges::find(inputs_, run->id, &Run::id) != inputs_.end()) continue;
    const RunFile* file = run->find_file(key.token);
    if (file == nullptr) continue;
    const SSTableIndex& index = file->sstable->get_index();
    if (index.filter.may_contain(key.token)) {
      timestamp = std::min(timestamp, index.purge_statistics.min_timestamp);
    }
  }
  return timestamp;
}

PurgeBound Purger::find_purge_bound(std::span<const PartitionView> parts) {
  if (!may_purge_partition()) return {};
  WallSeconds bound = horizon_;
  WallSeconds min_time = PurgeStatistics::kNever;
  std::optional<Timestamp> outside_timestamp;
  for (const PartitionView& part : parts) {
    visit_items(part, [&](DataItem item) {
      if (!is_within_bound(item, {bound, cleanup_rule_.timestamp_floor})) return;
      if (!outside_timestamp) outside_timestamp = find_outside_min_timestamp(key_);
      min_time = std::min(min_time, item.purge_time);
      if (item.timestamp >= *outside_timestamp) bound = item.purge_time;
    });
  }
  has_retained_item_ |= bound != horizon_;
  if (is_key_recorded_)
    purged_keys_.data()[purged_keys_.size() - 1] = static_cast<char>(has_retained_item_);
  if (min_time >= bound) return {};
  if (!std::exchange(is_key_recorded_, true)) {
    append_little_endian(purged_keys_, key_.token);
    append_sized_bytes(purged_keys_, key_.bytes);
    append_little_endian(purged_keys_, horizon_);
    append_little_endian(purged_keys_, cleanup_rule_.timestamp_floor);
    purged_keys_.push_back(static_cast<char>(has_retained_item_));
  }
  return {bound, cleanup_rule_.timestamp_floor};
}

// The copy also has the data outside the step, which may have changed since the partition's merge.
// If all its items within `bound` are older than that data, they are from the step's inputs and
// hide nothing that remains.
bool Purger::purge_copy(const PartitionKey& key, PurgeBound bound, Bytes copy,
                        ByteBuffer& output) const {
  const Timestamp outside_timestamp = find_outside_min_timestamp(key);
  bool may_hide_data = false;
  visit_items(parse_partition(copy), [&](DataItem item) {
    may_hide_data |= is_within_bound(item, bound) && item.timestamp >= outside_timestamp;
  });
  if (!may_hide_data) merge_partitions({&copy, 1}, output, bound);
  return !may_hide_data;
}

Task<> Purger::report_purged_partitions() const {
  if (purged_keys_.empty()) co_return;
  environment_->notify_purge();
  for (ByteReader reader(purged_keys_); !reader.is_at_end();) {
    const PartitionKey key{key_.table_id, reader.read_little_endian<Token>(),
                           reader.read_sized_bytes()};
    const PurgeBound bound{reader.read_little_endian<WallSeconds>(),
                           reader.read_little_endian<Timestamp>()};
    const bool has_retained_item = reader.read_byte() != 0;
    environment_->handle_purged_partition(key, [&](Bytes copy, ByteBuffer& output) {
      return !has_retained_item && purge_copy(key, bound, copy, output);
    });
    co_await yield_if_needed();
  }
}

uint64_t estimate_garbage(const SSTable& sstable, const PurgeEnvironment& environment) {
  // The horizon differs between token ranges, and is known only for tokens that the node stores.
  constexpr size_t kSampleCount = 8;
  const SSTableIndex& index = sstable.get_index();
  const PurgeStatistics& statistics = index.purge_statistics;
  uint64_t sum = sstable.get_garbage().must_be_rewritten;
  for (size_t sample = 0; sample < kSampleCount; ++sample) {
    const Token token =
        index.first_tokens[(2 * sample + 1) * index.get_block_count() / (2 * kSampleCount)];
    const WallSeconds horizon = environment.get_horizon(index.table_id, token);
    const CleanupRule rule = sstable.get_cleanup_rule(token);
    sum += statistics.estimate_garbage(horizon, rule.timestamp_floor) +
           statistics.estimate_cleanup(horizon, rule);
    // Version 1 has no such statistics. One byte makes a requested compaction rewrite the file.
    sum += index.format_version == 1 &&
           (rule.dropped_columns || statistics.min_purge_time < rule.get_value_horizon());
  }
  // The same makes it apply a changed `compression` option.
  sum += index.compression != sstable.get_context().get_format(index.table_id).compression;
  // And purge in the ranges that no sample has reached.
  sum += statistics.min_purge_time <= get_wall_seconds();
  return (sum + kSampleCount - 1) / kSampleCount +
         std::min(sstable.get_garbage().deleted_bytes, index.get_uncompressed_size());
}

}  // namespace widecore::storage
