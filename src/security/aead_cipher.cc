#include "security/aead_cipher.h"

#include <openssl/core_names.h>
#include <openssl/err.h>
#include <openssl/evp.h>

#include "base/assert.h"
#include "base/encoding.h"

namespace widecore::security {
namespace {

const unsigned char* as_unsigned(const char* data) {
  return reinterpret_cast<const unsigned char*>(data);
}

std::array<OSSL_PARAM, 2> make_tag_parameters(char* tag) {
  return {{OSSL_PARAM_octet_string(OSSL_CIPHER_PARAM_AEAD_TAG, tag, AeadCipher::kTagSize),
           OSSL_PARAM_END}};
}

bool finish_message(EVP_CIPHER_CTX* context) {
  std::array<unsigned char, EVP_MAX_BLOCK_LENGTH> unused_output;
  int size = 0;
  return EVP_CipherFinal_ex(context, unused_output.data(), &size) == 1;
}

}  // namespace

AeadCipher::AeadCipher(const EVP_CIPHER* algorithm, Bytes key, Bytes iv)
    : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  WIDECORE_ASSERT(std::ssize(key) == EVP_CIPHER_get_key_length(algorithm) && iv.size() == kIvSize,
                  "key_size={} iv_size={}", key.size(), iv.size());
  iv.copy(iv_.data(), kIvSize);
  WIDECORE_ASSERT(EVP_EncryptInit_ex2(context_.get(), algorithm, as_unsigned(key.data()), nullptr,
                                      nullptr) == 1);
}

void AeadCipher::transform_bytes(bool is_encrypting, uint64_t sequence, Bytes associated_data,
                                 Bytes input, char* output) {
  std::array<char, kIvSize> nonce = iv_;
  char* const counter = nonce.data() + kIvSize - sizeof(sequence);
  store_big_endian(counter, load_big_endian<uint64_t>(counter) ^ sequence);
  WIDECORE_ASSERT(EVP_CipherInit_ex2(context_.get(), nullptr, nullptr, as_unsigned(nonce.data()),
                                     is_encrypting ? 1 : 0, nullptr) == 1);
  const auto update_cipher = [this](Bytes source, char* destination) {
    int size = 0;
    WIDECORE_ASSERT(source.empty() ||
                    EVP_CipherUpdate(context_.get(), reinterpret_cast<unsigned char*>(destination),
                                     &size, as_unsigned(source.data()), source.size()) == 1);
  };
  update_cipher(associated_data, nullptr);
  update_cipher(input, output);
}

void AeadCipher::encrypt_suffix(uint64_t sequence, Bytes associated_data, ByteBuffer& output,
                                size_t offset) {
  transform_bytes(true, sequence, associated_data, output.view().substr(offset),
                  output.data() + offset);
  auto parameters = make_tag_parameters(output.extend(kTagSize));
  WIDECORE_ASSERT(finish_message(context_.get()) &&
                  EVP_CIPHER_CTX_get_params(context_.get(), parameters.data()) == 1);
}

bool AeadCipher::decrypt_message(uint64_t sequence, Bytes associated_data, Bytes ciphertext,
                                 ByteBuffer& plaintext) {
  plaintext.clear();
  if (ciphertext.size() < kTagSize) return false;
  const size_t size = ciphertext.size() - kTagSize;
  std::array<char, kTagSize> tag;
  ciphertext.copy(tag.data(), kTagSize, size);
  transform_bytes(false, sequence, associated_data, ciphertext.substr(0, size),
                  plaintext.extend(size));
  if (EVP_CIPHER_CTX_set_params(context_.get(), make_tag_parameters(tag.data()).data()) == 1 &&
      finish_message(context_.get())) [[likely]] {
    return true;
  }
  // An entry left in the thread's error queue would fail the next call for another connection.
  ERR_clear_error();
  plaintext.clear();
  return false;
}

AeadCipher make_aes_cipher(Bytes secret) {
  constexpr size_t kKeySize = kAesSecretSize - AeadCipher::kIvSize;
  return {EVP_aes_256_gcm(), secret.substr(0, kKeySize), secret.substr(kKeySize)};
}

}  // namespace widecore::security
