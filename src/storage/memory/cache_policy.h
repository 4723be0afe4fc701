#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <vector>

#include "runtime/intrusive_list.h"

namespace widecore::storage {

// Decides which entries a cache keeps: W-TinyLFU with a size-aware score and an adaptive window.
// journal/design/cache-policy.md compares it with the alternatives.
//
// A new entry joins the *window*, which keeps recent entries. It leaves the window for the *main
// queue* if its reads per byte exceed those of the worst entry that a sweep of that queue has
// found. A *ghost* remembers the read count of an evicted entry. All counts are halved at the end
// of each *epoch*. A miss of a recently evicted key enlarges the queue from which it was evicted.
// Ownership: one core. The policy links nodes, but does not own them.
class CachePolicy {
 public:
  static constexpr uint8_t kMaxReadCount = 127;

  class Node : public ListNode {
   public:
    uint64_t hash = 0;
    // By compression. Scores ignore the saving, because new entries do not have it yet.
    uint32_t saved_bytes = 0;
    // Scales the score, if an eviction loses only some of the reads or frees only some of the
    // bytes.
    float weight = 1;

   private:
    friend class CachePolicy;
    struct State {
      uint64_t size_bytes : 39 = 0;
      uint64_t read_count : 7 = 0;  // As of `epoch`.
      uint64_t is_in_window : 1 = true;
      uint64_t was_read : 1 = false;  // Since it last reached the end of the window.
      uint64_t epoch : 8 = 0;
      uint64_t trim_epoch : 8 = 0;
    } state_;
  };
  // Frees the parts of an entry that were not used since the previous call, and returns its size.
  using TrimFunction = absl::FunctionRef<size_t(Node&)>;

  // The ghost table is sized once, for `max_capacity_bytes`, which is also the first capacity.
  explicit CachePolicy(size_t max_capacity_bytes);

  void set_capacity(size_t capacity_bytes) { capacity_bytes_ = capacity_bytes; }
  size_t get_capacity_bytes() const { return capacity_bytes_; }
  // Of the nodes and the ghost table.
  size_t get_memory_bytes() const {
    return window_bytes_ + main_bytes_ + ghost_sets_.size() * sizeof(GhostSet);
  }
  size_t get_node_count() const { return node_count_; }
  uint8_t get_read_count(const Node& node) const {
    return decay_count(node.state_.read_count, node.state_.epoch);
  }

  bool is_hot(const Node& node) const { return get_read_count(node) >= kHotReadCount; }
  // The gap to is_hot() keeps most nodes from alternating as their counts are halved.
  bool is_cold(const Node& node) const { return get_read_count(node) < kHotReadCount * 2 / 3; }

  static bool is_in_window(const Node& node) { return node.state_.is_in_window; }

  void record_read(Node& node) {
    node.state_.read_count = std::min<uint8_t>(get_read_count(node) + 1, kMaxReadCount);
    node.state_.epoch = epoch_;
    node.state_.was_read = true;
    ++epoch_progress_;
  }
  void set_read_count(Node& node, uint8_t read_count) const {
    node.state_.read_count = read_count;
    node.state_.epoch = epoch_;
  }
  // Writes end an epoch too, so that growing entries are trimmed.
  void record_write(size_t size_bytes) { epoch_written_bytes_ += size_bytes; }
  // Adds the node of a key that was just missed. `node.hash` must be set.
  void insert_node(Node& node, size_t size_bytes, uint8_t min_read_count = 0);
  // Tells whether an evicted node would be worth keeping with another weight and size.
  bool should_readmit(const Node& node, float weight, size_t size_bytes) const {
    return compute_score(get_read_count(node), weight, size_bytes) > victim_score_;
  }
  // Adds `node` to the main queue, with the hash and the read count of `evicted`.
  void readmit_node(const Node& evicted, Node& node, size_t size_bytes);
  void resize_node(Node& node, size_t size_bytes);
  // `replacement` takes the position, hash and size of `node`, which is then unlinked.
  static void replace_node(Node& node, Node& replacement);
  void remove_node(Node& node);
  // Removes and returns the least useful node, with a bounded amount of work. There must be one.
  Node& evict_node(TrimFunction trim_entry);

  // Starts loading what the insertion of `hash` and the next eviction touch. Returns the node that
  // is most likely to be evicted next, or null.
  const Node* prepare_insertion(uint64_t hash, TrimFunction trim_entry);

 private:
  // A saturated count may stand for any number of reads, so it outweighs any size, even when
  // halved.
  static constexpr uint8_t kHotReadCount = kMaxReadCount / 2;

  struct Ghost {
    uint16_t hash_suffix = 0;
    uint8_t read_count : 7 = 0;  // As of `epoch`.
    uint8_t was_in_window : 1 = false;
    uint8_t epoch = 0;
    uint32_t evicted_units = 0;  // The value of evicted_units_ at its eviction.
  };
  struct alignas(64) GhostSet {
    std::array<Ghost, 8> ghosts;
  };

  uint8_t decay_count(uint8_t count, uint8_t count_epoch) const {
    return count >> std::min<uint8_t>(epoch_ - count_epoch, 7);
  }
  size_t& get_queue_bytes(const Node& node) {
    return node.state_.is_in_window ? window_bytes_ : main_bytes_;
  }
  GhostSet& get_ghost_set(uint64_t hash);
  // Returns the read count of the key's ghost, or 0, and removes the ghost.
  uint8_t consume_ghost(uint64_t hash, size_t size_bytes);
  void add_ghost(const Node& node);
  static double compute_score(uint8_t read_count, float weight, size_t size_bytes);
  double compute_score(const Node& node) const;
  void advance_epoch_if_due();
  void advance_sweep(TrimFunction trim_entry);
  void move_to_main_queue(Node& node);
  Node& select_victim(TrimFunction trim_entry);

  std::vector<GhostSet> ghost_sets_;
  size_t capacity_bytes_;
  size_t window_target_bytes_;
  IntrusiveList<Node> window_;
  IntrusiveList<Node> main_;
  // The node with the least score that the sweep has passed, if any. It counts as part of main_.
  IntrusiveList<Node> main_victim_;
  size_t sample_count_ = 0;  // The nodes from which main_victim_ was chosen.
  size_t window_bytes_ = 0;
  size_t main_bytes_ = 0;
  size_t node_count_ = 0;
  // The size of all that was evicted from the main queue and from the window. It wraps.
  std::array<uint32_t, 2> evicted_units_{};
  double victim_score_ = 0;  // The moving average of those that were evicted from the main queue.
  uint8_t epoch_ = 0;
  size_t epoch_progress_ = 0;
  size_t epoch_written_bytes_ = 0;
};

}  // namespace widecore::storage
