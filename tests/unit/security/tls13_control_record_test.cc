#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include <vector>

#include "security/aead_cipher.h"
#include "security/secrets.h"
#include "security/tls13_record_layer.h"

// Authentic records that OpenSSL never sends.
namespace widecore::security {
namespace {

using namespace std::string_literals;
using Status = RecordLayer::Status;

// HKDF-Expand-Label of RFC 8446 for SHA-256, up to the size of one hash.
std::string expand_secret(Bytes secret, const std::string& label, char size) {
  const std::string information =
      "\0"s + size + static_cast<char>(6 + label.size()) + "tls13 " + label + "\0\x01"s;
  return compute_mac(secret, information).substr(0, size);
}

// A record layer, and a peer that encrypts any inner plaintext for it.
class CraftingPeer {
 public:
  explicit CraftingPeer(bool is_layer_server)
      : layer_(make_tls13_record_layer(EVP_aes_128_gcm(), EVP_sha256(), is_layer_server, secret_,
                                       secret_)) {}

  // `inner` is the content, its type and the padding.
  Status send_record(Bytes inner) {
    ByteBuffer record("\x17\x03\x03");
    append_big_endian<uint16_t>(record, inner.size() + AeadCipher::kTagSize);
    const std::string header(record.view());
    record.append(inner);
    AeadCipher(EVP_aes_128_gcm(), expand_secret(secret_, "key", 16),
               expand_secret(secret_, "iv", 12))
        .encrypt_suffix(sequence_++, header, record, kRecordHeaderSize);
    ByteBuffer output;
    return layer_->decrypt_record(record, plaintext, output);
  }
  void update_key() {
    secret_ = expand_secret(secret_, "traffic upd", 32);
    sequence_ = 0;
  }

  ByteBuffer plaintext;

 private:
  std::string secret_ = std::string(32, 's');
  uint64_t sequence_ = 0;
  std::unique_ptr<RecordLayer> layer_;
};

TEST(Tls13ControlRecordTest, HandshakeMessagesMaySpanRecords) {
  const std::string messages = "\x04\0\0\x03xyz\x04\0\0\x01z\x18\0\0\x01\0"s;
  for (size_t size = 1; size <= messages.size(); ++size) {
    CraftingPeer peer(/*is_layer_server=*/false);
    for (size_t offset = 0; offset < messages.size(); offset += size) {
      ASSERT_EQ(peer.send_record(messages.substr(offset, size) + '\x16'), Status::open);
      EXPECT_TRUE(peer.plaintext.empty());
    }
    peer.update_key();
    EXPECT_EQ(peer.send_record("\x17"), Status::open);
    EXPECT_EQ(peer.send_record("row\0\x17\0\0"s), Status::open);
    EXPECT_EQ(peer.plaintext.view(), "row\0"s);
  }
}

TEST(Tls13ControlRecordTest, SendingKeyIsUpdatedAtItsUsageLimit) {
  const std::string secret(32, 's');
  const std::string content(1000, 'c');
  const auto sender = make_tls13_record_layer(EVP_aes_128_gcm(), EVP_sha256(), /*is_server=*/true,
                                              secret, secret, /*max_bytes_per_key=*/3000);
  const auto receiver = make_tls13_record_layer(EVP_aes_128_gcm(), EVP_sha256(),
                                                /*is_server=*/false, secret, secret);
  std::string record_kinds;  // 'd' for data, and 'u' for a KeyUpdate.
  for (int count = 0; count < 7; ++count) {
    ByteBuffer ciphertext;
    ASSERT_EQ(sender->encrypt_bytes(content, ciphertext), Status::open);
    for (Bytes records = ciphertext; !records.empty();) {
      const size_t size = get_record_size(records);
      ByteBuffer plaintext;
      ByteBuffer reply;
      ASSERT_EQ(receiver->decrypt_record(records.substr(0, size), plaintext, reply), Status::open);
      EXPECT_TRUE(plaintext.empty() || plaintext.view() == content);
      record_kinds += plaintext.empty() ? 'u' : 'd';
      records.remove_prefix(size);
    }
  }
  EXPECT_EQ(record_kinds, "dddudddud");
}

TEST(Tls13ControlRecordTest, InvalidSequencesFailAtTheirLastRecord) {
  const std::vector<std::string> sequences[] = {
      {""},                                // No content type.
      {"\0\0\0"s},                         // Only padding.
      {"\x01\x14"},                        // change_cipher_spec.
      {"\x16"},                            // An empty handshake record.
      {"\x04\0\0\x01z\x16"s},              // A ticket from a client.
      {"\x18\0\0\x01\x02\x16"s},           // An unknown kind of KeyUpdate.
      {"\x18\0\0\x02\0\0\x16"s},           // A KeyUpdate of another size.
      {"\x18\0\0\x01\0\x18\x16"s},         // A key change within a record.
      {"\x18\0\x16"s, "row\x17"},          // Data within a handshake message.
      {"\x18\0\x16"s, "\x01\0\x15"s},      // An alert within a handshake message.
      {"\x01\x15"},                        // A truncated alert.
      {"\x01\x5a\x15", "\x01\x0a\x15"},    // user_canceled, and then an error at the warning level.
      {std::string(16'385, 'a') + '\x17'}  // Too much content.
  };
  for (const std::vector<std::string>& records : sequences) {
    CraftingPeer peer(/*is_layer_server=*/true);
    for (const std::string& record : records) {
      EXPECT_EQ(peer.send_record(record),
                &record == &records.back() ? Status::failed : Status::open)
          << format_hex(record.substr(0, 16));
      EXPECT_TRUE(peer.plaintext.empty());
    }
  }
}

}  // namespace
}  // namespace widecore::security
