#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"

// A response to a query with ALLOW PARTIAL RESULTS names the partitions that it omits in warnings
// of the form "missing partitions (timeout): 0x002a 0x002b".
namespace widecore::protocol {

// Collects the omitted partitions of one response.
class MissingPartitions {
 public:
  // Errors: invalid_argument: a key is too long to be named in a warning.
  static Result<> validate_keys(std::span<const Bytes> keys);

  // Returns false, and adds nothing, unless `error` says that the partition could not be read at
  // its consistency level. Any other error fails the query. `key` must outlive this object.
  bool try_add_partition(Bytes key, const Error& error);
  void append_warnings(std::vector<std::string>& warnings) const;

 private:
  std::map<std::string_view, std::vector<Bytes>> keys_by_reason_;
};

struct MissingPartition {
  std::string key;
  ErrorCode code = ErrorCode::timeout;
};

// Ignores other warnings. An unknown reason becomes `replica_failure`. Errors: protocol_error.
Result<std::vector<MissingPartition>> parse_missing_partitions(
    std::span<const std::string> warnings);

}  // namespace widecore::protocol
