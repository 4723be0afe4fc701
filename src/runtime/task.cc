#include "runtime/task.h"

#include <array>
#include <cstdint>
#include <new>

namespace widecore::task_detail {
namespace {

#ifdef WIDECORE_SANITIZE
// Pooling would hide the use of a destroyed frame from AddressSanitizer.
constexpr size_t kMaxPooledFrameBytes = 0;
#else
constexpr size_t kMaxPooledFrameBytes = 4096;
#endif
constexpr size_t kSizeClassBytes = 64;
// Bounds the memory that a burst of requests leaves in each free list.
constexpr size_t kMaxFreeListBytes = 128 << 10;

struct FreeFrame {
  FreeFrame* next;
};
struct FreeList {
  FreeFrame* head = nullptr;
  size_t size_bytes = 0;
};

constinit thread_local std::array<FreeList, kMaxPooledFrameBytes / kSizeClassBytes + 1> free_lists;

constexpr size_t get_size_class(size_t size) {
  return (size + kSizeClassBytes - 1) / kSizeClassBytes;
}

}  // namespace

void* PooledFrame::operator new(size_t size) {
  if (size > kMaxPooledFrameBytes) return ::operator new(size);
  const size_t size_class = get_size_class(size);
  FreeList& list = free_lists[size_class];
  if (list.head == nullptr) return ::operator new(size_class * kSizeClassBytes);
  list.size_bytes -= size_class * kSizeClassBytes;
  return std::exchange(list.head, list.head->next);
}

void PooledFrame::operator delete(void* frame, size_t size) noexcept {
  const size_t size_class = get_size_class(size);
  if (size > kMaxPooledFrameBytes || free_lists[size_class].size_bytes >= kMaxFreeListBytes) {
    return ::operator delete(frame);
  }
  FreeList& list = free_lists[size_class];
  list.size_bytes += size_class * kSizeClassBytes;
  list.head = new (frame) FreeFrame{list.head};
}

}  // namespace widecore::task_detail
