#pragma once

#include "base/encoding.h"
#include "model/ids.h"

namespace widecore::replication {

// The metadata with which a request was planned, as epochs of the metadata log.
struct SenderVersions {
  static constexpr MetadataEpoch kUnknown{};

  // ReplicaMap::get_version(). It is unknown for a sender of internode protocol version 1.
  MetadataEpoch placement = kUnknown;
  // RequestOptions::schema_epoch.
  MetadataEpoch schema = kUnknown;

  bool operator==(const SenderVersions&) const = default;
};

inline void append_sender_versions(ByteBuffer& output, const SenderVersions& versions) {
  append_varint(output, versions.placement.get_value());
  append_varint(output, versions.schema.get_value());
}

// The versions end a request, where protocol version 1 neither sends nor reads them.
inline SenderVersions read_sender_versions(ByteReader& reader) {
  if (reader.is_at_end()) return {};
  return {MetadataEpoch(reader.read_varint()), MetadataEpoch(reader.read_varint())};
}

}  // namespace widecore::replication
