#pragma once

#include <vector>

#include "base/bytes.h"

// The sizes in which read repair and repair write rows.
namespace widecore::replication {

// A partition of up to this size is read at one moment and repaired by one mutation, so that no
// replica has a part of a write without the rest. It bounds the work that is done without yielding.
// A larger partition is copied through RepairHooks.
inline constexpr uint32_t kMaxAtomicRepairBytes = 256_KiB;

// Cuts an encoded partition into ones of about `target_size` bytes, whose merge equals it. Only a
// single cell can make one larger.
std::vector<ByteBuffer> split_partition(Bytes partition, size_t target_size);

}  // namespace widecore::replication
