#include "client/router.h"

#include <algorithm>
#include <list>

#include "model/replica_order.h"

namespace widecore::client {
namespace {

constexpr Duration kMaintenanceInterval = 200ms;
constexpr Duration kRefreshInterval = 60s;
// A draining node waits for 2 s until a client has acted on its notice.
constexpr Duration kMaxInputPollAge = 1s;
constexpr Duration kInputPollDelay = 2ms;
constexpr Duration kMinRoundTripInterval = 100ms;
constexpr Duration kRoundTripPollInterval = 250us;
constexpr int kMaxRoundTripProbeCount = 8;
constexpr size_t kMaxRouteSize = 3;
// A write waits for a disk sync, and a duplicate costs more than that of a read.
constexpr int kWriteHedgeFactor = 4;
// A connection may fail while others to its core work. It often carries only one request, so its
// time without a response counts this many times less than the core's.
constexpr int kConnectionSilenceDivisor = 64;
// A core that gets no requests has no measured latency.
constexpr Duration kAvoidedSparePenalty = 50ms;

constexpr Duration kSpreadDuration = 2s;
constexpr size_t kMaxHotKeyCount = 16;
// This many consecutive reads go to one core, so that they can share a send and an execution.
constexpr uint32_t kSpreadRunLength = 32;

// A core with a shorter ramp still has its cache.
constexpr Duration kMinColdRampDuration = 1s;

// When all nodes become slow, each is avoided until the tail latencies of the others have risen.
// Returns whether the ramp of `score` is what remains of that, and would only cause cold reads.
bool is_ramp_needless(const Route& route, CoreScore& score, Duration min_slow_latency,
                      MonotonicTime now) {
  if (score.get_ramp().get_ramp_duration() >= kMinColdRampDuration) return false;
  const Duration tail = score.get_latency(RequestClass::partition_read).get_tail_latency(now);
  const Duration min_spare_tail = std::max(min_slow_latency, tail / LatencyTracker::kColdFactor);
  return std::ranges::all_of(route, [&](const std::shared_ptr<Connection>& spare) {
    CoreScore& spare_score = spare->get_score();
    return &spare_score == &score ||
           spare_score.get_latency(RequestClass::partition_read).get_tail_latency(now) >=
               min_spare_tail;
  });
}

// Omits the names that do not resolve, unless none does. A malformed host is an error.
Task<Result<std::vector<SocketAddress>>> resolve_contact_points(const SessionOptions& options) {
  std::vector<SocketAddress> addresses;
  Error last_error;
  for (const std::string& host : options.hosts) {
    Result<SocketAddress> address = co_await resolve_address(host, options.port);
    if (address) {
      addresses.push_back(*address);
      continue;
    }
    last_error = std::move(address.error());
    if (last_error.code != ErrorCode::not_found) co_return std::unexpected(std::move(last_error));
  }
  if (addresses.empty()) co_return std::unexpected(std::move(last_error));
  co_return addresses;
}

}  // namespace

Task<Result<>> Router::start() {
  if (options_.hosts.empty() || options_.connections_per_core == 0) {
    co_return make_error(ErrorCode::invalid_argument,
                         "hosts must not be empty and connections_per_core must not be 0");
  }
  CO_ASSIGN_OR_RETURN(connector_, co_await Connector::create(options_));
  local_datacenter_ = options_.local_datacenter;
  CO_RETURN_IF_ERROR(co_await refresh_topology());
  std::vector<Task<Result<>>> connects;
  for (const auto& pool : pools_) {
    if (pool) connects.push_back(NodePool::restore_connections(pool, options_.max_silence));
  }
  co_await when_all(std::move(connects));
  maintenance_.spawn(maintain_connections());
  co_return {};
}

Task<> Router::close() {
  is_closing_.set();
  co_await maintenance_.wait();
  if (control_connection_) control_connection_->close();
  for (const auto& pool : std::exchange(pools_, {})) {
    if (pool) pool->close();
  }
  topology_ = {};
}

// If all nodes have changed their addresses, only the names of the contact points lead to them.
Task<Result<Topology>> Router::fetch_topology_from_any_node() {
  if (control_connection_ && control_connection_->is_open()) {
    if (Result<Topology> topology = co_await query_control_connection()) co_return topology;
  }
  std::vector<SocketAddress> candidates = topology_.addresses;
  std::ranges::shuffle(candidates, get_random());
  candidates.insert(candidates.end(), contact_points_.begin(), contact_points_.end());
  Result<Topology> topology = co_await open_control_connection(candidates);
  if (topology) co_return topology;
  CO_ASSIGN_OR_RETURN(contact_points_, co_await resolve_contact_points(options_));
  std::vector<SocketAddress> new_addresses = contact_points_;
  std::erase_if(new_addresses, [&](const SocketAddress& address) {
    return std::ranges::count(candidates, address) != 0;
  });
  if (new_addresses.empty()) co_return topology;
  co_return co_await open_control_connection(std::move(new_addresses));
}

Task<Result<Topology>> Router::query_control_connection() {
  Connection::refresh_schema_change_count(control_connection_);
  Result<Topology> topology =
      co_await fetch_topology(control_connection_, control_connection_->get_address().port,
                              get_monotonic_time() + options_.connect_timeout);
  if (!topology) control_connection_->close();
  co_return topology;
}

Task<Result<Topology>> Router::open_control_connection(std::vector<SocketAddress> candidates) {
  ByteBuffer frame;
  protocol::append_register_frame(
      frame, 0, {.topology_changes = true, .status_changes = true, .schema_changes = true});
  Error last_error;
  for (const SocketAddress& address : candidates) {
    auto connection = co_await connector_->open_connection(address);
    if (!connection) {
      last_error = std::move(connection.error());
      continue;
    }
    control_connection_ = std::move(*connection);
    control_connection_->set_event_handler([this](const auto& event) { handle_event(event); });
    auto ready =
        co_await control_connection_->call(frame, get_monotonic_time() + options_.connect_timeout);
    if (!ready) {
      control_connection_->close();
      last_error = std::move(ready.error());
      continue;
    }
    Result<Topology> topology = co_await query_control_connection();
    if (topology) co_return topology;
    last_error = std::move(topology.error());
  }
  co_return make_error(last_error.code, "no node accepts a CQL connection: {}", last_error.message);
}

void Router::handle_event(const protocol::ServerEvent& event) {
  const auto* change = std::get_if<protocol::NodeChange>(&event);
  if (change == nullptr || !change->is_status_change()) {
    next_refresh_time_ = {};
    return;
  }
  if (change->type != protocol::NodeChangeType::up) return;
  // In a rolling restart, the next node may drain before the next maintenance.
  for (const auto& pool : pools_) {
    if (pool && pool->get_address().ip.view() == change->address) {
      spawn(NodePool::restore_connections(pool, options_.max_silence));
    }
  }
}

Task<Result<>> Router::refresh_topology() {
  const Semaphore::Permit permit = co_await refresh_mutex_.acquire();
  next_refresh_time_ = get_monotonic_time() + kRefreshInterval;
  CO_ASSIGN_OR_RETURN(topology_, co_await fetch_topology_from_any_node());
  const std::span<const RingNode> nodes = topology_.ring->get_nodes();
  if (local_datacenter_.empty()) local_datacenter_ = nodes[0].datacenter;
  std::map<SocketAddress, std::shared_ptr<NodePool>> old_pools;
  for (auto& pool : std::exchange(pools_, {nodes.size(), nullptr})) {
    if (pool) old_pools.emplace(pool->get_address(), pool);
  }
  for (size_t node = 0; node < nodes.size(); ++node) {
    if (nodes[node].datacenter != local_datacenter_) continue;
    const SocketAddress& address = topology_.addresses[node];
    pools_[node] =
        old_pools.contains(address)
            ? old_pools[address]
            : std::make_shared<NodePool>(address, options_.connections_per_core, connector_,
                                         throttle_factory_.create_throttles());
  }
  co_return {};
}

Task<> Router::maintain_connections() {
  WaitGroup refresh;
  while (!co_await is_closing_.wait_for(kMaintenanceInterval)) {
    if (is_input_stale()) co_await wait_for_input_poll();
    input_poll_time_ = get_cached_time();
    if (refresh.get_pending_count() == 0 &&
        (get_cached_time() >= next_refresh_time_ || !control_connection_->is_open())) {
      refresh.spawn(refresh_topology());
    }
    std::erase_if(hot_keys_, [](const HotKey& key) { return key.expiry_time < get_cached_time(); });
    for (const auto& pool : pools_) {
      if (pool) spawn(NodePool::restore_connections(pool, options_.max_silence));
    }
  }
  co_await refresh.wait();
}

bool Router::is_input_stale() const {
  return get_monotonic_time() - input_poll_time_ > kMaxInputPollAge;
}

Task<> Router::wait_for_input_poll() { co_await sleep_for(kInputPollDelay); }

void Router::refresh_round_trip() {
  if (get_cached_time() < next_round_trip_time_) return;
  next_round_trip_time_ = kNoDeadline;
  maintenance_.spawn(measure_round_trip());
}

// The application often computes just after the call that has asked for the measurement.
Task<> Router::measure_round_trip() {
  for (int count = 0; count < kMaxRoundTripProbeCount; ++count) {
    if (co_await probe_round_trip()) break;
  }
  next_round_trip_time_ = get_monotonic_time() + kMinRoundTripInterval;
}

// The latency of a query includes its execution. Only the first response counts, so that one slow
// node does not raise the result.
Task<bool> Router::probe_round_trip() {
  ByteBuffer frame;
  protocol::append_options_frame(frame, 0);
  const Route route = select_route({}, static_cast<Token>(get_random()()), RequestClass::other);
  Event completion;
  std::list<PendingRequest> probes;
  const MonotonicTime start_time = get_monotonic_time();
  for (const auto& connection : route)
    connection->send_request(frame, probes.emplace_back(completion));
  Duration elapsed{};
  Duration unpolled_duration{};
  for (bool is_complete = false; !is_complete && elapsed < options_.connect_timeout;) {
    is_complete = co_await completion.wait_until(start_time + elapsed + kRoundTripPollInterval);
    const Duration interval = get_monotonic_time() - start_time - elapsed;
    if (interval > 2 * kRoundTripPollInterval) unpolled_duration += interval;
    elapsed += interval;
  }
  if (unpolled_duration > elapsed / 4) co_return false;
  for (PendingRequest& probe : probes) {
    const std::optional<Result<Response>> outcome = probe.take_outcome();
    if (outcome && outcome->has_value()) round_trip_ = elapsed;
  }
  co_return true;
}

void Router::spread_reads(Token token) {
  if (!options_.spreads_hot_keys) return;
  const MonotonicTime expiry_time = get_cached_time() + kSpreadDuration;
  if (const auto key = std::ranges::find(hot_keys_, token, &HotKey::token);
      key != hot_keys_.end()) {
    key->expiry_time = expiry_time;
  } else if (hot_keys_.size() < kMaxHotKeyCount) {
    hot_keys_.push_back({token, expiry_time});
  }
}

uint32_t Router::select_spread_destination(Token token) {
  const auto key = std::ranges::find(hot_keys_, token, &HotKey::token);
  if (key == hot_keys_.end()) return 0;
  if (key->read_count++ % kSpreadRunLength == 0)
    key->destination = static_cast<uint32_t>(get_random()());
  return key->destination;
}

const Connection* Router::find_owner(std::string_view keyspace, Token token) const {
  const auto map = topology_.replica_maps.find(keyspace);
  if (map == topology_.replica_maps.end()) return nullptr;
  const ReplicaOrder order = get_replica_order(map->second, token);
  if (order.replicas.empty()) return nullptr;
  const auto& pool = pools_[order.get_replica(0)];
  const auto* connection = pool ? pool->find_connection(token) : nullptr;
  return connection == nullptr ? nullptr : connection->get();
}

Route Router::select_route(std::string_view keyspace, Token token, RequestClass request_class) {
  const bool is_read = request_class == RequestClass::partition_read;
  Route route;
  uint32_t core_offset = 0;
  size_t expected_size = 0;
  const auto add_node = [&](size_t node) {
    const auto* connection =
        pools_[node] ? pools_[node]->find_connection(token, core_offset) : nullptr;
    if (connection != nullptr) route.push_back(*connection);
  };
  if (const auto map = topology_.replica_maps.find(keyspace); map != topology_.replica_maps.end()) {
    const auto [replicas, first_index, step] = get_replica_order(map->second, token);
    expected_size = std::min(replicas.size(), kMaxRouteSize);
    size_t index =
        options_.prefers_one_replica ? first_index : get_random().draw_below(replicas.size());
    if (const uint32_t destination = is_read ? select_spread_destination(token) : 0;
        destination != 0 && !replicas.empty()) {
      index = destination % replicas.size();
      core_offset = destination / replicas.size();
    }
    for (size_t count = 0; count < replicas.size() && route.size() < kMaxRouteSize; ++count) {
      add_node(replicas[index]);
      index += step;
      if (index >= replicas.size()) index -= replicas.size();
    }
  }
  if (route.empty()) {
    const size_t first = get_random().draw_below(pools_.size());
    for (size_t count = 0; count < pools_.size() && route.size() < kMaxRouteSize; ++count) {
      add_node((first + count) % pools_.size());
    }
  }
  if (options_.min_hedge_delay) {
    move_avoided_connections_back(route, std::max(expected_size, route.size()) - route.size(),
                                  token, request_class);
  }
  return route;
}

void Router::move_avoided_connections_back(Route& route, size_t missing_count, Token token,
                                           RequestClass request_class) const {
  // In the order in which a request tries them. A slow node is better than a draining one, which
  // may close its connection at any time.
  enum class State : uint8_t { healthy, returning, slow, refusing };
  const MonotonicTime now = get_cached_time();
  const auto find_state = [&](const Connection& connection) {
    CoreScore& score = connection.get_score();
    if (score.has_refused(now)) return State::refusing;
    if (is_slow(route, connection, RequestClass::partition_read) ||
        (request_class == RequestClass::other && is_slow(route, connection, request_class))) {
      return State::slow;
    }
    const bool is_excluded = score.get_ramp().excludes_key(token, now) &&
                             !is_ramp_needless(route, score, *options_.min_hedge_delay, now);
    return score.is_behind(now) || is_excluded ? State::returning : State::healthy;
  };
  absl::InlinedVector<State, kMaxRouteSize> states;
  for (const auto& connection : route) states.push_back(find_state(*connection));
  const auto healthy_count = static_cast<size_t>(std::ranges::count(states, State::healthy));
  if (healthy_count == route.size()) [[likely]]
    return;
  // One replica cannot take the load of two others.
  if (missing_count + route.size() - healthy_count > 1) {
    std::ranges::replace(states, State::returning, State::healthy);
  }
  Route sorted;
  for (const State state : {State::healthy, State::returning, State::slow, State::refusing}) {
    for (size_t index = 0; index < route.size(); ++index) {
      if (states[index] == state) sorted.push_back(std::move(route[index]));
    }
  }
  route = std::move(sorted);
}

Duration Router::get_min_hedge_delay(RequestClass request_class) const {
  return options_.min_hedge_delay.value_or(24h) *
         (request_class == RequestClass::partition_read ? 1 : kWriteHedgeFactor);
}

void Router::record_result(RequestClass request_class, MonotonicTime start_time) {
  const MonotonicTime now = get_cached_time();
  session_latencies_[std::to_underlying(request_class)].record_sample(now - start_time, now);
}

bool Router::is_slow(const Route& route, const Connection& connection,
                     RequestClass request_class) const {
  const MonotonicTime now = get_cached_time();
  const Duration min_latency = get_min_hedge_delay(request_class);
  CoreScore& score = connection.get_score();
  const Duration silence = connection.get_silence_duration(now) / kConnectionSilenceDivisor;
  if (std::max(silence, score.get_latency(request_class).estimate_latency(now)) < min_latency)
      [[likely]] {
    return false;
  }
  const Duration session_latency =
      session_latencies_[std::to_underlying(request_class)].get_smoothed_latency();
  Duration spare_latency = Duration::max();
  for (const auto& spare : route) {
    if (spare.get() == &connection) continue;
    CoreScore& spare_score = spare->get_score();
    const LatencyTracker& tracker = spare_score.get_latency(request_class);
    Duration latency = tracker.estimate_cold_latency(now);
    // In a large cluster, most cores have no recent sample. They are not faster than the others.
    // When all cores become slow, the last latency shows that many samples before the tail does.
    const bool has_sample = tracker.get_tail_latency(now) != Duration();
    latency = std::max(latency, LatencyTracker::kColdFactor *
                                    (has_sample ? tracker.get_last_latency() : session_latency));
    // Rejections are prompt and record no latency, so an overloaded core would seem the fastest.
    if (spare_score.is_overloaded(now) || spare_score.get_throttle().has_lookup_limit(now)) {
      const Duration tail = score.get_latency(request_class).get_tail_latency(now);
      latency = std::max(latency, LatencyTracker::kColdFactor * tail);
    }
    if (spare_score.is_behind(now) || spare_score.has_refused(now)) latency += kAvoidedSparePenalty;
    spare_latency = std::min(spare_latency, latency);
  }
  const Duration max_latency = std::max(min_latency, spare_latency);
  return score.check_latency(request_class, max_latency, now) || silence >= max_latency;
}

}  // namespace widecore::client
