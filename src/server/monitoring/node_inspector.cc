#include "server/monitoring/node_inspector.h"

#include "runtime/cross_core.h"
#include "server/cql_server.h"
#include "server/node.h"

namespace widecore::server {
namespace {

using storage::PartitionSize;
using storage::SizeEstimate;

// Runs `function`, which returns a task, as background work of each core.
template <typename Function>
auto inspect_cores(Function function) {
  return run_on_all_cores([function] { return run_in_class(SchedulingClass::scan, function()); });
}

template <typename T>
std::vector<T> concatenate_lists(std::vector<std::vector<T>> lists) {
  std::vector<T> all;
  for (std::vector<T>& list : lists) std::ranges::move(list, std::back_inserter(all));
  return all;
}

class AllCoreInspector final : public cql::NodeInspector {
 public:
  explicit AllCoreInspector(Node& node) : node_(node) {}

  Task<std::vector<cql::ClientInfo>> list_clients() override {
    co_return concatenate_lists(
        co_await inspect_cores([&] { return node_.get_services().cql_server->list_clients(); }));
  }

  Task<std::vector<SizeEstimate>> estimate_sizes(
      TableId table_id, std::span<const storage::TokenSpan> spans) override {
    const auto cores = co_await inspect_cores(
        [&] { return storage::estimate_sizes(*node_.get_services().store, table_id, spans); });
    std::vector<SizeEstimate> totals(spans.size());
    for (const std::vector<SizeEstimate>& estimates : cores) {
      for (size_t index = 0; index < totals.size(); ++index) {
        totals[index].bytes += estimates[index].bytes;
        totals[index].partition_count += estimates[index].partition_count;
      }
    }
    co_return totals;
  }

  Task<std::vector<PartitionSize>> list_largest_partitions(TableId table_id) override {
    std::vector<PartitionSize> partitions = concatenate_lists(co_await inspect_cores(
        [&] { return storage::list_largest_partitions(*node_.get_services().store, table_id); }));
    storage::keep_largest_partitions(partitions);
    co_return partitions;
  }

 private:
  Node& node_;
};

}  // namespace

std::shared_ptr<cql::NodeInspector> create_node_inspector(Node& node) {
  return std::make_shared<AllCoreInspector>(node);
}

}  // namespace widecore::server
