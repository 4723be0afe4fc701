#pragma once

#include "storage/store.h"
#include "support/coroutine_test.h"
#include "support/reference_partition.h"

namespace widecore::storage {

inline constexpr TableId kTestTable{1};

inline PartitionKey make_key(Bytes bytes, TableId table_id = kTestTable) {
  return {table_id, compute_token(bytes), bytes};
}

// An encoded partition with one row, whose timestamp is `index` + 1.
inline ByteBuffer encode_row(uint8_t group, uint16_t index, size_t value_size = 100) {
  return encode_changes({{.position = make_row_position(group, index),
                          .liveness = {index + 1},
                          .value = std::string(value_size, 'v')}});
}

// A Store on a simulated machine. The helper functions run the simulation until they complete.
class StoreFixture : public testing::Test {
 protected:
  explicit StoreFixture(uint64_t seed = 1) : simulation_(seed) {}

  // Cuts the power if a process is running. A crashed process never destroys its Store.
  Result<> reopen_store() {
    if (machine_.is_running()) machine_.cut_power();
    return run_task([&]() -> Task<Result<>> {
      CO_ASSIGN_OR_RETURN(std::unique_ptr<Store> store, co_await Store::open(options_));
      store_ = store.release();
      co_return {};
    });
  }

  template <typename Function>
  AwaitedResult<Function> run_task(Function function) {
    return simulation_.run_task(machine_, std::move(function));
  }
  Result<> write_partition(const PartitionKey& key, Bytes partition) {
    return run_task([&] { return store_->apply_mutation({key, partition}); });
  }
  Result<> flush_memtables() {
    return run_task([&] { return store_->flush_memtables(); });
  }
  size_t count_rows(const PartitionKey& key, Slice slice = {}) {
    const ReadCommand command{.key = key, .slice = slice, .byte_limit = 64_MiB};
    ReadResult result;
    EXPECT_OK(run_task([&] { return store_->read_partition(command, result); }));
    return result.live_row_count;
  }
  StoreStatistics get_statistics() {
    return run_task([&] { return store_->get_statistics(); });
  }

  Simulation simulation_;
  SimulatedMachine& machine_ = simulation_.add_machine({.disk = {.sector_bytes = 512}});
  StoreOptions options_{.directory = "/data", .memory_bytes = 2_MiB, .log_alignment = 512};
  Store* store_ = nullptr;
};

}  // namespace widecore::storage
