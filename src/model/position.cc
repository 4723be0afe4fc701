#include "model/position.h"

#include "base/assert.h"

namespace widecore {
namespace {

char get_inversion_mask(bool is_descending) { return is_descending ? '\xff' : '\x00'; }

void append_masked(ByteBuffer& output, Bytes bytes, char mask) {
  char* destination = output.extend(bytes.size());
  for (const char byte : bytes) *destination++ = static_cast<char>(byte ^ mask);
}

void append_empty_component(ByteBuffer& prefix, bool is_descending) {
  prefix.push_back(static_cast<char>(is_descending ? kEmptyDescendingTag : kEmptyAscendingTag));
}

}  // namespace

void append_fixed_component(ByteBuffer& prefix, Bytes value, bool is_descending) {
  if (value.empty()) return append_empty_component(prefix, is_descending);
  WIDECORE_ASSERT(value.size() <= kMaxFixedComponentSize, "value.size()={}", value.size());
  prefix.push_back(
      static_cast<char>((is_descending ? kFixedDescendingTag : kFixedAscendingTag) + value.size()));
  append_masked(prefix, value, get_inversion_mask(is_descending));
}

void append_variable_component(ByteBuffer& prefix, Bytes value, bool is_descending) {
  if (value.empty()) return append_empty_component(prefix, is_descending);
  const char mask = get_inversion_mask(is_descending);
  char* destination = prefix.extend(value.size() * 2 + 3);
  *destination++ = is_descending ? kVariableDescendingTag : kVariableAscendingTag;
  for (const char byte : value) {
    *destination++ = static_cast<char>(byte ^ mask);
    if (byte == 0) *destination++ = static_cast<char>(~mask);
  }
  *destination++ = mask;
  *destination++ = mask;
  prefix.resize(destination - prefix.data());
}

void consume_component(Bytes& position, ByteBuffer& value) {
  const size_t size = get_component_size(position);
  if (size > 1) {
    const auto tag = static_cast<uint8_t>(position[0]);
    if (tag >= kFixedAscendingTag) {
      append_masked(value, position.substr(1, size - 1),
                    get_inversion_mask(tag >= kFixedDescendingTag));
    } else {
      const char mask = get_inversion_mask(tag == kVariableDescendingTag);
      char* destination = value.extend(size);
      for (size_t offset = 1; offset < size - 2; ++offset) {
        *destination++ = static_cast<char>(position[offset] ^ mask);
        if (position[offset] == mask) ++offset;
      }
      value.resize(destination - value.data());
    }
  }
  position.remove_prefix(size);
}

}  // namespace widecore
