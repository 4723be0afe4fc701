#include "storage/memory/slab_allocator.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/random.h"

namespace widecore::storage {
namespace {

constexpr size_t kCapacityBytes = 64_MiB;

// Each allocation is filled with the low byte of its index, which is also its owner.
class SlabAllocatorTest : public testing::Test {
 protected:
  ~SlabAllocatorTest() override {
    for (uint32_t index = 0; index < allocations_.size(); ++index) free_allocation(index);
    EXPECT_EQ(allocator_.get_unused_bytes(), 0);
  }

  Allocation create_allocation(uint32_t index, size_t size) {
    void* const address = SlabAllocator::allocate_bytes({&allocator_, index}, size).address;
    std::fill_n(static_cast<char*>(address), size, static_cast<char>(index));
    return {address, size};
  }
  void free_allocation(uint32_t index) {
    const auto [address, size] = std::exchange(allocations_[index], {});
    if (address == nullptr) return;
    EXPECT_EQ(Bytes(static_cast<char*>(address), size).find_first_not_of(static_cast<char>(index)),
              Bytes::npos);
    SlabAllocator::free_bytes(address);
  }
  void add_allocations(size_t count, size_t max_size) {
    for (; count != 0; --count) {
      allocations_.push_back(
          create_allocation(allocations_.size(), random_.draw_between(1, max_size)));
    }
  }
  void compact_memory() {
    while (allocator_.needs_compaction()) {
      const uint32_t index = allocator_.select_owner_to_relocate();
      ASSERT_TRUE(allocator_.must_relocate(allocations_[index].address));
      const Allocation replacement = create_allocation(index, allocations_[index].size);
      ASSERT_FALSE(allocator_.must_relocate(replacement.address));
      free_allocation(index);
      allocations_[index] = replacement;
    }
  }

  SlabAllocator allocator_{kCapacityBytes};
  std::vector<Allocation> allocations_;
  Random random_{1};
};

TEST_F(SlabAllocatorTest, CompactionReturnsThePagesOfSmallAllocationsToTheHeap) {
  for (int round = 0; round < 4; ++round) {
    add_allocations(10'000, 8000 >> round);
    for (uint32_t index = 0; index < allocations_.size(); ++index) {
      if (random_.draw_bool(0.7)) free_allocation(index);
      if (round % 2 == 1 && index % 500 == 0) compact_memory();
    }
    compact_memory();
    EXPECT_LT(allocator_.get_unused_bytes(), kCapacityBytes / 20) << "round " << round;
  }
}

}  // namespace
}  // namespace widecore::storage
