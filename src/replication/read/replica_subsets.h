#pragma once

#include <optional>

#include "replication/messages/read_view.h"
#include "replication/routing/replica_directory.h"

// Plans that count fewer replicas than a given one. Each replica keeps its index.
namespace widecore::replication {

// Returns nothing if the consistency level is unavailable without that replica.
std::optional<ReplicaPlan> exclude_replica(const ReplicaPlan& plan, size_t excluded_index);

// Returns the plan that requires exactly the replicas of the open `view`.
ReplicaPlan make_view_plan(const ReplicaPlan& plan, const ReadView& view);

}  // namespace widecore::replication
