#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/frame.h"
#include "runtime/datagram_socket.h"
#include "security/aead_cipher.h"

// The extension that carries the lookups of a CQL connection in UDP datagrams. A message is one CQL
// frame, or empty for a probe, its response, and the refusal of a request. See
// docs/internals/datagrams.md.
namespace widecore::protocol {

// Of a request without a body, and of its response, whose body is a ChannelGrant. It ends the
// connection's previous channel.
constexpr Opcode kOpenChannelOpcode{0x70};
// Of one channel.
constexpr size_t kMaxPendingDatagramRequests = 8;
// Keeps one key well below the usage limit of AES-GCM.
constexpr uint32_t kMaxDatagramSequence = 1 << 24;

constexpr size_t kFragmentHeaderSize = 14;
constexpr size_t kMaxFragmentSize = kMaxDatagramSize - kFragmentHeaderSize;
constexpr size_t kMaxDatagramRequestSize = kMaxFragmentSize - security::AeadCipher::kTagSize;
constexpr size_t kMaxDatagramResponseSize =
    kMaxDatagramRunLength * kMaxFragmentSize - security::AeadCipher::kTagSize;

struct ChannelGrant {
  uint16_t port = 0;  // 0: the server has opened no new channel.
  uint64_t token = 0;
  // On a TLS connection, the secrets for requests and for responses. Otherwise empty.
  std::string secrets;
  // The requests of the previous channel that will still be answered, on the connection.
  std::vector<int16_t> pending_streams;
};

constexpr size_t kChannelSecretsSize = 2 * security::kAesSecretSize;

void append_grant_frame(ByteBuffer& output, int16_t stream, const ChannelGrant& grant);
// Errors: protocol_error.
Result<ChannelGrant> decode_grant(Bytes body);

// One datagram: a part of an encoded message.
struct Fragment {
  uint64_t token = 0;
  uint32_t sequence = 0;  // A response has that of its request.
  uint8_t index = 0;
  uint8_t count = 0;
  Bytes payload;  // kMaxFragmentSize bytes, unless the fragment is the last.
};

// Returns nothing if `datagram` is malformed.
std::optional<Fragment> parse_fragment(Bytes datagram);

// Returns the header of `message` if that is exactly one frame with `version` and a request's
// stream.
std::optional<FrameHeader> parse_whole_frame(Bytes message, uint8_t version);

// Joins the fragments of one message, which may arrive in any order and more than once.
class FragmentAssembler {
 public:
  // Returns the encoded message once it is complete, and then starts again. The view is valid as
  // long as the fragment, and until the next call.
  std::optional<Bytes> add_fragment(const Fragment& fragment);

 private:
  ByteBuffer message_;
  uint8_t fragment_count_ = 0;
  uint32_t missing_mask_ = 0;
};

// Encodes and decodes the messages of one side of a channel.
class ChannelCodec {
 public:
  enum class Side : uint8_t { client, server };

  ChannelCodec(const ChannelGrant& grant, Side side);

  uint64_t get_token() const { return token_; }
  // Overwrites `message`. No two messages of one side may have the same `sequence`.
  void send_message(DatagramSocket& socket, const SocketAddress& destination, uint32_t sequence,
                    ByteBuffer& message);
  // Returns a view of `encoded_message` or of `buffer`, or nothing if it is not authentic.
  std::optional<Bytes> decode_message(uint32_t sequence, Bytes encoded_message, ByteBuffer& buffer);

 private:
  uint64_t token_;
  std::optional<security::AeadCipher> send_cipher_;
  std::optional<security::AeadCipher> receive_cipher_;
};

// Recognizes the sequence numbers that a receiver has accepted.
class ReplayWindow {
 public:
  // A number that is 64 or more below the highest accepted one is not new either.
  bool is_new(uint32_t sequence) const;
  void record_sequence(uint32_t sequence);

 private:
  uint32_t highest_sequence_ = 0;
  uint64_t accepted_mask_ = 0;  // Bit N stands for `highest_sequence_` - N.
};

}  // namespace widecore::protocol
