#include "replication/multi_read/local_multi_reader.h"

#include <absl/container/fixed_array.h>

#include <numeric>

#include "replication/read/reconciliation.h"
#include "replication/request/owned_request.h"
#include "runtime/bounded_core_call.h"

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

// The keys of a MultiRead that one other core owns.
struct OwnedMultiRead : OwnedRequest {
  OwnedMultiRead(ReplicaDirectory& directory, const MultiRead& whole,
                 std::span<const uint32_t> whole_indexes)
      : OwnedRequest(directory, whole.command.key.table_id, *whole.replica_map, whole.options),
        read{.replica_map = replica_map.get(),
             .command = whole.command,
             .options = options,
             .expected_result_bytes = whole.expected_result_bytes,
             .retains_first_result = whole.retains_first_result && whole_indexes.front() == 0},
        indexes(whole_indexes.size()) {
    std::iota(indexes.begin(), indexes.end(), 0);
    read.command.key.bytes = {};
    read.keys.reserve(indexes.size());
    absl::InlinedVector<Bytes*, 32> views{&read.command.slice.ranges};
    for (const uint32_t index : whole_indexes) {
      views.push_back(&read.keys.emplace_back(whole.keys[index].key, whole.keys[index].token).key);
    }
    bytes = move_to_buffer({views.data(), views.size()});
  }

  MultiRead read;
  absl::InlinedVector<uint32_t, 16> indexes;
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
    pending.spawn(readers_by_core_[core] == this ? read_keys(read, core_indexes)
                                                 : relay_keys(core, read, core_indexes));
  }
  co_await pending.wait();
}

Task<> LocalMultiReader::relay_keys(CoreId core, MultiRead& read,
                                    std::span<const uint32_t> indexes) {
  const auto part = std::make_shared<OwnedMultiRead>(directory_, read, indexes);
  Result<> status = co_await run_on_core_until(
      core, read.options.deadline, part->bytes.size() + indexes.size() * sizeof(KeyRead),
      [part = part, &owner = *readers_by_core_[core]]() -> Task<Result<>> {
        co_await owner.read_keys(part->read, {part->indexes.data(), part->indexes.size()});
        co_return {};
      });
  if (!status) [[unlikely]] {
    status.error().outcome = WriteOutcome::not_applied;
    for (const uint32_t index : indexes) read.store_result(index, std::unexpected(status.error()));
    co_return;
  }
  for (size_t position = 0; position < indexes.size(); ++position) {
    KeyRead& key_read = read.keys[indexes[position]];
    const Bytes key = key_read.key;
    key_read = std::move(part->read.keys[position]);
    key_read.key = key;
  }
}

}  // namespace widecore::replication
