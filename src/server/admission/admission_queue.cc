#include "server/admission/admission_queue.h"

#include <algorithm>

namespace widecore::server {
namespace {

// Most of a write's cost arises after its admission and on other nodes, where all keys share
// queues.
constexpr size_t kMaxExecutingWritesOfShedKey = 64;
// The checks that a queue may remain long before it is shed.
constexpr int kGraceCheckCount = 2;
// In the LowLatencyMode. A lookup waits for several loop iterations of two cores, and their length
// follows the requests that each of them admits.
constexpr Duration kLowLatencyTargetDelay = 300us;
constexpr size_t kLowLatencyTurnsPerIteration = 3;
// The mode rejects more requests than it must, so it spares writes, also those that were deferred.
// Other modes do not: a write costs as much as several lookups, so throughput would fall.
constexpr Duration kLowLatencyWriteDelay = 250ms;
// Responses to the requests of one turn can share a send.
constexpr size_t kRequestsPerTurn = 8;
// How often admission resumes for a key that KeyPacer limits.
constexpr Duration kPacingInterval = 250us;
// A node executes metadata changes one at a time.
constexpr size_t kMetadataMemoryDivisor = 8;
constexpr size_t kBulkMemoryDivisor = 2;
// Clients with bulk requests are not read beyond this part of the queue, so they cannot congest it.
constexpr size_t kBulkQueueDivisor = 4;
// A client with this many requests in a suspended class is not read, so it cannot fill the queue.
constexpr size_t kMaxSuspendedFlowLength = 64;
// A pool uses its reserve after this long without an admission, before any request would be shed.
constexpr Duration kReserveInterval = 1500us;
static_assert(kReserveInterval < AdmissionQueue::kTargetDelay);
// Of a pool's memory: its reserve, and the most that a flow may hold in order to use it.
constexpr size_t kReserveDivisor = 4;
constexpr size_t kReserveFlowDivisor = 128;
// This covers a statement of unknown response size.
constexpr size_t kMaxReserveRequestBytes = 5_MiB;
// How often the timeouts of queued requests are checked while a pool lacks memory.
constexpr Duration kExpiryInterval = 20ms;
// The bounds of compute_miss_limit(). Clients with less concurrency get back-pressure.
constexpr size_t kMinMissLimit = 64;
constexpr size_t kMaxMissLimit = 1024;
// Waiting misses lend at most this multiple of the ordinary pool. Each still uses a few kilobytes.
constexpr size_t kMaxLentPoolFactor = 3;
// Of max_queued_bytes. The frames of one connection cannot reach it, so they get back-pressure.
constexpr size_t kRequeueLimitFactor = 6;

bool is_lookup(const AdmissionQueue::Request& request) {
  return request.statement_kind == cql::StatementKind::lookup;
}

// A QUERY has no kind before its compilation.
bool may_be_lookup(const AdmissionQueue::Request& request) {
  return request.statement_kind ? is_lookup(request) : !request.frame_permit;
}

size_t get_queued_bytes(const AdmissionQueue::Request& request) {
  return sizeof(request) + (request.frame_permit ? 0 : request.body.capacity());
}

}  // namespace

AdmissionQueue::AdmissionQueue(Options options)
    : options_(options),
      check_timer_([this] { check_queues(); }),
      queue_delay_(register_histogram("widecore_cql_queue_delay_seconds",
                                      "Time from the arrival of a CQL request to its admission.")),
      admission_waits_(register_counter("widecore_cql_admission_waits_total",
                                        "Times that admission waited for request memory.")),
      bulk_queue_delay_(register_histogram(
          "widecore_cql_bulk_queue_delay_seconds",
          "Time from the arrival of a request of the bulk class to its admission.")) {
  for (Pool& pool : pools_) pool.max_executing_bytes = options.max_executing_bytes;
  get_pool(RequestClass::metadata_change).max_executing_bytes /= kMetadataMemoryDivisor;
  get_pool(RequestClass::bulk).max_executing_bytes /= kBulkMemoryDivisor;
  register_metric_function("widecore_cql_bulk_limit",
                           "Requests of the bulk class that may be executed at a time.",
                           [this] { return bulk_limit_.get_limit(); });
  spawn(SchedulingClass::read, dispatch_requests());
}

AdmissionQueue::Flow& AdmissionQueue::get_flow(Client& client, RequestClass request_class) {
  Flow& flow = client.flows_[std::to_underlying(request_class)];
  flow.pool = &get_pool(request_class);
  const bool is_bulk_load = client.is_bulk_load_ && request_class == RequestClass::ordinary;
  flow.group = &get_pool(is_bulk_load ? RequestClass::bulk : request_class).group;
  return flow;
}

void AdmissionQueue::enqueue_request(Client& client, std::unique_ptr<Request> request) {
  request->client = &client;
  request->arrival_time = get_cached_time();
  ++client.queued_count_;
  set_queued_bytes(queued_bytes_ + get_queued_bytes(*request));
  const HeavyKey* const heavy_key = client.find_heavy_key(*request);
  Flow& flow = heavy_key == nullptr ? get_flow(client, RequestClass::ordinary)
                                    : find_or_add_heavy_flow(*heavy_key);
  push_request(flow, *request.release());
  if (flow.group->rule.is_active()) [[unlikely]]
    remove_overdue_requests(flow);
}

AdmissionQueue::Flow& AdmissionQueue::find_or_add_heavy_flow(const HeavyKey& key) {
  const auto existing = std::ranges::find(heavy_flows_, key, &HeavyFlow::key);
  if (existing != heavy_flows_.end()) return existing->flow;
  HeavyFlow& added = heavy_flows_.emplace_back();
  added.key = key;
  added.flow.pool = &get_pool(RequestClass::ordinary);
  added.flow.group = &added.group;
  added.flow.heavy_key = &added.key;
  if (!check_timer_.is_armed()) check_timer_.arm_after(get_check_interval());
  collect_requests(added);
  return added.flow;
}

void AdmissionQueue::collect_requests(HeavyFlow& heavy) {
  IntrusiveList<Flow> flows;
  flows.splice_back(heavy.flow.pool->active_flows);
  while (!flows.empty()) {
    Flow& flow = flows.pop_front();
    flow.pool->active_flows.push_back(flow);
    for (size_t count = flow.heavy_key == nullptr ? flow.length : 0; count > 0; --count) {
      Request& request = pop_request(flow);
      const HeavyKey* const key = request.client->find_heavy_key(request);
      push_request(key != nullptr && *key == heavy.key ? heavy.flow : flow, request);
    }
  }
}

void AdmissionQueue::push_request(Flow& flow, Request& request) {
  flow.requests.push_back(request);
  ++flow.length;
  flow.pool->queued_bytes += get_queued_bytes(request);
  if (flow.pool == &get_pool(RequestClass::bulk) && !bulk_timer_.is_armed()) [[unlikely]]
    bulk_timer_.arm_after(BulkLimit::kUpdateInterval);
  if (flow.is_suspended) return;
  add_to_group(*flow.group, 1);
  if (flow.is_linked()) return;
  flow.pool->active_flows.push_back(flow);
  work_available_.notify_all();
}

void AdmissionQueue::add_to_group(Group& group, size_t request_count) {
  group.length += request_count;
  if (group.length >= kMinOverloadedLength && !check_timer_.is_armed() &&
      &group != &get_pool(RequestClass::bulk).group) {
    check_timer_.arm_after({});
  }
}

AdmissionQueue::Request& AdmissionQueue::pop_request(Flow& flow) {
  flow.pool->queued_bytes -= get_queued_bytes(flow.requests.front());
  --flow.group->length;
  if (--flow.length == 0) flow.unlink();
  return flow.requests.pop_front();
}

std::unique_ptr<AdmissionQueue::Request> AdmissionQueue::dequeue_request(Request& request) {
  set_queued_bytes(queued_bytes_ - get_queued_bytes(request));
  --request.client->queued_count_;
  request.client->request_dequeued_.notify_all();
  return std::unique_ptr<Request>(&request);
}

void AdmissionQueue::set_queued_bytes(size_t bytes) {
  queued_bytes_ = bytes;
  // Requests keep leaving a full queue, so it is somewhat below its limit.
  is_congested_ = queued_bytes_ >= options_.max_queued_bytes / 2;
}

bool AdmissionQueue::has_space_for(const Client& client) const {
  const auto is_full = [&](const Flow& flow) {
    return flow.is_suspended &&
           (&flow == &client.flows_[std::to_underlying(RequestClass::ordinary)] ||
            flow.length >= kMaxSuspendedFlowLength);
  };
  if (client.queued_count_ == 0) return true;
  if (client.is_bulk_load_ && queued_bytes_ >= options_.max_queued_bytes / kBulkQueueDivisor) {
    return false;
  }
  if (client.flows_[std::to_underlying(RequestClass::bulk)].length != 0 &&
      get_pool(RequestClass::bulk).queued_bytes >= options_.max_queued_bytes / kBulkQueueDivisor) {
    return false;
  }
  return queued_bytes_ < options_.max_queued_bytes && std::ranges::none_of(client.flows_, is_full);
}

size_t AdmissionQueue::compute_miss_limit() const {
  if (options_.max_queue_delay == Duration::zero()) return SIZE_MAX;
  const Pool& pool = get_pool(RequestClass::ordinary);
  if (pool.executing_bytes == 0) return kMaxMissLimit;
  const size_t capacity = pool.max_executing_bytes * pool.executing_count / pool.executing_bytes;
  return std::clamp(capacity / 2, kMinMissLimit, kMaxMissLimit);
}

size_t AdmissionQueue::compute_lent_bytes(const Pool& pool) const {
  if (&pool != &get_pool(RequestClass::ordinary) || pool.lendable_count == 0) return 0;
  // A query for several partitions may have several misses.
  const size_t lender_count = std::min(get_waiting_miss_count_(), pool.lendable_count);
  return std::min(lender_count * pool.lendable_bytes / pool.lendable_count,
                  kMaxLentPoolFactor * pool.max_executing_bytes);
}

bool AdmissionQueue::try_grow_permit(Permit& permit, size_t bytes, bool may_overdraw) {
  Pool& pool = *permit.flow->pool;
  bytes = std::min(bytes, pool.max_executing_bytes / 2);
  if (bytes <= permit.bytes) return true;
  const size_t added_bytes = bytes - permit.bytes;
  // Underestimated requests leave half of the memory to lookups.
  const size_t limit_bytes = &pool == &get_pool(RequestClass::ordinary)
                                 ? pool.max_executing_bytes / 2
                                 : pool.max_executing_bytes;
  if (!may_overdraw &&
      (permit.is_from_reserve || pool.executing_bytes + added_bytes > limit_bytes)) {
    return false;
  }
  (permit.is_from_reserve ? pool.used_reserve_bytes : pool.executing_bytes) += added_bytes;
  if (permit.is_lendable) pool.lendable_bytes += added_bytes;
  permit.flow->executing_bytes += added_bytes;
  permit.bytes = bytes;
  return true;
}

bool AdmissionQueue::can_requeue_large_request() const {
  return queued_bytes_ < kRequeueLimitFactor * options_.max_queued_bytes;
}

void AdmissionQueue::release_permit(Permit permit) {
  Pool& pool = *permit.flow->pool;
  (permit.is_from_reserve ? pool.used_reserve_bytes : pool.executing_bytes) -= permit.bytes;
  pool.executing_count -= !permit.is_from_reserve;
  if (permit.is_lendable) {
    pool.lendable_bytes -= permit.bytes;
    --pool.lendable_count;
  }
  permit.flow->executing_bytes -= permit.bytes;
  --permit.flow->executing_count;
  if (!pool.active_flows.empty()) work_available_.notify_all();
}

void AdmissionQueue::set_bulk_load(Client& client, bool is_bulk_load) {
  if (client.is_bulk_load_ == is_bulk_load) [[likely]]
    return;
  const Flow& flow = get_flow(client, RequestClass::ordinary);
  const size_t length = flow.is_suspended ? 0 : flow.length;
  flow.group->length -= length;
  client.is_bulk_load_ = is_bulk_load;
  add_to_group(*get_flow(client, RequestClass::ordinary).group, length);
  client.request_dequeued_.notify_all();
}

void AdmissionQueue::suspend_client(Client& client) {
  for (size_t index = 0; index < kRequestClassCount; ++index) {
    suspend_class(client, static_cast<RequestClass>(index));
  }
}

void AdmissionQueue::suspend_class(Client& client, RequestClass request_class) {
  Flow& flow = get_flow(client, request_class);
  if (std::exchange(flow.is_suspended, true)) return;
  flow.group->length -= flow.length;
  flow.unlink();
  work_available_.notify_all();
}

void AdmissionQueue::resume_client(Client& client) {
  for (Flow& flow : client.flows_) {
    if (!std::exchange(flow.is_suspended, false)) continue;
    client.resume_time_ = get_cached_time();
    if (flow.length == 0) continue;
    add_to_group(*flow.group, flow.length);
    flow.pool->active_flows.push_back(flow);
    work_available_.notify_all();
  }
  client.request_dequeued_.notify_all();
}

Task<> AdmissionQueue::dispatch_requests() {
  while (true) {
    const bool is_shedding_key = std::ranges::any_of(
        heavy_flows_, [](const HeavyFlow& heavy) { return heavy.group.rule.is_active(); });
    MonotonicTime deadline =
        has_active_flows() ? get_cached_time() + kReserveInterval : kNoDeadline;
    if (is_shedding_key) deadline = get_cached_time() + kPacingInterval;
    co_await work_available_.wait_until(deadline);
    size_t turn_count = 0;
    do {
      if (low_latency_mode_.is_enabled() && turn_count++ == kLowLatencyTurnsPerIteration)
          [[unlikely]] {
        co_await sleep_for({});
        turn_count = 1;
      }
      co_await wait_for_admission_turn();
    } while (serve_pools());
  }
}

// A heavy key leaves memory for the others, and their turns.
bool AdmissionQueue::can_execute_more(const Flow& flow) const {
  return flow.heavy_key == nullptr ||
         (!flow.pacer.is_exhausted(get_cached_time()) &&
          flow.executing_bytes < options_.max_executing_bytes / 2 &&
          (!flow.heavy_key->is_write || flow.executing_count < kMaxExecutingWritesOfShedKey ||
           !flow.group->rule.is_active()));
}

bool AdmissionQueue::has_active_flows() const {
  return std::ranges::any_of(pools_, [](const Pool& pool) { return !pool.active_flows.empty(); });
}

bool AdmissionQueue::serve_pools() {
  bool may_continue = false;
  for (Pool& pool : pools_) may_continue |= serve_next_flow(pool);
  return may_continue;
}

bool AdmissionQueue::serve_next_flow(Pool& pool) {
  IntrusiveList<Flow>& flows = pool.active_flows;
  if (flows.empty()) return false;
  if (&pool == &get_pool(RequestClass::bulk) && pool.executing_count >= bulk_limit_.get_limit()) {
    return false;
  }
  for (const Flow* const first = &flows.front(); !can_execute_more(flows.front());) {
    flows.push_back(flows.pop_front());
    if (&flows.front() == first) return false;
  }
  Flow& flow = flows.front();
  if (flow.group->rule.is_active()) [[unlikely]] {
    const bool is_complete = remove_overdue_requests(flow);
    if (!flow.is_linked()) return true;
    if (!is_complete) {
      flows.push_back(flows.pop_front());
      return true;
    }
  }
  const std::optional<size_t> needed_bytes = prepare_first_request(flow);
  if (!needed_bytes) [[unlikely]]
    return true;
  // One request never takes all of the memory, so that it cannot wait for an idle core.
  const size_t bytes = std::min(*needed_bytes, pool.max_executing_bytes / 2);
  if (pool.executing_bytes + bytes > pool.max_executing_bytes &&
      pool.executing_bytes + bytes > pool.max_executing_bytes + compute_lent_bytes(pool))
      [[unlikely]] {
    admission_waits_.increment();
    if (!expiry_timer_.is_armed()) expiry_timer_.arm_after(kExpiryInterval);
    if (get_cached_time() < pool.next_reserve_time) return false;
    serve_from_reserve(pool);
    return true;
  }
  pool.executing_bytes += bytes;
  ++pool.executing_count;
  const bool is_lendable = may_be_lookup(flow.requests.front());
  if (is_lendable) {
    pool.lendable_bytes += bytes;
    ++pool.lendable_count;
  }
  pool.next_reserve_time = get_cached_time() + kReserveInterval;
  if (++flow.admitted_count % kRequestsPerTurn == 0 || &pool != &get_pool(RequestClass::ordinary)) {
    flows.push_back(flows.pop_front());
  }
  admit_first_request({.bytes = bytes, .flow = &flow, .is_lendable = is_lendable});
  // The request may have been enqueued again, in another pool.
  return has_active_flows();
}

void AdmissionQueue::serve_from_reserve(Pool& pool) {
  pool.next_reserve_time = get_cached_time() + kReserveInterval;
  IntrusiveList<Flow> unserved_flows;
  unserved_flows.splice_back(pool.active_flows);
  while (!unserved_flows.empty() &&
         pool.used_reserve_bytes < pool.max_executing_bytes / kReserveDivisor && !should_yield()) {
    Flow& flow = unserved_flows.front();
    if (flow.executing_bytes <= pool.max_executing_bytes / kReserveFlowDivisor &&
        can_execute_more(flow)) {
      const std::optional<size_t> needed_bytes = prepare_first_request(flow);
      if (!needed_bytes) continue;
      if (*needed_bytes <= kMaxReserveRequestBytes) {
        const size_t bytes = std::min(*needed_bytes, pool.max_executing_bytes / 2);
        pool.used_reserve_bytes += bytes;
        admit_first_request({bytes, &flow, /*is_from_reserve=*/true});
        continue;
      }
    }
    pool.active_flows.push_back(unserved_flows.pop_front());
  }
  pool.active_flows.splice_back(unserved_flows);
}

std::optional<size_t> AdmissionQueue::prepare_first_request(Flow& flow) {
  Request& request = flow.requests.front();
  Client& client = *request.client;
  if (flow.pool == &get_pool(RequestClass::ordinary)) {
    request.request_class = client.classify_request(request);
  }
  Flow& client_flow = get_flow(client, request.request_class);
  if (&flow == &client_flow || flow.heavy_key != nullptr) [[likely]] {
    const size_t bytes = client.prepare_request(request);
    if (!client_flow.is_suspended) [[likely]]
      return bytes;
  }
  if (&flow != &client_flow) push_request(client_flow, pop_request(flow));
  return std::nullopt;
}

void AdmissionQueue::admit_first_request(Permit permit) {
  Flow& flow = *permit.flow;
  flow.executing_bytes += permit.bytes;
  ++flow.executing_count;
  if (flow.group == &get_ordinary_group()) {
    low_latency_mode_.count_request(is_lookup(flow.requests.front()));
    if (flow.last_admission_time < last_check_time_) low_latency_mode_.count_served_flow();
  }
  flow.last_admission_time = get_cached_time();
  flow.group->rule.count_admission();
  const bool is_bulk = flow.pool == &get_pool(RequestClass::bulk);
  if (is_bulk) bulk_limit_.count_admission();
  if (flow.heavy_key != nullptr) flow.pacer.record_admission(get_cached_time());
  std::unique_ptr<Request> request = dequeue_request(pop_request(flow));
  (is_bulk ? bulk_queue_delay_ : queue_delay_)
      .record_value(to_microseconds(get_cached_time() - request->arrival_time));
  Client& client = *request->client;
  client.execute_request(std::move(request), permit);
}

bool AdmissionQueue::is_overdue(Flow& flow, Request& request) {
  const MonotonicTime now = get_cached_time();
  const Duration delay = now - std::max(request.arrival_time, request.client->resume_time_);
  // Drivers fail all executions of a statement that they could not prepare.
  if (request.header.opcode == protocol::Opcode::prepare) return false;
  if (flow.group != &get_ordinary_group()) return delay > kTargetDelay;
  const bool has_low_target =
      low_latency_mode_.is_enabled() &&
      request.arrival_time - flow.last_admission_time < low_latency_mode_.get_light_flow_gap();
  if (delay <= (has_low_target ? kLowLatencyTargetDelay : kTargetDelay)) return false;
  // Bulk requests are not shed, and their flow is still the ordinary one.
  if (request.client->classify_request(request) == RequestClass::bulk ||
      flow.group != &get_ordinary_group()) {
    return false;
  }
  return !low_latency_mode_.is_enabled() || is_lookup(request) || delay > kLowLatencyWriteDelay;
}

bool AdmissionQueue::remove_overdue_requests(Flow& flow) {
  Group& group = *flow.group;
  while (flow.is_linked() && group.rule.is_active()) {
    Request& oldest = flow.requests.front();
    const bool is_shedding = group.rule.get_state() == SheddingRule::State::shedding;
    if (!is_overdue(flow, oldest) || (!is_shedding && oldest.must_keep_order)) break;
    group.rule.count_overdue_request();
    if (&group == &get_ordinary_group()) low_latency_mode_.count_request(is_lookup(oldest));
    pop_request(flow);
    if (is_shedding) {
      Client& client = *oldest.client;
      client.reject_request(*dequeue_request(oldest), flow.heavy_key);
    } else {
      oldest.deferring_flow = &flow;
      group.deferred_requests.push_back(oldest);
      ++group.deferred_count;
    }
    if (should_yield()) return false;
  }
  return true;
}

void AdmissionQueue::release_deferred_requests(Group& group) {
  const SheddingRule::State state = group.rule.get_state();
  if (state == SheddingRule::State::verifying) return;
  const bool spares_writes = &group == &get_ordinary_group() && low_latency_mode_.is_enabled();
  for (; group.deferred_count > 0; --group.deferred_count) {
    Request& request = group.deferred_requests.pop_front();
    Flow& flow = *request.deferring_flow;
    if (state == SheddingRule::State::queueing || (spares_writes && !is_lookup(request))) {
      push_request(flow, request);
    } else {
      Client& client = *request.client;
      client.reject_request(*dequeue_request(request), flow.heavy_key);
    }
  }
}

void AdmissionQueue::expire_starved_requests() {
  if (options_.max_queue_delay == Duration::zero()) return;
  for (Pool& pool : pools_) {
    IntrusiveList<Flow> unchecked_flows;
    unchecked_flows.splice_back(pool.active_flows);
    while (!unchecked_flows.empty()) {
      Flow& flow = unchecked_flows.pop_front();
      pool.active_flows.push_back(flow);
      if (flow.heavy_key == nullptr) expire_requests(flow);
    }
  }
  work_available_.notify_all();
}

void AdmissionQueue::expire_requests(Flow& flow) {
  const MonotonicTime now = get_cached_time();
  if (now - flow.last_admission_time < kExpiryInterval) return;
  for (size_t count = flow.length; count > 0; --count) {
    Request& request = flow.requests.front();
    Client& client = *request.client;
    const Duration delay =
        now - std::max({request.arrival_time, flow.last_admission_time, client.resume_time_});
    if (!request.timeout && delay >= kExpiryInterval)
      request.timeout = client.find_timeout(request);
    if (delay < request.timeout.value_or(Duration::max())) {
      flow.requests.push_back(flow.requests.pop_front());
    } else {
      client.expire_request(*dequeue_request(pop_request(flow)));
    }
  }
}

Duration AdmissionQueue::get_check_interval() const {
  const bool is_enabled = options_.max_queue_delay != Duration::zero();
  return (is_enabled ? options_.max_queue_delay : Options().max_queue_delay) / kGraceCheckCount;
}

// Shedding starts late, so that neither a pause nor a client with bounded concurrency causes
// errors.
bool AdmissionQueue::check_group(Group& group, Duration elapsed) {
  const size_t length = group.length + group.deferred_count;
  const bool is_long = length >= kMinOverloadedLength;
  group.long_check_count = is_long ? group.long_check_count + 1 : 0;
  // A full queue cannot grow, so its length shows no trend.
  const bool is_draining = length < std::exchange(group.previous_length, length) && !is_congested_;
  const bool is_verifying = group.rule.get_state() == SheddingRule::State::verifying;
  const bool is_ordinary = &group == &get_ordinary_group();
  const SheddingRule checked_rule = group.rule;
  group.rule.check_queue(
      length, is_verifying ? is_long : group.long_check_count > kGraceCheckCount && !is_draining);
  if (options_.max_queue_delay == Duration::zero()) group.rule = {};
  if (is_ordinary) low_latency_mode_.update_mode(checked_rule, group.rule.get_state(), elapsed);
  release_deferred_requests(group);
  return group.rule.is_active() || is_long;
}

void AdmissionQueue::check_queues() {
  std::erase_if(heavy_flows_, [&](const HeavyFlow& heavy) {
    return !heavy.group.rule.is_active() && heavy.flow.length + heavy.flow.executing_count == 0;
  });
  const Duration elapsed = get_cached_time() - std::exchange(last_check_time_, get_cached_time());
  for (HeavyFlow& heavy : heavy_flows_) {
    const SheddingRule& rule = heavy.group.rule;
    heavy.flow.pacer.update_limit(rule.get_admission_count(), rule.get_overdue_count(), elapsed);
    check_group(heavy.group, elapsed);
  }
  bool needs_check = !heavy_flows_.empty();
  for (Pool& pool : pools_) {
    if (&pool == &get_pool(RequestClass::bulk)) continue;
    needs_check |= check_group(pool.group, elapsed);
    // Rejections do not wait for memory.
    IntrusiveList<Flow> unchecked_flows;
    unchecked_flows.splice_back(pool.active_flows);
    while (!unchecked_flows.empty()) {
      Flow& flow = unchecked_flows.pop_front();
      pool.active_flows.push_back(flow);
      if (!remove_overdue_requests(flow)) break;
    }
    pool.active_flows.splice_back(unchecked_flows);
  }
  if (needs_check) check_timer_.arm_after(get_check_interval());
  work_available_.notify_all();
}

void AdmissionQueue::update_bulk_limit() {
  Pool& pool = get_pool(RequestClass::bulk);
  const MonotonicTime now = get_cached_time();
  MonotonicTime oldest_arrival_time = now;
  IntrusiveList<Flow> unchecked_flows;
  unchecked_flows.splice_back(pool.active_flows);
  while (!unchecked_flows.empty()) {
    Flow& flow = unchecked_flows.pop_front();
    pool.active_flows.push_back(flow);
    const Request& oldest = flow.requests.front();
    const MonotonicTime arrival_time = std::min(oldest.arrival_time, oldest.socket_arrival.latest);
    oldest_arrival_time =
        std::min(oldest_arrival_time, std::max(arrival_time, oldest.client->resume_time_));
  }
  bulk_limit_.update_limit(options_.lookup_load->get_max_load() == replication::LookupLoad::high,
                           pool.executing_count, now - oldest_arrival_time);
  if (pool.queued_bytes + pool.executing_count == 0) return;
  bulk_timer_.arm_after(BulkLimit::kUpdateInterval);
  work_available_.notify_all();
}

}  // namespace widecore::server
