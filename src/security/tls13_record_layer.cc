#include "security/tls13_record_layer.h"

#include <openssl/core_names.h>
#include <openssl/kdf.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <optional>

#include "base/assert.h"
#include "security/aead_cipher.h"
#include "security/secret_string.h"

namespace widecore::security {
namespace {

constexpr size_t kMaxContentSize = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr size_t kHandshakeHeaderSize = 4;
// A KeyUpdate message without and with a request that the receiver updates its key too.
constexpr Bytes kKeyUpdate("\x18\0\0\x01\0", 5);
constexpr Bytes kKeyUpdateRequest("\x18\0\0\x01\x01", 5);

// HKDF-Expand-Label with an empty context.
SecretString expand_secret(const EVP_MD* digest, Bytes secret, Bytes label, size_t size) {
  const std::unique_ptr<EVP_KDF, decltype(&EVP_KDF_free)> function(
      EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr), EVP_KDF_free);
  const std::unique_ptr<EVP_KDF_CTX, decltype(&EVP_KDF_CTX_free)> context(
      EVP_KDF_CTX_new(function.get()), EVP_KDF_CTX_free);
  const auto make_parameter = [](const char* name, Bytes value) {
    return OSSL_PARAM_construct_octet_string(name, const_cast<char*>(value.data()), value.size());
  };
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  const OSSL_PARAM parameters[] = {
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST,
                                       const_cast<char*>(EVP_MD_get0_name(digest)), 0),
      make_parameter(OSSL_KDF_PARAM_KEY, secret),
      make_parameter(OSSL_KDF_PARAM_PREFIX, "tls13 "),
      make_parameter(OSSL_KDF_PARAM_LABEL, label),
      OSSL_PARAM_construct_end()};
  SecretString output(size);
  WIDECORE_ASSERT(context != nullptr &&
                  EVP_KDF_derive(context.get(), output.data(), size, parameters) == 1);
  return output;
}

// The key of one direction.
struct TrafficKey {
  TrafficKey(const EVP_CIPHER* algorithm, const EVP_MD* digest, Bytes traffic_secret)
      : cipher(algorithm,
               expand_secret(digest, traffic_secret, "key", EVP_CIPHER_get_key_length(algorithm))
                   .view(),
               expand_secret(digest, traffic_secret, "iv", AeadCipher::kIvSize).view()),
        secret(traffic_secret) {}

  AeadCipher cipher;
  uint64_t next_sequence = 0;
  uint64_t sent_bytes = 0;
  SecretString secret;
};

class Tls13RecordLayer final : public RecordLayer {
 public:
  Tls13RecordLayer(const EVP_CIPHER* cipher, const EVP_MD* digest, bool is_server,
                   Bytes read_secret, Bytes write_secret, uint64_t max_bytes_per_key)
      : algorithm_(cipher),
        digest_(digest),
        is_server_(is_server),
        max_bytes_per_key_(max_bytes_per_key),
        read_key_(cipher, digest, read_secret),
        write_key_(cipher, digest, write_secret) {}

  Status encrypt_bytes(Bytes plaintext, ByteBuffer& output) override {
    // One update answers any number of requests, so a peer that never reads causes no output.
    if (std::exchange(is_key_update_requested_, false) ||
        write_key_.sent_bytes >= max_bytes_per_key_) [[unlikely]] {
      append_record(SSL3_RT_HANDSHAKE, kKeyUpdate, output);
      update_key(write_key_);
    }
    for (size_t offset = 0; offset < plaintext.size(); offset += kMaxContentSize) {
      append_record(SSL3_RT_APPLICATION_DATA, plaintext.substr(offset, kMaxContentSize), output);
    }
    return Status::open;
  }

  Status decrypt_record(Bytes record, ByteBuffer& plaintext, ByteBuffer& output) override {
    plaintext.clear();
    if (record[0] != SSL3_RT_APPLICATION_DATA) return fail(SSL_AD_UNEXPECTED_MESSAGE, output);
    if (record.size() > kRecordHeaderSize + kMaxContentSize + 1 + AeadCipher::kTagSize) {
      return fail(SSL_AD_RECORD_OVERFLOW, output);
    }
    if (!read_key_.cipher.decrypt_message(read_key_.next_sequence++,
                                          record.substr(0, kRecordHeaderSize),
                                          record.substr(kRecordHeaderSize), plaintext)) {
      return fail(SSL_AD_BAD_RECORD_MAC, output);
    }
    // The content is followed by its type and by any number of zeros.
    const size_t content_size = plaintext.view().find_last_not_of('\0');
    const char type = content_size == Bytes::npos ? '\0' : plaintext.view()[content_size];
    if (type == SSL3_RT_APPLICATION_DATA && !is_inside_handshake_message()) [[likely]] {
      plaintext.resize(content_size);
      return Status::open;
    }
    const Status status =
        handle_control_record(type, plaintext.view().substr(0, content_size), output);
    plaintext.clear();
    return status;
  }

