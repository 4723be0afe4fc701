#pragma once

#include <sys/types.h>

#include <string>

#include "base/bytes.h"
#include "base/result.h"
#include "runtime/synchronization.h"
#include "runtime/uring/file_descriptor.h"

namespace widecore::migrate {

// The Java program of tools/sstable-reader, whose README.md specifies the messages. Destruction
// kills it.
class ReaderProcess {
 public:
  ReaderProcess() = default;
  ReaderProcess(const ReaderProcess&) = delete;
  ~ReaderProcess();

  // Errors: not_found: the reader is not in `reader_directory`, or `java` is not in PATH. io_error.
  Result<> start_process(const std::string& reader_directory);
  // Returns the body of the response. Concurrent requests are sent one at a time.
  // Errors: corruption: the reader has refused its input. io_error: it has exited.
  Task<Result<ByteBuffer>> send_request(ByteBuffer request);

 private:
  Result<ByteBuffer> exchange_messages(Bytes request) const;

  pid_t pid_ = 0;
  FileDescriptor socket_;  // The standard input and output of the process.
  Semaphore request_mutex_{1};
};

}  // namespace widecore::migrate
