#pragma once

#include <array>
#include <functional>
#include <list>
#include <memory>
#include <string>

#include "base/block_pool.h"
#include "cql/session.h"
#include "cql/statement_kind.h"
#include "model/token.h"
#include "protocol/frame.h"
#include "replication/routing/lookup_load.h"
#include "runtime/metrics.h"
#include "runtime/synchronization.h"
#include "server/admission/bulk_limit.h"
#include "server/admission/key_pacer.h"
#include "server/admission/low_latency_mode.h"
#include "server/admission/shedding_rule.h"

namespace widecore::server {

// The reads or the writes of a partition that has a large share of a core's requests.
struct HeavyKey {
  TableId table_id;
  Token token = 0;
  std::string bytes;
  bool is_write = false;

  bool operator==(const HeavyKey&) const = default;
};

// Requests wait only for the memory of their own class, so that a slow one delays no lookup. Bulk
// requests also wait for the BulkLimit, and are never shed.
enum class RequestClass : uint8_t { ordinary, large, scan, metadata_change, bulk };
inline constexpr size_t kRequestClassCount = 5;

// Holds one core's requests from their arrival until the core has time and memory for them. Each
// heavy key has a flow of its own, each client has one for each class, and the flows take turns.
// One SheddingRule applies to each heavy key, and one to each class. See
// docs/internals/overload.md.
// Ownership: the constructing core, until the process ends.
class AdmissionQueue {
  struct Flow;

 public:
  class Client;

  // While its SheddingRule is active, a request that has waited longer is overdue. The
  // LowLatencyMode has other targets.
  static constexpr Duration kTargetDelay = 2ms;
  // A shorter queue is back-pressure: its clients probably wait for responses before they send
  // more.
  static constexpr size_t kMinOverloadedLength = 2048;

  struct Options {
    // Of each class. Metadata changes and bulk requests get a fraction of it.
    size_t max_executing_bytes = 32_MiB;
    // Beyond this, each client can queue only one request.
    size_t max_queued_bytes = 16_MiB;
    // How long a queue may remain long before it is shed. 0: without limit.
    Duration max_queue_delay = 50ms;
    // It steers the BulkLimit, so it is required if any request is classified as bulk.
    replication::LookupLoadMonitor* lookup_load = nullptr;
  };

  struct Request : ListNode, PoolAllocated {
    // Links the request into a list of its client, which has the order of the frames.
    struct FrameOrderNode : ListNode {
      explicit FrameOrderNode(Request& owner) : request(owner) {}
      Request& request;
    };

    struct CountDecrementer {
      void operator()(size_t* count) const { --*count; }
    };

    FrameOrderNode frame_order_node{*this};
    protocol::FrameHeader header;
    ByteBuffer body;
    Semaphore::Permit frame_permit;  // Of a large body.
    cql::ArrivalInterval socket_arrival;
    size_t known_response_size = 0;    // Of an earlier execution, whose response was discarded.
    size_t required_memory_bytes = 0;  // Of an earlier execution, whose permit could not grow.
    // The connection's keyspace at the first classification, which a later USE must not change.
    std::optional<std::string> keyspace;
    std::optional<cql::StatementKind> statement_kind;  // Absent while it is unknown.
    bool is_use_statement = false;                     // Set at the compilation of a QUERY.
    std::shared_ptr<void> statement_reservation;       // See StatementCache::reserve_statement().
    bool must_keep_order = false;                      // Set by Client::classify_request().
    std::optional<Duration> timeout;                   // Caches Client::find_timeout().
    // Set if a LookupThrottle has released the request, and counts it until its end.
    std::unique_ptr<size_t, CountDecrementer> window_slot;
    // Set by enqueue_request().
    Client* client = nullptr;
    Flow* deferring_flow = nullptr;  // To which a deferred request returns.
    MonotonicTime arrival_time;
    RequestClass request_class = RequestClass::ordinary;  // Set before prepare_request().
  };

  // The memory of an admitted request. Pass it to release_permit() exactly once.
  struct Permit {
    size_t bytes = 0;
    Flow* flow = nullptr;
    bool is_from_reserve = false;
    bool is_lendable = false;  // See Pool::lendable_bytes.
  };

