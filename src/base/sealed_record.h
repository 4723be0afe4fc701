#pragma once

#include <string_view>

#include "base/checksum.h"
#include "base/serialization.h"

// The format of small state files: a magic string, a uint32 version, the serialized value, and the
// CRC32C of all that, with integers in little-endian.
namespace widecore {

struct RecordFormat {
  Bytes magic;
  // The one that is written. Each only appends members, so all earlier ones can be read too.
  uint32_t version = 0;
};

inline ByteBuffer seal_serialized_value(RecordFormat format, Bytes serialized_value) {
  ByteBuffer contents(format.magic);
  contents.reserve(contents.size() + serialized_value.size() + 2 * sizeof(uint32_t));
  append_little_endian(contents, format.version);
  contents.append(serialized_value);
  append_little_endian(contents, compute_crc32c(contents));
  return contents;
}

template <typename T>
ByteBuffer seal_record(RecordFormat format, const T& value) {
  return seal_serialized_value(format, serialize(value));
}

// `path` names the file in errors. Errors: corruption, unsupported_version.
template <typename T>
Result<T> unseal_record(RecordFormat format, Bytes contents, std::string_view path) {
  ByteReader reader(contents);
  const Bytes checked = reader.read_bytes(contents.size() - sizeof(uint32_t));
  if (reader.read_little_endian<uint32_t>() != compute_crc32c(checked) ||
      !checked.starts_with(format.magic)) {
    return make_error(ErrorCode::corruption, "{}: truncated, or checksum mismatch", path);
  }
  reader = ByteReader(checked.substr(format.magic.size()));
  const auto version = reader.read_little_endian<uint32_t>();
  if (version == 0 || version > format.version) {
    return make_error(ErrorCode::unsupported_version, "{}: format version {}, expected {}", path,
                      version, format.version);
  }
  return deserialize<T>(reader.get_remaining());
}

}  // namespace widecore
