#include "backup/batch_partitions.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "backup/batch_pause.h"
#include "backup/held_batch_scanner.h"
#include "backup/memory_bounded_loop.h"
#include "backup/table_selection.h"
#include "base/checksum.h"
#include "base/logging.h"
#include "model/merge.h"
#include "runtime/scheduling/backlog.h"

namespace widecore::backup {
namespace {

// It intersects the quorum of a batch of any datacenter.
constexpr ConsistencyLevel kReadConsistency = ConsistencyLevel::each_quorum;
constexpr size_t kMaxPendingBytes = 8_MiB;
constexpr size_t kMaxReadKeyCount = 100'000;
constexpr size_t kMaxViewCount = 128;
// A round that took longer is repeated without a pause, for as long as the rounds get shorter.
constexpr Duration kShortRoundDuration = 200ms;
// The window doubles after every second paused round that was no shorter than its predecessor.
constexpr Duration kMinPauseWindow = 500ms;
constexpr Duration kMaxPauseWindow = 4s;
constexpr int kMaxStalledRoundCount = 16;
// After this many stalled rounds, two have had the longest window. A few rounds that fit into it
// then refuse the batches that cannot wait.
constexpr int kStrictPauseStalledRoundCount = 8;
constexpr int kMaxStrictRoundCount = 3;

struct PartitionId {
  TableId table_id;
  Token token = 0;
  std::string key;

  auto operator<=>(const PartitionId&) const = default;
};
// Each value is the merged mutations of the partition's unfinished batches, which a read may miss.
using PendingPartitions = absl::btree_map<PartitionId, ByteBuffer>;

void merge_mutation(ByteBuffer& merged, Bytes mutation) {
  if (mutation.empty()) return;
  const ByteBuffer previous = std::exchange(merged, {});
  merge_partitions(std::array{previous.view(), mutation}, merged);
}

// A *round* reads the pending partitions, and then scans for new batches, whose partitions become
// pending. A batch is stored before any part of it is applied, so that scan finds every batch of
// which the reads can have seen a part. The backup is complete once no new batch writes a partition
// that was read since the previous scan began.
class BatchPartitionSaver {
 public:
  BatchPartitionSaver(BackupContext& context, const Schema& schema, uint64_t hold_change_count,
                      TablePartHandler handle_part)
      : context_(context),
        keyspaces_(list_keyspaces_with_tables(schema)),
        handle_part_(std::move(handle_part)),
        scanner_(context, keyspaces_, hold_change_count,
                 std::bind_front(&BatchPartitionSaver::add_batch, this)) {
    for (const auto& table : list_tables(schema)) tables_[table->table_id] = table;
  }

  Task<Result<>> save_partitions() {
    CO_RETURN_IF_ERROR(co_await scan_new_batches());
    std::optional<Duration> pause_window;
    int stalled_round_count = 0;
    int strict_round_count = 0;
    for (Duration previous_duration = Duration::max();;) {
      if (!has_conflict_) CO_RETURN_IF_ERROR(co_await scanner_.scan_late_batches());
      if (!has_conflict_) co_return Result<>();
      if (stalled_round_count == kMaxStalledRoundCount) {
        co_return make_error(ErrorCode::overloaded,
                             "logged batches have changed their partitions faster than this node "
                             "could read them, in {} rounds",
                             stalled_round_count);
      }
      const MonotonicTime start_time = get_monotonic_time();
      const bool is_strict = stalled_round_count >= kStrictPauseStalledRoundCount &&
                             strict_round_count < kMaxStrictRoundCount &&
                             previous_duration < kMaxPauseWindow;
      if (is_strict) ++strict_round_count;
      scanner_.begin_round();
      CO_RETURN_IF_ERROR(
          co_await (pause_window ? run_paused_round(*pause_window, is_strict) : run_round()));
      const Duration duration = get_monotonic_time() - start_time;
      const bool is_stalled = duration > std::exchange(previous_duration, duration) / 4 * 3;
      if (!pause_window) {
        if (is_stalled || duration < kShortRoundDuration) pause_window = kMinPauseWindow;
      } else if (is_stalled && ++stalled_round_count % 2 == 0) {
        pause_window = std::min(2 * *pause_window, kMaxPauseWindow);
      }
    }
  }

