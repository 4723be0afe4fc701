#pragma once

#include <functional>
#include <map>
#include <vector>

#include "base/serialization.h"
#include "rpc/peer.h"
#include "runtime/task.h"
#include "security/connection_limiter.h"

namespace widecore::rpc {

// Exchanges messages between the current core and the cores of other nodes. One instance per core.
//
// The typed functions are for control traffic. A message is a struct with WIDECORE_FIELDS and
// `static constexpr Verb kVerb`; a request also has `using Response = ...`, a serializable type
// without Bytes members (std::monostate for none). Hot paths use get_peer() and
// register_raw_handler() instead.
class RpcService {
 public:
  explicit RpcService(RpcOptions options);

  // Call on one core, with the instances of all cores by core id. A call whose verb has no handler
  // yet fails with not_ready. Errors: those of listen_on().
  Result<> start_listening(std::vector<RpcService*> services_by_core);

  const Endpoint& get_local_endpoint() const { return context_.local_endpoint; }

  // `request` is serialized before this returns, and sent when the task starts.
  // Errors: the handler's. timeout, connection_failed: the handler may or may not have run.
  //         overloaded: a queue is full. invalid_configuration, unsupported_version: the peer
  //         rejected the cluster name or the protocol version.
  template <typename Request>
  Task<Result<typename Request::Response>> call(const Endpoint& endpoint, const Request& request,
                                                MonotonicTime deadline) {
    return decode_response<typename Request::Response>(
        call_raw(endpoint, Request::kVerb, serialize(request), deadline));
  }

  // Delivers `message` at most once. Returns false if it was dropped without being queued.
  template <typename Message>
  bool send_message(const Endpoint& endpoint, const Message& message) {
    return get_peer(endpoint, Message::kVerb.lane)
               .send_message(Message::kVerb, [&](ByteBuffer& output) {
                 serialize_into(output, message);
               }) == SendStatus::queued;
  }

  // The handler is kept for ever, so a coroutine lambda may capture. It runs in the verb's
  // scheduling class, and Bytes members of the request stay valid until it ends.
  template <typename Request>
  using CallHandler = std::function<Task<Result<typename Request::Response>>(Endpoint, Request)>;
  template <typename Request>
  void register_call_handler(CallHandler<Request> handler) {
    register_raw_handler(Request::kVerb, [this, handler = std::move(handler)](
                                             const Responder& responder, Bytes payload) {
      if (Semaphore::Permit permit = admit_call(responder, payload.size())) {
        spawn(Request::kVerb.scheduling_class,
              serve_call<Request>(handler, responder, ByteBuffer(payload), std::move(permit)));
      }
    });
  }

  // The handler runs inline in the connection's reader, in the order of arrival.
  template <typename Message>
  void register_message_handler(std::function<void(Endpoint, Message)> handler) {
    register_raw_handler(Message::kVerb, [this, handler = std::move(handler)](
                                             const Responder& responder, Bytes payload) {
      if (Result<Message> message = deserialize<Message>(payload)) {
        handler(responder.get_source(), std::move(*message));
      } else {
        context_.protocol_errors.increment();
      }
    });
  }

  // Until the first call, only anonymous endpoints are reachable.
  void set_member_directory(MemberDirectory directory);
  // Bans each member whose version in `message` is greater, until the directory has that version.
  void merge_address_versions(const AddressVersionMessage& message);
  void set_address_conflict_listener(AddressConflictListener listener) {
    context_.address_conflict_listener = std::move(listener);
  }
  void set_contact_listener(ContactListener listener) {
    context_.contact_listener = std::move(listener);
  }

  // Requests carry `history`, and those with a conflicting one are refused. It must stay empty
  // while a member may have a protocol version below 4.
  void set_log_history(LogHistory history) { context_.history = std::move(history); }
  // Requests of `verb` are served even if the histories conflict. They must name no node or table
  // id.
  void allow_across_diverged_logs(Verb verb) {
    context_.history_independent_verb_ids.insert(verb.id);
  }
  void set_history_listener(HistoryListener listener) {
    context_.history_listener = std::move(listener);
  }

