#pragma once

#include "base/bytes.h"
#include "base/result.h"
#include "runtime/task.h"

namespace widecore::cql {

// Receives the end of a request that runs without a coroutine: one call of finish_request() or of
// continue_request(). See QueryProcessor::start_request().
class RequestListener {
 public:
  // Called before the response is written. Returns an empty buffer for its body.
  virtual ByteBuffer acquire_body_buffer() = 0;
  // It may destroy the objects of the request.
  virtual void finish_request(const Result<>& result) = 0;
  // The request ends with `remainder`, which the callee must await.
  virtual void continue_request(Task<Result<>> remainder) = 0;

 protected:
  ~RequestListener() = default;
};

}  // namespace widecore::cql
