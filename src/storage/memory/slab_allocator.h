#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace widecore::storage {

class SlabAllocator;

// Where the allocations of one partition come from. By default that is the heap.
struct AllocationSource {
  SlabAllocator* allocator = nullptr;
  uint32_t owner_id = 0;  // Tells the allocator's user who refers to an allocation.
};

struct Allocation {
  void* address = nullptr;
  size_t size = 0;  // At least the requested size.
};

// Allocates objects that their owner can move. A general allocator cannot reuse a page for another
// size while one object is left in it, so a cache whose entries change in size keeps the peak
// memory of every size class. This one has its user evacuate such pages. See
// journal/design/memory-limit.md. A class of small allocations has smaller pages, which are slots
// of *container* pages, because each class leaves about half of a page unused. Ownership: one core.
// It must outlive its allocations.
class SlabAllocator {
 public:
  static constexpr size_t kAlignment = 8;

  // The page size and the tolerated waste follow from `capacity_bytes`, which is no limit.
  explicit SlabAllocator(size_t capacity_bytes);
  SlabAllocator(const SlabAllocator&) = delete;
  SlabAllocator& operator=(const SlabAllocator&) = delete;

  // A size above half of a page comes from the heap, and is never moved.
  static Allocation allocate_bytes(AllocationSource source, size_t size);
  static void free_bytes(void* address);

  // Whether pages could be freed that exceed the tolerated waste.
  bool needs_compaction() const {
    return evacuated_page_ != nullptr || evacuated_container_ != nullptr ||
           reclaimable_bytes_ > max_reclaimable_bytes_;
  }
  // Returns the owner of an allocation for which must_relocate() is true. The caller frees it, or
  // replaces it by a new one, before the next call. Requires needs_compaction().
  uint32_t select_owner_to_relocate();
  bool must_relocate(const void* address) const {
    return reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(evacuated_page_) <
               evacuated_page_bytes_ &&
           evacuated_page_ != nullptr;
  }

  // The memory of the pages that holds no allocation.
  size_t get_unused_bytes() const { return page_count_ * page_bytes_ - used_bytes_; }

 private:
  struct Page;
  struct SlotHeader;
  struct SizeClass {
    // Of the pages that would be empty if the class were packed.
    size_t get_reclaimable_bytes() const { return free_slot_count / slots_per_page * page_bytes; }

    uint32_t page_bytes = 0;
    uint32_t slot_bytes = 0;
    uint32_t slots_per_page = 0;
    size_t free_slot_count = 0;  // Of `partial_pages`.
    // Those with a free slot, except for the evacuated one. Allocations come from the last.
    std::vector<Page*> partial_pages;
  };

  // The slots fill their page, so they are slightly smaller or larger than `slot_bytes`.
  static SizeClass make_size_class(size_t page_bytes, size_t slot_bytes);
  Allocation allocate_slot(SizeClass& size_class, uint32_t owner_id);
  void free_slot(Page& page, SlotHeader& slot);
  void set_free_slot_count(SizeClass& size_class, size_t count);
  void add_partial_page(Page& page);
  void remove_partial_page(Page& page);
  void mark_evacuated(Page& page);
  void start_evacuation();

  const size_t page_bytes_;
  const size_t max_reclaimable_bytes_;
  SizeClass container_class_;
  std::vector<SizeClass> size_classes_;  // Ascending.
  size_t page_count_ = 0;                // Of `page_bytes_`.
  size_t used_bytes_ = 0;
  size_t reclaimable_bytes_ = 0;  // Of all classes.
  // Its pages are evacuated one after the other.
  Page* evacuated_container_ = nullptr;
  Page* evacuated_page_ = nullptr;
  uint32_t evacuated_page_bytes_ = 0;
  uint32_t evacuated_slot_count_ = 0;  // This prefix of its slots is free.
};

}  // namespace widecore::storage
