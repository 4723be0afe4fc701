#include "cql/outdated_schema.h"

#include "cluster/cluster_service.h"

namespace widecore::cql {

Task<Result<>> fetch_later_schema(cluster::ClusterService& cluster, uint64_t refused_epoch,
                                  Error error) {
  if (const Result<> status = co_await cluster.catch_up_with_voters(); !status) {
    // Drivers try another node after Unavailable, but not after Invalid.
    error.code = ErrorCode::unavailable;
    error.message += fmt::format(" (the schema may be outdated: {})", status.error().message);
    error.replicas = {.required = 1};
  } else if (cluster.get_metadata()->get_epoch() != refused_epoch) {
    co_return Result<>();
  }
  co_return std::unexpected(std::move(error));
}

}  // namespace widecore::cql
