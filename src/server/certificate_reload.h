#pragma once

#include <optional>

#include "base/result.h"
#include "runtime/socket_address.h"
#include "runtime/task.h"

// Both functions run on core 0.
namespace widecore::server {

class Node;

// Answers the peers that are about to replace their certificates. Call it once.
void register_certificate_handler(Node& node);

// Replaces the node's TLS credentials with its files, unless that would break a connection that
// can be opened now: from a client with the present authorities, from the operator to
// `operator_destination`, or with a running peer. The node must use TLS.
// Errors: invalid_configuration: the previous credentials stay in use.
Task<Result<>> reload_certificates(Node& node, std::optional<IpAddress> operator_destination);

}  // namespace widecore::server
