#include "cluster/metadata_log/metadata_replica.h"

#include "base/logging.h"
#include "runtime/metrics.h"
#include "runtime/position_file.h"
#include "runtime/unix_time.h"

namespace widecore::cluster {
namespace {

constexpr Duration kFetchTimeout = 2s;
constexpr Duration kSaveRetryDelay = 1s;
constexpr Duration kFetchRetryDelay = 50ms;
// Bounds the time for which a save that fails or is slow delays the publication.
constexpr Duration kMaxPublicationDelay = 100ms;
// If a core takes this long for a publication, the others get later ones without it.
constexpr Duration kPartialPublicationDelay = 500ms;
constexpr Duration kPartialPublicationPeriod = 20ms;

}  // namespace

Task<> save_with_retries(std::function<Task<Result<>>()> save) {
  while (true) {
    const Result<> result = co_await save();
    if (result) co_return;
    log_error("cannot save the cluster metadata, will retry: {}", result.error().message);
    co_await sleep_for(kSaveRetryDelay);
  }
}

MetadataReplica::MetadataReplica(MetadataState state,
                                 std::optional<PendingSchemaChanges> pending_changes,
                                 Transport& transport, NodeStorage& storage,
                                 CorePublisher& publisher)
    : state_(std::move(state)),
      pending_changes_(pending_changes.value_or(
          PendingSchemaChanges::create_unexamined({state_.schema, state_.topology}))),
      saved_pending_changes_(std::move(pending_changes)),
      transport_(transport),
      storage_(storage),
      publisher_(publisher) {
  apply_address_claims();
}

void MetadataReplica::start(Listener listener) {
  listener_ = std::move(listener);
  register_metric_function("widecore_metadata_epoch", "The last applied index of the metadata log.",
                           [this] { return static_cast<double>(published_epoch_.get_value()); });
  transport_.register_call_handler<FetchRequest>(
      [this](rpc::Endpoint, FetchRequest request) -> Task<Result<LogUpdate>> {
        co_return make_update(request.known_epoch);
      });
  spawn(SchedulingClass::system, run_save_loop());
  spawn(SchedulingClass::system, run_publication_loop());
}

void MetadataReplica::install_state(MetadataState state) {
  if (state.epoch <= state_.epoch) return;
  pending_changes_.record_changes({state_.schema, state_.topology}, *state.schema);
  state_ = std::move(state);
  apply_address_claims();
  recent_entries_.clear();
  epoch_changed_.notify_all();
}

void MetadataReplica::apply_entries(std::span<const raft::LogEntry> entries) {
  for (const raft::LogEntry& entry : entries) {
    if (entry.index != state_.get_next_index()) continue;
    const MetadataVersion old_version{state_.schema, state_.topology};
    if (const Result<> result = state_.apply_entry(entry); !result) {
      log_error("cannot apply entry {} of the metadata log, which may need a newer version: {}",
                entry.index, result.error().message);
      return;
    }
    pending_changes_.record_changes(old_version, *state_.schema);
    if (state_.topology != old_version.topology) apply_address_claims();
    recent_entries_.push_back(entry);
    if (recent_entries_.size() > kMaxRecentEntryCount) recent_entries_.pop_front();
    epoch_changed_.notify_all();
  }
}

void MetadataReplica::apply_update(LogUpdate update) {
  if (update.state) install_state(std::move(*update.state));
  apply_entries(update.entries);
}

void MetadataReplica::update_pending_changes(
    const std::function<void(PendingSchemaChanges&)>& update) {
  update(pending_changes_);
  epoch_changed_.notify_all();
}

void MetadataReplica::apply_address_claims() {
  state_.topology = address_claims_.reconcile_topology(state_.topology);
}

Task<> MetadataReplica::merge_address_claims(std::vector<AddressClaim> claims) {
  const std::shared_ptr<const Topology> old_topology = state_.topology;
  for (const AddressClaim& claim : claims) address_claims_.merge_claim(claim);
  apply_address_claims();
  if (state_.topology != old_topology) {
    ++address_revision_;
    epoch_changed_.notify_all();
  }
  const uint64_t revision = address_revision_;
  while (published_address_revision_ < revision) co_await epoch_changed_.wait();
}

LogUpdate MetadataReplica::make_update(MetadataEpoch known_epoch) const {
  if (known_epoch >= state_.epoch) return {};
  const auto missing_count = static_cast<ptrdiff_t>(state_.epoch - known_epoch);
  if (missing_count > std::ssize(recent_entries_)) return {.state = state_};
  return {.entries = {recent_entries_.end() - missing_count, recent_entries_.end()}};
}

Task<Result<>> MetadataReplica::fetch_epoch(rpc::Endpoint source, MetadataEpoch epoch) {
  if (epoch <= state_.epoch) co_return Result<>();
  CO_ASSIGN_OR_RETURN(LogUpdate update,
                      co_await transport_.call(source, FetchRequest{state_.epoch}, kFetchTimeout));
  apply_update(std::move(update));
  co_return Result<>();
}

Task<Result<>> MetadataReplica::fetch_and_publish(rpc::Endpoint source, MetadataEpoch epoch,
                                                  MonotonicTime deadline) {
  while (state_.epoch < epoch && get_monotonic_time() < deadline) {
    if (shared_fetch_sources_.insert(source).second) spawn(run_shared_fetch(source, epoch));
    if (state_.epoch < epoch) co_await epoch_changed_.wait_until(deadline);
  }
  co_return co_await wait_until_published(epoch, deadline);
}

Task<> MetadataReplica::run_shared_fetch(rpc::Endpoint source, MetadataEpoch epoch) {
  static_cast<void>(co_await fetch_epoch(source, epoch));
  if (state_.epoch < epoch) co_await sleep_for(kFetchRetryDelay);
  shared_fetch_sources_.erase(source);
  epoch_changed_.notify_all();
}

void MetadataReplica::request_epoch(const rpc::Endpoint& source, MetadataEpoch epoch) {
  if (epoch <= state_.epoch || (next_fetch_ && epoch < next_fetch_->epoch)) return;
  next_fetch_ = {source, epoch};
  if (Semaphore::Permit permit = background_fetch_mutex_.try_acquire()) {
    spawn(run_requested_fetches(std::move(permit)));
  }
}

Task<> MetadataReplica::run_requested_fetches(Semaphore::Permit /*permit*/) {
  while (const std::optional<Fetch> fetch = std::exchange(next_fetch_, std::nullopt)) {
    static_cast<void>(co_await fetch_epoch(fetch->source, fetch->epoch));
  }
}

Task<> MetadataReplica::wait_for_requested_epoch() {
  (co_await background_fetch_mutex_.acquire()).release();
  static_cast<void>(
      co_await wait_until_published(state_.epoch, get_monotonic_time() + kFetchTimeout));
}

Task<Result<>> MetadataReplica::wait_until_applied(MetadataEpoch epoch, MonotonicTime deadline) {
  return wait_for_epoch(state_.epoch, epoch, deadline);
}

Task<Result<>> MetadataReplica::wait_until_published(MetadataEpoch epoch, MonotonicTime deadline) {
  return wait_for_epoch(published_epoch_, epoch, deadline);
}

Task<Result<>> MetadataReplica::wait_for_epoch(const MetadataEpoch& current_epoch,
                                               MetadataEpoch epoch, MonotonicTime deadline) {
  while (current_epoch < epoch) {
    if (!co_await epoch_changed_.wait_until(deadline)) {
      co_return make_error(ErrorCode::timeout, "timed out at metadata epoch {}, waiting for {}",
                           current_epoch, epoch);
    }
  }
  co_return Result<>();
}

bool MetadataReplica::is_state_saved() const {
  return saved_epoch_ == state_.epoch && saved_address_revision_ == address_revision_;
}

Task<> MetadataReplica::run_save_loop() {
  while (true) {
    while (is_state_saved() && saved_pending_changes_ == pending_changes_)
      co_await epoch_changed_.wait();
    co_await save_with_retries([this] { return save_newest_state(); });
    if (saved_epoch_ <= published_epoch_) notify_listener();
    epoch_changed_.notify_all();
  }
}

// The pending changes are saved first, so that they are never older than the saved state.
Task<Result<>> MetadataReplica::save_newest_state() {
  const MetadataState state = state_;
  const uint64_t address_revision = address_revision_;
  const bool has_only_new_changes = is_state_saved();
  if (saved_pending_changes_ != pending_changes_) {
    PendingSchemaChanges pending_changes = pending_changes_;
    saved_pending_changes_.reset();
    CO_RETURN_IF_ERROR(co_await storage_.save_pending_changes(pending_changes));
    saved_pending_changes_ = std::move(pending_changes);
  }
  if (has_only_new_changes) co_return Result<>();
  // A copy of the file must prove that this process exchanges no data with its suspended nodes.
  for (const auto& [id, suspension] : state.topology->suspensions) {
    while (published_epoch_ < suspension.epoch) co_await epoch_changed_.wait();
  }
  CO_RETURN_IF_ERROR(co_await storage_.save_metadata(state));
  saved_epoch_ = state.epoch;
  saved_address_revision_ = address_revision;
  saved_change_count_ = state.schema->change_count;
  record_saved_metadata_epoch(saved_epoch_.get_value());
  if (saved_address_revision_ == address_revision_) {
    record_unsaved_state(UnsavedState::address_claims, false);
  }
  co_return Result<>();
}

Task<> MetadataReplica::run_publication_loop() {
  while (true) {
    while (published_epoch_ == state_.epoch && published_address_revision_ == address_revision_ &&
           !publisher_.has_partial_publication()) {
      const std::set<TableId> blocked_tables = pending_changes_.list_blocked_tables(*state_.schema);
      if (blocked_tables == publisher_.get_blocked_tables()) {
        co_await epoch_changed_.wait();
      } else {
        co_await await_all_cores(publisher_.publish_blocked_tables(blocked_tables));
      }
    }
    const std::shared_ptr<const Publication> publication = co_await prepare_publication();
    const MetadataState& state = publication->state;
    co_await await_all_cores(publisher_.publish_metadata(state, publication->blocked_tables));
    published_epoch_ = state.epoch;
    published_address_revision_ = publication->address_revision;
    published_schema_ = state.schema;
    notify_listener();
    epoch_changed_.notify_all();
  }
}

Task<std::shared_ptr<const Publication>> MetadataReplica::prepare_publication() {
  const auto publication = std::make_shared<const Publication>(
      state_, pending_changes_.list_blocked_tables(*state_.schema), address_revision_);
  const auto is_saved = [&] {
    return saved_epoch_ >= publication->state.epoch &&
           saved_address_revision_ >= publication->address_revision;
  };
  const MonotonicTime deadline = get_monotonic_time() + kMaxPublicationDelay;
  while (!is_saved()) {
    if (!co_await epoch_changed_.wait_until(deadline)) break;
  }
  if (const MetadataEpoch epoch = publication->state.epoch; saved_epoch_ < epoch) {
    record_unsaved_metadata_epoch(epoch.get_value());
  }
  if (saved_address_revision_ < publication->address_revision) {
    record_unsaved_state(UnsavedState::address_claims, true);
  }
  co_return publication;
}

// `published_epoch_` is evidence about all cores, so it does not advance meanwhile.
Task<> MetadataReplica::await_all_cores(Task<> publication) {
  WaitGroup all_cores;
  all_cores.spawn(std::move(publication));
  std::shared_ptr<const Publication> newest;
  for (Duration delay = kPartialPublicationDelay;
       !co_await all_cores.wait_until(get_monotonic_time() + delay);
       delay = kPartialPublicationPeriod) {
    if (!newest || newest->state.epoch != state_.epoch ||
        newest->address_revision != address_revision_ ||
        newest->blocked_tables != pending_changes_.list_blocked_tables(*state_.schema)) {
      newest = co_await prepare_publication();
    }
    if (all_cores.get_pending_count() != 0) publisher_.publish_to_idle_cores(newest);
  }
}

void MetadataReplica::notify_listener() {
  listener_(*published_schema_, std::min(saved_change_count_, published_schema_->change_count));
}

}  // namespace widecore::cluster
