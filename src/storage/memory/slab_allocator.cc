#include "storage/memory/slab_allocator.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <new>
#include <span>

#include "base/assert.h"
#include "runtime/aligned_buffer.h"
#include "storage/memory/allocation.h"

#ifdef WIDECORE_SANITIZE
#include <sanitizer/asan_interface.h>
#else
#define ASAN_POISON_MEMORY_REGION(address, size) static_cast<void>(0)
#define ASAN_UNPOISON_MEMORY_REGION(address, size) static_cast<void>(0)
#endif

namespace widecore::storage {
namespace {

// mimalloc gives an allocation of this size a span of its own, which any other size can reuse.
constexpr size_t kMaxPageBytes = 256_KiB;
constexpr size_t kMinPageBytes = 4_KiB;
// Each size class leaves about half of a page unused, which must be little of the capacity.
constexpr size_t kMinPageCount = 256;
constexpr size_t kMinSlotBytes = 64;
// The reclaimable pages may be this fraction of the capacity.
constexpr size_t kWasteDivisor = 128;
// The emptiest of this many pages is evacuated.
constexpr size_t kSampledPageCount = 16;
// Few allocations are larger.
constexpr size_t kMaxFineSlotBytes = 16_KiB;

// Returns the size class after `size`. More classes waste less of each slot but more pages, and the
// sum is least if their number follows the square root of `page_count`.
size_t get_next_class_size(size_t size, size_t page_count) {
  const auto fine_count = std::bit_floor(static_cast<size_t>(std::sqrt(page_count / 8)));
  const size_t classes_per_doubling =
      size < kMaxFineSlotBytes ? std::clamp<size_t>(fine_count, 4, 16) : 4;
  return size + std::max<size_t>(16, std::bit_floor(size) / classes_per_doubling);
}

}  // namespace

// Precedes each allocation.
struct SlabAllocator::SlotHeader {
  // The distance from the start of the page. 0: the slot is free, or is in no page.
  uint32_t offset = 0;
  // Of a free slot: the offset of the next free one, or 0.
  uint32_t owner_id = 0;
};

// It is followed by its slots.
struct SlabAllocator::Page {
  uint32_t get_slot_offset(uint32_t index) const {
    return sizeof(Page) + index * size_class.slot_bytes;
  }
  SlotHeader& get_slot(uint32_t offset) {
    return *reinterpret_cast<SlotHeader*>(reinterpret_cast<char*>(this) + offset);
  }
  uint32_t get_free_slot_count() const { return size_class.slots_per_page - used_slot_count; }

