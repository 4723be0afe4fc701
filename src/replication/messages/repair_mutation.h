#pragma once

#include <vector>

#include "base/bytes.h"

namespace widecore {
struct Schema;
}
namespace widecore::storage {
class Store;
}

// The sizes in which read repair and repair write rows.
namespace widecore::replication {

// A partition of up to this size is read at one moment and repaired by one mutation, so that no
// replica has a part of a write without the rest. It bounds the work that is done without yielding.
inline constexpr uint32_t kMaxAtomicRepairBytes = 256_KiB;
// A replica's version of such a partition may be larger, by data that another replica has deleted
// or overwritten. Up to this size, a repair still finds the merge.
inline constexpr uint32_t kMaxAtomicVersionBytes = 4_MiB;

// The size above which a repair is written in parts. It is below kMaxAtomicRepairBytes only while a
// replica may run a release that refuses a mutation above its commit log segment size.
uint32_t get_atomic_repair_limit(const storage::Store& store, const Schema& schema);

// Cuts an encoded partition into ones of about `target_size` bytes, whose merge equals it. Only a
// single cell can make one larger.
std::vector<ByteBuffer> split_partition(Bytes partition, size_t target_size);

}  // namespace widecore::replication
