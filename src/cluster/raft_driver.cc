#include "cluster/raft_driver.h"

#include "base/assert.h"
#include "base/logging.h"
#include "runtime/metrics.h"
#include "runtime/preemptible_serialization.h"

namespace widecore::cluster {
namespace {

// A node that no leader has contacted needs ticks only to retry its registration.
constexpr int kNonMemberTickFactor = 5;
constexpr Duration kRegistrationTimeout = 15s;
constexpr std::string_view kRollbackReason = "its Raft state is older than what it has sent";

std::unique_ptr<raft::RaftServer> make_server(const RaftRecord& record) {
  return std::make_unique<raft::RaftServer>(record.incarnation, record.state, raft::RaftOptions(),
                                            get_random()());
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
      address_tracker_(address_tracker) {
  // A node that has moved needs this handler before start().
  transport_.register_call_handler<LostNodesRequest>(
      [this](rpc::Endpoint, LostNodesRequest request) -> Task<Result<std::monostate>> {
        if (request.checked_removal) CO_RETURN_IF_ERROR(check_removal(*request.checked_removal));
        for (const NodeId node : request.nodes) mark_node_dead(node);
        if (!request.command.empty()) {
          set_first_admission({});
          removal_deadline_ = get_monotonic_time() + kFirstCommandTimeout;
          propose_at_election(std::move(request.command));
        }
        co_return std::monostate();
      });
}

Result<MetadataState> RaftDriver::compute_log_end_state() const {
  MetadataState state = replica_.get_state();
  if (record_.state.snapshot.index > state.epoch) {
    ASSIGN_OR_RETURN(state, deserialize<MetadataState>(record_.state.snapshot.data));
  }
  for (const raft::LogEntry& entry : record_.state.entries) {
    if (entry.index == state.epoch + 1) RETURN_IF_ERROR(state.apply_entry(entry));
  }
  return state;
}

Result<> RaftDriver::check_removal(const RemoveNodes& removal) const {
  ASSIGN_OR_RETURN(const MetadataState state, compute_log_end_state());
  ASSIGN_OR_RETURN(const MetadataVersion version,
                   state.evaluate_change(TopologyChange(removal), state.epoch + 1));
  return check_proposal({state.schema, state.topology}, version);
}

std::vector<NodeId> RaftDriver::list_removed_nodes(const std::string& command) const {
  Result<MetadataState> state = compute_log_end_state();
  if (!state || !state->apply_entry({.index = state->epoch + 1, .command = command})) return {};
  const std::vector<NodeInfo>& members = replica_.get_topology().nodes;
  std::vector<NodeId> nodes;
  for (const NodeInfo& node : state->topology->nodes) {
    const bool is_succeeded = node.id < members.size() &&
                              node.incarnation != members[node.id].incarnation &&
                              std::ranges::count(state->voters, node.incarnation) == 0;
    if (!node.is_participant() || is_succeeded) nodes.push_back(node.id);
  }
  return nodes;
}

void RaftDriver::set_first_admission(std::string command) {
  if (get_monotonic_time() < removal_deadline_) return;
  server_->set_first_command({});
  if (!command.empty()) propose_at_election(std::move(command));
}

void RaftDriver::propose_at_election(std::string command) {
  // The caller has checked `command` against `record_`, which lacks entries received during a save.
  const raft::RaftLog& log = server_->get_log();
  if (record_.state.get_log_end() != std::pair(log.get_last_term(), log.get_last_index())) return;
  std::vector<NodeId> nodes = list_removed_nodes(command);
  for (const NodeId id : list_removed_nodes({})) std::erase(nodes, id);
  const std::set<NodeId> voters = replica_.get_state().list_voter_nodes();
  if (std::ranges::none_of(nodes, [&](NodeId id) { return voters.contains(id); })) return;
  first_command_nodes_ = std::move(nodes);
  first_command_deadline_ = get_monotonic_time() + kFirstCommandTimeout;
  server_->set_first_command(std::move(command));
}

void RaftDriver::discard_outdated_first_command() {
  const auto is_up = [this](NodeId id) { return failure_detector_.is_node_up(id); };
  if (get_monotonic_time() >= first_command_deadline_ ||
      std::ranges::any_of(first_command_nodes_, is_up)) {
    server_->set_first_command({});
  }
}

bool RaftDriver::can_vote_for_removal() const {
  const auto ends_wait = [this](std::span<const NodeId> removed_nodes) {
    return witnesses_.has_enough_answers_without(record_.incarnation, removed_nodes);
  };
  return !witnesses_.get_awaited_nodes().empty() &&
         (ends_wait(candidate_removed_nodes_) ||
          ends_wait(list_removed_nodes(server_->get_first_command())));
}

// An awaited voter may have a committed entry that a new leader overwrites. That leader must not be
// able to commit anything while that voter stays a member.
bool RaftDriver::may_exchange_message(raft::ServerId peer, const RaftMessage& message) const {
  if (witnesses_.is_outdated_candidacy(message.message)) return false;
  if (!is_awaiting_witnesses()) return true;
  const NodeInfo* node = replica_.get_topology().find_node_by_incarnation(peer);
  if (node == nullptr || !witnesses_.has_answered(node->id) ||
      witnesses_.get_witnessed_version() > initial_version_) {
    return false;
  }
  return !std::holds_alternative<raft::VoteRequest>(message.message.body) ||
         witnesses_.has_enough_answers_without(record_.incarnation, message.removed_nodes);
}

bool RaftDriver::is_vote_fenced(std::span<const NodeId> removed_nodes) const {
  if (!address_tracker_.is_fence_provisional()) return true;
  std::set<NodeId> nodes = witnesses_.get_lost_nodes();
  nodes.insert(removed_nodes.begin(), removed_nodes.end());
  return address_tracker_.is_vote_fenced_without(std::move(nodes));
}

// A leader from before the wait could commit entries with this server, and another one with the
// earlier process. So only a leader whose candidacy has passed this check is followed.
bool RaftDriver::check_address_fence(const RaftMessage& message) {
  if (is_vote_fenced()) return true;
  const raft::MessageBody& body = message.message.body;
  const std::pair candidacy(message.message.source, message.message.term);
  if (const auto* request = std::get_if<raft::VoteRequest>(&body)) {
    if (!is_vote_fenced(message.removed_nodes)) return false;
    if (!request->is_pre_vote) fencing_candidacies_.insert(candidacy);
    return true;
  }
  return std::holds_alternative<raft::VoteResponse>(body) ||
         std::holds_alternative<raft::AppendResponse>(body) ||
         fencing_candidacies_.contains(candidacy);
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
        const auto known = record_.witnessed_versions.find(request.server);
        co_return WitnessResponse{
            known == record_.witnessed_versions.end() ? 0 : known->second, replica_.get_epoch(),
            is_verified() && is_vote_fenced() && !witnesses_.may_have_missed_commits(),
            record_.state.get_log_end(), has_lost_state()};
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

bool RaftDriver::has_lost_state() const {
  return !is_registered() ||
         (is_awaiting_witnesses() && witnesses_.get_witnessed_version() > initial_version_);
}

bool RaftDriver::is_registration_overdue() const {
  return find_unregistered_incarnation() &&
         get_monotonic_time() > server_start_time_ + kRegistrationTimeout;
}

Task<Result<>> RaftDriver::commit_command(std::string command) {
  CO_RETURN_IF_ERROR(check_active());
  CO_ASSIGN_OR_RETURN(const raft::LogIndex index, server_->propose_command(std::move(command)));
  signal_activity();
  co_return co_await replica_.wait_until_applied(index, get_monotonic_time() + kRequestTimeout);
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
  co_return co_await replica_.wait_until_applied(last_confirmed_read_.index, deadline);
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
    witnesses_.track_voter_failures(server_->get_leader() != raft::kNoServer);
    discard_outdated_first_command();
    if (is_paused()) continue;
    if (server_->is_leader() || !is_disk_stalled()) server_->advance_tick();
  }
}

Task<> RaftDriver::verify_record() {
  const uint64_t version = co_await witnesses_.fetch_witnessed_version(
      record_.incarnation, server_->get_log().get_configuration().voters);
  is_record_verified_ = version <= initial_version_;
  has_rollback_evidence_ = !is_record_verified_;
  signal_activity();
  if (is_record_verified_) co_await query_late_witnesses();
}

Task<bool> RaftDriver::is_record_outdated() {
  const uint64_t witnessed_version =
      co_await witnesses_.fetch_witnessed_version(record_.incarnation);
  co_return !is_incarnation_new_ && witnessed_version > record_.version;
}

// Otherwise only the next restart would expose a rollback, perhaps while another voter has lost its
// disk, and the group would then have no quorum.
Task<> RaftDriver::query_late_witnesses() {
  while (!is_incarnation_new_ && co_await witnesses_.wait_for_unheard_voter()) {
    if (co_await is_record_outdated()) {
      has_rollback_evidence_ = true;
      signal_activity();
      co_return;
    }
  }
}

Task<> RaftDriver::run_output_loop() {
  if (!is_incarnation_new_) spawn(verify_record());
  while (is_awaiting_witnesses() && !has_rollback_evidence_) {
    discard_outdated_first_command();
    if (can_vote_for_removal()) {
      witnesses_.ignore_repeated_versions();
      break;
    }
    static_cast<void>(co_await activity_.wait_for(tick_period_));
  }
  if (has_rollback_evidence_) co_await replace_incarnation(kRollbackReason);
  is_active_ = true;
  spawn(run_tick_loop());
  while (true) {
    if (!is_incarnation_new_ && has_rollback_evidence_) {
      co_await replace_incarnation(kRollbackReason);
    }
    if (was_registered_ && !is_registered()) {
      co_await replace_incarnation("the cluster knows it by another id");
    }
    if (adopted_record_) co_await install_record(*std::exchange(adopted_record_, {}));
    was_registered_ |= is_registered();
    raft::Output output = server_->take_output();
    if (output.state) {
      record_.state = std::move(*output.state);
      ++record_.version;
    }
    // A message has no effect here until its sender's version is durable.
    if (std::exchange(has_unsaved_witness_, false) || output.state) co_await save_record();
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
  return install_record(generate_raft_record());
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
  for (const NodeInfo& node : replica_.get_topology().nodes) witnesses_.mark_node_lost(node.id);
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
}

void RaftDriver::receive_message(const rpc::Endpoint& source, RaftMessage received) {
  if (!received.removed_nodes.empty()) candidate_removed_nodes_ = received.removed_nodes;
  if (!is_active_ || is_paused() || is_disk_stalled() ||
      !may_exchange_message(received.message.source, received) || !check_address_fence(received)) {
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
  activity_.notify_all();
}

void RaftDriver::send_message(raft::Message message) {
  const raft::ServerId destination = message.destination;
  RaftMessage sent{std::move(message), record_.version};
  // A replica that a peer has brought ahead of the log would skip the first entry.
  if (std::holds_alternative<raft::VoteRequest>(sent.message.body) &&
      replica_.get_epoch() <= record_.state.get_log_end().second) {
    sent.removed_nodes = list_removed_nodes(server_->get_first_command());
  }
  if (!may_exchange_message(destination, sent) || !check_address_fence(sent)) return;
  if (const NodeInfo* node = replica_.get_topology().find_node_by_incarnation(destination)) {
    transport_.send_message(node->get_endpoint(), sent);
  } else if (const auto source = source_endpoints_.find(destination);
             source != source_endpoints_.end()) {
    transport_.send_message(source->second, sent);
  }
}

// The replica is a snapshot only while a peer has not brought it ahead of the Raft server.
Task<> RaftDriver::compact_log_if_long(raft::LogIndex committed_index) {
  if (replica_.get_epoch() != committed_index ||
      committed_index < server_->get_log().get_snapshot().index + kMaxLogEntryCount) {
    co_return;
  }
  const ByteBuffer snapshot = co_await serialize_preemptibly<TableSchema>(replica_.get_state());
  server_->compact_log(committed_index, std::string(snapshot.view()));
  co_await yield_if_needed();
  signal_activity();
}

}  // namespace widecore::cluster
