#pragma once

#include "replication/read/read_round.h"

namespace widecore::replication {

// The two classic answers of `round` to `request` differ. Asks the third replica of `plan`, and
// returns the answer that it confirms, which is then the result of a quorum. Unlike a read repair,
// this does not wait for the sync of a write in flight. Returns null if the plan has no healthy
// third replica, or if that is slow or confirms neither.
Task<const ByteBuffer*> break_tie(CoordinatorContext& context, const ReplicaPlan& plan,
                                  const ReadRound& round, ReadRequest request,
                                  MonotonicTime deadline);

}  // namespace widecore::replication
