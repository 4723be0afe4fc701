#pragma once

#include <memory>

#include "base/bytes.h"
#include "model/compression.h"

struct ZSTD_CCtx_s;
struct ZSTD_DCtx_s;

namespace widecore::storage {

// Compressing a larger payload would take too many time slices. It is a single row.
inline constexpr size_t kMaxCompressedPayloadSize = 1_MiB;

// Converts between a block's payload and its compressed form. Ownership: one core.
class BlockCodec {
 public:
  // Returns the compressed form, which is valid until the next call, or nothing if it would have
  // more than `max_size` bytes. `compression` must not be `none`.
  Bytes compress_payload(Compression compression, Bytes payload, size_t max_size);
  // Replaces `payload`. Returns false if `compressed` is malformed. Safe on untrusted input.
  bool decompress_payload(Compression compression, Bytes compressed, ByteBuffer& payload);

 private:
  struct ZstdDeleter {
    void operator()(ZSTD_CCtx_s* context) const;
    void operator()(ZSTD_DCtx_s* context) const;
  };

  ByteBuffer compressed_;
  // They are created at their first use.
  std::unique_ptr<ZSTD_CCtx_s, ZstdDeleter> zstd_compressor_;
  std::unique_ptr<ZSTD_DCtx_s, ZstdDeleter> zstd_decompressor_;
};

}  // namespace widecore::storage
