#include "server/connection/datagram_server.h"

#include "base/logging.h"
#include "security/secrets.h"

namespace widecore::server {
namespace {

// A node that listens on the wildcard address has all of 127.0.0.0/8.
constexpr size_t kMaxSocketCount = 8;

}  // namespace

DatagramSocket* DatagramServer::find_or_open_socket(const IpAddress& address) {
  if (const auto entry = sockets_.find(address); entry != sockets_.end())
    return entry->second.get();
  if (!is_enabled() || sockets_.size() == kMaxSocketCount) return nullptr;
  Result<std::unique_ptr<DatagramSocket>> opened = DatagramSocket::open({address, port_});
  if (!opened) {
    if (!std::exchange(has_logged_bind_failure_, true)) {
      log_warning("lookups use TCP only; check cql_datagram_port: {}", opened.error().message);
    }
    return nullptr;
  }
  DatagramSocket& socket = *(sockets_[address] = std::move(*opened));
  spawn(SchedulingClass::read, receive_datagrams(socket));
  return &socket;
}

Task<> DatagramServer::receive_datagrams(DatagramSocket& socket) {
  while (true) {
    co_await socket.wait_for_input();
    while (const std::optional<Datagram> datagram = socket.take_datagram()) {
      if (!dispatch_datagram(*datagram)) dropped_datagrams_.increment();
      co_await yield_if_needed();
    }
  }
}

bool DatagramServer::dispatch_datagram(const Datagram& datagram) {
  const std::optional<protocol::Fragment> fragment = protocol::parse_fragment(datagram.payload);
  if (!fragment) return false;
  const auto entry = channels_by_token_.find(fragment->token);
  return entry != channels_by_token_.end() &&
         entry->second->handle_fragment(datagram.source, *fragment);
}

protocol::ChannelGrant DatagramChannel::reopen_channel() {
  protocol::ChannelGrant grant;
  for (const PendingRequest& request : pending_requests_)
    grant.pending_streams.push_back(request.stream);
  close_channel();
  socket_ = server_.find_or_open_socket(local_address_);
  if (socket_ == nullptr) return grant;
  grant.port = server_.port_;
  do {
    grant.token = generate_secret_token();
  } while (!server_.channels_by_token_.try_emplace(grant.token, this).second);
  if (server_.is_encrypted_) {
    grant.secrets = security::generate_random_bytes(protocol::kChannelSecretsSize);
  }
  codec_.emplace(grant, protocol::ChannelCodec::Side::server);
  server_.opened_channels_.increment();
  return grant;
}

void DatagramChannel::close_channel() {
  if (codec_) server_.channels_by_token_.erase(codec_->get_token());
  codec_.reset();
  replay_window_ = {};
  pending_requests_.clear();
}

bool DatagramChannel::handle_fragment(const SocketAddress& source,
                                      const protocol::Fragment& fragment) {
  // The TCP handshake has verified the address, so no response goes to a third party.
  if (source.ip != client_address_ || fragment.count != 1 ||
      !replay_window_.is_new(fragment.sequence)) {
    return false;
  }
  const std::optional<Bytes> message =
      codec_->decode_message(fragment.sequence, fragment.payload, server_.request_buffer_);
  if (!message) return false;
  replay_window_.record_sequence(fragment.sequence);
  // An empty response answers a probe, or refuses a request.
  if (const PendingRequest request{fragment.sequence, source.port};
      !start_request(request, *message)) {
    begin_response();
    send_response(request);
  }
  return true;
}

bool DatagramChannel::start_request(PendingRequest request, Bytes message) {
  const std::optional<protocol::FrameHeader> header =
      protocol::parse_whole_frame(message, protocol::kRequestVersion);
  if (!header || pending_requests_.size() == protocol::kMaxPendingDatagramRequests) return false;
  request.stream = header->stream;
  pending_requests_.push_back(request);
  if (!handler_.handle_datagram_request(*header, message.substr(protocol::kFrameHeaderSize))) {
    pending_requests_.pop_back();
    return false;
  }
  server_.accepted_requests_.increment();
  return true;
}

ByteBuffer& DatagramChannel::begin_response() {
  server_.response_buffer_.clear();
  return server_.response_buffer_;
}

void DatagramChannel::send_response(const PendingRequest& request) {
  codec_->send_message(*socket_, {client_address_, request.source_port}, request.sequence,
                       server_.response_buffer_);
}

}  // namespace widecore::server