  explicit AdmissionQueue(Options options);
  void set_max_queue_delay(Duration delay) { options_.max_queue_delay = delay; }

  bool is_shedding_enabled() const { return options_.max_queue_delay != Duration::zero(); }

  // Later calls execute_request() or reject_request() of `client`.
  void enqueue_request(Client& client, std::unique_ptr<Request> request);
  // Enlarges `permit` to `bytes`, or to the most that a request can get. Returns false if the class
  // lacks that memory, unless `may_overdraw` is set: its next requests then wait.
  bool try_grow_permit(Permit& permit, size_t bytes, bool may_overdraw);
  void release_permit(Permit permit);
  // Whether a request with a large body, whose frame memory is released, may be enqueued again.
  bool can_requeue_large_request() const;
  // If this is false, `client` awaits Client::wait_for_dequeue() before it reads another request.
  bool has_space_for(const Client& client) const;

  // Returns how many cache misses may wait for the disk, so that they leave half of the ordinary
  // class's memory to other requests. It is SIZE_MAX if `max_queue_delay` forbids shedding.
  size_t compute_miss_limit() const;
  // `function` returns how many admitted reads wait for room at the disk. They have no result yet,
  // and the disk releases few at a time, so their memory is lent to other ordinary requests.
  void set_waiting_miss_function(std::function<size_t()> function) {
    get_waiting_miss_count_ = std::move(function);
  }

  // It is true while the queue has little space, so that input should stay in the kernel.
  const bool& get_congestion_flag() const { return is_congested_; }

  // If true, the connections that are shed must not delay their other requests to save CPU time.
  bool is_low_latency_mode_enabled() const { return low_latency_mode_.is_enabled(); }

  // The ordinary requests of a bulk load wait like those of the bulk class: they are not shed, and
  // are no sign of overload.
  void set_bulk_load(Client& client, bool is_bulk_load);

  // The requests of a suspended client wait. That time is no sign of overload.
  void suspend_client(Client& client);
  void suspend_class(Client& client, RequestClass request_class);
  // Ends both kinds of suspension.
  void resume_client(Client& client);

 private:
  // The flows that one rule sheds.
  struct Group {
    SheddingRule rule;
    size_t length = 0;  // Without suspended flows and deferred requests.
    size_t previous_length = 0;
    int long_check_count = 0;  // The consecutive checks that have found kMinOverloadedLength.
    IntrusiveList<Request> deferred_requests;
    size_t deferred_count = 0;
  };

  // The memory of one class, and the flows that wait for it.
  struct Pool {
    size_t queued_bytes = 0;
    size_t max_executing_bytes = 0;
    size_t executing_bytes = 0;
    size_t executing_count = 0;  // Without the reserve, like `executing_bytes`.
    // The part of both that belongs to requests which may be lookups.
    size_t lendable_bytes = 0;
    size_t lendable_count = 0;
    // While no request ends, flows that hold little memory are admitted from a separate reserve.
    size_t used_reserve_bytes = 0;
    MonotonicTime next_reserve_time;
    Group group;  // Without heavy keys.
    IntrusiveList<Flow> active_flows;
  };

  // It is linked into `pool->active_flows` while it has requests and is not suspended.
  struct Flow : ListNode {
    IntrusiveList<Request> requests;
    size_t length = 0;
    size_t admitted_count = 0;
    size_t executing_count = 0;
    size_t executing_bytes = 0;
    MonotonicTime last_admission_time;
    Pool* pool = nullptr;
    Group* group = nullptr;
    const HeavyKey* heavy_key = nullptr;
    KeyPacer pacer;  // Only for a heavy key.
    bool is_suspended = false;
  };

  struct HeavyFlow {
    HeavyKey key;
    Group group;
    Flow flow;
  };

