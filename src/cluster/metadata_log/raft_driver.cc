#include "cluster/metadata_log/raft_driver.h"

#include "base/assert.h"
#include "base/logging.h"
#include "runtime/metrics.h"
#include "runtime/position_file.h"
#include "runtime/preemptible_serialization.h"

namespace widecore::cluster {
namespace {

// A node that no leader has contacted needs ticks only to retry its registration.
constexpr int kNonMemberTickFactor = 5;
constexpr Duration kRegistrationTimeout = 15s;

std::unique_ptr<raft::RaftServer> make_server(const RaftRecord& record) {
  return std::make_unique<raft::RaftServer>(record.incarnation, record.state, raft::RaftOptions(),
                                            get_random()());
}

DiskEvidence get_disk_evidence() {
  const PositionEvidence evidence = get_position_evidence();
  if (evidence.verdict == PositionVerdict::rolled_back) return DiskEvidence::rolled_back;
  return evidence.is_raft_state_verified ? DiskEvidence::current : DiskEvidence::unknown;
}

}  // namespace

RaftDriver::RaftDriver(RaftRecord record, NodeId local_node_id, Duration tick_period,
                       Transport& transport, NodeStorage& storage, MetadataReplica& replica,
                       FailureDetector& failure_detector, const AddressTracker& address_tracker)
    : record_(std::move(record)),
      local_node_id_(local_node_id),
      server_(make_server(record_)),
      tick_period_(tick_period),
      transport_(transport),
      storage_(storage),
      replica_(replica),
      failure_detector_(failure_detector),
      address_tracker_(address_tracker),
      recovery_(local_node_id, record_, replica.get_topology().nodes[local_node_id].address_version,
                get_disk_evidence()) {}

Result<MetadataState> RaftDriver::compute_log_end_state() const {
  MetadataState state = replica_.get_state();
  if (MetadataEpoch(record_.state.snapshot.index) > state.epoch) {
    ASSIGN_OR_RETURN(state, deserialize<MetadataState>(record_.state.snapshot.data));
  }
  for (const raft::LogEntry& entry : record_.state.entries) {
    if (entry.index == state.get_next_index()) RETURN_IF_ERROR(state.apply_entry(entry));
  }
  return state;
}

WitnessResponse RaftDriver::answer_witness_request(const WitnessRequest& request) {
  if (request.min_term > min_term_) {
    min_term_ = request.min_term;
    signal_activity();
  }
  const auto version = record_.witnessed_versions.find(request.server);
  const NodeInfo* requester = replica_.get_topology().find_node_by_incarnation(request.server);
  return {.state_version = version == record_.witnessed_versions.end() ? 0 : version->second,
          .epoch = replica_.get_epoch(),
          .is_verified = is_verified() && address_tracker_.is_predecessor_vote_fenced() &&
                         !failure_tracker_.may_have_missed_commits(),
          .log_end = record_.state.get_log_end(),
          .has_lost_state = !is_registered(),
          .servers = {record_.incarnation, record_.predecessor},
          .term = saved_term_,
          .log_voters = list_log_voters(record_.state),
          .requester_claim_version = requester == nullptr ? 0 : requester->address_version};
}

bool RaftDriver::may_exchange_message(const raft::Message& message) const {
  return address_tracker_.is_predecessor_vote_fenced() &&
         (is_incarnation_new_ || !recovery_.is_message_blocked(message));
}

void RaftDriver::start(bool is_incarnation_new) {
  is_incarnation_new_ = is_incarnation_new;
  was_registered_ = !is_incarnation_new;
  register_metric_function("widecore_metadata_leader", "1 on the leader of the metadata log.",
                           [this] { return server_->is_leader() ? 1 : 0; });
  transport_.register_message_handler<RaftMessage>(
      std::bind_front(&RaftDriver::receive_message, this));
  transport_.register_call_handler<WitnessRequest>(
      [this](rpc::Endpoint, WitnessRequest request) -> Task<Result<WitnessResponse>> {
        if (request.relay_target) co_return co_await witnesses_.relay_request(request);
        co_return answer_witness_request(request);
      });
  transport_.register_call_handler<RaftPauseRequest>(
      [this](rpc::Endpoint, RaftPauseRequest request) -> Task<Result<RaftPauseResponse>> {
        co_return pause_server(request.requester);
      });
  transport_.register_call_handler<BarrierRequest>(
      [this](rpc::Endpoint, BarrierRequest request) -> Task<Result<LogUpdate>> {
        CO_RETURN_IF_ERROR(co_await confirm_read());
        co_return replica_.make_update(request.known_epoch);
      });
  transport_.register_call_handler<ProposalRequest>(
      [this](rpc::Endpoint, ProposalRequest request) -> Task<Result<LogUpdate>> {
        // An entry that this version cannot decode would stop the log on every node.
        CO_RETURN_IF_ERROR(deserialize<Command>(request.command));
        CO_RETURN_IF_ERROR(co_await commit_command(std::move(request.command)));
        co_return replica_.make_update(request.known_epoch);
      });
  spawn(SchedulingClass::system, run_output_loop());
}

std::optional<raft::ServerId> RaftDriver::find_unregistered_incarnation() const {
  if (!is_active_ || was_registered_ || is_registered()) return std::nullopt;
  return record_.incarnation;
}

std::set<NodeId> RaftDriver::list_awaited_voters() const {
  if (is_incarnation_new_ || (is_active_ && server_->get_leader() != raft::kNoServer)) return {};
  return recovery_.list_awaited_nodes(replica_.get_state());
}

bool RaftDriver::is_registration_overdue() const {
  return find_unregistered_incarnation() &&
         get_monotonic_time() > server_start_time_ + kRegistrationTimeout;
}

Task<Result<>> RaftDriver::commit_command(std::string command) {
  CO_RETURN_IF_ERROR(check_active());
  CO_ASSIGN_OR_RETURN(const raft::LogIndex index, server_->propose_command(std::move(command)));
  signal_activity();
  co_return co_await replica_.wait_until_applied(MetadataEpoch(index),
                                                 get_monotonic_time() + kRequestTimeout);
}

// The confirmation of a later read, even in a later term, also covers this one.
Task<Result<>> RaftDriver::confirm_read() {
  const MonotonicTime deadline = get_monotonic_time() + kRequestTimeout;
  CO_RETURN_IF_ERROR(check_active());
  CO_ASSIGN_OR_RETURN(const uint64_t read_id, server_->request_read());
  signal_activity();
  while (last_confirmed_read_.read_id < read_id) {
    if (!co_await read_confirmed_.wait_until(deadline)) {
      co_return make_error(ErrorCode::timeout, "the metadata leader did not reach a quorum");
    }
  }
  co_return co_await replica_.wait_until_applied(MetadataEpoch(last_confirmed_read_.index),
                                                 deadline);
}

Result<> RaftDriver::propose_configuration(raft::Configuration configuration) {
  RETURN_IF_ERROR(server_->propose_configuration(std::move(configuration)));
  signal_activity();
  return {};
}

Task<> RaftDriver::run_tick_loop() {
  while (true) {
    signal_activity();
    const bool has_joined_group = !server_->get_log().get_configuration().voters.empty();
    co_await sleep_for(has_joined_group ? tick_period_ : kNonMemberTickFactor * tick_period_);
    failure_tracker_.track_voter_failures(server_->get_leader() != raft::kNoServer);
    if (is_paused()) continue;
    if (server_->is_leader() || !is_disk_stalled()) server_->advance_tick();
  }
}

// A waiting server is a witness too. It saves a term without raising RaftRecord::version, which
// would hide its own rollback.
Task<> RaftDriver::wait_for_witnesses() {
  spawn(witnesses_.run_recovery([this] { signal_activity(); }));
  while (recovery_.is_waiting() && !adopted_record_) {
    if (min_term_ > record_.state.term) {
      record_.state.term = min_term_;
      record_.state.voted_for = raft::kNoServer;
      co_await save_record();
    } else {
      co_await activity_.wait();
    }
  }
  min_term_ = std::max(min_term_, recovery_.get_vote_fence_term());
}

Task<> RaftDriver::run_output_loop() {
  if (!is_incarnation_new_) co_await wait_for_witnesses();
  is_active_ = true;
  spawn(run_tick_loop());
  while (true) {
    if (is_in_phase(VoterRecovery::Phase::rolled_back)) {
      co_await replace_incarnation("its Raft state is older than what it has sent");
    }
    if (was_registered_ && !is_registered()) {
      co_await replace_incarnation("the cluster knows it by another id");
    }
    if (adopted_record_) co_await install_record(*std::exchange(adopted_record_, {}));
    was_registered_ |= is_registered();
    server_->advance_term(min_term_);
    raft::Output output = server_->take_output();
    if (output.state) {
      record_.state = std::move(*output.state);
      ++record_.version;
    }
    // A message has no effect here until its sender's version is durable.
    if (std::exchange(has_unsaved_witness_, false) || output.state) co_await save_record();
    if (address_tracker_.is_predecessor_vote_fenced() &&
        (is_incarnation_new_ || is_in_phase(VoterRecovery::Phase::verified))) {
      record_raft_state_verified();
    }
    const raft::LogIndex committed_index =
        output.committed_entries.empty() ? 0 : output.committed_entries.back().index;
    apply_output(std::move(output));
    co_await compact_log_if_long(committed_index);
    co_await has_output_.wait();
    has_output_.reset();
  }
}

Task<> RaftDriver::replace_incarnation(std::string_view reason) {
  log_warning("this node rejoins the metadata group under a new id, because {}", reason);
  RaftRecord record = generate_raft_record();
  // Other restarted voters need an answer for the registered id until they can replace it.
  const raft::ServerId registered_id = replica_.get_topology().nodes[local_node_id_].incarnation;
  if (registered_id == record_.incarnation || registered_id == record_.predecessor) {
    record.predecessor = registered_id;
    record.witnessed_versions = record_.witnessed_versions;
  }
  return install_record(std::move(record));
}

Task<> RaftDriver::install_record(RaftRecord record) {
  is_active_ = false;
  record_ = std::move(record);
  server_ = make_server(record_);
  last_confirmed_read_ = {};
  co_await save_record();
  is_incarnation_new_ = true;
  was_registered_ = false;
  server_start_time_ = get_monotonic_time();
  pause_end_time_ = {};
  is_active_ = true;
}

void RaftDriver::adopt_record(RaftRecord record) {
  adopted_record_ = std::move(record);
  signal_activity();
}

Result<RaftPauseResponse> RaftDriver::pause_server(NodeId requester) {
  if (is_paused() && requester != pause_requester_) {
    return make_error(ErrorCode::conflict,
                      "another node has tried to recover the metadata quorum in the last {} s",
                      to_seconds(kPauseDuration));
  }
  pause_requester_ = requester;
  pause_end_time_ = get_monotonic_time() + kPauseDuration;
  return RaftPauseResponse{replica_.get_epoch(), record_.state};
}

Task<> RaftDriver::save_record() {
  std::erase_if(record_.witnessed_versions, [&](const auto& entry) {
    const raft::Configuration& configuration = server_->get_log().get_configuration();
    return !configuration.has_voter(entry.first) && !source_endpoints_.contains(entry.first) &&
           !replica_.get_topology().find_node_by_incarnation(entry.first);
  });
  save_start_time_ = get_monotonic_time();
  co_await save_with_retries([&] { return storage_.save_raft_record(record_); });
  save_start_time_.reset();
  saved_term_ = record_.state.term;
}

void RaftDriver::receive_message(const rpc::Endpoint& source, RaftMessage received) {
  if (!is_active_ || is_paused() || is_disk_stalled() || !may_exchange_message(received.message)) {
    return;
  }
  source_endpoints_[received.message.source] = source;
  uint64_t& witnessed_version = record_.witnessed_versions[received.message.source];
  if (received.state_version > witnessed_version) {
    witnessed_version = received.state_version;
    has_unsaved_witness_ = true;
  }
  server_->receive_message(std::move(received.message));
  signal_activity();
}

Result<> RaftDriver::check_active() const {
  if (is_active_) return {};
  return make_error(ErrorCode::not_ready, "the Raft state is not verified yet");
}

bool RaftDriver::is_registered() const {
  const NodeInfo& node = replica_.get_topology().nodes[local_node_id_];
  return node.incarnation == record_.incarnation || node.state == MemberState::removed;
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
  if (output.snapshot && MetadataEpoch(output.snapshot->index) > replica_.get_epoch()) {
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
  activity_.notify_all();
}

void RaftDriver::send_message(raft::Message message) {
  const raft::ServerId destination = message.destination;
  if (!may_exchange_message(message)) return;
  const RaftMessage sent{std::move(message), record_.version};
  if (const NodeInfo* node = replica_.get_topology().find_node_by_incarnation(destination)) {
    transport_.send_message(node->get_endpoint(), sent);
  } else if (const auto source = source_endpoints_.find(destination);
             source != source_endpoints_.end()) {
    transport_.send_message(source->second, sent);
  }
}

// The replica is a snapshot only while a peer has not brought it ahead of the Raft server.
Task<> RaftDriver::compact_log_if_long(raft::LogIndex committed_index) {
  if (replica_.get_epoch() != MetadataEpoch(committed_index) ||
      committed_index < server_->get_log().get_snapshot().index + kMaxLogEntryCount) {
    co_return;
  }
  const ByteBuffer snapshot = co_await serialize_preemptibly<TableSchema>(replica_.get_state());
  server_->compact_log(committed_index, std::string(snapshot.view()));
  co_await yield_if_needed();
  signal_activity();
}

}  // namespace widecore::cluster
