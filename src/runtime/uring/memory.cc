#include "runtime/uring/memory.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <new>
#include <utility>

#include "base/assert.h"
#include "runtime/aligned_buffer.h"
#include "runtime/process.h"
#include "runtime/resident_memory.h"

#ifndef WIDECORE_SANITIZE
#include <mimalloc.h>
#endif

namespace widecore {
namespace {

// One thread's allocated minus freed bytes. Only that thread writes it.
struct alignas(64) AllocationCounter {
  std::atomic<int64_t> bytes;
};

// Threads beyond the array's size share counters and may lose updates.
constinit std::array<AllocationCounter, 1024> allocation_counters{};
constinit std::atomic<size_t> counted_thread_count = 0;
constinit thread_local AllocationCounter* thread_counter = nullptr;

[[maybe_unused]] void add_allocated_bytes(int64_t bytes) {
  if (thread_counter == nullptr) [[unlikely]] {
    thread_counter = &allocation_counters[counted_thread_count++ % allocation_counters.size()];
  }
  thread_counter->bytes.store(thread_counter->bytes.load(std::memory_order_relaxed) + bytes,
                              std::memory_order_relaxed);
}

}  // namespace

size_t get_allocated_bytes() {
  int64_t sum = 0;
  const size_t count = std::min(counted_thread_count.load(), allocation_counters.size());
  for (size_t index = 0; index < count; ++index) sum += allocation_counters[index].bytes;
  return std::max<int64_t>(sum, 0);
}

int64_t get_thread_allocated_bytes() {
  return thread_counter == nullptr ? 0 : thread_counter->bytes.load(std::memory_order_relaxed);
}

void prefault_memory(std::span<char> memory) {
  constexpr size_t kPageBytes = 4096;
  for (size_t offset = 0; offset < memory.size(); offset += kPageBytes) {
    static_cast<volatile char*>(memory.data())[offset] = 0;
  }
}

#ifdef WIDECORE_SANITIZE

Result<std::span<char>> map_memory_arena(size_t /*size*/) { return {}; }
ArenaId install_memory_arena(std::span<char> /*arena*/) { return 0; }
ArenaBinding::ArenaBinding(ArenaId /*arena*/) {}
ArenaBinding::~ArenaBinding() = default;
void* FreeSpanStack::take_span() { return top_; }
void FreeSpanStack::release_span() { top_ = nullptr; }

}  // namespace widecore

#else

Result<std::span<char>> map_memory_arena(size_t size) {
  // A smaller arena without one segment would not hold the heap's usual size.
  constexpr size_t kMinReducedArenaBytes = 512_MiB;
  const size_t physical_bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  size = align_down(size, kSegmentBytes);
  void* const mapping = size > physical_bytes
                            ? MAP_FAILED
                            : mmap(nullptr, size + kSegmentBytes, PROT_READ | PROT_WRITE,
                                   MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) {
    return make_error(ErrorCode::invalid_configuration,
                      "cannot reserve a memory budget of {} MiB; the machine has {} MiB. Reduce "
                      "cores or memory_per_core",
                      size / 1_MiB, physical_bytes / 1_MiB);
  }
  // The whole arena is resident, and the program's code and stacks need about 20 MiB besides it.
  // What the heap needs beyond the arena becomes resident only as it is used.
  if (size >= kMinReducedArenaBytes) size -= kSegmentBytes;
  auto* const start =
      reinterpret_cast<char*>(align_up(reinterpret_cast<uintptr_t>(mapping), kSegmentBytes));
  madvise(start, size, MADV_HUGEPAGE);  // Without huge pages the arena is slower but works.
  return std::span(start, size);
}

ArenaId install_memory_arena(std::span<char> arena) {
  ArenaId id = 0;
  if (arena.empty()) return id;
  // Otherwise a thread's first segment would come from the operating system.
  mi_option_set(mi_option_eager_commit_delay, 0);
  // Fragmentation can add segments outside of the arena. Decommitting their free pages, and the
  // later page faults, would stall a core for a millisecond each time.
  mi_option_disable(mi_option_allow_decommit);
  // Memory that is declared large is never decommitted or reset, so freeing makes no system call.
  mi_manage_os_memory_ex(arena.data(), arena.size(), /*is_committed=*/true, /*is_large=*/true,
                         /*is_zero=*/true, /*numa_node=*/-1, /*exclusive=*/false, &id);
  return id;
}

