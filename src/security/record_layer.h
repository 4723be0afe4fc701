#pragma once

#include "base/bytes.h"
#include "base/encoding.h"

namespace widecore::security {

constexpr size_t kRecordHeaderSize = 5;

// `input` starts with a record header. The size includes the header, and is not validated.
inline size_t get_record_size(Bytes input) {
  return kRecordHeaderSize + load_big_endian<uint16_t>(input.data() + 3);
}

// Encrypts and decrypts the records of a TLS connection whose handshake is complete. It does no
// I/O. Every `output` receives whole records for the peer. One thread at a time.
class RecordLayer {
 public:
  enum class Status : uint8_t {
    open,
    closed,  // The peer has sent close_notify. Encryption is still possible.
    failed,  // No further call is allowed.
  };

  virtual ~RecordLayer() = default;

  // Returns `open` or `failed`.
  virtual Status encrypt_bytes(Bytes plaintext, ByteBuffer& output) = 0;
  // Replaces `plaintext` with the application data of one whole record, which may have none. A key
  // update or an alert may be appended to `output`.
  virtual Status decrypt_record(Bytes record, ByteBuffer& plaintext, ByteBuffer& output) = 0;
  virtual void append_close_notify(ByteBuffer& output) = 0;
};

}  // namespace widecore::security
