#pragma once

#include <optional>
#include <vector>

#include "model/placement.h"
#include "rpc/verb.h"
#include "storage/lsm/manifest.h"

// The messages of file streaming, from a receiving core to a source core. See
// docs/internals/topology.md.
namespace widecore::convergence {

// For opening a stream and for each batch. The source may have to merge and write some large files
// first.
inline constexpr Duration kStreamBatchTimeout = 50s;

constexpr rpc::Verb make_stream_verb(uint8_t id) {
  return {id, rpc::Lane::bulk, SchedulingClass::catch_up};
}

// The response is the size of the source core's SSTable blocks in the span.
struct SpanSizeRequest {
  static constexpr rpc::Verb kVerb = make_stream_verb(117);
  using Response = uint64_t;

  TableId table_id;
  storage::TokenSpan span;
  WIDECORE_FIELDS(table_id, span)
};

struct OpenStreamResponse {
  uint64_t stream_id = 0;
  // Those of the request's peers that may lack data of the stream.
  std::vector<NodeId> lagging_peers;
  WIDECORE_FIELDS(stream_id, lagging_peers)
};

// The stream has all that the source core had synced of the receiving core's tokens in the span
// when the request arrived. Errors: not_ready: the source may lack data.
struct OpenStreamRequest {
  static constexpr rpc::Verb kVerb = make_stream_verb(118);
  using Response = OpenStreamResponse;

  TableId table_id;
  storage::TokenSpan span;
  uint32_t receiver_core = 0;
  uint32_t receiver_core_count = 0;
  uint32_t source_core_count = 0;  // As the receiver knows it.
  std::vector<NodeId> peers;       // The other replicas of the span.
  bool has_erasure = false;        // By the receiver's PurgeState. An earlier release omits it.
  WIDECORE_FIELDS(table_id, span, receiver_core, receiver_core_count, source_core_count, peers,
                  has_erasure)
};

// Describes a storage::FileBatch.
struct StreamedBatch {
  storage::TokenSpan span;
  std::vector<std::vector<storage::ManifestFile>> runs;
  WIDECORE_FIELDS(span, runs)
};

// Releases the stream's previous batch. An empty response ends the stream.
struct NextBatchRequest {
  static constexpr rpc::Verb kVerb = make_stream_verb(119);
  using Response = std::optional<StreamedBatch>;

  uint64_t stream_id = 0;
  WIDECORE_FIELDS(stream_id)
};

// Reads from a file of the stream's present batch.
struct FilePartRequest {
  static constexpr rpc::Verb kVerb = make_stream_verb(120);
  using Response = ByteBuffer;
  // A part is copied and checksummed without yielding.
  static constexpr uint32_t kMaxSize = 64_KiB;

  uint64_t stream_id = 0;
  uint64_t file_number = 0;
  uint64_t offset = 0;
  uint32_t size = 0;
  WIDECORE_FIELDS(stream_id, file_number, offset, size)
};

}  // namespace widecore::convergence
