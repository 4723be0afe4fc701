#pragma once

#include <deque>
#include <functional>
#include <span>

#include "cluster/core_publisher.h"
#include "cluster/messages.h"
#include "cluster/node_storage.h"
#include "cluster/transport.h"

namespace widecore::cluster {

// The local copy of the metadata, on core 0. Committed entries reach it from the local Raft server
// or from any peer, in any interleaving. It persists each state before it publishes it, so a
// restart never reverts what a core has seen.
class MetadataReplica {
 public:
  // `state` must be durable and published.
  MetadataReplica(MetadataState state, Transport& transport, NodeStorage& storage,
                  CorePublisher& publisher);

  // `on_published` is called whenever all cores have received a new state.
  void start(std::function<void(const MetadataState&)> on_published);

  // The newest committed state known here. It may not be published yet.
  const MetadataState& get_state() const { return state_; }
  const Topology& get_topology() const { return *state_.topology; }
  Epoch get_epoch() const { return state_.epoch; }

  // These ignore whatever is not newer than the current state.
  void install_state(MetadataState state);
  void apply_entries(std::span<const raft::LogEntry> entries);
  void apply_update(LogUpdate update);

  LogUpdate make_update(Epoch known_epoch) const;
  // Fetches from `source`, which has `epoch`, unless the local state has it too.
  Task<Result<>> fetch_epoch(SocketAddress source, Epoch epoch);
  // Like fetch_epoch(), in the background. Of the requests made during such a fetch, the newest
  // follows it.
  void request_epoch(const SocketAddress& source, Epoch epoch);
  // Waits, for a bounded time, until the result of a running request_epoch() is published.
  Task<> wait_for_requested_epoch();

  // Errors: timeout.
  Task<Result<>> wait_until_applied(Epoch epoch, MonotonicTime deadline);
  Task<Result<>> wait_until_published(Epoch epoch, MonotonicTime deadline);

 private:
  static constexpr size_t kMaxRecentEntryCount = 64;

  struct Fetch {
    SocketAddress source;
    Epoch epoch = 0;
  };

  Task<> run_requested_fetches(Semaphore::Permit permit);
  Task<> run_publication_loop(std::function<void(const MetadataState&)> on_published);
  Task<Result<>> wait_for_epoch(const Epoch& current_epoch, Epoch epoch, MonotonicTime deadline);

  MetadataState state_;
  Transport& transport_;
  NodeStorage& storage_;
  CorePublisher& publisher_;
  Epoch published_epoch_;
  std::deque<raft::LogEntry> recent_entries_;  // They end at state_.epoch.
  ConditionVariable epoch_changed_;
  Semaphore background_fetch_mutex_{1};
  std::optional<Fetch> next_fetch_;
};

// Repeats `save` until it succeeds. The node keeps serving from its current metadata meanwhile.
Task<> save_with_retries(std::function<Task<Result<>>()> save);

}  // namespace widecore::cluster
