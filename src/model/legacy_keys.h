#pragma once

#include <optional>
#include <string>
#include <vector>

#include "model/schema.h"

// Releases before 0.3.0 stored a partition key as it was bound. The Node.js driver binds an omitted
// field with the size -2, where a null has -1, so its rows may be under a *legacy key*. After an
// upgrade, server/legacy_key_mover.h moves them to the normalized key.
namespace widecore {

// A table only advances, from one stage to the next, or from `copying` to `absent`.
enum class LegacyKeyStage : uint8_t {
  stored,   // A request that binds a legacy key reads both keys, and writes those that have rows.
  copying,  // It also writes the normalized key if that has no rows.
  copied,   // The normalized keys have all data. Requests ignore the legacy partitions.
  deleted,  // Tombstones cover those partitions.
  absent,   // The table had no legacy partition to move.
};

LegacyKeyStage get_legacy_key_stage(const TableSchema& table);

inline bool are_legacy_keys_read(LegacyKeyStage stage) { return stage < LegacyKeyStage::copied; }
inline bool have_legacy_keys_moved(LegacyKeyStage stage) {
  return stage == LegacyKeyStage::copied || stage == LegacyKeyStage::deleted;
}

// Returns nothing unless `key` is a legacy partition key of `table`.
std::optional<std::string> normalize_legacy_key(const TableSchema& table, Bytes key);

// Returns the partition keys of `table` that must receive a mutation which a snapshot or a logged
// batch has stored with `key`.
std::vector<std::string> list_current_keys(const TableSchema& table, Bytes key);

}  // namespace widecore
