#pragma once

#include "cql/execution/concurrent_read_limiter.h"
#include "cql/execution/page_reader.h"

namespace widecore::cql {

// Reads a page of the partitions that a SELECT lists, several at a time.
class MultiPartitionSelect {
 public:
  MultiPartitionSelect(BoundSelect& select, PageReader& reader, Response& response)
      : select_(select), reader_(reader), response_(response) {}

  // Fills the page that the reader has begun. The errors are those of PageReader.
  Task<Result<>> read_partitions();

 private:
  // Returns the results of the first commands: at least one, and as many as `reservation` retains.
  Task<std::vector<Result<ReadResult>>> read_concurrently(
      std::span<const ReadCommand> commands, ConcurrentReadLimiter::Reservation& reservation);

  BoundSelect& select_;
  PageReader& reader_;
  Response& response_;
};

}  // namespace widecore::cql
