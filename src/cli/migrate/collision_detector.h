#pragma once

#include <map>
#include <optional>
#include <utility>

#include "base/checksum.h"

namespace widecore::migrate {

// Finds two different keys with one normalized form, in repeated scans of the same keys. One scan
// collects the hashes of the keys that are not normalized, and the next looks up the others. If
// there are more than `max_key_count`, each pair of scans covers an interval of the hashes.
class CollisionDetector {
 public:
  explicit CollisionDetector(size_t max_key_count) : max_key_count_(max_key_count) {}

  // Returns true if the key collides with another. A scan may repeat a key.
  bool add_key(Bytes normalized_key, Bytes original_key, bool is_normalized) {
    const Hash hash(compute_hash(normalized_key, 0), compute_hash(normalized_key, 1));
    if (is_normalized) return original_hashes_.contains(hash);
    if (hash < start_hash_ || (end_hash_ && hash >= *end_hash_)) return false;
    const uint64_t original_hash = compute_hash(original_key);
    if (original_hashes_.try_emplace(hash, original_hash).first->second != original_hash)
      return true;
    if (original_hashes_.size() > max_key_count_) {
      end_hash_ = original_hashes_.extract(std::prev(original_hashes_.end())).key();
    }
    return false;
  }

  // Returns whether another scan is needed.
  bool finish_scan() {
    if (original_hashes_.empty()) return false;
    is_lookup_scan_ = !is_lookup_scan_;
    if (is_lookup_scan_) return true;
    if (!end_hash_) return false;
    start_hash_ = *end_hash_;
    end_hash_.reset();
    original_hashes_.clear();
    return true;
  }

 private:
  using Hash = std::pair<uint64_t, uint64_t>;

  const size_t max_key_count_;
  // Has the keys that are not normalized, by the hash in [start_hash_, end_hash_) of that form.
  std::map<Hash, uint64_t> original_hashes_;
  Hash start_hash_;
  std::optional<Hash> end_hash_;
  bool is_lookup_scan_ = false;
};

}  // namespace widecore::migrate