  SlabAllocator& allocator;
  SizeClass& size_class;
  uint32_t used_slot_count = 0;
  uint32_t first_free_offset = 0;  // 0: the used slots are a prefix, and the others are untouched.
  size_t partial_index = 0;
};

SlabAllocator::SlabAllocator(size_t capacity_bytes)
    : page_bytes_(
          std::clamp(std::bit_floor(capacity_bytes / kMinPageCount), kMinPageBytes, kMaxPageBytes)),
      max_reclaimable_page_count_(capacity_bytes / kWasteDivisor / page_bytes_) {
  for (size_t size = kMinSlotBytes; size <= page_bytes_ / 2;
       size = get_next_class_size(size, capacity_bytes / page_bytes_)) {
    // The slots fill their page, so they are slightly smaller or larger than `size`.
    const uint32_t count = page_bytes_ / size;
    if (!size_classes_.empty() && size_classes_.back().slots_per_page == count) continue;
    const uint32_t slot_bytes = align_down((page_bytes_ - sizeof(Page)) / count, kAlignment);
    size_classes_.push_back({.slot_bytes = slot_bytes, .slots_per_page = count});
  }
}

Allocation SlabAllocator::allocate_bytes(AllocationSource source, size_t size) {
  size += sizeof(SlotHeader);
  if (source.allocator != nullptr) {
    std::vector<SizeClass>& classes = source.allocator->size_classes_;
    const auto size_class = std::ranges::lower_bound(classes, size, {}, &SizeClass::slot_bytes);
    if (size_class != classes.end()) {
      return source.allocator->allocate_slot(*size_class, source.owner_id);
    }
  }
  size = get_allocation_size(size);
  auto* const slot = new (::operator new(size)) SlotHeader();
  return {slot + 1, size - sizeof(SlotHeader)};
}

void SlabAllocator::free_bytes(void* address) {
  SlotHeader* const slot = static_cast<SlotHeader*>(address) - 1;
  if (slot->offset == 0) return ::operator delete(slot);
  Page& page = *reinterpret_cast<Page*>(reinterpret_cast<char*>(slot) - slot->offset);
  page.allocator.free_slot(page, *slot);
}

Allocation SlabAllocator::allocate_slot(SizeClass& size_class, uint32_t owner_id) {
  if (size_class.partial_pages.empty()) {
    ++page_count_;
    add_partial_page(*new (::operator new(page_bytes_)) Page{*this, size_class});
  }
  Page& page = *size_class.partial_pages.back();
  uint32_t offset = page.first_free_offset;
  if (offset != 0) {
    page.first_free_offset = page.get_slot(offset).owner_id;
  } else {
    offset = page.get_slot_offset(page.used_slot_count);
  }
  ++page.used_slot_count;
  used_bytes_ += size_class.slot_bytes;
  set_free_slot_count(size_class, size_class.free_slot_count - 1);
  if (page.get_free_slot_count() == 0) size_class.partial_pages.pop_back();
  auto* const slot = new (&page.get_slot(offset)) SlotHeader{offset, owner_id};
  const Allocation allocation{slot + 1, size_class.slot_bytes - sizeof(SlotHeader)};
  ASAN_UNPOISON_MEMORY_REGION(allocation.address, allocation.size);
  return allocation;
}

void SlabAllocator::free_slot(Page& page, SlotHeader& slot) {
  SizeClass& size_class = page.size_class;
  ASAN_POISON_MEMORY_REGION(&slot + 1, size_class.slot_bytes - sizeof(SlotHeader));
  slot.owner_id = std::exchange(page.first_free_offset, std::exchange(slot.offset, 0));
  --page.used_slot_count;
  used_bytes_ -= size_class.slot_bytes;
  if (&page != evacuated_page_) {
    if (page.get_free_slot_count() == 1) {
      add_partial_page(page);
    } else {
      set_free_slot_count(size_class, size_class.free_slot_count + 1);
    }
  }
  if (page.used_slot_count != 0) return;
  if (&page == evacuated_page_) {
    evacuated_page_ = nullptr;
  } else {
    remove_partial_page(page);
  }
  --page_count_;
  ::operator delete(&page);
}

void SlabAllocator::set_free_slot_count(SizeClass& size_class, size_t count) {
  reclaimable_page_count_ -= size_class.free_slot_count / size_class.slots_per_page;
  size_class.free_slot_count = count;
  reclaimable_page_count_ += count / size_class.slots_per_page;
}

void SlabAllocator::add_partial_page(Page& page) {
  SizeClass& size_class = page.size_class;
  page.partial_index = size_class.partial_pages.size();
  size_class.partial_pages.push_back(&page);
  set_free_slot_count(size_class, size_class.free_slot_count + page.get_free_slot_count());
}

void SlabAllocator::remove_partial_page(Page& page) {
  SizeClass& size_class = page.size_class;
  Page* const last = size_class.partial_pages.back();
  last->partial_index = page.partial_index;
  size_class.partial_pages[page.partial_index] = last;
  size_class.partial_pages.pop_back();
  set_free_slot_count(size_class, size_class.free_slot_count - page.get_free_slot_count());
}

// The class with the most free memory has at least a page of it, so its other pages have space for
// the moved allocations. The pages at the start of its list were allocated from least recently.
void SlabAllocator::start_evacuation() {
  const SizeClass& size_class =
      *std::ranges::max_element(size_classes_, {}, [](const SizeClass& candidate) {
        return candidate.free_slot_count / candidate.slots_per_page;
      });
  const std::span pages(size_class.partial_pages);
  evacuated_page_ = std::ranges::min(pages.first(std::min(pages.size(), kSampledPageCount)), {},
                                     &Page::used_slot_count);
  evacuated_slot_count_ = 0;
  remove_partial_page(*evacuated_page_);
}

uint32_t SlabAllocator::select_owner_to_relocate() {
  WIDECORE_ASSERT(needs_compaction(), "reclaimable_page_count={}", reclaimable_page_count_);
  if (evacuated_page_ == nullptr) start_evacuation();
  // A used slot precedes all untouched ones.
  for (;; ++evacuated_slot_count_) {
    const SlotHeader& slot =
        evacuated_page_->get_slot(evacuated_page_->get_slot_offset(evacuated_slot_count_));
    if (slot.offset != 0) return slot.owner_id;
  }
}

}  // namespace widecore::storage
