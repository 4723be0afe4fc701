#include "runtime/aligned_buffer.h"

#include <new>

namespace widecore {

AlignedBuffer::AlignedBuffer(size_t size, size_t alignment)
    : allocation_(::operator new(size, std::align_val_t{alignment})),
      alignment_(alignment),
      data_(static_cast<char*>(allocation_)),
      size_(size) {}

AlignedBuffer::~AlignedBuffer() { ::operator delete(allocation_, std::align_val_t{alignment_}); }

}  // namespace widecore
