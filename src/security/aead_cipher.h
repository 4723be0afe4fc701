#pragma once

#include <array>
#include <memory>

#include "base/bytes.h"

struct evp_cipher_st;
struct evp_cipher_ctx_st;

namespace widecore::security {

// Authenticated encryption of numbered messages with one key, by AES-GCM or ChaCha20-Poly1305. As
// in TLS 1.3, a message's nonce is the initialization vector XOR its sequence number.
// One thread at a time.
class AeadCipher {
 public:
  static constexpr size_t kIvSize = 12;
  static constexpr size_t kTagSize = 16;

  // `key` has the key size of `algorithm`, and `iv` has kIvSize bytes.
  AeadCipher(const evp_cipher_st* algorithm, Bytes key, Bytes iv);

  // Encrypts `output` in place from `offset` on, and appends the tag. A key must never encrypt two
  // messages with the same `sequence`.
  void encrypt_suffix(uint64_t sequence, Bytes associated_data, ByteBuffer& output, size_t offset);
  // Replaces the content of `plaintext`. Returns false, and leaves it empty, if `ciphertext` with
  // its tag is not authentic.
  [[nodiscard]] bool decrypt_message(uint64_t sequence, Bytes associated_data, Bytes ciphertext,
                                     ByteBuffer& plaintext);

 private:
  void transform_bytes(bool is_encrypting, uint64_t sequence, Bytes associated_data, Bytes input,
                       char* output);

  std::unique_ptr<evp_cipher_ctx_st, void (*)(evp_cipher_ctx_st*)> context_;
  std::array<char, kIvSize> iv_{};
};

// The key and the initialization vector of make_aes_cipher().
constexpr size_t kAesSecretSize = 32 + AeadCipher::kIvSize;
// AES-256-GCM. `secret` has kAesSecretSize bytes.
AeadCipher make_aes_cipher(Bytes secret);

}  // namespace widecore::security
