#pragma once

#include <array>
#include <span>

#include "base/bytes.h"

namespace widecore::replication {

// Returns a copy of the bytes of `views`, and makes them point into it.
inline ByteBuffer move_to_buffer(std::span<Bytes* const> views) {
  size_t size = 0;
  for (const Bytes* view : views) size += view->size();
  ByteBuffer buffer;
  buffer.reserve(size);
  for (Bytes* view : views) {
    buffer.append(*view);
    *view = buffer.view().substr(buffer.size() - view->size());
  }
  return buffer;
}

}  // namespace widecore::replication
