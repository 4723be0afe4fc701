#include "cluster/membership/seed_resolution.h"

#include "runtime/socket.h"

namespace widecore::cluster {

Task<std::vector<SocketAddress>> resolve_seeds(const ClusterOptions& options,
                                               uint16_t default_port) {
  if (options.seed_names.empty()) co_return options.seeds;
  std::vector<SocketAddress> seeds;
  for (const std::string& name : options.seed_names) {
    if (const Result<SocketAddress> seed = co_await resolve_address(name, default_port)) {
      seeds.push_back(*seed);
    }
  }
  co_return seeds;
}

}  // namespace widecore::cluster
