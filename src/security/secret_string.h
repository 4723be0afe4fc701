#pragma once

#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <array>

#include "base/assert.h"
#include "base/bytes.h"

namespace widecore::security {

// Key material of at most the size of a hash. Destruction overwrites it.
class SecretString {
 public:
  SecretString() = default;
  explicit SecretString(size_t size) : size_(size) {
    WIDECORE_ASSERT(size <= bytes_.size(), "size={}", size);
  }
  explicit SecretString(Bytes bytes) : SecretString(bytes.size()) {
    bytes.copy(bytes_.data(), size_);
  }
  SecretString(const SecretString&) = default;
  SecretString& operator=(const SecretString&) = default;
  ~SecretString() { OPENSSL_cleanse(bytes_.data(), bytes_.size()); }

  unsigned char* data() { return reinterpret_cast<unsigned char*>(bytes_.data()); }
  Bytes view() const { return {bytes_.data(), size_}; }

 private:
  std::array<char, EVP_MAX_MD_SIZE> bytes_{};
  size_t size_ = 0;
};

}  // namespace widecore::security