  void append_close_notify(ByteBuffer& output) override {
    append_alert(SSL3_AL_WARNING, SSL_AD_CLOSE_NOTIFY, output);
  }

 private:
  void append_record(char type, Bytes content, ByteBuffer& output) {
    std::array<char, kRecordHeaderSize> header = {SSL3_RT_APPLICATION_DATA, TLS1_2_VERSION_MAJOR,
                                                  TLS1_2_VERSION_MINOR};
    store_big_endian<uint16_t>(header.data() + 3, content.size() + 1 + AeadCipher::kTagSize);
    const Bytes header_bytes(header.data(), header.size());
    output.append(header_bytes);
    const size_t offset = output.size();
    output.append(content);
    output.push_back(type);
    write_key_.cipher.encrypt_suffix(write_key_.next_sequence++, header_bytes, output, offset);
    write_key_.sent_bytes += kRecordHeaderSize + output.size() - offset;
  }

  void append_alert(char level, char description, ByteBuffer& output) {
    const char alert[] = {level, description};
    append_record(SSL3_RT_ALERT, {alert, sizeof(alert)}, output);
  }

  Status fail(char alert_description, ByteBuffer& output) {
    append_alert(SSL3_AL_FATAL, alert_description, output);
    return Status::failed;
  }

  void update_key(TrafficKey& key) {
    const SecretString secret =
        expand_secret(digest_, key.secret.view(), "traffic upd", key.secret.view().size());
    key = TrafficKey(algorithm_, digest_, secret.view());
  }

  bool is_inside_handshake_message() const {
    return remaining_ticket_size_ != 0 || !message_prefix_.empty();
  }

  Status handle_control_record(char type, Bytes content, ByteBuffer& output) {
    if (type == SSL3_RT_HANDSHAKE && !content.empty() && handle_handshake_bytes(content)) {
      return Status::open;
    }
    if (type != SSL3_RT_ALERT || content.size() != 2 || is_inside_handshake_message()) {
      return fail(SSL_AD_UNEXPECTED_MESSAGE, output);
    }
    if (content[1] == SSL_AD_USER_CANCELLED) return Status::open;  // close_notify follows.
    return content[1] == SSL_AD_CLOSE_NOTIFY ? Status::closed : Status::failed;
  }

  // A message may span records. Returns false for any but a KeyUpdate or a server's ticket.
  bool handle_handshake_bytes(Bytes content) {
    while (!content.empty()) {
      if (remaining_ticket_size_ != 0) {  // Sessions are never resumed.
        const size_t size = std::min(remaining_ticket_size_, content.size());
        remaining_ticket_size_ -= size;
        content.remove_prefix(size);
        continue;
      }
      message_prefix_.push_back(content.front());
      content.remove_prefix(1);
      if (message_prefix_ == kKeyUpdate || message_prefix_ == kKeyUpdateRequest) {
        is_key_update_requested_ |= message_prefix_ == kKeyUpdateRequest;
        message_prefix_.clear();
        update_key(read_key_);
        return content.empty();  // The key changes at a record boundary.
      }
      if (message_prefix_[0] != SSL3_MT_NEWSESSION_TICKET || is_server_) {
        if (!kKeyUpdate.starts_with(message_prefix_)) return false;
      } else if (message_prefix_.size() == kHandshakeHeaderSize) {
        remaining_ticket_size_ = load_big_endian<uint32_t>(message_prefix_.data()) & 0xffffff;
        message_prefix_.clear();
      }
    }
    return true;
  }

  const EVP_CIPHER* const algorithm_;
  const EVP_MD* const digest_;
  const bool is_server_;
  const uint64_t max_bytes_per_key_;
  bool is_key_update_requested_ = false;
  size_t remaining_ticket_size_ = 0;
  std::string message_prefix_;  // Of a handshake message; at most the size of a KeyUpdate.
  TrafficKey read_key_;
  TrafficKey write_key_;
};

}  // namespace

std::unique_ptr<RecordLayer> make_tls13_record_layer(const EVP_CIPHER* cipher, const EVP_MD* digest,
                                                     bool is_server, Bytes client_secret,
                                                     Bytes server_secret,
                                                     uint64_t max_bytes_per_key) {
  return std::make_unique<Tls13RecordLayer>(
      cipher, digest, is_server, is_server ? client_secret : server_secret,
      is_server ? server_secret : client_secret, max_bytes_per_key);
}

}  // namespace widecore::security
