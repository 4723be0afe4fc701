#pragma once

#include <cstdint>
#include <vector>

#include "base/serialization.h"
#include "model/ids.h"

namespace widecore::rpc {

// Identifies the entries of the metadata log that a node has applied. Epochs and table ids mean the
// same on two nodes only if their histories agree, so a node serves no request of a peer otherwise.
struct LogHistory {
  static constexpr size_t kMaxSegmentCount = 128;

  // Consecutive empty entries, or others of one leader, which never writes two with one index.
  struct Segment {
    MetadataEpoch first_epoch;
    uint64_t hash = 0;  // Of `first_epoch`, the leader and all earlier segments.
    WIDECORE_FIELDS(first_epoch, hash)
  };

  // A replacement of the Raft group, which adopts entries that the old one may have overwritten.
  struct Recovery {
    MetadataEpoch epoch;  // Of its last entry. A node that is behind it fetches the whole state.
    // The last hashes of the logs that have only empty entries after a prefix of the adopted ones.
    std::vector<uint64_t> prefix_hashes;
    WIDECORE_FIELDS(epoch, prefix_hashes)
  };

  MetadataEpoch epoch;               // Of the last entry, or 0 without segments.
  std::vector<Segment> segments;     // The newest ones, in ascending order.
  std::vector<Recovery> recoveries;  // All since feature level 3.
  WIDECORE_FIELDS(epoch, segments, recoveries)

  void start_segment(MetadataEpoch first_epoch, uint64_t leader_nonce);
  // Compares the newest epoch that both have. A missing segment is no difference, nor are empty
  // entries at the end of one log where a recovery has adopted others.
  bool conflicts_with(const LogHistory& other) const;
};

}  // namespace widecore::rpc
