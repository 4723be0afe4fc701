#pragma once

#include <array>
#include <deque>

#include "storage/lsm/table_part.h"
#include "storage/sstable/sstable_writer.h"

namespace widecore::storage {

class LsmTree;

// Writes a flush: one new run for each table in it, in which the tokens of each read role have
// files of their own. Partitions are added in ascending PartitionKey order, each once, either whole
// or as blocks:
//
//   RunWriter writer(tree, expected_size);
//   for each partition or block:
//     writer.add_...(...);
//     if (writer.is_buffer_full()) co_await writer.write_buffered();
//     co_await yield_if_needed();
//   co_await writer.commit_runs(checkpoint);
//
// Errors: disk_full, io_error; destroy the writer then. Destruction before a commit discards it.
class RunWriter {
 public:
  // `expected_size` is a rough estimate of the bytes that will be added.
  RunWriter(LsmTree& tree, uint64_t expected_size);

  // These copy their arguments and do not yield, so pass at most some tens of KiB at a time.
  void add_partition(const PartitionKey& key, Bytes partition) {
    select_writer(key).add_partition(key, partition);
  }
  void begin_partition(const PartitionKey& key, const PartitionHeader& header) {
    select_writer(key).begin_partition(key, header);
  }
  // `entries` is the self-contained block of `range`. Ranges ascend and are disjoint.
  void add_block(Bytes entries, PositionRange range) { current_writer_->add_block(entries, range); }
  void end_partition() { current_writer_->end_partition(); }

  bool is_buffer_full() const;
  Task<Result<>> write_buffered();

  // Adds the runs, which may be none, and replaces the tree's checkpoint if one is given, all
  // atomically. Durability: on success they survive power loss, and new snapshots include them.
  // After an error a restart may or may not find them.
  Task<Result<>> commit_runs(std::optional<std::string> checkpoint);

 private:
  struct Output {
    Output(SSTableContext& context, SSTableWriterOptions options, SpanList lane_spans)
        : writer(context, options), spans(std::move(lane_spans)) {}

    SSTableWriter writer;
    SpanList spans;
  };
  // The tokens of the current table that have one role.
  struct Lane {
    SpanList spans;
    double remaining_size = 0;
    std::unique_ptr<Output> output;
  };

  void begin_table(TableId table_id);
  void close_output(Lane& lane);
  bool must_finish_outputs() const;
  Task<Result<>> finish_output(Output& output);
  Task<Result<>> finish_outputs();
  SSTableWriter& select_writer(const PartitionKey& key);

  LsmTree& tree_;
  const uint64_t target_file_size_;
  uint64_t remaining_size_;
  std::optional<TableId> table_id_;
  std::array<Lane, 2> lanes_;  // By role.
  SSTableWriter* current_writer_ = nullptr;
  std::deque<std::unique_ptr<Output>> closed_outputs_;  // Complete, but not yet written.
  std::map<TableId, Run> runs_;
};

}  // namespace widecore::storage
