#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <vector>

#include "model/placement.h"

namespace widecore::cluster {

struct RingEntry {
  uint64_t position;  // The token as an unsigned number, so that differences wrap.
  NodeId node;
  uint32_t rack_index;
};
using Ring = std::vector<RingEntry>;  // Sorted by position.

// The size of the range that ends at ring[index], as a fraction of the ring.
double get_range_size(const Ring& ring, size_t index);

// The counts include the new node.
struct PlacementRule {
  uint32_t replication_factor;
  uint32_t node_count;
  uint32_t rack_count;
  std::optional<uint32_t> only_rack_index;  // The nodes of other racks are skipped.
};

// The change of a node's load when a token splits a range: constant + slope * split_fraction.
struct LoadChange {
  NodeId node;
  double constant = 0;
  double slope = 0;
};
using LoadChanges = absl::InlinedVector<LoadChange, 12>;

// The fraction of a ring that each node replicates under one rule, while a new node gets its
// tokens.
class LoadModel {
 public:
  // `ring` must outlive the model, and each change of it must be reported with apply_split().
  LoadModel(const Ring& ring, const PlacementRule& rule, const RingEntry& new_entry);

  double get_load(NodeId node) const { return loads_[node]; }
  // Excludes the new node.
  std::vector<NodeId> list_most_loaded_nodes(size_t count) const;

  // The effect of a token of the new node in the range that ends at ring[split_index].
  LoadChanges compute_changes(size_t split_index) const;
  // Adds that effect, times `sign`. The token must not be in the ring during the call.
  void apply_split(size_t split_index, double split_fraction, double sign);

 private:
  // Walks the ring from `index`, with the new node inserted before ring[insertion_index]. Returns
  // whether the walk reached that position.
  bool select_replicas(size_t index, std::optional<size_t> insertion_index,
                       ReplicaSelector& selector) const;
  ReplicaSelector make_selector() const;

  const Ring& ring_;
  PlacementRule rule_;
  RingEntry new_entry_;
  std::vector<double> loads_;  // By NodeId.
};

}  // namespace widecore::cluster
