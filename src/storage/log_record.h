#pragma once

#include <cstdint>

#include "base/strong_integer.h"
#include "model/mutation.h"

namespace widecore::storage {

// Numbers the records of one core's commit log consecutively from 1. A number that a crash left
// unsynced is assigned again after the restart.
using LogSequence = StrongInteger<struct LogSequenceTag, IntegerArithmetic::offsets>;
inline constexpr LogSequence kRetainNothing{UINT64_MAX};

// A view of one commit log record.
struct LogRecord {
  LogSequence sequence;
  Mutation mutation;
  Bytes origin;  // Opaque to storage.
};

// Receives the completion of Store::submit_write(). One listener may serve many writes.
class WriteListener {
 public:
  // Called in sequence order, never from within submit_write(), as soon as `record` is synced and
  // visible to reads. `record` is valid during the call.
  virtual void on_write_durable(uint64_t tag, const LogRecord& record) = 0;

 protected:
  ~WriteListener() = default;
};

}  // namespace widecore::storage
