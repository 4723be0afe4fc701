#include "rpc/peer_authentication.h"

#include "base/assert.h"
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

  std::string compute_proof(Bytes secret, Bytes side) const {
    return security::compute_mac(secret, serialize(std::tie(side, *this)));
  }
};

Result<> check_proof(Bytes received, Bytes expected) {
  if (security::are_equal_in_constant_time(received, expected)) return {};
  return make_error(ErrorCode::unauthorized, "the nodes have different cluster secrets");
}

Task<Result<Socket>> add_tls(security::TlsContext* tls, Socket socket, TlsRole role, Uuid host_id,
                             MonotonicTime deadline) {
  if (tls == nullptr) co_return socket;
  co_return co_await tls->perform_handshake(std::move(socket), role, deadline, host_id);
}

}  // namespace

SecurityMode get_security_mode(const RpcOptions& options) {
  if (options.outbound_tls != nullptr) return SecurityMode::tls;
  return options.cluster_secret.empty() ? SecurityMode::none : SecurityMode::secret;
}

bool accepts_security_mode(const RpcOptions& options, SecurityMode mode) {
  if (options.inbound_tls == nullptr) {
    return mode == get_security_mode(options) ||
           (mode == SecurityMode::none && options.is_cluster_secret_optional) ||
           (mode == SecurityMode::secret && !options.alternate_cluster_secret.empty());
  }
  return mode == SecurityMode::tls ||
         (mode == SecurityMode::secret && options.is_inbound_tls_optional &&
          !options.cluster_secret.empty());
}

Task<Result<Socket>> authenticate_outbound(const RpcOptions& options, Socket socket,
                                           Preamble preamble, SocketAddress target) {
  if (get_security_mode(options) == SecurityMode::none) co_return socket;
  const MonotonicTime deadline = get_monotonic_time() + kTimeout;
  Transcript transcript{preamble, target, {}, security::generate_random_bytes(kNonceSize)};
  CO_ASSIGN_OR_RETURN(transcript.acceptor_nonce,
                      co_await receive_frame(socket, FrameKind::challenge, kNonceSize, deadline));
  CO_ASSIGN_OR_RETURN(socket,
                      co_await add_tls(options.outbound_tls, std::move(socket), TlsRole::client,
                                       preamble.identities.target_host_id, deadline));
  send_frame(
      socket, FrameKind::proof,
      transcript.connector_nonce + transcript.compute_proof(options.cluster_secret, "connector"));
  Result<std::string> proof =
      co_await receive_frame(socket, FrameKind::proof, security::kMacSize, deadline);
  // A TLS 1.3 client completes its handshake before the server has verified its certificate.
  if (!proof && proof.error().code == ErrorCode::connection_failed &&
      options.outbound_tls != nullptr) {
    co_return make_error(ErrorCode::unauthorized,
                         "the peer stopped, or rejected this node's certificate");
  }
  CO_RETURN_IF_ERROR(proof);
  CO_RETURN_IF_ERROR(
      check_proof(*proof, transcript.compute_proof(options.cluster_secret, "acceptor")));
  co_return socket;
}

Task<Result<Socket>> authenticate_inbound(const RpcOptions& options, Socket socket,
                                          Preamble preamble) {
  WIDECORE_ASSERT(accepts_security_mode(options, preamble.security_mode));
  if (preamble.security_mode == SecurityMode::none) co_return socket;
  const MonotonicTime deadline = get_monotonic_time() + kTimeout;
  Transcript transcript{preamble, options.address, security::generate_random_bytes(kNonceSize)};
  send_frame(socket, FrameKind::challenge, transcript.acceptor_nonce);
  security::TlsContext* tls =
      preamble.security_mode == SecurityMode::tls ? options.inbound_tls : nullptr;
  CO_ASSIGN_OR_RETURN(socket, co_await add_tls(tls, std::move(socket), TlsRole::mutual_server,
                                               preamble.identities.source_host_id, deadline));
  CO_ASSIGN_OR_RETURN(
      const std::string response,
      co_await receive_frame(socket, FrameKind::proof, kNonceSize + security::kMacSize, deadline));
  transcript.connector_nonce = response.substr(0, kNonceSize);
  const auto check_secret = [&](Bytes candidate) {
    return check_proof(Bytes(response).substr(kNonceSize),
                       transcript.compute_proof(candidate, "connector"));
  };
  const std::string& alternate = options.alternate_cluster_secret;
  Bytes secret = options.cluster_secret;
  if (!alternate.empty() && check_secret(alternate)) secret = alternate;
  if (options.is_cluster_secret_optional && check_secret({})) secret = {};
  const Result<> validity = check_secret(secret);
  if (!validity) {
    append_frame(socket.get_output(), {FrameKind::reject},
                 [&](ByteBuffer& output) { append_error(output, validity.error()); });
    co_await socket.drain_output(0, deadline);
    co_return std::unexpected(validity.error());
  }
  send_frame(socket, FrameKind::proof, transcript.compute_proof(secret, "acceptor"));
  co_return socket;
}

}  // namespace widecore::rpc
