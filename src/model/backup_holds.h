#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/serialization.h"

// While a backup hold exists, the record of each completed logged batch is retained, so that a
// backup or a snapshot can save the batches of which it may have read a part. See
// docs/internals/cluster-backup.md.
namespace widecore {

struct Schema;
struct TableSchema;

struct BackupHold {
  uint64_t change_count = 0;  // Of the schema that added the hold.
  // The metadata leader releases the hold after this Unix time. It is in force until then.
  uint32_t expiry_time = 0;
  WIDECORE_FIELDS(change_count, expiry_time)
};

using BackupHolds = std::map<uint64_t, BackupHold>;  // By id.

// Only nodes propose it.
struct BackupHoldChange {
  enum class Kind : uint8_t {
    acquire,  // Adds the hold, or renews it.
    renew,    // Raises its expiry time. Fails with `conflict` if it does not exist.
    release,
    expire,  // Releases it if it has exactly this expiry time.
  };

  Kind kind = Kind::acquire;
  uint64_t hold_id = 0;
  uint32_t expiry_time = 0;
  // The proposal succeeds only once no batch of these keyspaces can end without the hold.
  std::set<std::string> keyspaces{};
  WIDECORE_FIELDS(kind, hold_id, expiry_time, keyspaces)
};

// `change_count` is that of the resulting schema. Returns whether the change has added a hold.
// Errors: conflict.
Result<bool> apply_backup_hold_change(BackupHolds& holds, const BackupHoldChange& change,
                                      uint64_t change_count);

// Returns the BackupHold::change_count of the oldest hold, if there is one.
std::optional<uint64_t> find_oldest_hold_change_count(const BackupHolds& holds);

// Returns the batch logs that have the record of every batch which has begun to write a table of
// `keyspaces`.
std::vector<std::shared_ptr<const TableSchema>> list_batch_logs_of_keyspaces(
    const Schema& schema, const std::set<std::string>& keyspaces);

}  // namespace widecore
