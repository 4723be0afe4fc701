#include <gtest/gtest.h>
#include <openssl/err.h>

#include "security/tls_engine.h"

// Each test runs a record layer against OpenSSL's own.
namespace widecore::security {
namespace {

using Status = RecordLayer::Status;
using Context = std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)>;

struct Variant {
  const char* suite;  // Null for TLS 1.2.
  bool is_server;
};

Context create_context(const char* suite) {
  Context context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  if (suite == nullptr) {
    SSL_CTX_set_max_proto_version(context.get(), TLS1_2_VERSION);
  } else {
    EXPECT_EQ(SSL_CTX_set_ciphersuites(context.get(), suite), 1);
  }
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
      EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(X509_new(), X509_free);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), 0);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 3600);
  X509_set_pubkey(certificate.get(), key.get());
  X509_sign(certificate.get(), key.get(), EVP_sha256());
  EXPECT_EQ(SSL_CTX_use_cert_and_key(context.get(), certificate.get(), key.get(), nullptr, 1), 1);
  return context;
}

// Decrypts `ciphertext` up to the first record that does not leave the layer open.
Status decrypt_records(RecordLayer& layer, Bytes ciphertext, std::string& plaintext,
                       ByteBuffer& output) {
  Status status = Status::open;
  for (ByteBuffer buffer; !ciphertext.empty() && status == Status::open;) {
    const size_t size = get_record_size(ciphertext);
    status = layer.decrypt_record(ciphertext.substr(0, size), buffer, output);
    plaintext += buffer.view();
    ciphertext.remove_prefix(size);
  }
  return status;
}

class RecordLayerTest : public testing::TestWithParam<Variant> {
 protected:
  // As a server, the peer then sends session tickets.
  void complete_handshake() {
    const Context context = create_context(GetParam().suite);
    SSL_CTX_set_num_tickets(context.get(), 0);
    TlsEngine::configure_context(context.get());
    auto engine = std::make_unique<TlsEngine>(context.get());
    SSL_set_accept_state(GetParam().is_server ? engine->get() : peer.get());
    SSL_set_connect_state(GetParam().is_server ? peer.get() : engine->get());
    for (int step = 0; step < 10 && SSL_is_init_finished(engine->get()) == 0; ++step) {
      SSL_do_handshake(peer.get());
      engine->import_ciphertext(take_peer_output());
      SSL_do_handshake(engine->get());
      ByteBuffer output;
      engine->export_ciphertext(output);
      peer.import_ciphertext(output);
    }
    ASSERT_EQ(SSL_do_handshake(peer.get()), 1);
    layer = TlsEngine::select_record_layer(std::move(engine));
  }
  bool uses_openssl_records() const { return dynamic_cast<TlsEngine*>(layer.get()) != nullptr; }
  ByteBuffer take_peer_output() {
    ByteBuffer output;
    peer.export_ciphertext(output);
    return output;
  }
  void expect_exchange(size_t size) {
    std::string expected(size, '\0');
    for (size_t index = 0; index < size / 2; ++index)
      expected[index] = static_cast<char>(index % 251);
    ByteBuffer peer_output;
    ByteBuffer output;
    std::string plaintext;
    ASSERT_EQ(peer.encrypt_bytes(expected, peer_output), Status::open);
    ASSERT_EQ(decrypt_records(*layer, peer_output, plaintext, output), Status::open);
    EXPECT_EQ(std::exchange(plaintext, {}), expected);
    ASSERT_EQ(layer->encrypt_bytes(expected, output), Status::open);
    ASSERT_EQ(decrypt_records(peer, output, plaintext, peer_output), Status::open);
    EXPECT_EQ(plaintext, expected);
  }
  // The peer must receive an alert.
  void expect_failure(Bytes ciphertext) {
    std::string plaintext;
    ByteBuffer alert;
    ByteBuffer peer_output;
    EXPECT_EQ(decrypt_records(*layer, ciphertext, plaintext, alert), Status::failed);
    EXPECT_EQ(plaintext, "");
    EXPECT_EQ(ERR_peek_error(), 0);
    EXPECT_EQ(decrypt_records(peer, alert, plaintext, peer_output), Status::failed);
  }

  const Context peer_context = create_context(GetParam().suite);
  TlsEngine peer{peer_context.get()};
  std::unique_ptr<RecordLayer> layer;
};

