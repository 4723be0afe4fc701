#include "replication/multi_read/local_multi_reader.h"

#include <absl/container/fixed_array.h>

#include "replication/read/reconciliation.h"
#include "runtime/cross_core.h"

namespace widecore::replication {
namespace {

// A smaller result is copied, so that ReadBatcher keeps the buffer that all reads share.
constexpr size_t kMinMovedResultBytes = 4_KiB;
constexpr size_t kKeysPerYieldCheck = 16;

// The read of one key, on the core that starts it.
class KeyRecord final : public BatchedRead {
 public:
  // `pending` counts the record until it has ended.
  void prepare_read(MultiRead& read, uint32_t index, WaitGroup& pending) {
    read_ = &read;
    index_ = index;
    pending_ = &pending;
    replica_map = read.replica_map;
    command = read.make_command(index);
    options = read.options;
    options.trace = &trace_;
    pending.add_pending();
  }

  void continue_read(Task<Result<ReadResult>> remainder) override {
    await_remainder(std::move(remainder));
  }

 private:
  void handle_result(ReadResult& result) override {
    finish_read(result.partition.size() < kMinMovedResultBytes ? copy_result(result)
                                                               : std::move(result));
  }
  DetachedTask await_remainder(Task<Result<ReadResult>> remainder) {
    Result<ReadResult> result = co_await remainder;
    remainder = {};
    finish_read(std::move(result));
  }
  void finish_read(Result<ReadResult> result) {
    read_->keys[index_].trace = trace_;
    read_->store_result(index_, std::move(result));
    pending_->mark_done();
  }

  MultiRead* read_ = nullptr;
  uint32_t index_ = 0;
  WaitGroup* pending_ = nullptr;
  RequestTrace trace_;
};

}  // namespace

Task<> LocalMultiReader::read_keys(MultiRead& read, std::span<const uint32_t> indexes) {
  absl::FixedArray<KeyRecord, 0> records(indexes.size());
  WaitGroup pending;
  for (size_t position = 0; position < indexes.size(); ++position) {
    KeyRecord& record = records[position];
    record.prepare_read(read, indexes[position], pending);
    if (auto remainder = start_read_(record)) record.continue_read(std::move(*remainder));
    if ((position + 1) % kKeysPerYieldCheck == 0) co_await yield_if_needed();
  }
  co_await pending.wait();
}

Task<> LocalMultiReader::read_on_owning_cores(MultiRead& read, KeyIndexes indexes) {
  if (readers_by_core_.size() == 1) co_return co_await read_keys(read, indexes);
  std::vector<KeyIndexes> indexes_by_core(readers_by_core_.size());
  for (const uint32_t index : indexes) {
    indexes_by_core[directory_.get_local_owning_core(read.keys[index].token)].push_back(index);
  }
  WaitGroup pending;
  for (CoreId core = 0; core < indexes_by_core.size(); ++core) {
    const KeyIndexes& core_indexes = indexes_by_core[core];
    if (core_indexes.empty()) continue;
    LocalMultiReader& owner = *readers_by_core_[core];
    pending.spawn(&owner == this ? read_keys(read, core_indexes)
                                 : run_on_core(core, [&owner, &read, &core_indexes] {
                                     return owner.read_keys(read, core_indexes);
                                   }));
  }
  co_await pending.wait();
}

}  // namespace widecore::replication
