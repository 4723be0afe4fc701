#pragma once

#include <array>

#include "protocol/error.h"

namespace widecore::server {

// The error frames of an overloaded core. They are encoded once, since a rejection must be cheap.
class RejectionFrames {
 public:
  RejectionFrames() {
    using enum protocol::OperationKind;
    protocol::append_error_frame(
        overloaded_frame_, 0,
        {ErrorCode::overloaded, std::string(protocol::kCoreOverloadedMessage)}, {});
    protocol::append_error_frame(congestion_frame_, 0,
                                 {ErrorCode::overloaded, "the network is congested"}, {});
    const Error error{ErrorCode::rate_limited, "the partition overloads its core"};
    for (const protocol::OperationKind operation : {read, write}) {
      for (const bool accepts_error : {false, true}) {
        protocol::append_error_frame(
            rate_limit_frames_[operation == write][accepts_error], 0, error,
            {.operation = operation, .accepts_rate_limit_error = accepts_error});
      }
    }
  }

  Bytes get_overloaded_frame() const { return overloaded_frame_; }
  Bytes get_congestion_frame() const { return congestion_frame_; }
  Bytes get_rate_limit_frame(protocol::OperationKind operation,
                             bool accepts_rate_limit_error) const {
    return rate_limit_frames_[operation == protocol::OperationKind::write]
                             [accepts_rate_limit_error];
  }

 private:
  ByteBuffer overloaded_frame_;
  ByteBuffer congestion_frame_;
  std::array<std::array<ByteBuffer, 2>, 2> rate_limit_frames_;
};

}  // namespace widecore::server
