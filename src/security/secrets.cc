#include "security/secrets.h"

#include <argon2.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <sys/random.h>
#include <sys/stat.h>

#include <fstream>

#include "base/assert.h"

namespace widecore::security {
namespace {

// The minimum that OWASP recommends for Argon2id.
constexpr uint32_t kPassCount = 2;
constexpr uint32_t kMemoryKibibytes = 19 * 1024;
constexpr uint32_t kLaneCount = 1;
constexpr size_t kSaltSize = 16;
constexpr size_t kHashSize = 32;

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

}  // namespace

std::string generate_random_bytes(size_t size) {
  std::string bytes(size, '\0');
  WIDECORE_ASSERT(getrandom(bytes.data(), size, 0) == static_cast<ssize_t>(size), "errno={}",
                  errno);
  return bytes;
}

std::string compute_mac(Bytes key, Bytes message) {
  std::string mac(kMacSize, '\0');
  const unsigned char* result =
      HMAC(EVP_sha256(), key.empty() ? "" : key.data(), key.size(),
           reinterpret_cast<const unsigned char*>(message.data()), message.size(),
           reinterpret_cast<unsigned char*>(mac.data()), nullptr);
  WIDECORE_ASSERT(result != nullptr);
  return mac;
}

bool are_equal_in_constant_time(Bytes left, Bytes right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

std::string hash_password(Bytes password) {
  const std::string salt = generate_random_bytes(kSaltSize);
  std::string encoded(
      argon2_encodedlen(kPassCount, kMemoryKibibytes, kLaneCount, kSaltSize, kHashSize, Argon2_id),
      '\0');
  const int status = argon2id_hash_encoded(kPassCount, kMemoryKibibytes, kLaneCount,
                                           password.data(), password.size(), salt.data(),
                                           salt.size(), kHashSize, encoded.data(), encoded.size());
  WIDECORE_ASSERT(status == ARGON2_OK, "{}", argon2_error_message(status));
  return encoded.substr(0, encoded.find('\0'));
}

bool verify_password(const std::string& hash, Bytes password) {
  return argon2id_verify(hash.c_str(), password.data(), password.size()) == ARGON2_OK;
}

Result<> check_secret_file_mode(const std::string& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) == 0 && S_ISREG(status.st_mode) &&
      (status.st_mode & (S_IROTH | S_IWOTH)) != 0) {
    return make_error(ErrorCode::invalid_configuration,
                      "{0} is accessible to every user; run 'chmod o= {0}'", path);
  }
  return {};
}

Result<std::string> read_secret_file(const std::string& path, size_t min_size) {
  std::ifstream file(path);
  if (!file) {
    return make_error(ErrorCode::invalid_configuration, "cannot read {}: {}", path,
                      std::strerror(errno));
  }
  RETURN_IF_ERROR(check_secret_file_mode(path));
  std::string secret(2 * kMaxPasswordSize, '\0');
  secret.resize(file.read(secret.data(), secret.size()).gcount());
  if (secret.starts_with(kByteOrderMark)) secret.erase(0, kByteOrderMark.size());
  secret.erase(secret.find_last_not_of("\r\n") + 1);
  if (secret.size() < min_size || secret.size() > kMaxPasswordSize || secret.contains('\n')) {
    return make_error(ErrorCode::invalid_configuration, "{} must hold one line of {} to {} bytes",
                      path, min_size, kMaxPasswordSize);
  }
  return secret;
}

}  // namespace widecore::security
