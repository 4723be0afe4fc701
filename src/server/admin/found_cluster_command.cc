#include "server/admin/found_cluster_command.h"

#include <fmt/format.h>

#include "cluster/cluster_service.h"
#include "cluster/membership/start_progress.h"
#include "server/node.h"

namespace widecore::server {
namespace {

constexpr Duration kPollInterval = 50ms;
// The other seeds may still be starting.
constexpr Duration kSeedTimeout = 30s;

Task<Result<Json>> execute_found_cluster(AdminCall& call) {
  const MonotonicTime deadline = get_monotonic_time() + kSeedTimeout;
  const CoreServices& services = call.node.get_services();
  while (services.cluster == nullptr) co_await sleep_for(kPollInterval);
  cluster::StartProgress& progress = services.cluster->get_start_progress();
  bool is_permitted = false;
  while (services.cluster->get_known_topology() == nullptr) {
    is_permitted |= progress.permit_founding();
    if (get_monotonic_time() >= deadline) {
      co_return make_error(ErrorCode::not_ready,
                           "the node has founded no cluster after {} s, because it is {}; run the "
                           "command on the seed with the lowest address, while all seeds run",
                           to_seconds(kSeedTimeout), progress.get_wait_reason());
    }
    co_await sleep_for(kPollInterval);
  }
  const std::string cluster_id = format_uuid(services.cluster->get_known_topology()->cluster_id);
  if (is_permitted) co_return Json{{"cluster_id", cluster_id}};
  co_return make_error(ErrorCode::already_exists, "the node is a member of cluster {}", cluster_id);
}

}  // namespace

AdminCommand make_found_cluster_command() {
  return {.name = "found-cluster",
          .description =
              "Found a new cluster, once, on the seed with the lowest address. Never run it on a "
              "node that has lost its disk",
          .execute = execute_found_cluster,
          .format_result =
              [](const Json& result) {
                return fmt::format("The node is a member of cluster {}.\n",
                                   result.at("cluster_id").get<std::string>());
              },
          .is_available_while_starting = true};
}

}  // namespace widecore::server
