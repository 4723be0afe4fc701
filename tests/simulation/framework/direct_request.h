#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "runtime/socket.h"

// Requests to one node. Unlike client::Session, nothing here retries, reroutes or rewrites an
// error, so each reply is the server's statement about exactly one execution.
namespace widecore::simulation {

struct DirectReply {
  // The body of a RESULT message. Without a reply, the error is connection_failed.
  Result<ByteBuffer> message;
  std::string write_type = {};  // Of a write timeout.
  Duration end_time{};          // Since the start of the simulation.
};

Duration get_simulation_time();

// Sends all `frames` at once on a new connection, and returns their replies in the same order.
Task<std::vector<DirectReply>> send_direct_requests(IpAddress address,
                                                    std::vector<ByteBuffer> frames,
                                                    Duration timeout);
Task<DirectReply> send_direct_request(IpAddress address, ByteBuffer frame, Duration timeout);

}  // namespace widecore::simulation
