#include "replication/multi_read/multi_read_coordinator.h"

#include <list>

#include "base/assert.h"
#include "model/features.h"
#include "model/replica_order.h"
#include "replication/messages/multi_read_messages.h"
#include "replication/multi_read/replica_cover.h"
#include "runtime/cross_core.h"

namespace widecore::replication {
namespace {

constexpr Duration kAvoidanceDuration = 50ms;
// A wave with this many keys is a batch by itself, and ends only with the last of its parts.
constexpr size_t kMinExpeditedKeyCount = 16;

// The receiver of a part gives up first, so that its errors arrive in time. For partial results
// that must hold with a short timeout too, or one late key would lose all keys of the part.
Duration compute_part_timeout(const MultiRead& read, MonotonicTime now) {
  constexpr Duration kRoundTripAllowance = 500us;
  const Duration remaining = read.options.deadline - now;
  const Duration round_trip =
      read.allows_partial_results ? std::min(remaining / 4, kRoundTripAllowance) : Duration();
  return remaining - std::max(remaining / 16, round_trip);
}

// Whether another replica would probably report the same. Any other error is left to a single read,
// which knows when to try another replica or to fetch metadata.
bool is_final_error(const Error& error) {
  return error.retry_action != RetryAction::resend &&
         (error.code == ErrorCode::timeout || error.code == ErrorCode::overloaded ||
          error.code == ErrorCode::rate_limited || error.code == ErrorCode::replica_failure);
}

}  // namespace

// The routing of the keys of one MultiRead of which this node is no replica.
class MultiReadCoordinator::Round {
 public:
  // `pending` counts the keys that await a part, and the tasks of those that are read singly.
  Round(MultiReadCoordinator& coordinator, MultiRead& read, WaitGroup& pending)
      : coordinator_(coordinator),
        read_(read),
        pending_(pending),
        deadline_timer_([this] { handle_deadline(); }) {}
  ~Round();

  void start_keys(KeyIndexes indexes);

 private:
  enum class KeyState : uint8_t {
    absent,  // The round does not route the key.
    awaiting_part,
    single,  // A single read ends it, unless a part has its result first.
    finished,
  };
  struct KeyRoute {
    KeyState state = KeyState::absent;
    NodeList asked_nodes;
  };

  struct Part final : rpc::Call {
    Part(Round& owner, NodeId destination_node, KeyIndexes key_indexes)
        : round(owner),
          node(destination_node),
          replica(owner.coordinator_.get_destination(destination_node)),
          indexes(std::move(key_indexes)),
          hedge_timer([this] { round.handle_late_part(*this); }) {}

    void handle_response(Bytes payload) override { round.handle_response(*this, payload); }
    void handle_failure(const Error& error) override { round.handle_failure(*this, error); }

    Round& round;
    const NodeId node;
    Replica& replica;
    const KeyIndexes indexes;
    const MonotonicTime start_time = get_monotonic_time();
    Timer hedge_timer;
  };

  // Sends each key to a replica that has not been asked for it, or else reads it singly.
  void route_keys(KeyIndexes indexes);
  // Returns the keys that have a candidate, and appends the others to `unroutable`.
  std::vector<CoverKey> list_candidates(const KeyIndexes& indexes, KeyIndexes& unroutable);
  // Returns false if nothing was sent.
  bool send_part(Part& part);
  void read_singly(KeyIndexes indexes);
  Task<> run_single_reads(KeyIndexes indexes) {
    co_await coordinator_.local_reader_.read_keys(read_, indexes);
    pending_.mark_done();
  }
  // Whether `part` is the latest attempt for key `index`. If it is late or fails, the key needs
  // another.
  bool depends_on_part(uint32_t index, const Part& part) const {
    return routes_[index].state == KeyState::awaiting_part &&
           routes_[index].asked_nodes.back() == part.node;
  }
  KeyIndexes list_dependent_keys(const Part& part) const;

  void handle_response(Part& part, Bytes payload);
  // Returns false if the key needs a single read.
  bool apply_outcome(const Part& part, uint32_t index, KeyOutcome outcome);
  void handle_failure(Part& part, const Error& error);
  void handle_late_part(Part& part);
  void arm_hedge_timer(Part& part, MonotonicTime now);
  void handle_deadline();

