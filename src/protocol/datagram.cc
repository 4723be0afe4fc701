#include "protocol/datagram.h"

#include "base/assert.h"
#include "protocol/notation.h"

namespace widecore::protocol {
namespace {

constexpr uint32_t kReplayWindowSize = 64;

}  // namespace

void append_grant_frame(ByteBuffer& output, int16_t stream, const ChannelGrant& grant) {
  const size_t offset = begin_response_frame(output, stream, kOpenChannelOpcode);
  append_short(output, grant.port);
  append_big_endian(output, grant.token);
  append_string(output, grant.secrets);
  append_short(output, grant.pending_streams.size());
  for (const int16_t pending_stream : grant.pending_streams) append_short(output, pending_stream);
  finish_frame(output, offset);
}

Result<ChannelGrant> decode_grant(Bytes body) {
  ByteReader reader(body);
  ChannelGrant grant{read_short(reader), reader.read_big_endian<uint64_t>(),
                     std::string(read_string(reader))};
  grant.pending_streams.resize(read_short(reader));
  for (int16_t& stream : grant.pending_streams) stream = reader.read_big_endian<int16_t>();
  if (reader.has_failed() ||
      (!grant.secrets.empty() && grant.secrets.size() != kChannelSecretsSize)) {
    return make_malformed_message_error("OPEN_CHANNEL");
  }
  return grant;
}

std::optional<Fragment> parse_fragment(Bytes datagram) {
  ByteReader reader(datagram);
  const Fragment fragment{reader.read_big_endian<uint64_t>(), reader.read_big_endian<uint32_t>(),
                          reader.read_byte(), reader.read_byte(), reader.get_remaining()};
  const size_t min_size = fragment.index + 1 < fragment.count ? kMaxFragmentSize : 0;
  if (reader.has_failed() || fragment.sequence >= kMaxDatagramSequence ||
      fragment.index >= fragment.count || fragment.count > kMaxDatagramRunLength ||
      fragment.payload.size() < min_size || fragment.payload.size() > kMaxFragmentSize) {
    return std::nullopt;
  }
  return fragment;
}

std::optional<FrameHeader> parse_whole_frame(Bytes message, uint8_t version) {
  if (message.size() < kFrameHeaderSize) return std::nullopt;
  const FrameHeader header = decode_frame_header(message);
  if (header.version != version || header.stream < 0 ||
      header.body_size != message.size() - kFrameHeaderSize) {
    return std::nullopt;
  }
  return header;
}

std::optional<Bytes> FragmentAssembler::add_fragment(const Fragment& fragment) {
  if (fragment.count == 1) return fragment.payload;
  if (missing_mask_ == 0 || fragment.count != fragment_count_) {
    fragment_count_ = fragment.count;
    missing_mask_ = (1U << fragment.count) - 1;
    message_.clear();
    message_.resize(fragment.count * kMaxFragmentSize);
  }
  if ((missing_mask_ & (1U << fragment.index)) == 0) return std::nullopt;
  missing_mask_ &= ~(1U << fragment.index);
  const size_t offset = fragment.index * kMaxFragmentSize;
  fragment.payload.copy(message_.data() + offset, fragment.payload.size());
  if (fragment.index + 1 == fragment.count) message_.resize(offset + fragment.payload.size());
  return missing_mask_ == 0 ? std::optional(message_.view()) : std::nullopt;
}

ChannelCodec::ChannelCodec(const ChannelGrant& grant, Side side) : token_(grant.token) {
  if (grant.secrets.empty()) return;
  const Bytes secrets = grant.secrets;
  send_cipher_ = security::make_aes_cipher(secrets.substr(0, security::kAesSecretSize));
  receive_cipher_ = security::make_aes_cipher(secrets.substr(security::kAesSecretSize));
  if (side == Side::server) send_cipher_.swap(receive_cipher_);
}

void ChannelCodec::send_message(DatagramSocket& socket, const SocketAddress& destination,
                                uint32_t sequence, ByteBuffer& message) {
  if (send_cipher_) send_cipher_->encrypt_suffix(sequence, {}, message, 0);
  const size_t count =
      std::max<size_t>(1, (message.size() + kMaxFragmentSize - 1) / kMaxFragmentSize);
  char* output =
      socket.append_output(destination, count * kFragmentHeaderSize + message.size()).data();
  for (size_t index = 0; index < count; ++index) {
    store_big_endian(output, token_);
    store_big_endian(output + 8, sequence);
    output[12] = static_cast<char>(index);
    output[13] = static_cast<char>(count);
    output += kFragmentHeaderSize;
    output += message.view().copy(output, kMaxFragmentSize, index * kMaxFragmentSize);
  }
}

std::optional<Bytes> ChannelCodec::decode_message(uint32_t sequence, Bytes encoded_message,
                                                  ByteBuffer& buffer) {
  if (!receive_cipher_) return encoded_message;
  if (!receive_cipher_->decrypt_message(sequence, {}, encoded_message, buffer)) return std::nullopt;
  return buffer.view();
}

bool ReplayWindow::is_new(uint32_t sequence) const {
  if (sequence > highest_sequence_) return true;
  const uint32_t distance = highest_sequence_ - sequence;
  return distance < kReplayWindowSize && ((accepted_mask_ >> distance) & 1) == 0;
}

void ReplayWindow::record_sequence(uint32_t sequence) {
  WIDECORE_ASSERT(is_new(sequence), "sequence={} highest_sequence={}", sequence, highest_sequence_);
  if (sequence > highest_sequence_) {
    const uint32_t distance = sequence - std::exchange(highest_sequence_, sequence);
    accepted_mask_ = distance < kReplayWindowSize ? accepted_mask_ << distance : 0;
  }
  accepted_mask_ |= uint64_t{1} << (highest_sequence_ - sequence);
}

}  // namespace widecore::protocol