INSTANTIATE_TEST_SUITE_P(Suites, RecordLayerTest,
                         testing::Values(Variant{"TLS_AES_128_GCM_SHA256", true},
                                         Variant{"TLS_AES_256_GCM_SHA384", true},
                                         Variant{"TLS_AES_256_GCM_SHA384", false},
                                         Variant{"TLS_CHACHA20_POLY1305_SHA256", true},
                                         Variant{nullptr, true}, Variant{nullptr, false}),
                         [](const auto& info) {
                           return std::string(info.param.suite ? info.param.suite : "TLS_1_2") +
                                  (info.param.is_server ? "_server" : "_client");
                         });

TEST_P(RecordLayerTest, CarriesDataOfAnySizeWithPaddingAndKeyUpdates) {
  complete_handshake();
  EXPECT_EQ(uses_openssl_records(), GetParam().suite == nullptr);
  for (const int update_type :
       {SSL_KEY_UPDATE_NOT_REQUESTED, SSL_KEY_UPDATE_REQUESTED, SSL_KEY_UPDATE_REQUESTED}) {
    for (const size_t size : {1, 100, 16'383, 16'384, 16'385, 65'536}) expect_exchange(size);
    if (GetParam().suite == nullptr) return;
    SSL_set_block_padding(peer.get(), 512);
    ASSERT_EQ(SSL_key_update(peer.get(), update_type), 1);
  }
  expect_exchange(1);
}

TEST_P(RecordLayerTest, RequestedKeyUpdatePrecedesTheNextData) {
  if (GetParam().suite == nullptr) GTEST_SKIP() << "TLS 1.2 has no key updates";
  complete_handshake();
  static int update_count = 0;
  update_count = 0;
  SSL_set_msg_callback(peer.get(),
                       [](int is_sent, int, int type, const void* message, size_t, SSL*, void*) {
                         update_count += is_sent == 0 && type == SSL3_RT_HANDSHAKE &&
                                         *static_cast<const char*>(message) == SSL3_MT_KEY_UPDATE;
                       });
  SSL_key_update(peer.get(), SSL_KEY_UPDATE_REQUESTED);
  expect_exchange(1);
  expect_exchange(1);
  EXPECT_EQ(update_count, 1);
}

TEST_P(RecordLayerTest, HonorsTheFragmentLimitOfAClient) {
  if (!GetParam().is_server) GTEST_SKIP() << "only a client sets the limit";
  SSL_set_tlsext_max_fragment_length(peer.get(), TLSEXT_max_fragment_length_512);
  complete_handshake();
  expect_exchange(5000);
}

TEST_P(RecordLayerTest, CloseNotifyEndsOneDirection) {
  complete_handshake();
  expect_exchange(1);
  ByteBuffer peer_output;
  ByteBuffer output;
  std::string plaintext;
  peer.append_close_notify(peer_output);
  EXPECT_EQ(decrypt_records(*layer, peer_output, plaintext, output), Status::closed);
  EXPECT_EQ(layer->encrypt_bytes("last", output), Status::open);
  layer->append_close_notify(output);
  EXPECT_EQ(decrypt_records(peer, output, plaintext, peer_output), Status::closed);
  EXPECT_EQ(plaintext, "last");
}

TEST_P(RecordLayerTest, ChangedRecordFails) {
  complete_handshake();
  expect_exchange(1);
  ByteBuffer record;
  peer.encrypt_bytes("a row of some length", record);
  record.data()[record.size() - 20] ^= 1;
  expect_failure(record);
}

TEST_P(RecordLayerTest, RepeatedRecordFails) {
  complete_handshake();
  expect_exchange(1);
  ByteBuffer record;
  ByteBuffer output;
  std::string plaintext;
  peer.encrypt_bytes("row", record);
  ASSERT_EQ(decrypt_records(*layer, record, plaintext, output), Status::open);
  expect_failure(record);
}

TEST_P(RecordLayerTest, UnencryptedCloseNotifyFails) {
  complete_handshake();
  expect_exchange(1);
  expect_failure(Bytes("\x15\x03\x03\0\x02\x01\0", 7));
}

TEST_P(RecordLayerTest, RecordShorterThanATagFails) {
  complete_handshake();
  expect_exchange(1);
  expect_failure(Bytes("\x17\x03\x03\0\x01\0", 6));
}

}  // namespace
}  // namespace widecore::security
