#pragma once

#include <map>

#include "convergence/recovery/recovery_context.h"
#include "convergence/streaming/stream_messages.h"
#include "runtime/scheduling/rate_limiter.h"
#include "storage/lsm/span_export.h"

namespace widecore::convergence {

// Serves the SSTables of one core to the cores that copy them. A stream that is not used for a
// minute ends. Ownership: the constructing core, until the process ends.
class StreamSource {
 public:
  // Registers the handlers. While lookups read from disk, all streams together send at most
  // `busy_bytes_per_second`, unless that is 0.
  StreamSource(const RecoveryCore& core, uint64_t busy_bytes_per_second);

  void set_busy_rate(uint64_t bytes_per_second) { busy_bytes_per_second_ = bytes_per_second; }

 private:
  struct Stream {
    storage::SpanExport span_export;
    std::map<uint64_t, std::shared_ptr<storage::SSTable>> batch_files;  // By file number.
    MonotonicTime last_use_time;
    Semaphore batch_mutex{1};
  };

  Task<Result<OpenStreamResponse>> open_stream(OpenStreamRequest request);
  // Returns those of `peers` that cannot soon be shown to have all that this core has synced.
  Task<std::vector<NodeId>> list_lagging_peers(std::vector<NodeId> peers) const;
  Task<Result<std::optional<StreamedBatch>>> prepare_next_batch(NextBatchRequest request);
  Task<Result<ByteBuffer>> read_file_part(FilePartRequest request);
  Result<std::shared_ptr<Stream>> use_stream(uint64_t stream_id);
  void close_idle_streams();

  const RecoveryCore core_;
  uint64_t busy_bytes_per_second_;
  RateLimiter rate_limiter_;
  std::map<uint64_t, std::shared_ptr<Stream>> streams_;
  Timer idle_timer_{[this] { close_idle_streams(); }};
  Counter& sent_bytes_ = register_counter("widecore_streaming_sent_bytes_total",
                                          "SSTable bytes sent to nodes that copy a range.");
};

}  // namespace widecore::convergence
