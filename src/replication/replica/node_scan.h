#pragma once

#include <absl/functional/function_ref.h>

#include "base/result.h"
#include "model/read_command.h"
#include "runtime/task.h"

namespace widecore::storage {
class Store;
}  // namespace widecore::storage

namespace widecore::replication {

// Scans the partitions of the core that calls it.
using CoreScan = absl::FunctionRef<Task<Result<ScanResult>>(const ScanCommand&)>;

// Returns one page of a scan over all cores of this node. It may end before its limits.
//
// The page is read in *steps*. A step is a token span that is expected to fill the page, so that
// little is read and then discarded, and it calls `scan_core` on just the cores that own tokens of
// that span. `store` is this core's, and gives the first estimate. The arguments must stay valid.
// Errors: those of `scan_core`.
Task<Result<ScanResult>> scan_node(storage::Store& store, const ScanCommand& command,
                                   const CoreScan& scan_core);

}  // namespace widecore::replication
