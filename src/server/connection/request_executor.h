#pragma once

#include "server/connection/handshake.h"
#include "server/connection/lookup_throttle.h"
#include "server/connection/output_limiter.h"
#include "server/connection/request_frame.h"
#include "server/connection/request_services.h"
#include "server/connection/response_writer.h"

namespace widecore::server {

// Takes the QUERY, PREPARE, EXECUTE and BATCH requests of one connection from their admission to
// their responses.
class RequestExecutor final : private AdmissionQueue::Client, private LookupThrottle::Owner {
 public:
  RequestExecutor(RequestServices& services, Socket& socket, Handshake& handshake,
                  ResponseWriter& writer);

  // Whether submit_request() may be called. Errors and rejections are output too, so a backlog of
  // output also stops the reading of requests.
  bool can_accept_request();
  // Waits until a request may be submitted, or is_client_disconnected().
  Task<> wait_for_capacity();
  bool is_client_disconnected() const { return output_limiter_.is_client_disconnected(); }

  // Produces a response later.
  void submit_request(std::unique_ptr<QueuedRequest> request);
  // Await it before destruction.
  [[nodiscard]] ConditionVariable::Awaiter wait_until_idle() { return pending_tasks_.wait(); }
  bool is_idle() const { return pending_tasks_.get_pending_count() == 0; }

  // Whether the client has declared that it sends a request to another node after IsBootstrapping.
  // Some drivers return that error to the application instead.
  bool does_client_retry_refusals() const {
    return handshake_.get_startup_options().accepts_hot_key_hint;
  }
  uint64_t get_request_count() const { return request_count_; }
  MonotonicTime get_last_response_time() const { return last_response_time_; }

 private:
  friend struct RequestState;

  const HeavyKey* find_heavy_key(const QueuedRequest& queued) override;
  RequestClass classify_request(QueuedRequest& request) override;
  size_t prepare_request(const QueuedRequest& request) override;
  void execute_request(std::unique_ptr<QueuedRequest> request,
                       AdmissionQueue::Permit permit) override;
  void reject_request(const QueuedRequest& request, const HeavyKey* heavy_key) override;
  Duration find_timeout(const QueuedRequest& request) override;
  void expire_request(const QueuedRequest& request) override;

  void release_lookup(std::unique_ptr<QueuedRequest> request) override;
  void reject_lookup(const QueuedRequest& request) override;
  size_t count_unanswered_requests() const override { return pending_tasks_.get_pending_count(); }
  // Passes `request` to the admission queue, through the throttle if needs_throttling().
  void enqueue_request(std::unique_ptr<QueuedRequest> request);
  // It is false for a QUERY that has not been compiled.
  bool needs_throttling(const QueuedRequest& request);

  // `request` is otherwise of the ordinary class. This also tells the admission queue whether the
  // connection is a bulk load.
  bool is_bulk_request(const QueuedRequest& request);
  // Call when the execution of `request` starts. If it may write, the requests that it has
  // overtaken get their timestamps first, so that writes and list appends take effect in the order
  // of their frames.
  void assign_timestamps(QueuedRequest& request);
  // Takes `state` unless it fails.
  Result<> start_request(std::unique_ptr<RequestState>& state);
  // `message` points into the body of `state->request`.
  template <typename Request>
  DetachedTask serve_request(Bytes message, std::unique_ptr<RequestState> state);
  // The same for EXECUTE. A read that the cache answers needs no coroutine.
  void start_prepared_request(Bytes message, std::unique_ptr<RequestState> state);
  DetachedTask await_prepared_request(std::unique_ptr<RequestState> state,
                                      Task<Result<>> execution);
  // Sends the response, and ends the request.
  void finish_request(std::unique_ptr<RequestState> state, const Result<>& result);
  // Discards the response, and lets the request wait for the memory that it has turned out to need.
  void requeue_request(std::unique_ptr<RequestState> state);
  void record_latency(const RequestState& state, const Result<>& result);

  RequestServices& services_;
  Socket& socket_;
  Handshake& handshake_;
  ResponseWriter& writer_;
  WaitGroup pending_tasks_;  // The queued and executing requests, and the tasks of the limiter.
  OutputLimiter output_limiter_;
  LookupThrottle throttle_;
  // The requests that have neither started nor been assigned a timestamp.
  IntrusiveList<QueuedRequest::FrameOrderNode> requests_without_timestamp_;
  size_t unfinished_read_count_ = 0;  // Of prepared statements.
  // Each read raises it and each write lowers it. At 0, the connection sends almost only writes.
  uint32_t read_credit_ = 0;
  uint64_t request_count_ = 0;
  MonotonicTime last_response_time_;
};

}  // namespace widecore::server
