#pragma once

#include <map>

#include "base/serialization.h"
#include "model/cell.h"
#include "model/token.h"

// What a node has durably promised in purge rounds; docs/purging.md describes the protocol. Every
// field only grows, so states merge in any order and rounds may overlap.
namespace widecore::replication {

// A time that applies to the tables that existed when a round began.
struct TableHorizon {
  WallSeconds time = 0;
  TableId table_id_limit = 0;
  WIDECORE_FIELDS(time, table_id_limit)

  WallSeconds get_time(TableId table_id) const { return table_id < table_id_limit ? time : 0; }
  auto operator<=>(const TableHorizon&) const = default;
};

struct RangePurgeState {
  // Every replica has the effect of each client write made before this time that any of them had.
  TableHorizon repaired_before;
  // Copies from before this metadata epoch are refused.
  uint64_t min_copy_epoch = 0;
  // Every replica has stored the two fields above, so older tombstones may be purged.
  TableHorizon purge_before;
  WIDECORE_FIELDS(repaired_before, min_copy_epoch, purge_before)

  bool operator==(const RangePurgeState&) const = default;
};

class PurgeState {
 public:
  // Client writes made before this time are refused, for all tokens.
  WallSeconds get_min_write_time() const { return min_write_time_; }
  const RangePurgeState& get_range_state(Token token) const;
  // Whether any token from `first` through `last` has completed the repair of a round.
  bool has_fenced_range(Token first, Token last) const;

  void raise_min_write_time(WallSeconds time);
  // Raises the state of the tokens from `first` through `last`.
  void raise_range_state(Token first, Token last, const RangePurgeState& state);
  void merge_from(const PurgeState& other);

  bool operator==(const PurgeState&) const = default;

 private:
  WallSeconds min_write_time_ = 0;
  // Keyed by the first token of a range, which extends to the next key. Ranges are independent of
  // the ring, so they stay valid when it changes.
  std::map<Token, RangePurgeState> ranges_;

 public:
  WIDECORE_FIELDS(min_write_time_, ranges_)
};

}  // namespace widecore::replication
