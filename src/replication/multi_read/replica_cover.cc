#include "replication/multi_read/replica_cover.h"

#include <algorithm>

namespace widecore::replication {
namespace {

// A node's score is the weight of its unassigned keys, plus up to this part of the initial weight.
// Without the random part, the replicas of the hottest keys would be chosen for every request.
constexpr uint32_t kNoiseDivisor = 4;

struct NodeScore {
  NodeId node = 0;
  uint32_t weight = 0;
  uint32_t noise = 0;

  uint32_t get_value() const { return weight == 0 ? 0 : weight + noise; }
};

// Two keys outweigh one preferred key, whatever the noise is.
uint32_t get_weight(const CoverKey& key, NodeId node) {
  return node == key.preferred_node ? 12 : 8;
}

}  // namespace

std::vector<CoverPart> compute_replica_cover(std::span<const CoverKey> keys, size_t node_count,
                                             Random& random) {
  constexpr uint32_t kNoScore = UINT32_MAX;
  std::vector<NodeScore> scores;
  std::vector<uint32_t> score_indexes(node_count, kNoScore);
  for (const CoverKey& key : keys) {
    for (const NodeId node : key.candidates) {
      if (score_indexes[node] == kNoScore) {
        score_indexes[node] = scores.size();
        scores.push_back({node});
      }
      scores[score_indexes[node]].weight += get_weight(key, node);
    }
  }
  for (NodeScore& score : scores) score.noise = random.draw_below(score.weight / kNoiseDivisor);

  std::vector<const CoverKey*> remaining_keys;
  remaining_keys.reserve(keys.size());
  for (const CoverKey& key : keys) remaining_keys.push_back(&key);
  std::vector<CoverPart> parts;
  while (!remaining_keys.empty()) {
    const NodeScore& best = *std::ranges::max_element(scores, {}, &NodeScore::get_value);
    CoverPart& part = parts.emplace_back(best.node);
    part.indexes.reserve(remaining_keys.size());
    std::erase_if(remaining_keys, [&](const CoverKey* key) {
      if (std::ranges::count(key->candidates, part.node) == 0) return false;
      part.indexes.push_back(key->index);
      for (const NodeId node : key->candidates) {
        scores[score_indexes[node]].weight -= get_weight(*key, node);
      }
      return true;
    });
  }
  return parts;
}

}  // namespace widecore::replication
