#include "backup/cluster/segment_scanner.h"

#include "backup/keep_alive.h"
#include "backup/replica_retries.h"
#include "backup/table_selection.h"
#include "cluster/cluster_service.h"
#include "convergence/purge/purge_gate.h"
#include "model/legacy_keys.h"
#include "model/merge.h"
#include "model/omitted_cells.h"
#include "model/partition_cleanup.h"
#include "model/partition_writer.h"
#include "replication/coordinator.h"
#include "replication/messages/read_view.h"
#include "runtime/unix_time.h"

namespace widecore::backup {
namespace {

constexpr Duration kPageTimeout = 10s;
// A view ends at the deadline of its first read, so this bounds the size of a partition.
constexpr Duration kViewTimeout = 30min;
// Each step of a long read then takes about one time slice.
constexpr uint32_t kViewStepBytes = 64_KiB;
// The replicas discard a view that is not read for kMaxSnapshotTimeout.
constexpr Duration kViewKeepAlivePeriod = 5s;

class SegmentScanner {
 public:
  // `mutations` is merged into each partition.
  SegmentScanner(const BackupServices& services, const TableSchema& table,
                 ConsistencyLevel consistency, PartHandler handle_part, Bytes mutations = {})
      : services_(services),
        table_(table),
        consistency_(consistency),
        handle_part_(std::move(handle_part)),
        mutations_(mutations),
        cleanup_rule_{.dropped_columns = convergence::list_dropped_columns(table)} {}

  Task<Result<>> scan_span(storage::TokenSpan span) {
    std::string after_key;
    for (Token first_token = span.first;;) {
      ScanResult page;
      CO_RETURN_IF_ERROR(co_await repeat_request(
          kPageTimeout,
          [&](const ReplicaMap& map, replication::RequestOptions options) -> Task<Result<>> {
            const ScanCommand command{.table_id = table_.table_id,
                                      .first_token = first_token,
                                      .after_key = after_key,
                                      .last_token = span.last,
                                      .now = get_wall_seconds()};
            CO_ASSIGN_OR_RETURN(page, co_await services_.coordinator.scan(map, command, options));
            co_return Result<>();
          }));
      for (ScannedPartition& partition : page.partitions) {
        CO_RETURN_IF_ERROR(co_await save_partition(partition));
        co_await yield_if_needed();
      }
      if (!page.has_more) co_return Result<>();
      first_token = page.partitions.back().token;
      after_key = std::move(page.partitions.back().key);
    }
  }

  Task<Result<std::optional<ByteBuffer>>> read_small_partition(PartitionKey key) {
    ReadResult result;
    CO_RETURN_IF_ERROR(co_await repeat_request(
        kPageTimeout,
        [&](const ReplicaMap& map, replication::RequestOptions options) -> Task<Result<>> {
          const ReadCommand command{.key = key, .now = get_wall_seconds(), .bypass_cache = true};
          CO_ASSIGN_OR_RETURN(result, co_await services_.coordinator.read(map, command, options));
          co_return Result<>();
        }));
    if (result.has_more) co_return std::nullopt;
    CO_RETURN_IF_ERROR(prepare_result(key, result));
    co_return std::move(result.partition);
  }

  Task<Result<>> save_large_partition(PartitionKey key) {
    replication::ReadView view;
    co_return co_await repeat_request(
        kViewTimeout,
        [&](const ReplicaMap& map, replication::RequestOptions options) -> Task<Result<>> {
          options.view = &view;
          Result<> status = co_await save_through_view(map, key, options);
          services_.coordinator.close_view(key.token, view);
          co_return status;
        });
  }

 private:
  Task<Result<>> append_part(PartitionPart part) {
    Result<> status = co_await handle_part_(part);
    has_handler_failed_ |= !status;
    co_return status;
  }

  // Calls `send_request(replica_map, options)`, each time with the current metadata.
  template <typename SendRequest>
  Task<Result<>> repeat_request(Duration timeout, SendRequest send_request) {
    for (const MonotonicTime start_time = get_monotonic_time();;) {
      // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): it is held across an await.
      const auto metadata = services_.cluster.get_metadata();
      CO_RETURN_IF_ERROR(check_table_is_unchanged(metadata->get_schema(), table_, "the backup"));
      Result<> status = co_await send_request(*metadata->find_replica_map(table_.keyspace),
                                              {.consistency = consistency_,
                                               .deadline = get_monotonic_time() + timeout,
                                               .has_blocking_read_repair = false,
                                               .schema_epoch = metadata->get_epoch()});
      if (status || has_handler_failed_ || status.error().code == ErrorCode::io_error ||
          status.error().code == ErrorCode::invalid_argument ||
          !should_retry_request(status.error(), start_time)) {
        co_return status;
      }
      co_await sleep_for(kReplicaRetryDelay);
    }
  }

  // An empty key only marks the end of a page. Requests ignore a partition with a legacy key.
  Task<Result<>> save_partition(ScannedPartition& partition) {
    if (partition.key.empty() || normalize_legacy_key(table_, partition.key)) co_return Result<>();
    const PartitionKey key{table_.table_id, partition.token, partition.key};
    ReadResult& result = partition.result;
    if (result.has_more) {
      // Usually only the end of the page has cut it short.
      CO_ASSIGN_OR_RETURN(std::optional<ByteBuffer> whole, co_await read_small_partition(key));
      if (!whole) co_return co_await save_large_partition(key);
      result.partition = std::move(*whole);
    } else {
      CO_RETURN_IF_ERROR(prepare_result(key, result));
    }
    if (parse_partition(result.partition).is_empty()) co_return Result<>();
    co_return co_await append_part({key.bytes, result.partition});
  }

