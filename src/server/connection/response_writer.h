#pragma once

#include "base/random.h"
#include "cql/session.h"
#include "protocol/handshake.h"
#include "runtime/socket.h"
#include "server/connection/cql_metrics.h"

namespace widecore::rpc {
class RpcService;
}

namespace widecore::server {

class DatagramChannel;

// Returns the batching interval of a connection whose requests are shed, and which had
// `response_count` responses in the last interval between sends of rejections. It is random,
// because connections that were read together would exceed the target delay, and then leave the
// core idle.
Duration draw_overload_interval(Duration normal_interval, size_t response_count, Random& random);

// Encodes the responses of one connection, and decides when they are sent.
class ResponseWriter {
 public:
  // `startup_options` may change until the handshake is complete.
  ResponseWriter(Socket& socket, const protocol::StartupOptions& startup_options,
                 const CqlMetrics& metrics, rpc::RpcService& rpc, Duration batching_interval);

  // Results of the channel's requests are sent through it if they fit. It must outlive this object.
  void set_datagram_channel(DatagramChannel& channel) { channel_ = &channel; }

  void send_result(int16_t stream, const cql::Response& response);
  void send_error(int16_t stream, const Error& error, protocol::ErrorContext context = {});
  // Schedules the send of a read's response, which may wait for the other reads of its batch.
  void expedite_read_response(MonotonicTime start_time, bool has_unfinished_reads);

  // Sends a copy of the error frame `rejection` with the next batch of rejections.
  void add_rejection(int16_t stream, Bytes rejection);
  bool has_unsent_rejections() const { return !rejections_.empty(); }
  void send_rejections();
  // Lengthens the batching intervals until rejections have ceased.
  void record_overload() { is_overloaded_ = true; }

 private:
  void append_result(ByteBuffer& output, int16_t stream, const cql::Response& response);
  // Returns the interval that the next result should ask the client to keep, or zero.
  Duration take_pacing_hint();
  void set_batching_interval(Duration interval);
  void end_rejection_interval();

  Socket& socket_;
  DatagramChannel* channel_ = nullptr;
  const protocol::StartupOptions& startup_options_;
  const CqlMetrics& metrics_;
  rpc::RpcService& rpc_;
  MonotonicTime min_send_time_;  // It is after the last send while the network is congested.
  MonotonicTime last_result_time_;
  MonotonicTime next_pacing_hint_time_;
  const Duration normal_batching_interval_;
  Duration batching_interval_{};
  ByteBuffer rejections_;  // Their frames.
  Timer rejection_timer_;
  // In the current interval of that timer.
  size_t response_count_ = 0;
  bool is_overloaded_ = false;
};

}  // namespace widecore::server
