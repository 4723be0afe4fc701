#pragma once

#include "cql/execution/page_reader.h"

namespace widecore::cql {

// Reads a page of a SELECT that covers a range of tokens.
class ScanSelect {
 public:
  ScanSelect(BoundSelect& select, PageReader& reader, Response& response)
      : select_(select), reader_(reader), response_(response) {}

  // Fills the page that the reader has begun. The errors are those of PageReader.
  Task<Result<>> read_partitions();

 private:
  bool has_residual_rows(const ScanCommand& scan_command, const ScanResult& result) const;
  Task<Result<>> scan_token_range();

  BoundSelect& select_;
  PageReader& reader_;
  Response& response_;
  ByteBuffer scanned_key_;  // That of the page's current partition, which outlasts its result.
};

}  // namespace widecore::cql
