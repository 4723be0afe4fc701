#include "replication/write/size_limits.h"

#include "replication/messages/messages.h"

namespace widecore::replication {
namespace {

// Covers the header and the WriteMetadata of a log record.
constexpr size_t kMaxRecordOverheadBytes = 96;
constexpr Duration kRefreshInterval = 1s;
// A write waits for a limit for the smaller of this time and this share of its remaining time.
constexpr Duration kMaxRequestTimeout = 500ms;
constexpr int kRequestTimeoutDivisor = 4;

struct SizeLimitRequest {
  static constexpr rpc::Verb kVerb = kSizeLimitVerb;
  using Response = uint64_t;
  WIDECORE_FIELDS()
};

}  // namespace

SizeLimits::SizeLimits(rpc::RpcService& rpc, cluster::ClusterService& cluster,
                       const storage::Store& store)
    : rpc_(rpc),
      cluster_(cluster),
      local_limit_(store.get_max_record_size() - kMaxRecordOverheadBytes) {
  rpc.register_call_handler<SizeLimitRequest>(
      [this](rpc::Endpoint /*source*/, SizeLimitRequest /*request*/) -> Task<Result<uint64_t>> {
        co_return local_limit_;
      });
}

Task<Result<>> SizeLimits::validate_size(const ReplicaMap& replica_map, Mutation mutation,
                                         MonotonicTime deadline) {
  if (is_within_all_limits(mutation)) co_return {};
  const size_t size = get_mutation_size(mutation);
  const auto metadata = cluster_.get_metadata();
  for (const NodeId node : replica_map.list_joint_replicas(mutation.key.token)) {
    // `replica_map` may come from a core that has newer metadata.
    if (node >= metadata->get_nodes().size()) continue;
    size_t limit = local_limit_;
    if (node != metadata->get_local_node_id())
      limit = co_await get_peer_limit(node, size, deadline);
    if (size <= limit) continue;
    co_return make_error(ErrorCode::invalid_argument,
                         "mutation of {} bytes exceeds the commit log segment size, which admits "
                         "{} bytes on node {} and grows with memory_per_core",
                         size, limit, node);
  }
  co_return {};
}

// Only the first large write and one that would be refused wait for the peer.
Task<size_t> SizeLimits::get_peer_limit(NodeId node, size_t mutation_size, MonotonicTime deadline) {
  PeerLimit& limit = peer_limits_[node];
  const MonotonicTime now = get_monotonic_time();
  if (now >= limit.expiry_time && cluster_.is_node_up(node)) {
    if (mutation_size > limit.size_bytes.value_or(0)) {
      co_await refresh_limit(
          node, std::min(kMaxRequestTimeout, (deadline - now) / kRequestTimeoutDivisor));
    } else {
      limit.expiry_time = now + kRefreshInterval;
      spawn(refresh_limit(node, kMaxRequestTimeout));
    }
  }
  co_return limit.size_bytes.value_or(SIZE_MAX);
}

Task<> SizeLimits::refresh_limit(NodeId node, Duration timeout) {
  const cluster::NodeInfo& peer = cluster_.get_metadata()->get_node(node);
  const Result<uint64_t> response =
      co_await rpc_.call(peer.get_endpoint(get_core_id() % peer.core_count), SizeLimitRequest(),
                         get_monotonic_time() + timeout);
  PeerLimit& limit = peer_limits_[node];
  limit = {response.value_or(limit.size_bytes.value_or(SIZE_MAX)),
           get_monotonic_time() + kRefreshInterval};
}

}  // namespace widecore::replication