  // Exchanges no calls, responses or messages with these nodes, except on the control lane.
  void set_banned_hosts(std::set<Uuid> host_ids);
  // `listener` runs inline when a peer has refused a call because it bans this node.
  void set_ban_listener(std::function<void()> listener) {
    context_.ban_listener = std::move(listener);
  }
  // Bans every node until set_banned_hosts(). Call it before any peer is used.
  void ban_all_hosts() { context_.bans_all_hosts = true; }
  // New connections with a peer that supports only earlier versions are refused.
  void set_min_protocol_version(uint16_t version) { context_.min_protocol_version = version; }

  void set_connection_listener(ConnectionListener listener) {
    context_.connection_listener = std::move(listener);
  }

  // A tree lookup: hot paths keep the reference.
  Peer& get_peer(const Endpoint& endpoint, Lane lane);
  // See LinkDelay. It is not zero only if most of this core's links are congested, and so probably
  // the network interface that its clients share.
  Duration get_median_congestion_interval();
  // Discards what is in transit to and from all cores of a node on one lane.
  void close_connections(const Endpoint& node, Lane lane);
  // Each verb has at most one handler, for both calls and one-way messages.
  void register_raw_handler(Verb verb, RawHandler handler);
  // Returns the previous handler, so that a test can intercept a verb.
  RawHandler replace_raw_handler(Verb verb, RawHandler handler) {
    return std::exchange(context_.handlers[verb.id], std::move(handler));
  }
  // Bounds the memory of handlers that suspend. Returns an empty permit, after answering
  // `overloaded`, if too many are running.
  Semaphore::Permit admit_call(const Responder& responder, size_t payload_size);
  // Returns whether `endpoint` answers an empty call on `lane` before `deadline`.
  Task<bool> probe_peer(const Endpoint& endpoint, Lane lane, MonotonicTime deadline);
  // Returns the response's payload. Errors: as call().
  Task<Result<ByteBuffer>> call_raw(Endpoint endpoint, Verb verb, ByteBuffer payload,
                                    MonotonicTime deadline);

 private:
  static constexpr size_t kHandlerMemoryBytes = 32_MiB;

  template <typename Response>
  static Task<Result<Response>> decode_response(Task<Result<ByteBuffer>> raw_call) {
    CO_ASSIGN_OR_RETURN(const ByteBuffer payload, co_await raw_call);
    co_return deserialize<Response>(payload);
  }

  template <typename Request>
  static Task<> serve_call(const CallHandler<Request>& handler, Responder responder,
                           ByteBuffer payload, Semaphore::Permit /*permit*/) {
    Result<Request> request = deserialize<Request>(payload);
    if (!request) co_return responder.send_error(request.error());
    const auto response = co_await handler(responder.get_source(), std::move(*request));
    if (!response) co_return responder.send_error(response.error());
    responder.send_response([&](ByteBuffer& output) { serialize_into(output, *response); });
  }

  void ban_superseded_hosts();
  // The lower median over the links that have a recent sample.
  Duration find_link_median(Duration (LinkDelay::*get_value)(MonotonicTime) const) const;
  Duration get_max_congestion_interval() const;
  Task<> accept_connections(Listener listener);
  Task<> route_connection(AcceptedConnection connection,
                          std::unique_ptr<security::ConnectionLimiter::Slot> slot);
  Result<> validate_preamble(const Preamble& preamble) const;
  // Returns when the peer is rejected, or its connection runs in another task.
  Task<> admit_peer(Socket socket, Preamble preamble);
  Task<> run_inbound_connection(Socket socket, Preamble preamble, Endpoint source);

  Context context_;
  std::map<std::pair<Endpoint, Lane>, Peer> peers_;
  std::vector<RpcService*> services_by_core_;
  Semaphore handler_memory_{kHandlerMemoryBytes};
  security::ConnectionLimiter handshake_limiter_;
  Duration median_interval_{};
  MonotonicTime median_expiry_time_;
  uint64_t paced_send_count_ = 0;  // When `median_interval_` was computed.
};

}  // namespace widecore::rpc
