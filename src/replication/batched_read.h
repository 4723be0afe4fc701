#pragma once

#include "model/placement.h"
#include "model/read_command.h"
#include "replication/replication_options.h"
#include "runtime/synchronization.h"
#include "runtime/task.h"

namespace widecore::replication {

// A single-partition read as a record that its caller owns. If the cache can answer it, it needs no
// coroutine. It ends with one call of either virtual function, which may destroy it; until then its
// members, and the bytes that they point to, must stay valid and unchanged.
class BatchedRead {
 public:
  const ReplicaMap* replica_map = nullptr;
  ReadCommand command;
  RequestOptions options;

 protected:
  ~BatchedRead() = default;

  // The callee may move from `result`, which is valid only during the call.
  virtual void handle_result(ReadResult& result) = 0;
  // The callee must await `remainder`, and keep this object valid until that ends. It has the
  // result and the errors of Coordinator::read().
  virtual void continue_read(Task<Result<ReadResult>> remainder) = 0;

 private:
  friend class ReadBatcher;

  // Used only if the cache is read before the check.
  ReadResult early_result_;
  Semaphore::Permit early_result_permit_;  // Of a large one.
};

}  // namespace widecore::replication
