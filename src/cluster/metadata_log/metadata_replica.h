#pragma once

#include <deque>
#include <functional>
#include <set>
#include <span>

#include "cluster/core_publisher.h"
#include "cluster/membership/address_claims.h"
#include "cluster/messages.h"
#include "cluster/metadata_log/node_storage.h"
#include "cluster/transport.h"

namespace widecore::cluster {

// The local copy of the metadata, on core 0. Committed entries reach it from the local Raft server
// or from any peer, in any interleaving. It saves each state before it publishes it, unless the
// save fails or is slow. A restart may revert what is published but not saved.
class MetadataReplica {
 public:
  // `state` must be durable and published. `pending_changes` are those that were saved with it, if
  // any.
  MetadataReplica(MetadataState state, std::optional<PendingSchemaChanges> pending_changes,
                  Transport& transport, NodeStorage& storage, CorePublisher& publisher);

  // `listener` is called whenever all cores have received a new state, or it has been saved since.
  // It gets the published schema, and the change count of the newest that is also saved.
  using Listener = std::function<void(const Schema& schema, uint64_t saved_change_count)>;
  void start(Listener listener);

  // The newest committed state known here. It may not be published yet.
  const MetadataState& get_state() const { return state_; }
  const Topology& get_topology() const { return *state_.topology; }
  MetadataEpoch get_epoch() const { return state_.epoch; }
  MetadataEpoch get_saved_epoch() const { return saved_epoch_; }
  const PendingSchemaChanges& get_pending_changes() const { return pending_changes_; }
  // The result of `update` is saved and published in the background.
  void update_pending_changes(const std::function<void(PendingSchemaChanges&)>& update);

  // These ignore whatever is not newer than the current state.
  void install_state(MetadataState state);
  void apply_entries(std::span<const raft::LogEntry> entries);
  void apply_update(LogUpdate update);

  const AddressClaims& get_address_claims() const { return address_claims_; }
  bool has_saved_address_claims() const { return saved_address_revision_ == address_revision_; }
  // Applies the claims that are greater than the known ones. Completes when all cores have them.
  Task<> merge_address_claims(std::vector<AddressClaim> claims);

  LogUpdate make_update(MetadataEpoch known_epoch) const;
  // Fetches from `source`, which has `epoch`, unless the local state has it too.
  Task<Result<>> fetch_epoch(rpc::Endpoint source, MetadataEpoch epoch);
  // Completes when all cores have `epoch`. Concurrent calls with one `source` share their fetches.
  // Errors: timeout.
  Task<Result<>> fetch_and_publish(rpc::Endpoint source, MetadataEpoch epoch,
                                   MonotonicTime deadline);
  // Like fetch_epoch(), in the background. Of the requests made during such a fetch, the newest
  // follows it.
  void request_epoch(const rpc::Endpoint& source, MetadataEpoch epoch);
  // Waits, for a bounded time, until the result of a running request_epoch() is published.
  Task<> wait_for_requested_epoch();

  // Errors: timeout.
  Task<Result<>> wait_until_applied(MetadataEpoch epoch, MonotonicTime deadline);
  Task<Result<>> wait_until_published(MetadataEpoch epoch, MonotonicTime deadline);

 private:
  static constexpr size_t kMaxRecentEntryCount = 64;

  struct Fetch {
    rpc::Endpoint source;
    MetadataEpoch epoch;
  };

  Task<> run_requested_fetches(Semaphore::Permit permit);
  Task<> run_shared_fetch(rpc::Endpoint source, MetadataEpoch epoch);
  void apply_address_claims();
  Task<> run_save_loop();
  Task<Result<>> save_newest_state();
  Task<> run_publication_loop();
  Task<std::shared_ptr<const Publication>> prepare_publication();
  // Runs `publication`. While that waits for a frozen core, the others get the later changes.
  Task<> await_all_cores(Task<> publication);
  void notify_listener();
  bool is_state_saved() const;
  Task<Result<>> wait_for_epoch(const MetadataEpoch& current_epoch, MetadataEpoch epoch,
                                MonotonicTime deadline);

  MetadataState state_;
  PendingSchemaChanges pending_changes_;
  std::optional<PendingSchemaChanges> saved_pending_changes_;
  Transport& transport_;
  NodeStorage& storage_;
  CorePublisher& publisher_;
  Listener listener_;
  MetadataEpoch published_epoch_ = state_.epoch;
  std::shared_ptr<const Schema> published_schema_ = state_.schema;
  MetadataEpoch saved_epoch_ = state_.epoch;
  uint64_t saved_change_count_ = state_.schema->change_count;
  std::deque<raft::LogEntry> recent_entries_;  // They end at state_.epoch.
  ConditionVariable epoch_changed_;
  Semaphore background_fetch_mutex_{1};
  std::optional<Fetch> next_fetch_;
  std::set<rpc::Endpoint> shared_fetch_sources_;
  AddressClaims address_claims_;
  // These count the changes of the topology that address claims have caused within an epoch.
  uint64_t address_revision_ = 0;
  uint64_t saved_address_revision_ = 0;
  uint64_t published_address_revision_ = 0;
};

// Repeats `save` until it succeeds.
Task<> save_with_retries(std::function<Task<Result<>>()> save);

}  // namespace widecore::cluster
