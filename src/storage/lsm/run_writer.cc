#include "storage/lsm/run_writer.h"

#include "storage/lsm/lsm_tree.h"

namespace widecore::storage {

RunWriter::RunWriter(LsmTree& tree, uint64_t expected_size)
    : tree_(tree),
      target_file_size_(get_target_file_size(tree.compactor_.get_backlog(), tree.options_)),
      remaining_size_(expected_size) {}

SSTableWriter& RunWriter::select_writer(const PartitionKey& key) {
  if (!writers_.empty()) {
    if (!writers_.back().is_full_before(key, target_file_size_)) return writers_.back();
    remaining_size_ -= std::min(remaining_size_, writers_.back().get_size());
  }
  return writers_.emplace_back(
      tree_.context_,
      SSTableWriterOptions{
          .expected_size = std::min(std::max(remaining_size_, 1_MiB), target_file_size_),
          .is_resident = tree_.options_.resident_budget_bytes != 0});
}

Task<Result<>> RunWriter::finish_first_writer() {
  if (!writers_.front().is_empty()) {
    CO_ASSIGN_OR_RETURN(auto sstable, co_await writers_.front().finish_sstable());
    sstables_.push_back(std::move(sstable));
  }
  writers_.pop_front();
  co_return {};
}

Task<Result<>> RunWriter::write_buffered() {
  while (writers_.size() > 1) CO_RETURN_IF_ERROR(co_await finish_first_writer());
  if (is_buffer_full()) CO_RETURN_IF_ERROR(co_await writers_.back().write_buffered());
  co_return {};
}

Task<Result<>> RunWriter::commit_runs(std::optional<std::string> checkpoint) {
  while (!writers_.empty()) CO_RETURN_IF_ERROR(co_await finish_first_writer());
  co_return co_await tree_.add_runs(std::move(sstables_), std::move(checkpoint));
}

}  // namespace widecore::storage
