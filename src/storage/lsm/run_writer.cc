#include "storage/lsm/run_writer.h"

#include <utility>

#include "storage/lsm/compactor.h"
#include "storage/lsm/lsm_tree.h"

namespace widecore::storage {
namespace {

// Each file takes several requests in a row, so the small files of many tables are finished
// together.
constexpr size_t kMaxClosedOutputCount = 16;

}  // namespace

RunWriter::RunWriter(LsmTree& tree, uint64_t expected_size)
    : tree_(tree), target_file_size_(tree.get_target_file_size()), remaining_size_(expected_size) {}

void RunWriter::begin_table(TableId table_id) {
  for (Lane& lane : lanes_) close_output(lane);
  table_id_ = table_id;
  const ReadRoles& roles = tree_.compactor_->get_read_roles();
  const double read_fraction = roles.get_read_fraction(table_id);
  Lane& read_lane = lanes_[std::to_underlying(ReadRole::read)];
  read_lane = {roles.get_read_spans(table_id), remaining_size_ * read_fraction};
  lanes_[std::to_underlying(ReadRole::standby)] = {invert_spans(read_lane.spans),
                                                   remaining_size_ * (1 - read_fraction)};
}

void RunWriter::close_output(Lane& lane) {
  if (!lane.output) return;
  const uint64_t size = lane.output->writer.get_size();
  lane.remaining_size -= size;
  remaining_size_ -= std::min(remaining_size_, size);
  closed_outputs_.push_back(std::move(lane.output));
}

SSTableWriter& RunWriter::select_writer(const PartitionKey& key) {
  if (key.table_id != table_id_) begin_table(key.table_id);
  const TokenSpan* read_span =
      find_span_from(lanes_[std::to_underlying(ReadRole::read)].spans, key.token);
  const ReadRole role =
      read_span != nullptr && read_span->first <= key.token ? ReadRole::read : ReadRole::standby;
  Lane& lane = lanes_[std::to_underlying(role)];
  if (lane.output && lane.output->writer.is_full_before(key, target_file_size_)) close_output(lane);
  if (!lane.output) {
    const uint64_t size = std::min(
        static_cast<uint64_t>(std::max<double>(lane.remaining_size, 1_MiB)), target_file_size_);
    lane.output = std::make_unique<Output>(
        tree_.context_,
        SSTableWriterOptions{.expected_size = size,
                             .is_resident = tree_.compactor_->may_stay_resident(role, size),
                             .is_rarely_read = tree_.compactor_->get_read_roles().is_rarely_read(
                                 key.table_id, key.token)},
        lane.spans);
  }
  current_writer_ = &lane.output->writer;
  return *current_writer_;
}

bool RunWriter::must_finish_outputs() const {
  return closed_outputs_.size() >= kMaxClosedOutputCount ||
         std::ranges::any_of(closed_outputs_, [](const auto& output) {
           return output->writer.get_size() >= kChunkSize;
         });
}

bool RunWriter::is_buffer_full() const {
  return must_finish_outputs() || std::ranges::any_of(lanes_, [](const Lane& lane) {
           return lane.output && lane.output->writer.is_buffer_full();
         });
}

Task<Result<>> RunWriter::finish_output(Output& output) {
  if (output.writer.is_empty()) co_return {};
  CO_ASSIGN_OR_RETURN(const auto sstable, co_await output.writer.finish_sstable());
  const TableId table_id = sstable->get_index().table_id;
  for (RunFile& file : split_file(RunFile(sstable), output.spans)) {
    runs_[table_id].add_file(std::move(file));
  }
  co_return {};
}

Task<Result<>> RunWriter::finish_outputs() {
  const auto outputs = std::exchange(closed_outputs_, {});
  std::vector<Task<Result<>>> tasks;
  tasks.reserve(outputs.size());
  for (const auto& output : outputs) tasks.push_back(finish_output(*output));
  co_return co_await when_all_succeed(std::move(tasks));
}

Task<Result<>> RunWriter::write_buffered() {
  if (must_finish_outputs()) CO_RETURN_IF_ERROR(co_await finish_outputs());
  for (const Lane& lane : lanes_) {
    if (lane.output && lane.output->writer.is_buffer_full()) {
      CO_RETURN_IF_ERROR(co_await lane.output->writer.write_buffered());
    }
  }
  co_return {};
}

Task<Result<>> RunWriter::commit_runs(std::optional<std::string> checkpoint) {
  for (Lane& lane : lanes_) close_output(lane);
  CO_RETURN_IF_ERROR(co_await finish_outputs());
  co_return co_await tree_.add_runs(std::move(runs_), std::move(checkpoint));
}

}  // namespace widecore::storage
