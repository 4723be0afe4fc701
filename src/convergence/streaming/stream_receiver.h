#pragma once

#include "convergence/recovery/recovery_context.h"
#include "convergence/streaming/stream_messages.h"
#include "storage/lsm/span_export.h"

namespace widecore::convergence {

// Copies one span of one table from one node into this core's store, as SSTable files. The gate
// must refuse reads of the span meanwhile.
class StreamReceiver {
 public:
  StreamReceiver(const RecoveryCore& core, NodeId source, const ReplicatedSpan& part);

  // Whether the source has so much more than this core that comparing rows would be slower.
  Task<Result<bool>> check_should_stream() const;
  // On success the store durably has all that the source had synced at the call.
  // Errors: those of the source, of the store and of the connection. conflict: a purge round
  // intervened. The batches that were imported before an error remain.
  Task<Result<>> copy_files();

 private:
  Task<Result<>> copy_from_core(CoreId source_core);
  Task<Result<storage::FileBatch>> receive_batch(const StreamedBatch& description);
  Task<Result<std::shared_ptr<storage::SSTable>>> receive_file(storage::SSTableDescriptor source);
  PurgeEpoch get_purge_epoch() const;

  const RecoveryCore& core_;
  const ReplicatedSpan& part_;
  const rpc::Endpoint source_node_;
  const uint32_t source_core_count_;
  // The stream that is being received.
  rpc::Endpoint endpoint_;
  uint64_t stream_id_ = 0;
  Counter& received_bytes_ = register_counter("widecore_streaming_received_bytes_total",
                                              "SSTable bytes received while copying ranges.");
};

}  // namespace widecore::convergence
