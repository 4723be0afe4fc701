#include "runtime/aligned_buffer.h"

#include <algorithm>
#include <array>
#include <new>

namespace widecore {
namespace {

// The allocator cycles through cold memory, so buffers of these capacities are reused last in,
// first out. With its alignment each fills a size class of the allocator.
constexpr std::array<size_t, 4> kPooledCapacities = {4_KiB, 12_KiB, 28_KiB, 124_KiB};
constexpr size_t kMinPooledSize = 64;
constexpr size_t kMaxUnusedCapacity = 32_KiB;
#ifdef WIDECORE_SANITIZE
// Pooling would hide the use of a destroyed buffer from AddressSanitizer.
constexpr size_t kMaxFreeListBytes = 0;
#else
constexpr size_t kMaxFreeListBytes = 512_KiB;
#endif

struct FreeList {
  std::array<void*, 32> buffers{};
  size_t count = 0;
};

constinit thread_local std::array<FreeList, kPooledCapacities.size()> free_lists;

}  // namespace

AlignedBuffer::AlignedBuffer(size_t size, size_t alignment) : alignment_(alignment), size_(size) {
  const auto* const capacity = std::ranges::lower_bound(kPooledCapacities, size);
  if (kMaxFreeListBytes != 0 && alignment <= kDiskAlignment && size >= kMinPooledSize &&
      capacity != kPooledCapacities.end() && *capacity - size <= kMaxUnusedCapacity) {
    pool_index_ = capacity - kPooledCapacities.begin();
    alignment_ = kDiskAlignment;
    size = *capacity;
    if (FreeList& list = free_lists[pool_index_]; list.count != 0) {
      allocation_ = list.buffers[--list.count];
    }
  }
  if (allocation_ == nullptr) allocation_ = ::operator new(size, std::align_val_t{alignment_});
  data_ = static_cast<char*>(allocation_);
}

void AlignedBuffer::free_allocation() {
  if (pool_index_ != kUnpooled) {
    FreeList& list = free_lists[pool_index_];
    if (list.count < list.buffers.size() &&
        list.count * kPooledCapacities[pool_index_] < kMaxFreeListBytes) {
      list.buffers[list.count++] = allocation_;
      return;
    }
  }
  ::operator delete(allocation_, std::align_val_t{alignment_});
}

}  // namespace widecore
