#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>

#include "model/key_codec.h"
#include "protocol/notation.h"

namespace widecore::protocol {

// Returns the partition key that consists of the `values` at `key_indexes`, or nothing if they do
// not form one. The result points into a value or, for a composite key, into the empty `buffer`.
inline std::optional<Bytes> find_routing_key(std::span<const uint16_t> key_indexes,
                                             std::span<const Value> values, ByteBuffer& buffer) {
  absl::InlinedVector<Bytes, 4> components;
  for (const uint16_t index : key_indexes) {
    if (index >= values.size()) return std::nullopt;
    components.push_back(values[index].get_bytes());
  }
  if (components.size() == 1) return components[0];
  if (components.empty() || !append_partition_key(buffer, components)) return std::nullopt;
  return buffer.view();
}

}  // namespace widecore::protocol
