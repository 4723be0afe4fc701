#include "model/backup_holds.h"

#include <algorithm>

#include "model/schema.h"

namespace widecore {

Result<bool> apply_backup_hold_change(BackupHolds& holds, const BackupHoldChange& change,
                                      uint64_t change_count) {
  using enum BackupHoldChange::Kind;
  const auto hold = holds.find(change.hold_id);
  if (hold == holds.end()) {
    if (change.kind == renew) {
      return make_error(ErrorCode::conflict, "hold {:016x} has expired or was released",
                        change.hold_id);
    }
    if (change.kind == acquire) holds[change.hold_id] = {change_count, change.expiry_time};
    return change.kind == acquire;
  }
  if (change.kind == acquire || change.kind == renew) {
    hold->second.expiry_time = std::max(hold->second.expiry_time, change.expiry_time);
  } else if (change.kind == release || hold->second.expiry_time == change.expiry_time) {
    holds.erase(hold);
  }
  return false;
}

std::optional<uint64_t> find_oldest_hold_change_count(const BackupHolds& holds) {
  std::optional<uint64_t> change_count;
  for (const auto& [id, hold] : holds) {
    change_count = std::min(hold.change_count, change_count.value_or(hold.change_count));
  }
  return change_count;
}

// The coordinator of a batch, and its replay, write a keyspace only once its log has the record.
std::vector<std::shared_ptr<const TableSchema>> list_batch_logs_of_keyspaces(
    const Schema& schema, const std::set<std::string>& keyspaces) {
  std::vector<std::shared_ptr<const TableSchema>> logs;
  for (const std::string& name : keyspaces) {
    if (auto log = schema.find_table(name, kBatchLogTableName)) logs.push_back(std::move(log));
  }
  return logs;
}

}  // namespace widecore