 private:
  Task<Result<>> run_round() {
    has_conflict_ = false;
    CO_RETURN_IF_ERROR(co_await save_small_partitions());
    co_await open_large_partitions();
    CO_RETURN_IF_ERROR(co_await wait_for_large_partitions());
    co_return co_await scan_new_batches();
  }

  Task<Result<>> run_paused_round(Duration window, bool is_strict) {
    const MonotonicTime start_time = get_monotonic_time();
    const auto read_and_scan = [&]() -> Task<Result<>> {
      CO_RETURN_IF_ERROR(co_await scan_new_batches());
      has_conflict_ = false;
      CO_RETURN_IF_ERROR(co_await save_small_partitions());
      // Batches have proceeded since the scan, so these would be saved in vain.
      if (get_monotonic_time() - start_time < window || large_partitions_.size() > kMaxViewCount) {
        co_await open_large_partitions();
      }
      has_conflict_ |= !large_partitions_.empty();
      co_return co_await scan_new_batches();
    };
    const Result<> status =
        co_await run_with_paused_batches(context_, keyspaces_, window, read_and_scan(), is_strict);
    log_info("a backup has delayed logged batches for {} ms, each by at most {} ms{}",
             (get_monotonic_time() - start_time) / 1ms, window / 1ms,
             is_strict ? ", and has refused those that could not wait" : "");
    const Result<> large_status = co_await wait_for_large_partitions();
    co_return status ? large_status : status;
  }

  Task<Result<>> scan_new_batches() {
    checked_keys_ = std::exchange(read_keys_, {});
    return scanner_.scan_new_batches();
  }

  static uint64_t compute_key_hash(const PartitionId& id) {
    return compute_hash(serialize(std::pair(id.table_id, id.token)));
  }
  void record_read(const PartitionId& id) {
    if (read_keys_.size() < kMaxReadKeyCount) read_keys_.insert(compute_key_hash(id));
  }
  static bool may_contain_key(const absl::btree_set<uint64_t>& keys, const PartitionId& id) {
    return keys.size() == kMaxReadKeyCount || keys.contains(compute_key_hash(id));
  }

  Task<Result<>> add_batch(const cql::HeldBatch& held, bool is_late) {
    for (const cql::StoredMutation& mutation : held.batch.mutations) {
      if (!tables_.contains(mutation.table_id)) continue;
      PartitionId id{mutation.table_id, compute_token(mutation.key), std::string(mutation.key)};
      has_conflict_ |= is_late || may_contain_key(checked_keys_, id);
      const auto [entry, is_new] = pending_partitions_.try_emplace(std::move(id));
      if (is_new) pending_bytes_ += sizeof(*entry) + mutation.key.size();
      if (!held.is_finished) {
        merge_mutation(entry->second, mutation.partition);
        pending_bytes_ += mutation.partition.size();
      }
      co_await yield_if_needed();
    }
    if (pending_bytes_ < kMaxPendingBytes) co_return Result<>();
    const Semaphore::Permit permit = co_await overflow_mutex_.acquire();
    if (pending_bytes_ < kMaxPendingBytes) co_return Result<>();
    has_conflict_ = true;
    co_return co_await save_small_partitions();
  }

  // Moves the other pending partitions to `large_partitions_`.
  Task<Result<>> save_small_partitions() {
    PendingPartitions partitions = std::exchange(pending_partitions_, {});
    pending_bytes_ = 0;
    for (auto entry = partitions.begin(); entry != partitions.end();) {
      const TableId table_id = entry->first.table_id;
      MemoryBoundedLoop& loop = read_loops_[table_id];
      CO_RETURN_IF_ERROR(co_await loop.run_tasks([&]() -> std::optional<Task<Result<>>> {
        if (entry == partitions.end() || entry->first.table_id != table_id) return std::nullopt;
        const auto& [id, mutations] = *entry++;
        return save_small_partition(id, mutations, loop);
      }));
    }
    co_return Result<>();
  }

