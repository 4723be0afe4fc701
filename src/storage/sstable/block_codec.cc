#include "storage/sstable/block_codec.h"

#include <lz4.h>
#include <zstd.h>

#include "base/encoding.h"

namespace widecore::storage {
namespace {

// A block is compressed without yielding, so the level is the fastest.
constexpr int kZstdLevel = 1;

}  // namespace

void BlockCodec::ZstdDeleter::operator()(ZSTD_CCtx* context) const { ZSTD_freeCCtx(context); }

void BlockCodec::ZstdDeleter::operator()(ZSTD_DCtx* context) const { ZSTD_freeDCtx(context); }

Bytes BlockCodec::compress_payload(Compression compression, Bytes payload, size_t max_size) {
  compressed_.clear();
  append_varint(compressed_, payload.size());
  const size_t prefix_size = compressed_.size();
  // With less than the bound, both libraries take a slower path.
  size_t size = 0;
  if (compression == Compression::zstd) {
    if (!zstd_compressor_) zstd_compressor_.reset(ZSTD_createCCtx());
    const size_t capacity = ZSTD_compressBound(payload.size());
    size = ZSTD_compressCCtx(zstd_compressor_.get(), compressed_.extend(capacity), capacity,
                             payload.data(), payload.size(), kZstdLevel);
    if (ZSTD_isError(size)) return {};
  } else {
    const int capacity = LZ4_compressBound(payload.size());
    size = LZ4_compress_default(payload.data(), compressed_.extend(capacity), payload.size(),
                                capacity);
  }
  if (size == 0 || prefix_size + size > max_size) return {};
  return compressed_.view().substr(0, prefix_size + size);
}

bool BlockCodec::decompress_payload(Compression compression, Bytes compressed,
                                    ByteBuffer& payload) {
  ByteReader reader(compressed);
  const uint64_t size = reader.read_varint();
  if (reader.has_failed() || size == 0 || size > kMaxCompressedPayloadSize) return false;
  const Bytes body = reader.get_remaining();
  payload.clear();
  payload.resize(size);
  if (compression != Compression::zstd) {
    return LZ4_decompress_safe(body.data(), payload.data(), body.size(), size) ==
           static_cast<int>(size);
  }
  if (!zstd_decompressor_) zstd_decompressor_.reset(ZSTD_createDCtx());
  return ZSTD_decompressDCtx(zstd_decompressor_.get(), payload.data(), size, body.data(),
                             body.size()) == size;
}

}  // namespace widecore::storage
