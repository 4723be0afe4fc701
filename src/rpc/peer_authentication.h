#pragma once

#include "rpc/context.h"
#include "rpc/wire_format.h"
#include "runtime/socket.h"

// The exchange after the preamble in which both sides prove that they belong to the cluster. It is
// empty if get_security_mode() is `none`. docs/internals/internode-protocol.md specifies it.
namespace widecore::rpc {

// The mode of outbound connections.
SecurityMode get_security_mode(const RpcOptions& options);
bool accepts_security_mode(const RpcOptions& options, SecurityMode mode);

// Both return the socket for frames, after the preamble has been sent or received on `socket`.
// Errors: unauthorized, connection_failed, timeout, and the reason for which the peer rejected.
//         conflict: the certificate names another host id than the preamble.
Task<Result<Socket>> authenticate_outbound(const RpcOptions& options, Socket socket,
                                           Preamble preamble, SocketAddress target);
Task<Result<Socket>> authenticate_inbound(const RpcOptions& options, Socket socket,
                                          Preamble preamble);

}  // namespace widecore::rpc
