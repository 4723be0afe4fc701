#include "cluster/tokens/load_model.h"

#include <numeric>

namespace widecore::cluster {

double get_range_size(const Ring& ring, size_t index) {
  if (ring.size() == 1) return 1;
  const uint64_t start = ring[index == 0 ? ring.size() - 1 : index - 1].position;
  return static_cast<double>(ring[index].position - start) * 0x1p-64;
}

LoadModel::LoadModel(const Ring& ring, const PlacementRule& rule, const RingEntry& new_entry)
    : ring_(ring),
      rule_(rule),
      new_entry_(new_entry),
      loads_(std::max(new_entry.node, std::ranges::max(ring, {}, &RingEntry::node).node) + 1) {
  for (size_t index = 0; index < ring_.size(); ++index) {
    ReplicaSelector selector = make_selector();
    select_replicas(index, std::nullopt, selector);
    for (const NodeId node : selector.get_replicas()) loads_[node] += get_range_size(ring_, index);
  }
}

std::vector<NodeId> LoadModel::list_most_loaded_nodes(size_t count) const {
  std::vector<NodeId> nodes(loads_.size());
  std::iota(nodes.begin(), nodes.end(), 0);
  std::erase(nodes, new_entry_.node);
  count = std::min(count, nodes.size());
  std::ranges::partial_sort(nodes, nodes.begin() + count, std::greater(),
                            [&](NodeId node) { return std::pair(loads_[node], node); });
  nodes.resize(count);
  return nodes;
}

// The affected ranges are the split one, of which only the first part changes, and those before it
// whose walk reaches the new token.
LoadChanges LoadModel::compute_changes(size_t split_index) const {
  LoadChanges changes;
  size_t index = split_index;
  for (size_t distance = 0; distance < ring_.size(); ++distance) {
    ReplicaSelector new_selector = make_selector();
    if (!select_replicas(index, split_index, new_selector)) break;
    ReplicaSelector old_selector = make_selector();
    select_replicas(index, std::nullopt, old_selector);
    const auto add_load = [&](const ReplicaSelector& selector, double size) {
      for (const NodeId node : selector.get_replicas()) {
        auto* change = std::ranges::find(changes, node, &LoadChange::node);
        if (change == changes.end()) change = &changes.emplace_back(LoadChange{node});
        (distance == 0 ? change->slope : change->constant) += size;
      }
    };
    add_load(new_selector, get_range_size(ring_, index));
    add_load(old_selector, -get_range_size(ring_, index));
    index = (index == 0 ? ring_.size() : index) - 1;
  }
  return changes;
}

void LoadModel::apply_split(size_t split_index, double split_fraction, double sign) {
  for (const LoadChange& change : compute_changes(split_index)) {
    loads_[change.node] += sign * (change.constant + change.slope * split_fraction);
  }
}

bool LoadModel::select_replicas(size_t index, std::optional<size_t> insertion_index,
                                ReplicaSelector& selector) const {
  const auto offer_entry = [&](const RingEntry& entry) {
    if (entry.rack_index == rule_.only_rack_index.value_or(entry.rack_index)) {
      selector.offer_node(entry.node, entry.rack_index);
    }
  };
  bool is_insertion_reached = false;
  for (size_t step = 0; step < ring_.size() && !selector.is_complete(); ++step) {
    if (index == insertion_index) {
      is_insertion_reached = true;
      offer_entry(new_entry_);
      if (selector.is_complete()) break;
    }
    offer_entry(ring_[index]);
    if (++index == ring_.size()) index = 0;
  }
  return is_insertion_reached;
}

ReplicaSelector LoadModel::make_selector() const {
  return {rule_.replication_factor, rule_.node_count, rule_.rack_count};
}

}  // namespace widecore::cluster
