#include "storage/memory/cache_policy.h"

#include <algorithm>
#include <limits>

#include "base/bytes.h"

namespace widecore::storage {
namespace {

constexpr size_t kCapacityPerGhostSet = 8_KiB;
constexpr size_t kEvictionUnitBytes = 64;

// Fractions of the capacity.
constexpr size_t kMinWindowDivisor = 100;
constexpr double kMaxWindowFraction = 0.8;
// The window may exceed its target by this much, so that it shrinks by admissions where possible.
constexpr size_t kWindowSlackDivisor = 16;
// An eviction is recent until this much more was evicted from the same queue.
constexpr size_t kRecentEvictionDivisor = 16;
// An epoch ends when this much was written to the entries.
constexpr size_t kEpochWriteDivisor = 3;

// An epoch has this many hits for each node. Misses shorten it, since they indicate a change.
constexpr size_t kEpochHitsPerNode = 64;
constexpr size_t kEpochHitsPerMiss = 4;
constexpr size_t kMinEpochNodeCount = 256;

// A miss of this size costs twice as much as a miss of a tiny entry.
constexpr double kMissCostBytes = 32_KiB;
// A victim is the worst of at least this many nodes of the main queue.
constexpr size_t kMinSampleCount = 16;
constexpr double kVictimSampleWeight = 1.0 / 64;
constexpr size_t kMaxStepCount = 64;

void prefetch_node(const CachePolicy::Node& node) {
  __builtin_prefetch(&node);
  __builtin_prefetch(reinterpret_cast<const char*>(&node + 1) - 1);
}

}  // namespace

CachePolicy::CachePolicy(size_t max_capacity_bytes)
    : ghost_sets_(max_capacity_bytes / kCapacityPerGhostSet + 1),
      capacity_bytes_(max_capacity_bytes),
      window_target_bytes_(max_capacity_bytes / kMinWindowDivisor) {}

CachePolicy::GhostSet& CachePolicy::get_ghost_set(uint64_t hash) {
  return ghost_sets_[(static_cast<__uint128_t>(hash) * ghost_sets_.size()) >> 64];
}

uint8_t CachePolicy::consume_ghost(uint64_t hash, size_t size_bytes) {
  for (Ghost& ghost : get_ghost_set(hash).ghosts) {
    if (ghost.hash_suffix != static_cast<uint16_t>(hash) || ghost.read_count == 0) continue;
    const size_t later_units = evicted_units_[ghost.was_in_window] - ghost.evicted_units;
    if (later_units * kEvictionUnitBytes < capacity_bytes_ / kRecentEvictionDivisor) {
      const size_t step = std::min(size_bytes / 2, window_target_bytes_);
      window_target_bytes_ =
          std::clamp<size_t>(window_target_bytes_ + (ghost.was_in_window ? step : -step),
                             capacity_bytes_ / kMinWindowDivisor,
                             static_cast<size_t>(capacity_bytes_ * kMaxWindowFraction));
    }
    const uint8_t read_count = decay_count(ghost.read_count, ghost.epoch);
    ghost = {};
    return read_count;
  }
  return 0;
}

void CachePolicy::add_ghost(const Node& node) {
  const bool is_in_window = node.state_.is_in_window;
  evicted_units_[is_in_window] += node.state_.size_bytes / kEvictionUnitBytes;
  auto& ghosts = get_ghost_set(node.hash).ghosts;
  // The set is ordered from old to new, so the oldest of those with the least count is replaced.
  const auto replaced = std::ranges::min_element(ghosts, {}, [&](const Ghost& ghost) {
    if (ghost.hash_suffix == static_cast<uint16_t>(node.hash)) return -2;  // It was readmitted.
    return ghost.read_count == 0 ? -1 : decay_count(ghost.read_count, ghost.epoch);
  });
  *std::copy(replaced + 1, ghosts.end(), replaced) = {
      static_cast<uint16_t>(node.hash), std::max<uint8_t>(get_read_count(node), 1), is_in_window,
      epoch_, evicted_units_[is_in_window]};
}

double CachePolicy::compute_score(uint8_t read_count, float weight, size_t size_bytes) {
  return read_count * weight * (1.0 / size_bytes + 1 / kMissCostBytes);
}

double CachePolicy::compute_score(const Node& node) const {
  if (is_hot(node)) return std::numeric_limits<double>::infinity();
  return compute_score(get_read_count(node), node.weight,
                       node.state_.size_bytes + node.saved_bytes);
}

void CachePolicy::advance_epoch_if_due() {
  if (epoch_progress_ < kEpochHitsPerNode * std::max(node_count_, kMinEpochNodeCount) &&
      epoch_written_bytes_ < capacity_bytes_ / kEpochWriteDivisor) {
    return;
  }
  ++epoch_;
  epoch_progress_ = 0;
  epoch_written_bytes_ = 0;
}

void CachePolicy::insert_node(Node& node, size_t size_bytes, uint8_t min_read_count) {
  epoch_progress_ += kEpochHitsPerMiss;
  advance_epoch_if_due();
  const uint8_t read_count =
      std::max<uint8_t>(consume_ghost(node.hash, size_bytes) + 1, min_read_count);
  node.state_ = {.size_bytes = size_bytes,
                 .read_count = std::min(read_count, kMaxReadCount),
                 .epoch = epoch_,
                 .trim_epoch = epoch_};
  window_.push_back(node);
  window_bytes_ += size_bytes;
  ++node_count_;
  const size_t max_window_bytes = window_target_bytes_ + capacity_bytes_ / kWindowSlackDivisor;
  for (size_t step = 0; step < kMaxStepCount && window_bytes_ > max_window_bytes; ++step) {
    move_to_main_queue(window_.front());
  }
}

void CachePolicy::readmit_node(const Node& evicted, Node& node, size_t size_bytes) {
  node.hash = evicted.hash;
  node.state_ = evicted.state_;
  node.state_.size_bytes = size_bytes;
  node.state_.is_in_window = false;
  main_.push_back(node);
  main_bytes_ += size_bytes;
  ++node_count_;
}

void CachePolicy::resize_node(Node& node, size_t size_bytes) {
  get_queue_bytes(node) += size_bytes - static_cast<size_t>(node.state_.size_bytes);
  node.state_.size_bytes = size_bytes;
}

void CachePolicy::replace_node(Node& node, Node& replacement) {
  replacement.hash = node.hash;
  replacement.weight = node.weight;
  replacement.state_ = node.state_;
  replacement.link_before(node);
  node.unlink();
}

void CachePolicy::remove_node(Node& node) {
  get_queue_bytes(node) -= node.state_.size_bytes;
  --node_count_;
  node.unlink();
}

void CachePolicy::move_to_main_queue(Node& node) {
  window_bytes_ -= node.state_.size_bytes;
  main_bytes_ += node.state_.size_bytes;
  node.state_.is_in_window = false;
  node.unlink();
  main_.push_back(node);
}

// Each step needs the node that the previous one prefetched.
void CachePolicy::advance_sweep(TrimFunction trim_entry) {
  if (main_.empty()) return;
  Node& node = main_.pop_front();
  if (node.state_.trim_epoch != epoch_) {
    node.state_.trim_epoch = epoch_;
    resize_node(node, trim_entry(node));
  }
  sample_count_ = main_victim_.empty() ? 1 : sample_count_ + 1;
  if (main_victim_.empty() || compute_score(node) < compute_score(main_victim_.front())) {
    main_.splice_back(main_victim_);
    main_victim_.push_back(node);
  } else {
    main_.push_back(node);
  }
  if (!main_.empty()) prefetch_node(main_.front());
}

CachePolicy::Node& CachePolicy::select_victim(TrimFunction trim_entry) {
  advance_epoch_if_due();
  for (size_t step = 0;; ++step) {
    advance_sweep(trim_entry);
    if (main_victim_.empty()) return window_.front();
    Node& victim = main_victim_.front();
    const bool needs_more_samples = sample_count_ < kMinSampleCount || is_hot(victim);
    if (needs_more_samples && sample_count_ < kMaxStepCount && step < kMaxStepCount) continue;
    if (window_bytes_ <= window_target_bytes_) return victim;
    Node& candidate = window_.front();
    if (step == kMaxStepCount) return candidate;
    if (is_hot(candidate) || compute_score(candidate) > compute_score(victim)) {
      move_to_main_queue(candidate);
    } else if (candidate.state_.was_read) {
      candidate.state_.was_read = false;
      window_.push_back(window_.pop_front());
    } else {
      return candidate;
    }
  }
}

CachePolicy::Node& CachePolicy::evict_node(TrimFunction trim_entry) {
  Node& victim = select_victim(trim_entry);
  if (!victim.state_.is_in_window && !is_hot(victim)) {
    victim_score_ += (compute_score(victim) - victim_score_) * kVictimSampleWeight;
  }
  add_ghost(victim);
  remove_node(victim);
  if (!window_.empty()) prefetch_node(window_.front());
  return victim;
}

const CachePolicy::Node* CachePolicy::prepare_insertion(uint64_t hash, TrimFunction trim_entry) {
  __builtin_prefetch(&get_ghost_set(hash));
  // A cache with free capacity evicts nothing, and its entries need no trimming.
  if (window_.empty() || get_memory_bytes() + window_target_bytes_ < capacity_bytes_)
    return nullptr;
  __builtin_prefetch(&get_ghost_set(window_.front().hash));
  advance_sweep(trim_entry);
  return &window_.front();
}

}  // namespace widecore::storage
