#pragma once

#include "cql/session.h"
#include "protocol/handshake.h"
#include "runtime/socket.h"
#include "server/connection/cql_metrics.h"

namespace widecore::server {

// Encodes the responses of one connection, and decides when they are sent.
class ResponseWriter {
 public:
  // `startup_options` may change until the handshake is complete.
  ResponseWriter(Socket& socket, const protocol::StartupOptions& startup_options,
                 const CqlMetrics& metrics, Duration batching_interval);

  void send_result(int16_t stream, const cql::Response& response);
  void send_error(int16_t stream, const Error& error, protocol::ErrorContext context = {});
  // Schedules the send of a read's response, which may wait for the other reads of its batch.
  void expedite_read_response(MonotonicTime start_time, bool has_unfinished_reads);

  // Sends a copy of the error frame `rejection` with the next batch of rejections.
  void add_rejection(int16_t stream, Bytes rejection);
  bool has_unsent_rejections() const { return !rejections_.empty(); }
  void send_rejections();
  // Lengthens the batching intervals until rejections have ceased.
  void record_overload();

 private:
  void set_batching_interval(Duration interval);

  Socket& socket_;
  const protocol::StartupOptions& startup_options_;
  const CqlMetrics& metrics_;
  const Duration normal_batching_interval_;
  Duration batching_interval_{};
  ByteBuffer rejections_;  // Their frames.
  Timer rejection_timer_;
};

}  // namespace widecore::server
