#include "cluster/raft_driver.h"

#include "base/assert.h"
#include "runtime/metrics.h"

namespace widecore::cluster {

RaftDriver::RaftDriver(raft::ServerId id, raft::PersistentState state, Duration tick_period,
                       Transport& transport, NodeStorage& storage, MetadataReplica& replica)
    : server_(id, std::move(state), {}, get_random()()),
      tick_period_(tick_period),
      transport_(transport),
      storage_(storage),
      replica_(replica) {}

void RaftDriver::start() {
  register_metric_function("widecore_metadata_leader", "1 on the leader of the metadata log.",
                           [this] { return server_.is_leader() ? 1 : 0; });
  transport_.register_message_handler<RaftMessage>(
      [this](const SocketAddress& source, RaftMessage received) {
        if (is_disk_stalled()) return;
        source_addresses_[received.message.source] = source;
        server_.receive_message(std::move(received.message));
        signal_activity();
      });
  transport_.register_call_handler<BarrierRequest>(
      [this](SocketAddress, BarrierRequest request) -> Task<Result<LogUpdate>> {
        CO_RETURN_IF_ERROR(co_await confirm_read());
        co_return replica_.make_update(request.known_epoch);
      });
  transport_.register_call_handler<ProposalRequest>(
      [this](SocketAddress, ProposalRequest request) -> Task<Result<LogUpdate>> {
        // An entry that this version cannot decode would stop the log on every node.
        CO_RETURN_IF_ERROR(deserialize<Command>(request.command));
        CO_RETURN_IF_ERROR(co_await commit_command(std::move(request.command)));
        co_return replica_.make_update(request.known_epoch);
      });
  spawn(SchedulingClass::system, run_tick_loop());
  spawn(SchedulingClass::system, run_output_loop());
}

Task<Result<>> RaftDriver::commit_command(std::string command) {
  CO_ASSIGN_OR_RETURN(const raft::LogIndex index, server_.propose_command(std::move(command)));
  signal_activity();
  co_return co_await replica_.wait_until_applied(index, get_monotonic_time() + kRequestTimeout);
}

// The confirmation of a later read, even in a later term, also covers this one.
Task<Result<>> RaftDriver::confirm_read() {
  const MonotonicTime deadline = get_monotonic_time() + kRequestTimeout;
  CO_ASSIGN_OR_RETURN(const uint64_t read_id, server_.request_read());
  signal_activity();
  while (last_confirmed_read_.read_id < read_id) {
    if (!co_await read_confirmed_.wait_until(deadline)) {
      co_return make_error(ErrorCode::timeout, "the metadata leader did not reach a quorum");
    }
  }
  co_return co_await replica_.wait_until_applied(last_confirmed_read_.index, deadline);
}

Result<> RaftDriver::propose_configuration(raft::Configuration configuration) {
  RETURN_IF_ERROR(server_.propose_configuration(std::move(configuration)));
  signal_activity();
  return {};
}

Task<> RaftDriver::run_tick_loop() {
  while (true) {
    signal_activity();
    co_await sleep_for(tick_period_);
    if (server_.is_leader() || !is_disk_stalled()) server_.advance_tick();
  }
}

Task<> RaftDriver::run_output_loop() {
  while (true) {
    co_await has_output_.wait();
    has_output_.reset();
    raft::Output output = server_.take_output();
    if (output.state) {
      save_start_time_ = get_monotonic_time();
      co_await save_with_retries([&] { return storage_.save_raft_state(*output.state); });
      save_start_time_.reset();
    }
    apply_output(std::move(output));
  }
}

// Nothing can be sent during a save, so a long one must not let responses accumulate.
bool RaftDriver::is_disk_stalled() const {
  return save_start_time_ && get_monotonic_time() - *save_start_time_ > kRequestTimeout;
}

void RaftDriver::signal_activity() {
  has_output_.set();
  activity_.notify_all();
}

void RaftDriver::apply_output(raft::Output output) {
  if (output.snapshot && output.snapshot->index > replica_.get_epoch()) {
    Result<MetadataState> state = deserialize<MetadataState>(output.snapshot->data);
    WIDECORE_ASSERT(state.has_value(), "snapshot index={}", output.snapshot->index);
    replica_.install_state(std::move(*state));
  }
  replica_.apply_entries(output.committed_entries);
  for (raft::Message& message : output.messages) send_message(std::move(message));
  if (!output.confirmed_reads.empty()) {
    last_confirmed_read_ = output.confirmed_reads.back();
    read_confirmed_.notify_all();
  }
  if (!output.committed_entries.empty()) compact_log_if_long(output.committed_entries.back().index);
  activity_.notify_all();
}

void RaftDriver::send_message(raft::Message message) {
  if (const NodeInfo* node =
          replica_.get_topology().find_node_by_incarnation(message.destination)) {
    transport_.send_message(node->address, RaftMessage{std::move(message)});
  } else if (const auto source = source_addresses_.find(message.destination);
             source != source_addresses_.end()) {
    transport_.send_message(source->second, RaftMessage{std::move(message)});
  }
}

// The replica is a snapshot only while a peer has not brought it ahead of the Raft server.
void RaftDriver::compact_log_if_long(raft::LogIndex committed_index) {
  if (replica_.get_epoch() != committed_index ||
      committed_index < server_.get_log().get_snapshot().index + kMaxLogEntryCount) {
    return;
  }
  server_.compact_log(committed_index, std::string(serialize(replica_.get_state()).view()));
  signal_activity();
}

}  // namespace widecore::cluster