  Task<Result<>> save_through_view(const ReplicaMap& map, PartitionKey key,
                                   replication::RequestOptions options) {
    ReadCommand command{
        .key = key, .byte_limit = kViewStepBytes, .now = get_wall_seconds(), .bypass_cache = true};
    ByteBuffer unread_ranges;
    ByteBuffer start(kMinPosition);
    for (bool is_first = true;; is_first = false) {
      CO_ASSIGN_OR_RETURN(ReadResult result,
                          co_await services_.coordinator.read(map, command, options));
      CO_RETURN_IF_ERROR(check_view_is_intact(key, *options.view));
      CO_RETURN_IF_ERROR(prepare_result(key, result, start));
      const PartitionView view = parse_partition(result.partition);
      // Each result repeats the header, which counts against its limit.
      command.byte_limit =
          kViewStepBytes + std::min<size_t>(view.header.static_cells.size(), kDefaultByteLimit);
      ByteBuffer entries;
      if (!is_first) {
        append_header(entries);
        entries.append(view.entries);
      }
      Task<Result<>> write = append_part(
          {key.bytes, is_first ? result.partition : entries, is_first, !result.has_more});
      if (!result.has_more) co_return co_await std::move(write);
      unread_ranges.clear();
      append_range(unread_ranges, {.start = result.resume_position});
      command.slice.ranges = unread_ranges;
      start = ByteBuffer(result.resume_position.view());
      Result<> view_status;
      CO_RETURN_IF_ERROR(
          co_await run_with_keep_alive(std::move(write), kViewKeepAlivePeriod, [&]() -> Task<> {
            // After a failure, a further read could open another view.
            if (!view_status) co_return;
            const Result<ReadResult> read =
                co_await services_.coordinator.read(map, command, options);
            view_status =
                read ? check_view_is_intact(key, *options.view) : std::unexpected(read.error());
          }));
      CO_RETURN_IF_ERROR(view_status);
    }
  }

  static Result<> check_view_is_intact(const PartitionKey& key, const replication::ReadView& view) {
    if (!view.is_lost) return {};
    return make_error(ErrorCode::timeout, "the view of the partition at token {} was lost",
                      key.token);
  }

  // Adds the part of `mutations_` that lies in the range of `result`, which begins at `start`.
  void merge_mutations(ReadResult& result, Bytes start) const {
    const ByteBuffer page = std::exchange(result.partition, {});
    const PartitionView page_view = parse_partition(page);
    const PartitionView mutation_view = parse_partition(mutations_);
    const Tombstone tombstone =
        merge_headers(std::array{page_view.header, mutation_view.header}, result.partition);
    merge_entries(
        std::array{page_view.entries, mutation_view.entries},
        {tombstone, {start, result.has_more ? result.resume_position.view() : kMaxPosition}},
        result.partition);
  }

  // Removes the cells of dropped columns, and checks that `result` has all others.
  Result<> prepare_result(const PartitionKey& key, ReadResult& result,
                          Bytes start = kMinPosition) const {
    if (!mutations_.empty()) merge_mutations(result, start);
    if (cleanup_rule_.dropped_columns) {
      result.partition = clean_partition(parse_partition(result.partition), cleanup_rule_);
    }
    if (!has_placeholders(result.partition)) return {};
    return make_error(
        ErrorCode::invalid_argument,
        "the partition of table {} with token {} and key 0x{:.200} has a row of more than {} "
        "bytes, which a cluster backup cannot read; make the row smaller, or save that "
        "table with the admin command snapshot",
        format_table_name(table_), key.token, format_hex(key.bytes), kMaxResultBytes);
  }

  const BackupServices& services_;
  const TableSchema& table_;
  const ConsistencyLevel consistency_;
  const PartHandler handle_part_;
  const Bytes mutations_;
  const CleanupRule cleanup_rule_;
  bool has_handler_failed_ = false;
};

}  // namespace

Task<Result<>> scan_segment(const BackupServices& services, const TableSchema& table,
                            storage::TokenSpan span, ConsistencyLevel consistency,
                            SegmentWriter& writer) {
  SegmentScanner scanner(services, table, consistency,
                         std::bind_front(&SegmentWriter::append_part, &writer));
  co_return co_await scanner.scan_span(span);
}

Task<Result<std::optional<ByteBuffer>>> read_small_partition(const BackupServices& services,
                                                             const TableSchema& table, Bytes key,
                                                             Bytes mutations,
                                                             ConsistencyLevel consistency) {
  SegmentScanner scanner(services, table, consistency, {}, mutations);
  co_return co_await scanner.read_small_partition({table.table_id, compute_token(key), key});
}

Task<Result<>> scan_large_partition(const BackupServices& services, const TableSchema& table,
                                    Bytes key, Bytes mutations, ConsistencyLevel consistency,
                                    PartHandler handle_part) {
  SegmentScanner scanner(services, table, consistency, std::move(handle_part), mutations);
  co_return co_await scanner.save_large_partition({table.table_id, compute_token(key), key});
}

}  // namespace widecore::backup