namespace {

// Null without an ArenaBinding. The NUMA node of an arena would not do instead: mimalloc prefers
// any freed segment to a new one from the right arena.
constinit thread_local mi_heap_t* bound_heap = nullptr;
// What remains to be allocated elsewhere before `bound_heap` is tried again. A failed attempt
// visits all of its pages.
constinit thread_local int64_t remaining_overflow_bytes = 0;

[[gnu::noinline]] void* allocate_from_bound_heap(size_t size, size_t alignment) {
  if (remaining_overflow_bytes <= 0) {
    void* const memory = alignment == 0 ? mi_heap_malloc(bound_heap, size)
                                        : mi_heap_malloc_aligned(bound_heap, size, alignment);
    if (memory != nullptr) return memory;
    remaining_overflow_bytes = kSegmentBytes;
  }
  remaining_overflow_bytes -= static_cast<int64_t>(size);
  return alignment == 0 ? mi_malloc(size) : mi_malloc_aligned(size, alignment);
}

void* allocate_block(size_t size) {
  return bound_heap == nullptr ? mi_malloc(size) : allocate_from_bound_heap(size, 0);
}

void* allocate_aligned_block(size_t size, size_t alignment) {
  return bound_heap == nullptr ? mi_malloc_aligned(size, alignment)
                               : allocate_from_bound_heap(size, alignment);
}

// The pages of the cache and of mimalloc's medium size classes are spans of 256 or 512 KiB. Once an
// I/O buffer with a span of another size is freed, such a page takes its address and leaves a
// remainder that stays unused. Returns a size for which the span is a multiple of 256 KiB.
size_t round_up_to_span(size_t size, size_t alignment) {
  constexpr size_t kMaxMediumBytes = 128_KiB;
  constexpr size_t kSpanBytes = 256_KiB;
  const size_t padded_size = size + alignment;
  // mimalloc rounds larger blocks itself.
  if (padded_size <= kMaxMediumBytes || padded_size >= 2 * kSpanBytes) return size;
  return align_up(padded_size, kSpanBytes) - alignment;
}

void* count_allocation(void* memory, size_t size) {
  WIDECORE_ASSERT(memory != nullptr, "out of memory: size={}", size);
  add_allocated_bytes(static_cast<int64_t>(mi_usable_size(memory)));
  if (size >= kMinReportedBlockBytes) [[unlikely]]
    handle_block_allocation(size);
  return memory;
}

void free_allocation(void* memory) {
  if (memory == nullptr) return;
  const size_t size = mi_usable_size(memory);
  add_allocated_bytes(-static_cast<int64_t>(size));
  if (size >= kMinReportedBlockBytes) [[unlikely]]
    handle_block_release(memory, size);
  mi_free(memory);
}

}  // namespace

ArenaBinding::ArenaBinding(ArenaId arena) { bound_heap = mi_heap_new_in_arena(arena); }
// The heap and its blocks remain until the thread ends.
ArenaBinding::~ArenaBinding() { bound_heap = nullptr; }

void* FreeSpanStack::take_span() {
  void* const span = mi_malloc(kSpanBytes);
  if (span != nullptr) *static_cast<void**>(span) = std::exchange(top_, span);
  return span;
}

void FreeSpanStack::release_span() { mi_free(std::exchange(top_, *static_cast<void**>(top_))); }

}  // namespace widecore

using widecore::allocate_aligned_block;
using widecore::allocate_block;
using widecore::count_allocation;
using widecore::free_allocation;
using widecore::round_up_to_span;

void* operator new(size_t size) { return count_allocation(allocate_block(size), size); }
void* operator new[](size_t size) { return operator new(size); }
void* operator new(size_t size, const std::nothrow_t&) noexcept { return operator new(size); }
void* operator new[](size_t size, const std::nothrow_t&) noexcept { return operator new(size); }
void* operator new(size_t size, std::align_val_t alignment) {
  size = round_up_to_span(size, static_cast<size_t>(alignment));
  // mimalloc 2.0.9 wrongly assumes that a block is aligned if its size is a multiple of
  // `alignment`.
  return count_allocation(allocate_aligned_block(size | 1, static_cast<size_t>(alignment)), size);
}
void operator delete(void* memory) noexcept { free_allocation(memory); }
void operator delete[](void* memory) noexcept { free_allocation(memory); }
void operator delete(void* memory, size_t) noexcept { free_allocation(memory); }
void operator delete[](void* memory, size_t) noexcept { free_allocation(memory); }
void operator delete(void* memory, std::align_val_t) noexcept { free_allocation(memory); }
void operator delete(void* memory, size_t, std::align_val_t) noexcept { free_allocation(memory); }

#endif
