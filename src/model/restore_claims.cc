#include "model/restore_claims.h"

#include <utility>

#include "model/schema.h"

namespace widecore {

Result<RestoreClaims> apply_claim_change(const Schema& schema, const RestoreClaimChange& change) {
  std::map<TableId, const TableSchema*> tables;
  for (const auto& [keyspace_name, keyspace] : schema.keyspaces) {
    for (const auto& [name, table] : keyspace->tables) tables[table->table_id] = table.get();
  }
  RestoreClaims claims = *schema.restore_claims;
  std::erase_if(claims, [&](const auto& entry) { return !tables.contains(entry.first); });
  for (const auto& [table_id, claim] : change.claims) {
    const auto table = tables.find(table_id);
    if (table == tables.end()) {
      return make_error(ErrorCode::conflict, "a table was dropped or truncated during the restore");
    }
    RestoreClaim& stored = claims[table_id];
    if (stored.change_count > change.examined_change_count) {
      if (!stored.has_same_source(claim)) {
        return make_error(ErrorCode::conflict,
                          "another command has begun to restore backup {} into table {}.{}",
                          stored.backup_name, table->second->keyspace, table->second->name);
      }
      if (stored.is_finished) continue;
    }
    const std::string earlier_alias = std::exchange(stored, claim).writing_alias;
    if (claim.writing_alias.empty()) stored.writing_alias = earlier_alias;
    stored.change_count = schema.change_count;
  }
  return claims;
}

}  // namespace widecore
