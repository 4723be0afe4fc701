#include "cluster/metadata_replica.h"

#include "base/logging.h"
#include "runtime/metrics.h"

namespace widecore::cluster {
namespace {

constexpr Duration kFetchTimeout = 2s;
constexpr Duration kSaveRetryDelay = 1s;

}  // namespace

Task<> save_with_retries(std::function<Task<Result<>>()> save) {
  while (true) {
    const Result<> result = co_await save();
    if (result) co_return;
    log_error("cannot save the cluster metadata, will retry: {}", result.error().message);
    co_await sleep_for(kSaveRetryDelay);
  }
}

MetadataReplica::MetadataReplica(MetadataState state, Transport& transport, NodeStorage& storage,
                                 CorePublisher& publisher)
    : state_(std::move(state)),
      transport_(transport),
      storage_(storage),
      publisher_(publisher),
      published_epoch_(state_.epoch) {}

void MetadataReplica::start(std::function<void(const MetadataState&)> on_published) {
  register_metric_function("widecore_metadata_epoch", "The last applied index of the metadata log.",
                           [this] { return static_cast<double>(published_epoch_); });
  transport_.register_call_handler<FetchRequest>(
      [this](SocketAddress, FetchRequest request) -> Task<Result<LogUpdate>> {
        co_return make_update(request.known_epoch);
      });
  spawn(SchedulingClass::system, run_publication_loop(std::move(on_published)));
}

void MetadataReplica::install_state(MetadataState state) {
  if (state.epoch <= state_.epoch) return;
  state_ = std::move(state);
  recent_entries_.clear();
  epoch_changed_.notify_all();
}

void MetadataReplica::apply_entries(std::span<const raft::LogEntry> entries) {
  for (const raft::LogEntry& entry : entries) {
    if (entry.index != state_.epoch + 1) continue;
    if (const Result<> result = state_.apply_entry(entry); !result) {
      log_error("cannot apply entry {} of the metadata log, which may need a newer version: {}",
                entry.index, result.error().message);
      return;
    }
    recent_entries_.push_back(entry);
    if (recent_entries_.size() > kMaxRecentEntryCount) recent_entries_.pop_front();
    epoch_changed_.notify_all();
  }
}

void MetadataReplica::apply_update(LogUpdate update) {
  if (update.state) install_state(std::move(*update.state));
  apply_entries(update.entries);
}

LogUpdate MetadataReplica::make_update(Epoch known_epoch) const {
  if (known_epoch >= state_.epoch) return {};
  const auto missing_count = static_cast<ptrdiff_t>(state_.epoch - known_epoch);
  if (missing_count > std::ssize(recent_entries_)) return {.state = state_};
  return {.entries = {recent_entries_.end() - missing_count, recent_entries_.end()}};
}

Task<Result<>> MetadataReplica::fetch_epoch(SocketAddress source, Epoch epoch) {
  if (epoch <= state_.epoch) co_return Result<>();
  CO_ASSIGN_OR_RETURN(LogUpdate update,
                      co_await transport_.call(source, FetchRequest{state_.epoch}, kFetchTimeout));
  apply_update(std::move(update));
  co_return Result<>();
}

void MetadataReplica::request_epoch(const SocketAddress& source, Epoch epoch) {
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

Task<Result<>> MetadataReplica::wait_until_applied(Epoch epoch, MonotonicTime deadline) {
  return wait_for_epoch(state_.epoch, epoch, deadline);
}

Task<Result<>> MetadataReplica::wait_until_published(Epoch epoch, MonotonicTime deadline) {
  return wait_for_epoch(published_epoch_, epoch, deadline);
}

Task<Result<>> MetadataReplica::wait_for_epoch(const Epoch& current_epoch, Epoch epoch,
                                               MonotonicTime deadline) {
  while (current_epoch < epoch) {
    if (!co_await epoch_changed_.wait_until(deadline)) {
      co_return make_error(ErrorCode::timeout, "timed out at metadata epoch {}, waiting for {}",
                           current_epoch, epoch);
    }
  }
  co_return Result<>();
}

Task<> MetadataReplica::run_publication_loop(
    std::function<void(const MetadataState&)> on_published) {
  while (true) {
    while (published_epoch_ == state_.epoch) co_await epoch_changed_.wait();
    const MetadataState state = state_;
    co_await save_with_retries([&] { return storage_.save_metadata(state); });
    co_await publisher_.publish_metadata(state);
    published_epoch_ = state.epoch;
    on_published(state);
    epoch_changed_.notify_all();
  }
}

}  // namespace widecore::cluster