  MultiReadCoordinator& coordinator_;
  MultiRead& read_;
  WaitGroup& pending_;
  std::vector<KeyRoute> routes_;  // By index of the key.
  std::list<Part> parts_;
  Timer deadline_timer_;
};

MultiReadCoordinator::Round::~Round() {
  for (const Part& part : parts_) {
    // Unless a hedge is the loser, the node was slower than the other replicas of all its keys.
    const auto is_first_choice = [&](uint32_t index) {
      return routes_[index].asked_nodes[0] == part.node;
    };
    if (part.is_pending() && std::ranges::any_of(part.indexes, is_first_choice)) {
      coordinator_.avoid_node(part.node, get_cached_time());
    }
  }
}

void MultiReadCoordinator::Round::start_keys(KeyIndexes indexes) {
  routes_.resize(read_.keys.size());
  for (const uint32_t index : indexes) routes_[index].state = KeyState::awaiting_part;
  pending_.add_pending(indexes.size());
  const cluster::ClusterService& cluster = coordinator_.cluster_;
  if (get_min_protocol_version(cluster.get_metadata()->get_schema()) < kMultiReadProtocolVersion ||
      get_cached_time() >= read_.options.deadline) [[unlikely]] {
    return read_singly(std::move(indexes));
  }
  deadline_timer_.arm_at(read_.options.deadline);
  route_keys(std::move(indexes));
}

std::vector<CoverKey> MultiReadCoordinator::Round::list_candidates(const KeyIndexes& indexes,
                                                                   KeyIndexes& unroutable) {
  const MonotonicTime now = get_cached_time();
  std::vector<std::optional<NodeHealth>> health_by_node(
      coordinator_.cluster_.get_metadata()->get_nodes().size());
  std::vector<CoverKey> keys;
  keys.reserve(indexes.size());
  for (const uint32_t index : indexes) {
    const ReplicaOrder order = get_replica_order(*read_.replica_map, read_.keys[index].token);
    CoverKey key{index};
    NodeHealth best_health = NodeHealth::suspect;
    for (const NodeId node : order.replicas) {
      if (node >= health_by_node.size() ||
          std::ranges::count(routes_[index].asked_nodes, node) != 0)
        continue;
      std::optional<NodeHealth>& health = health_by_node[node];
      if (!health) health = coordinator_.get_node_health(node, now);
      if (*health > best_health) continue;
      if (*health < std::exchange(best_health, *health)) key.candidates.clear();
      key.candidates.push_back(node);
    }
    if (key.candidates.empty()) {
      unroutable.push_back(index);
      continue;
    }
    key.preferred_node = order.get_replica(0);
    keys.push_back(std::move(key));
  }
  return keys;
}

void MultiReadCoordinator::Round::route_keys(KeyIndexes indexes) {
  KeyIndexes unroutable;
  while (!indexes.empty()) {
    const std::vector<CoverKey> keys = list_candidates(std::exchange(indexes, {}), unroutable);
    const size_t node_count = coordinator_.cluster_.get_metadata()->get_nodes().size();
    for (CoverPart& assignment : compute_replica_cover(keys, node_count, get_random())) {
      Part& part = parts_.emplace_back(*this, assignment.node, std::move(assignment.indexes));
      if (!send_part(part)) indexes.insert(indexes.end(), part.indexes.begin(), part.indexes.end());
    }
    std::ranges::sort(indexes);
  }
  read_singly(std::move(unroutable));
}

bool MultiReadCoordinator::Round::send_part(Part& part) {
  for (const uint32_t index : part.indexes) routes_[index].asked_nodes.push_back(part.node);
  const Duration timeout = compute_part_timeout(read_, part.start_time);
  if (part.replica.peer->start_call(kMultiReadVerb, part, [&](ByteBuffer& output) {
        append_multi_read_request(output, read_, part.indexes, timeout);
      }) != rpc::SendStatus::queued) {
    return false;
  }
  if (read_.is_expedited) part.replica.peer->expedite_output();
  coordinator_.sent_parts_.increment();
  coordinator_.selector_.record_round(RequestKind::forwarded_read);
  arm_hedge_timer(part, part.start_time);
  return true;
}

void MultiReadCoordinator::Round::read_singly(KeyIndexes indexes) {
  if (indexes.empty()) [[likely]]
    return;
  const size_t key_count = indexes.size();
  coordinator_.single_keys_.increment(key_count);
  for (const uint32_t index : indexes) routes_[index].state = KeyState::single;
  pending_.add_pending();
  spawn(SchedulingClass::read, run_single_reads(std::move(indexes)));
  for (size_t count = 0; count < key_count; ++count) pending_.mark_done();
}

KeyIndexes MultiReadCoordinator::Round::list_dependent_keys(const Part& part) const {
  KeyIndexes indexes;
  std::ranges::copy_if(part.indexes, std::back_inserter(indexes),
                       [&](uint32_t index) { return depends_on_part(index, part); });
  return indexes;
}

void MultiReadCoordinator::Round::handle_response(Part& part, Bytes payload) {
  const MonotonicTime now = get_monotonic_time();
  const Duration latency = now - part.start_time;
  coordinator_.part_latencies_.record_sample(latency, now);
  part.hedge_timer.cancel();
  ByteReader reader(payload);
  if (reader.read_byte() != 0) coordinator_.avoid_node(part.node, now);
  KeyIndexes unanswered;
  for (const uint32_t index : part.indexes) {
    KeyOutcome outcome = read_key_outcome(reader);
    if (reader.has_failed()) [[unlikely]] {
      outcome = {make_error(ErrorCode::protocol_error, "malformed multi-partition response")};
    }
    if (latency >= RequestTrace::kMinWait && !read_.keys[index].result) {
      read_.keys[index].trace.record_wait(latency, part.replica.get_remote_endpoint());
    }
    if (!apply_outcome(part, index, std::move(outcome))) unanswered.push_back(index);
  }
  read_singly(std::move(unanswered));
}

bool MultiReadCoordinator::Round::apply_outcome(const Part& part, uint32_t index,
                                                KeyOutcome outcome) {
  KeyRoute& route = routes_[index];
  KeyRead& key_read = read_.keys[index];
  if (key_read.result) return true;
  if (!outcome.result) [[unlikely]] {
    if (!depends_on_part(index, part)) return true;
    // The refusal of a hedge must not fail a key whose earlier attempt may still succeed.
    const Error& error = outcome.result.error();
    if (!is_final_error(error) ||
        (route.asked_nodes.size() > 1 && error.code != ErrorCode::timeout))
      return false;
  }
  key_read.result = std::move(outcome.result);
  key_read.discarded_bytes = outcome.discarded_bytes;
  if (std::exchange(route.state, KeyState::finished) == KeyState::awaiting_part) {
    pending_.mark_done();
  }
  return true;
}

void MultiReadCoordinator::Round::handle_failure(Part& part, const Error& error) {
  part.hedge_timer.cancel();
  coordinator_.gate_.follow_refusal(part.replica, error);
  KeyIndexes indexes = list_dependent_keys(part);
  if (error.code == ErrorCode::stale_metadata) return read_singly(std::move(indexes));
  coordinator_.avoid_node(part.node, get_cached_time());
  route_keys(std::move(indexes));
}

void MultiReadCoordinator::Round::handle_late_part(Part& part) {
  const MonotonicTime now = get_monotonic_time();
  rpc::Peer& peer = *part.replica.peer;
  // A ping tells a frozen node from one that waits for its disk.
  if (!peer.is_silent_for(Duration::max())) peer.send_ping();
  KeyIndexes indexes = list_dependent_keys(part);
  if (indexes.empty()) return;
  ReplicaSelector& selector = coordinator_.selector_;
  const RoundProgress progress{RequestKind::forwarded_read, part.start_time, read_.options.deadline,
                               selector.is_silent(part.replica, now) ? &part.replica : nullptr};
  if (selector.should_hedge(progress, {.replica = &part.replica}, now)) {
    if (selector.try_spend_hedge(progress, now)) {
      coordinator_.metrics_.hedges.increment();
      return route_keys(std::move(indexes));
    }
    coordinator_.metrics_.deferred_hedges.increment();
  }
  arm_hedge_timer(part, now);
}

void MultiReadCoordinator::Round::arm_hedge_timer(Part& part, MonotonicTime now) {
  const MonotonicTime deadline = read_.options.deadline;
  if (now >= deadline) return;
  const Duration delay = coordinator_.get_hedge_delay(deadline - part.start_time, now);
  part.hedge_timer.arm_at(now + std::max(delay, (now - part.start_time) / 2));
}

// A single read that starts after its deadline sends nothing, and describes the timeout.
void MultiReadCoordinator::Round::handle_deadline() {
  KeyIndexes indexes;
  for (uint32_t index = 0; index < routes_.size(); ++index) {
    if (routes_[index].state == KeyState::awaiting_part) indexes.push_back(index);
  }
  read_singly(std::move(indexes));
}

Replica& MultiReadCoordinator::get_destination(NodeId node) {
  // With equal core counts, single reads and writes keep this connection open.
  const uint32_t core_count = cluster_.get_metadata()->get_node(node).core_count;
  return directory_.get_remote_replica(node, get_core_id() % core_count);
}

MultiReadCoordinator::NodeHealth MultiReadCoordinator::get_node_health(NodeId node,
                                                                       MonotonicTime now) {
  // A coordinator elsewhere would give LOCAL_QUORUM another meaning.
  if (!cluster_.get_metadata()->is_in_local_datacenter(node)) return NodeHealth::unusable;
  const Replica& replica = get_destination(node);
  const rpc::Peer& peer = *replica.peer;
  if (!peer.is_connected() &&
      (!cluster_.is_node_up(node) || peer.is_backing_off() || peer.is_banned())) {
    return NodeHealth::unusable;
  }
  const bool is_avoided = node < avoidance_end_times_.size() && now < avoidance_end_times_[node];
  const bool is_unresponsive =
      peer.is_connected() ? selector_.is_silent(replica, now) : peer.has_failed_to_connect();
  return is_avoided || is_unresponsive ? NodeHealth::suspect : NodeHealth::healthy;
}

void MultiReadCoordinator::avoid_node(NodeId node, MonotonicTime now) {
  if (node >= avoidance_end_times_.size()) avoidance_end_times_.resize(node + 1);
  avoidance_end_times_[node] = now + kAvoidanceDuration;
}

Duration MultiReadCoordinator::get_hedge_delay(Duration timeout, MonotonicTime now) const {
  return std::min(std::max(options_.min_hedge_delay, 2 * part_latencies_.get_tail_latency(now)),
                  ReplicaSelector::get_max_hedge_delay(timeout));
}

Task<> MultiReadCoordinator::read_partitions(MultiRead& read) {
  WIDECORE_ASSERT(read.keys.size() <= MultiRead::kMaxKeyCount, "key_count={}", read.keys.size());
  multi_reads_.increment();
  read.is_expedited = read.keys.size() >= kMinExpeditedKeyCount;
  // Only this core is sure to know the schema change for which a blocked table waits.
  const bool is_blocked = cluster_.is_table_blocked(read.command.key.table_id);
  KeyIndexes local_indexes;
  KeyIndexes remote_indexes;
  local_indexes.reserve(read.keys.size());
  remote_indexes.reserve(read.keys.size());
  for (uint32_t index = 0; index < read.keys.size(); ++index) {
    const bool is_local =
        is_blocked || directory_.is_local_node_replica(*read.replica_map, read.keys[index].token);
    (is_local ? local_indexes : remote_indexes).push_back(index);
  }
  if (is_blocked) [[unlikely]]
    co_return co_await local_reader_.read_keys(read, local_indexes);

  WaitGroup pending;
  Round round(*this, read, pending);
  if (!remote_indexes.empty()) round.start_keys(std::move(remote_indexes));
  if (!local_indexes.empty()) {
    pending.spawn(local_reader_.read_on_owning_cores(read, std::move(local_indexes)));
  }
  co_await pending.wait();
}

}  // namespace widecore::replication
