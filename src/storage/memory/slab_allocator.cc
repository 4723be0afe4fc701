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
constexpr size_t kPagesPerContainer = 4;
// A class uses the pages in containers if one has at least this many slots.
constexpr size_t kMinSmallPageSlotCount = 8;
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
  // Advances `index` to a used slot, of which there must be one. Those precede all untouched ones.
  SlotHeader& find_used_slot(uint32_t& index) {
    while (get_slot(get_slot_offset(index)).offset == 0) ++index;
    return get_slot(get_slot_offset(index));
  }
  uint32_t get_free_slot_count() const { return size_class.slots_per_page - used_slot_count; }

  SlabAllocator& allocator;
  SizeClass& size_class;
  uint32_t used_slot_count = 0;
  uint32_t first_free_offset = 0;  // 0: the used slots are a prefix, and the others are untouched.
  uint32_t partial_index = 0;
  bool is_evacuated = false;
};

SlabAllocator::SlabAllocator(size_t capacity_bytes)
    : page_bytes_(
          std::clamp(std::bit_floor(capacity_bytes / kMinPageCount), kMinPageBytes, kMaxPageBytes)),
      max_reclaimable_bytes_(capacity_bytes / kWasteDivisor),
      container_class_(make_size_class(page_bytes_, page_bytes_ / kPagesPerContainer)) {
  for (size_t size = kMinSlotBytes; size <= page_bytes_ / 2;) {
    const bool is_small = size * kMinSmallPageSlotCount * kPagesPerContainer <= page_bytes_;
    SizeClass size_class = make_size_class(
        is_small ? container_class_.slot_bytes - sizeof(SlotHeader) : page_bytes_, size);
    size = get_next_class_size(size, capacity_bytes / size_class.page_bytes);
    if (size_classes_.empty() || size_classes_.back().slot_bytes < size_class.slot_bytes)
      size_classes_.push_back(std::move(size_class));
  }
}

SlabAllocator::SizeClass SlabAllocator::make_size_class(size_t page_bytes, size_t slot_bytes) {
  const uint32_t count = std::bit_ceil(page_bytes) / slot_bytes;
  return {.page_bytes = static_cast<uint32_t>(page_bytes),
          .slot_bytes =
              static_cast<uint32_t>(align_down((page_bytes - sizeof(Page)) / count, kAlignment)),
          .slots_per_page = count};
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
    const bool is_in_container = size_class.page_bytes != page_bytes_;
    page_count_ += !is_in_container;
    void* const address =
        is_in_container ? allocate_slot(container_class_, 0).address : ::operator new(page_bytes_);
    add_partial_page(*new (address) Page{*this, size_class});
  }
  Page& page = *size_class.partial_pages.back();
  uint32_t offset = page.first_free_offset;
  if (offset != 0) {
    page.first_free_offset = page.get_slot(offset).owner_id;
  } else {
    offset = page.get_slot_offset(page.used_slot_count);
  }
  ++page.used_slot_count;
  if (&size_class != &container_class_) used_bytes_ += size_class.slot_bytes;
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
  if (&size_class != &container_class_) used_bytes_ -= size_class.slot_bytes;
  if (!page.is_evacuated) {
    if (page.get_free_slot_count() == 1) {
      add_partial_page(page);
    } else {
      set_free_slot_count(size_class, size_class.free_slot_count + 1);
    }
  }
  if (page.used_slot_count != 0) return;
  if (&page == evacuated_page_) evacuated_page_ = nullptr;
  if (&page == evacuated_container_) evacuated_container_ = nullptr;
  if (!page.is_evacuated) remove_partial_page(page);
  if (size_class.page_bytes != page_bytes_) return free_bytes(&page);
  --page_count_;
  ::operator delete(&page);
}

void SlabAllocator::set_free_slot_count(SizeClass& size_class, size_t count) {
  reclaimable_bytes_ -= size_class.get_reclaimable_bytes();
  size_class.free_slot_count = count;
  reclaimable_bytes_ += size_class.get_reclaimable_bytes();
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

void SlabAllocator::mark_evacuated(Page& page) {
  if (page.get_free_slot_count() != 0) remove_partial_page(page);
  page.is_evacuated = true;
  if (&page.size_class == &container_class_) {
    evacuated_container_ = &page;
    return;
  }
  evacuated_page_ = &page;
  evacuated_page_bytes_ = page.size_class.page_bytes;
  evacuated_slot_count_ = 0;
}

// The class with the most free memory has at least a page of it, so its other pages have space for
// the moved allocations. The pages at the start of its list were allocated from least recently.
void SlabAllocator::start_evacuation() {
  const SizeClass* size_class =
      &*std::ranges::max_element(size_classes_, {}, &SizeClass::get_reclaimable_bytes);
  if (container_class_.get_reclaimable_bytes() > size_class->get_reclaimable_bytes())
    size_class = &container_class_;
  const std::span pages(size_class->partial_pages);
  mark_evacuated(*std::ranges::min(pages.first(std::min(pages.size(), kSampledPageCount)), {},
                                   &Page::used_slot_count));
}

uint32_t SlabAllocator::select_owner_to_relocate() {
  WIDECORE_ASSERT(needs_compaction(), "reclaimable_bytes={}", reclaimable_bytes_);
  if (evacuated_page_ == nullptr && evacuated_container_ == nullptr) start_evacuation();
  if (evacuated_page_ == nullptr) {
    uint32_t index = 0;
    mark_evacuated(*reinterpret_cast<Page*>(&evacuated_container_->find_used_slot(index) + 1));
  }
  return evacuated_page_->find_used_slot(evacuated_slot_count_).owner_id;
}

}  // namespace widecore::storage
