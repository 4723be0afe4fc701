#pragma once

#include <set>

#include "backup/backup_context.h"
#include "model/backup_holds.h"
#include "model/cell.h"
#include "model/schema.h"
#include "model/token.h"

// The BackupHold of a backup or a snapshot, which lets it save each logged batch whole.
namespace widecore::backup {

// Ownership: core 0.
class BackupHoldKeeper {
 public:
  // The hold expires at most `lifetime`, and at least half of it, after its last user has ended.
  BackupHoldKeeper(BackupContext& context, uint64_t hold_id, Duration lifetime,
                   std::set<std::string> keyspaces)
      : context_(context),
        hold_id_(hold_id),
        lifetime_(lifetime),
        keyspaces_(std::move(keyspaces)) {}

  // Each succeeds once every batch of the keyspaces either has ended, or will be retained.
  // Errors: those of the clock gate and the metadata log. conflict: renew_hold() has found no hold.
  Task<Result<>> acquire_hold() { return commit_hold(BackupHoldChange::Kind::acquire); }
  Task<Result<>> renew_hold() { return commit_hold(BackupHoldChange::Kind::renew); }
  // After a success of one of those.
  uint64_t get_change_count() const { return change_count_.value(); }

  // Returns the result of `work`, and renews the hold meanwhile.
  Task<Result<>> run_with_renewals(Task<Result<>> work);
  // Succeeds if the hold has been in force ever since. The node then has the committed metadata.
  // Errors: conflict, and those of the metadata log.
  Task<Result<>> confirm_hold();
  // A failure leaves the hold to expire.
  Task<> release_hold();

 private:
  Task<Result<>> commit_hold(BackupHoldChange::Kind kind);
  Task<Result<>> propose_change(BackupHoldChange::Kind kind, std::set<std::string> keyspaces);

  BackupContext& context_;
  cluster::ClusterService& cluster_ = context_.get_services().cluster;
  const uint64_t hold_id_;
  const Duration lifetime_;
  const std::set<std::string> keyspaces_;
  std::optional<uint64_t> change_count_;
};

// Call once, on core 0. The metadata leader then releases the holds that have expired.
void start_hold_expiry(BackupContext& context);

// Describes each hold that delays purging and erasure, and how it ends.
std::vector<std::string> describe_backup_holds(const Schema& schema, WallSeconds now);

CoreId find_owning_core(const BackupServices& services, Token token);

// Calls `function` on the core that owns `token`. A read on another core would be relayed, and take
// a share of the limit for the relayed reads of clients.
template <typename Function>
auto run_on_owning_core(const BackupServices& services, Token token, Function function) {
  return run_on_core(find_owning_core(services, token), std::move(function));
}

// Returns the keyspaces that have a table.
std::set<std::string> list_keyspaces_with_tables(const Schema& schema);

}  // namespace widecore::backup
