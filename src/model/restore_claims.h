#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/result.h"
#include "base/serialization.h"
#include "model/ids.h"

// The restore of a cluster backup claims each table before it writes to it, so that a repetition
// can tell its own rows from other data. See docs/internals/cluster-backup.md.
namespace widecore {

struct Schema;

struct RestoreClaim {
  uint64_t backup_id = 0;
  std::string backup_name;
  TableId source_id;  // Of the backup's table.
  // The alias that the restore makes write the table, for its late writes. That alias must never
  // read the table, which the backup has saved at other moments than the read one.
  std::string writing_alias;
  bool is_finished = false;
  uint64_t change_count = 0;  // Schema::change_count when the claim was last stored.
  WIDECORE_FIELDS(backup_id, backup_name, source_id, writing_alias, is_finished, change_count)

  bool has_same_source(const RestoreClaim& other) const {
    return backup_id == other.backup_id && source_id == other.source_id;
  }
};

// By the id of the target, so a TRUNCATE or a DROP voids a claim.
using RestoreClaims = std::map<TableId, RestoreClaim>;

// A SchemaChange that only nodes propose.
struct RestoreClaimChange {
  RestoreClaims claims;  // An empty `writing_alias` keeps the stored one.
  // Schema::change_count when the restore examined the earlier claims of these tables.
  uint64_t examined_change_count = 0;
  WIDECORE_FIELDS(claims, examined_change_count)
};

// Returns the claims of `schema`, which already counts `change`, after that change.
// Errors: conflict: a table no longer exists, or another restore has claimed it meanwhile.
Result<RestoreClaims> apply_claim_change(const Schema& schema, const RestoreClaimChange& change);

}  // namespace widecore
