#pragma once

#include <any>
#include <functional>
#include <map>

#include "base/uuid.h"
#include "rpc/rpc_service.h"

namespace widecore::cluster {

// Carries messages between the cores 0 of one cluster. Each is tagged with the cluster id, and one
// from another cluster is refused. A call to the local node runs its handler directly.
class Transport {
 public:
  template <typename Request>
  using CallTask = Task<Result<typename Request::Response>>;
  template <typename Request>
  using CallHandler = std::function<CallTask<Request>(rpc::Endpoint source, Request)>;

  explicit Transport(rpc::RpcService& rpc) : rpc_(rpc) {}

  // Must precede all other calls.
  void set_cluster_id(const Uuid& cluster_id) { cluster_id_ = cluster_id; }
  void set_local_host_id(const Uuid& host_id) { local_host_id_ = host_id; }
  bool is_local(const rpc::Endpoint& endpoint) const {
    return endpoint.is_anonymous() ? endpoint.address == get_local_address()
                                   : endpoint.host_id == local_host_id_;
  }
  const SocketAddress& get_local_address() const { return rpc_.get_local_endpoint().address; }

  // Errors: those of RpcService::call(). unauthorized: the receiver is in another cluster.
  template <typename Request>
  CallTask<Request> call(rpc::Endpoint target, Request request, Duration timeout) {
    if (!is_local(target)) {
      co_return co_await rpc_.call(target, Call<Request>{{cluster_id_, std::move(request)}},
                                   get_monotonic_time() + timeout);
    }
    const auto* handler = std::any_cast<CallHandler<Request>>(&handlers_[Request::kVerb.id]);
    if (!handler) co_return make_error(ErrorCode::not_ready, "the local node is not a member yet");
    co_return co_await (*handler)(target, std::move(request));
  }

  template <typename Message>
  void send_message(const rpc::Endpoint& target, Message message) {
    rpc_.send_message(target, Tagged<Message>{cluster_id_, std::move(message)});
  }

  template <typename Request>
  void register_call_handler(CallHandler<Request> handler) {
    handlers_[Request::kVerb.id] = handler;
    rpc_.register_call_handler<Call<Request>>(
        [this, handler](rpc::Endpoint source, Call<Request> request) -> CallTask<Request> {
          CO_RETURN_IF_ERROR(check_cluster_id(request.cluster_id));
          co_return co_await handler(source, std::move(request.body));
        });
  }

  template <typename Message>
  void register_message_handler(std::function<void(const rpc::Endpoint&, Message)> handler) {
    rpc_.register_message_handler<Tagged<Message>>(
        [this, handler](rpc::Endpoint source, Tagged<Message> message) {
          if (message.cluster_id == cluster_id_) handler(source, std::move(message.body));
        });
  }

 private:
  template <typename Body>
  struct Tagged {
    static constexpr rpc::Verb kVerb = Body::kVerb;

    Uuid cluster_id;
    Body body;
    WIDECORE_FIELDS(cluster_id, body)
  };
  template <typename Request>
  struct Call : Tagged<Request> {
    using Response = typename Request::Response;
  };

  Result<> check_cluster_id(const Uuid& cluster_id) const {
    if (cluster_id == cluster_id_) return {};
    return make_error(ErrorCode::unauthorized, "{} belongs to cluster {}, not to cluster {}",
                      format_socket_address(get_local_address()), format_uuid(cluster_id_),
                      format_uuid(cluster_id));
  }

  rpc::RpcService& rpc_;
  Uuid cluster_id_;
  Uuid local_host_id_;
  std::map<uint8_t, std::any> handlers_;  // CallHandler by verb id.
};

}  // namespace widecore::cluster
