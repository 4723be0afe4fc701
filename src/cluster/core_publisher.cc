#include "cluster/core_publisher.h"

#include "base/assert.h"
#include "runtime/cross_core.h"

namespace widecore::cluster {
namespace {

// Each core decodes its own copy, so that no reference count is shared between cores.
template <typename T>
std::shared_ptr<const T> decode_copy(Bytes serialized) {
  Result<T> value = deserialize<T>(serialized);
  WIDECORE_ASSERT(value.has_value());
  return std::make_shared<const T>(std::move(*value));
}

}  // namespace

Task<> CorePublisher::publish_metadata(const MetadataState& state) {
  const auto published = services_by_core_[0]->get_metadata();
  const bool is_schema_new =
      !published || published->get_schema().change_count != state.schema->change_count;
  const bool is_topology_new =
      !published || published->get_topology().epoch != state.topology->epoch;
  const ByteBuffer schema = is_schema_new ? serialize(*state.schema) : ByteBuffer();
  const ByteBuffer topology = is_topology_new ? serialize(*state.topology) : ByteBuffer();
  co_await run_on_all_cores([&, epoch = state.epoch]() -> Task<> {
    co_await yield_if_needed();
    ClusterService& service = *services_by_core_[get_core_id()];
    const ClusterMetadata* previous = service.get_metadata().get();
    auto metadata = std::make_shared<ClusterMetadata>(
        epoch, is_schema_new ? decode_copy<Schema>(schema) : previous->share_schema(),
        is_topology_new ? decode_copy<Topology>(topology) : previous->share_topology(),
        local_node_id_);
    co_await metadata->compute_placement(previous);
    co_await yield_if_needed();
    service.install_metadata(std::move(metadata));
  });
}

void CorePublisher::update_status(NodeId id, const NodeStatus& status) {
  const bool is_flush_scheduled = !pending_statuses_.empty();
  pending_statuses_[id] = status;
  if (!is_flush_scheduled) spawn(SchedulingClass::system, flush_statuses());
}

Task<> CorePublisher::flush_statuses() {
  co_await yield_now();  // Collects the updates that the caller is still making.
  const Semaphore::Permit permit = co_await status_mutex_.acquire();
  const auto statuses = std::exchange(pending_statuses_, {});
  if (statuses.empty()) co_return;
  co_await run_on_all_cores([&]() -> Task<> {
    ClusterService& service = *services_by_core_[get_core_id()];
    for (const auto& [id, status] : statuses) {
      service.install_status(id, status);
      co_await yield_if_needed();
    }
  });
}

}  // namespace widecore::cluster
