#pragma once

#include <memory>

#include "runtime/socket.h"
#include "security/record_layer.h"

namespace widecore::security {

// Returns a socket that carries plaintext. The input of `transport` starts at a record boundary.
Socket make_tls_socket(Socket transport, std::unique_ptr<RecordLayer> records);

}  // namespace widecore::security
