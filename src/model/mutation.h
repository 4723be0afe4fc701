#pragma once

#include "base/encoding.h"
#include "base/result.h"
#include "model/token.h"

namespace widecore {

inline void append_partition_key(ByteBuffer& output, const PartitionKey& key) {
  append_varint(output, key.table_id.get_value());
  append_little_endian(output, key.token);
  append_sized_bytes(output, key.bytes);
}

inline PartitionKey read_partition_key(ByteReader& reader) {
  return {TableId(reader.read_varint()), reader.read_little_endian<Token>(),
          reader.read_sized_bytes()};
}

// An atomic change to one partition. It does not own its bytes.
struct Mutation {
  PartitionKey key;
  Bytes partition;  // See partition_format.h.
};

inline void append_mutation(ByteBuffer& output, const Mutation& mutation) {
  append_partition_key(output, mutation.key);
  append_sized_bytes(output, mutation.partition);
}

// The result points into the reader's input. The caller checks reader.has_failed().
inline Mutation read_mutation(ByteReader& reader) {
  return {read_partition_key(reader), reader.read_sized_bytes()};
}

}  // namespace widecore
