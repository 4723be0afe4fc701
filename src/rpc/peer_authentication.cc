#include "rpc/peer_authentication.h"

#include "security/secrets.h"
#include "security/tls.h"

namespace widecore::rpc {
namespace {

using security::TlsRole;

constexpr size_t kNonceSize = 32;
constexpr size_t kMaxFrameSize = 4_KiB;
constexpr Duration kTimeout = 5s;

void send_frame(Socket& socket, FrameKind kind, Bytes payload) {
  append_frame(socket.get_output(), {kind}, [&](ByteBuffer& output) { output.append(payload); });
}

// Returns the payload of the next frame, which must have `kind` and `payload_size`.
Task<Result<std::string>> receive_frame(Socket& socket, FrameKind kind, size_t payload_size,
                                        MonotonicTime deadline) {
  if (!co_await socket.wait_for_input(kFrameHeaderSize, deadline)) {
    co_return std::unexpected(socket.get_error());
  }
  const size_t size = std::min(get_frame_size(socket.get_input()), kMaxFrameSize);
  if (!co_await socket.wait_for_input(size, deadline))
    co_return std::unexpected(socket.get_error());
  const std::optional<Frame> frame = parse_frame(socket.get_input().substr(0, size));
  socket.consume_input(size);
  if (frame && frame->kind == FrameKind::reject) {
    co_return std::unexpected(parse_error(frame->payload));
  }
  if (frame && frame->kind == kind && frame->payload.size() == payload_size) {
    co_return std::string(frame->payload);
  }
  co_return make_error(ErrorCode::unauthorized, "unexpected frame during authentication");
}

// What both proofs cover. With `target`, a proof cannot be relayed to another node.
struct Transcript {
  Preamble preamble;
  SocketAddress target;
  std::string acceptor_nonce;
  std::string connector_nonce;
  WIDECORE_FIELDS(preamble, target, acceptor_nonce, connector_nonce)

  std::string compute_proof(const RpcOptions& options, Bytes side) const {
    return security::compute_mac(options.cluster_secret, serialize(std::tie(side, *this)));
  }
};

Result<> check_proof(Bytes received, Bytes expected) {
  if (security::are_equal_in_constant_time(received, expected)) return {};
  return make_error(ErrorCode::unauthorized, "the nodes have different cluster secrets");
}

Task<Result<Socket>> add_tls(const RpcOptions& options, Socket socket, TlsRole role, Uuid host_id,
                             MonotonicTime deadline) {
  if (options.tls == nullptr) co_return socket;
  co_return co_await options.tls->perform_handshake(std::move(socket), role, deadline, host_id);
}

}  // namespace

SecurityMode get_security_mode(const RpcOptions& options) {
  if (options.tls != nullptr) return SecurityMode::tls;
  return options.cluster_secret.empty() ? SecurityMode::none : SecurityMode::secret;
}

Task<Result<Socket>> authenticate_outbound(const RpcOptions& options, Socket socket,
                                           Preamble preamble, SocketAddress target) {
  if (get_security_mode(options) == SecurityMode::none) co_return socket;
  const MonotonicTime deadline = get_monotonic_time() + kTimeout;
  Transcript transcript{preamble, target, {}, security::generate_random_bytes(kNonceSize)};
  CO_ASSIGN_OR_RETURN(transcript.acceptor_nonce,
                      co_await receive_frame(socket, FrameKind::challenge, kNonceSize, deadline));
  CO_ASSIGN_OR_RETURN(socket, co_await add_tls(options, std::move(socket), TlsRole::client,
                                               preamble.identities.target_host_id, deadline));
  send_frame(socket, FrameKind::proof,
             transcript.connector_nonce + transcript.compute_proof(options, "connector"));
  Result<std::string> proof =
      co_await receive_frame(socket, FrameKind::proof, security::kMacSize, deadline);
  // A TLS 1.3 client completes its handshake before the server has verified its certificate.
  if (!proof && proof.error().code == ErrorCode::connection_failed && options.tls != nullptr) {
    co_return make_error(ErrorCode::unauthorized,
                         "the peer stopped, or rejected this node's certificate");
  }
  CO_RETURN_IF_ERROR(proof);
  CO_RETURN_IF_ERROR(check_proof(*proof, transcript.compute_proof(options, "acceptor")));
  co_return socket;
}

Task<Result<Socket>> authenticate_inbound(const RpcOptions& options, Socket socket,
                                          Preamble preamble) {
  if (get_security_mode(options) == SecurityMode::none) co_return socket;
  const MonotonicTime deadline = get_monotonic_time() + kTimeout;
  Transcript transcript{preamble, options.address, security::generate_random_bytes(kNonceSize)};
  send_frame(socket, FrameKind::challenge, transcript.acceptor_nonce);
  CO_ASSIGN_OR_RETURN(socket, co_await add_tls(options, std::move(socket), TlsRole::mutual_server,
                                               preamble.identities.source_host_id, deadline));
  CO_ASSIGN_OR_RETURN(
      const std::string response,
      co_await receive_frame(socket, FrameKind::proof, kNonceSize + security::kMacSize, deadline));
  transcript.connector_nonce = response.substr(0, kNonceSize);
  const Result<> validity = check_proof(Bytes(response).substr(kNonceSize),
                                        transcript.compute_proof(options, "connector"));
  if (!validity) {
    append_frame(socket.get_output(), {FrameKind::reject},
                 [&](ByteBuffer& output) { append_error(output, validity.error()); });
    co_await socket.drain_output(0, deadline);
    co_return std::unexpected(validity.error());
  }
  send_frame(socket, FrameKind::proof, transcript.compute_proof(options, "acceptor"));
  co_return socket;
}

}  // namespace widecore::rpc