  Task<Result<>> save_small_partition(const PartitionId& id, Bytes mutations,
                                      MemoryBoundedLoop& loop) {
    if (!large_partitions_.contains(id)) {
      const TableSchema& table = *tables_.at(id.table_id);
      const auto read_partition = [&] {
        return read_small_partition(context_.get_services(), table, id.key, mutations,
                                    kReadConsistency);
      };
      CO_ASSIGN_OR_RETURN(
          const std::optional<ByteBuffer> partition,
          co_await run_on_owning_core(context_.get_services(), id.token, read_partition));
      loop.record_size(partition ? partition->size() : kDefaultByteLimit);
      if (partition) {
        record_read(id);
        if (parse_partition(*partition).is_empty()) co_return Result<>();
        const Semaphore::Permit permit = co_await handler_mutex_.acquire();
        co_return co_await handle_part_(table, {id.key, *partition});
      }
    }
    merge_mutation(large_partitions_[id], mutations);
    co_return Result<>();
  }

  // Returns once each is saved or has a read view, so a pause need not last for their transfer.
  Task<> open_large_partitions() {
    for (auto& [id, mutations] : std::exchange(large_partitions_, {})) {
      Semaphore::Permit permit = co_await view_permits_.acquire();
      if (!large_status_) break;
      opening_views_.add_pending();
      large_reads_.spawn(save_large_partition(id, std::move(mutations), std::move(permit)));
    }
    co_await opening_views_.wait();
  }

  Task<Result<>> wait_for_large_partitions() {
    co_await large_reads_.wait();
    co_return large_status_;
  }

  Task<> save_large_partition(PartitionId id, ByteBuffer mutations, Semaphore::Permit /*permit*/) {
    const TableSchema& table = *tables_.at(id.table_id);
    bool was_opened = false;
    Semaphore::Permit handler_permit;
    const auto handle_part = [&](PartitionPart part) -> Task<Result<>> {
      if (part.is_first) {
        record_read(id);
        // A second view may have been opened after the scan of this round.
        has_conflict_ |= was_opened;
        if (!std::exchange(was_opened, true)) opening_views_.mark_done();
      }
      if (!handler_permit) handler_permit = co_await handler_mutex_.acquire();
      co_return co_await handle_part_(table, part);
    };
    const Result<> status = co_await run_on_owning_core(context_.get_services(), id.token, [&] {
      return scan_large_partition(context_.get_services(), table, id.key, mutations,
                                  kReadConsistency, [&](PartitionPart part) {
                                    return run_on_core(0, [&, part] { return handle_part(part); });
                                  });
    });
    if (!was_opened) opening_views_.mark_done();
    if (large_status_) large_status_ = status;
  }

  BackupContext& context_;
  const std::set<std::string> keyspaces_;
  const TablePartHandler handle_part_;
  HeldBatchScanner scanner_;
  std::map<TableId, std::shared_ptr<const TableSchema>> tables_;

  // Whether the backup may have a part of a batch whose partitions are not all saved.
  bool has_conflict_ = false;
  PendingPartitions pending_partitions_;
  size_t pending_bytes_ = 0;
  PendingPartitions large_partitions_;
  // Of the reads since the latest scan began, and since the one before.
  absl::btree_set<uint64_t> read_keys_;
  absl::btree_set<uint64_t> checked_keys_;

  std::map<TableId, MemoryBoundedLoop> read_loops_;
  Semaphore overflow_mutex_{1};
  Semaphore handler_mutex_{1};
  Semaphore view_permits_{kMaxViewCount};
  WaitGroup opening_views_;
  WaitGroup large_reads_;
  Result<> large_status_;
};

}  // namespace

Task<Result<>> save_batch_partitions(BackupContext& context, const Schema& schema,
                                     uint64_t hold_change_count, TablePartHandler handle_part) {
  const SchedulingClass scheduling_class = get_scheduling_class();
  std::vector<std::optional<BacklogReporter>> reporters(get_core_count());
  co_await run_on_all_cores(
      [&] { reporters[get_core_id()].emplace(scheduling_class, kAwaitedWorkBacklog); });
  BatchPartitionSaver saver(context, schema, hold_change_count, std::move(handle_part));
  Result<> status = co_await saver.save_partitions();
  co_await run_on_all_cores([&] { reporters[get_core_id()].reset(); });
  co_return status;
}

}  // namespace widecore::backup