  Pool& get_pool(RequestClass request_class) { return pools_[std::to_underlying(request_class)]; }
  const Pool& get_pool(RequestClass request_class) const {
    return pools_[std::to_underlying(request_class)];
  }
  Flow& get_flow(Client& client, RequestClass request_class);
  Flow& find_or_add_heavy_flow(const HeavyKey& key);
  // Moves the requests of a new heavy key that arrived before it was known.
  void collect_requests(HeavyFlow& heavy);
  void push_request(Flow& flow, Request& request);
  void add_to_group(Group& group, size_t request_count);
  Request& pop_request(Flow& flow);
  // `request` is in no list.
  std::unique_ptr<Request> dequeue_request(Request& request);
  void set_queued_bytes(size_t bytes);
  Task<> dispatch_requests();
  // Both return false if nothing can be done before a request arrives or ends.
  bool serve_pools();
  bool serve_next_flow(Pool& pool);
  // It keeps the order of the flows, so that a large request keeps its turn.
  void serve_from_reserve(Pool& pool);
  // Returns the memory for the first request of `flow`, or nothing if it must wait in another flow
  // or for its client.
  std::optional<size_t> prepare_first_request(Flow& flow);
  void admit_first_request(Permit permit);
  size_t compute_lent_bytes(const Pool& pool) const;
  bool has_active_flows() const;
  bool can_execute_more(const Flow& flow) const;
  Group& get_ordinary_group() { return get_pool(RequestClass::ordinary).group; }
  // `request` is the first of `flow`. This may classify it.
  bool is_overdue(Flow& flow, Request& request);
  // Rejects or defers the overdue requests. Returns false if it stopped before the last one, in
  // order not to stall the core.
  bool remove_overdue_requests(Flow& flow);
  // Rejects the deferred requests or returns them to their flows, if the verification has ended.
  void release_deferred_requests(Group& group);
  // Returns whether `group` needs further checks.
  bool check_group(Group& group, Duration elapsed);
  Duration get_check_interval() const;
  void check_queues();
  void update_bulk_limit();
  // Ends the requests whose flow has had no admission during their whole timeout. A client that
  // waits only behind its own requests keeps getting back-pressure.
  void expire_starved_requests();
  void expire_requests(Flow& flow);

  Options options_;
  std::function<size_t()> get_waiting_miss_count_ = [] { return size_t{0}; };
  std::array<Pool, kRequestClassCount> pools_;
  std::list<HeavyFlow> heavy_flows_;
  size_t queued_bytes_ = 0;
  bool is_congested_ = false;
  ConditionVariable work_available_;
  Timer check_timer_;
  Timer expiry_timer_{[this] { expire_starved_requests(); }};
  MonotonicTime last_check_time_;
  LowLatencyMode low_latency_mode_;  // Of the ordinary group.
  BulkLimit bulk_limit_;
  Timer bulk_timer_{[this] { update_bulk_limit(); }};  // Armed while there are bulk requests.
  Histogram& queue_delay_;
  Counter& admission_waits_;
  Histogram& bulk_queue_delay_;
};

// A source of requests. It must outlive those that it has enqueued, and their permits.
class AdmissionQueue::Client {
 public:
  [[nodiscard]] ConditionVariable::Awaiter wait_for_dequeue() { return request_dequeued_.wait(); }

 protected:
  ~Client() = default;

  // Returns null for an ordinary request. The result is valid until the next call on any client.
  virtual const HeavyKey* find_heavy_key(const Request& request) = 0;
  // Called when `request` is the first of an ordinary flow, so that it uses current estimates.
  virtual RequestClass classify_request(Request& request) = 0;
  // The memory that `request` will need until it ends. This may suspend the client.
  virtual size_t prepare_request(const Request& request) = 0;
  virtual void execute_request(std::unique_ptr<Request> request, Permit permit) = 0;
  // `heavy_key` is that of the request's flow, or null.
  virtual void reject_request(const Request& request, const HeavyKey* heavy_key) = 0;
  // Returns Duration::max() if `request` may wait without limit.
  virtual Duration find_timeout(const Request& request) = 0;
  // Answers a request that has waited for `request.timeout`.
  virtual void expire_request(const Request& request) = 0;

 private:
  friend class AdmissionQueue;
  std::array<Flow, kRequestClassCount> flows_;
  size_t queued_count_ = 0;  // In all flows, or deferred.
  bool is_bulk_load_ = false;
  ConditionVariable request_dequeued_;
  MonotonicTime resume_time_;
};

}  // namespace widecore::server
