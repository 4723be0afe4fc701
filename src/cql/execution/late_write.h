#pragma once

#include "cluster/clock/verified_time.h"
#include "cql/execution/execution_services.h"
#include "model/alias.h"
#include "model/overriding_items.h"

// A write through an alias is *late* if its timestamp is at most the max_missed_timestamp of one of
// its tables. That table then also gets the items that override the write in a table which has
// missed none of them. See docs/internals/aliases.md.
namespace widecore::cql {

struct LateWrite {
  const TableSchema* alias = nullptr;
  Timestamp min_timestamp = kMissingTimestamp;  // Of the items of the mutation.
  // The mutation for each table of the alias, in their order.
  absl::InlinedVector<TableMutation, kMaxAliasTableCount> copies;
};

// Returns the mutations to store atomically with the copies of `writes`. Their bytes are in
// `arena`. `options` are those of the write. Errors, all with WriteOutcome::not_applied: those of
// Coordinator::read(). invalid_argument: all tables of an alias may have missed a timestamp, or the
// items exceed `max_bytes`.
Task<Result<std::vector<TableMutation>>> read_overriding_items(ExecutionServices& services,
                                                               std::span<const LateWrite> writes,
                                                               replication::RequestOptions options,
                                                               size_t max_bytes, ValueArena& arena);

// Completes the late writes of one replayed batch, which can be neither refused nor limited in
// size.
class LateWriteReplay {
 public:
  // `timeout` applies to each request. `creation_time` is that of the batch.
  LateWriteReplay(replication::Coordinator& coordinator, Duration timeout, Duration purge_margin,
                  Result<cluster::VerifiedTime> time, WallSeconds creation_time)
      : coordinator_(coordinator),
        timeout_(timeout),
        purge_margin_(purge_margin),
        time_(std::move(time)),
        creation_time_(creation_time) {}

  // Returns the partition of `write` for `target`, merged with the items that override its late
  // statements in its own table. Items beyond kMaxRetainedBytes are stored in `target` instead. A
  // list there would then have both its loaded and its copied elements, so such items come with the
  // changes of `write` that remove the former. Each row of the batch's record must be stored.
  // Errors: those of `time`, if a statement is late. Those of Coordinator::read() and write(), and
  // of select_overriding_items().
  Task<Result<ByteBuffer>> complete_write(TableMutation write, const TableSchema& target);

 private:
  // Of the overriding items of all writes, which become part of the batch's record. A much larger
  // record would fill the send queues that lookups share.
  static constexpr size_t kMaxRetainedBytes = 1_MiB;

  // The overriding items of one write that are not stored yet.
  struct PendingItems {
    std::vector<ByteBuffer> pages;
    size_t page_bytes = 0;  // At most kMaxRetainedBytes.
    // They delete loaded rows, so they must not precede any page.
    std::vector<ByteBuffer> tombstones;
  };

  // Adds the items that override `statement` to `pending`, or stores them.
  Task<Result<>> copy_overriding_items(const TableMutation& statement, const TableSchema& target,
                                       PendingItems& pending);
  // Stores `items`, which have the column ids of `write`, in its partition of `target`.
  Task<Result<>> store_items(const TableMutation& write, const TableSchema& target, Bytes items);
  // Requires `time_`.
  CopyTimes get_copy_times() const;
  MonotonicTime get_deadline() const { return get_monotonic_time() + timeout_; }

  replication::Coordinator& coordinator_;
  const Duration timeout_;
  const Duration purge_margin_;
  const Result<cluster::VerifiedTime> time_;
  const WallSeconds creation_time_;
  size_t retained_bytes_ = 0;
};

}  // namespace widecore::cql
