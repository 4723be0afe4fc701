#pragma once

#include "base/encoding.h"

namespace widecore::replication {

// The metadata with which a request was planned, as epochs of the metadata log.
struct SenderVersions {
  static constexpr uint64_t kUnknown = 0;

  // ReplicaMap::get_version(). It is unknown for a sender of internode protocol version 1.
  uint64_t placement = kUnknown;
  // RequestOptions::schema_epoch.
  uint64_t schema = kUnknown;

  bool operator==(const SenderVersions&) const = default;
};

inline void append_sender_versions(ByteBuffer& output, const SenderVersions& versions) {
  append_varint(output, versions.placement);
  append_varint(output, versions.schema);
}

// The versions end a request, where protocol version 1 neither sends nor reads them.
inline SenderVersions read_sender_versions(ByteReader& reader) {
  if (reader.is_at_end()) return {};
  return {reader.read_varint(), reader.read_varint()};
}

}  // namespace widecore::replication
