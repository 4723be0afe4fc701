#pragma once

#include <optional>

#include "base/checksum.h"
#include "model/placement.h"
#include "model/read_command.h"
#include "replication/messages/read_view.h"
#include "replication/messages/sender_versions.h"
#include "rpc/verb.h"
#include "runtime/clock.h"

// The requests that a coordinator sends to replicas. docs/internals/internode-protocol.md lists the
// payloads.
namespace widecore::replication {

inline constexpr rpc::Verb kWriteVerb{64, rpc::Lane::foreground, SchedulingClass::write};
inline constexpr rpc::Verb kReadVerb{65, rpc::Lane::foreground, SchedulingClass::read};
inline constexpr rpc::Verb kScanVerb{66, rpc::Lane::bulk, SchedulingClass::scan};
inline constexpr rpc::Verb kForwardVerb{67, rpc::Lane::foreground, SchedulingClass::read};
inline constexpr rpc::Verb kWatermarkVerb{68, rpc::Lane::foreground, SchedulingClass::write};
inline constexpr rpc::Verb kReplayVerb{69, rpc::Lane::bulk, SchedulingClass::catch_up};
inline constexpr rpc::Verb kCheckVerb{70, rpc::Lane::foreground, SchedulingClass::read};
inline constexpr rpc::Verb kSchemaLeaseVerb{71, rpc::Lane::foreground, SchedulingClass::write};
inline constexpr rpc::Verb kDiskLatencyVerb{75, rpc::Lane::foreground, SchedulingClass::read};
inline constexpr rpc::Verb kSizeLimitVerb{76, rpc::Lane::foreground, SchedulingClass::write};

inline uint64_t compute_digest(const ReadResult& result) {
  return compute_hash(result.partition,
                      result.has_more ? compute_hash(result.resume_position) : uint64_t{0});
}

enum class ReadMode : uint8_t {
  // The response is empty if the replica's result has the expected digest, and otherwise a
  // serialized ReadResult, so a mismatch needs no second round trip.
  digest,
  // The response is kNothingPendingResponse, without a read, if the coordinator has synced all that
  // the replica has of the partition. Otherwise it is that of a digest read.
  check,
  // The response is a serialized ReadResult if the coordinator has synced all of it, and otherwise
  // empty.
  tracked_data,
  // A digest read, which first waits until the writes that the replica has received are synced.
  after_sync,
};

// Shorter than any serialized ReadResult.
inline constexpr Bytes kNothingPendingResponse = "=";

// Even a read with a later deadline retains a snapshot only this long without using it.
inline constexpr Duration kMaxSnapshotTimeout = 30s;

// Names the replica's snapshot from which a read of a ReadView is served.
struct SnapshotReference {
  SnapshotId id = 0;        // 0 for a read of the current state.
  uint32_t timeout_ms = 0;  // The snapshot expires this long after the request.
  bool is_new = false;      // The request opens it.
  WIDECORE_FIELDS(id, timeout_ms, is_new)
};

struct CloseSnapshot {
  static constexpr rpc::Verb kVerb{160, rpc::Lane::foreground, SchedulingClass::read};
  SnapshotId id = 0;
  WIDECORE_FIELDS(id)
};

// Applies to the requests of earlier releases, which have no timeout.
inline constexpr uint32_t kDefaultReplicaTimeoutMs = 30'000;

// The result ends after `deadline`, so that a round expires before its replicas report that.
inline uint32_t compute_replica_timeout_ms(MonotonicTime deadline) {
  return static_cast<uint32_t>(
      std::clamp<Duration>(deadline - get_monotonic_time(), Duration::zero(), 24h) / 1ms + 2);
}

struct ReadRequest {
  ReadCommand command;
  std::optional<uint64_t> expected_digest;
  ReadMode mode = ReadMode::digest;
  NodeId coordinator = 0;
  SenderVersions versions;
  SnapshotReference snapshot;                           // Requires Feature::partition_views.
  uint32_t sync_timeout_ms = kDefaultReplicaTimeoutMs;  // For ReadMode::after_sync.
};

inline void append_read_request(ByteBuffer& output, const ReadRequest& request) {
  append_read_command(output, request.command);
  serialize_into(output, std::tie(request.expected_digest, request.mode, request.coordinator));
  append_sender_versions(output, request.versions);
  if (request.mode == ReadMode::after_sync) [[unlikely]] {
    serialize_into(output, std::tie(request.snapshot, request.sync_timeout_ms));
  } else if (request.snapshot.id != 0) [[unlikely]] {
    serialize_into(output, request.snapshot);
  }
}

// The result points into the reader's input. The caller checks reader.has_failed().
inline ReadRequest read_read_request(ByteReader& reader) {
  ReadRequest request{read_read_command(reader)};
  auto fields = std::tie(request.expected_digest, request.mode, request.coordinator);
  deserialize_from(reader, fields);
  request.versions = read_sender_versions(reader);
  if (reader.is_at_end()) [[likely]]
    return request;
  deserialize_from(reader, request.snapshot);
  if (!reader.is_at_end()) deserialize_from(reader, request.sync_timeout_ms);
  return request;
}

struct ScanRequest : ScanCommand {
  SenderVersions versions;
  // The replica starts no step of the scan later than this after its arrival.
  uint32_t timeout_ms = kDefaultReplicaTimeoutMs;

  // These fields extend the record of the command.
  auto get_fields() {
    return std::tuple_cat(ScanCommand::get_fields(),
                          std::tie(versions.placement, versions.schema, timeout_ms));
  }
  auto get_fields() const {
    return std::tuple_cat(ScanCommand::get_fields(),
                          std::tie(versions.placement, versions.schema, timeout_ms));
  }
};

// A request of kCheckVerb is a CheckHeader and up to kMaxCheckCount keys. Bit i of the response is
// set if the coordinator has synced all that the replica has of key i.
using CheckMask = uint64_t;
inline constexpr size_t kMaxCheckCount = 64;

struct CheckHeader {
  // It is added to the node id if versions follow. A probe without keys has none.
  static constexpr uint64_t kHasVersions = uint64_t{std::numeric_limits<NodeId>::max()} + 1;

  NodeId coordinator = 0;
  SenderVersions versions;
};

inline void append_check_header(ByteBuffer& output, const CheckHeader& header) {
  append_varint(output, CheckHeader::kHasVersions + header.coordinator);
  append_sender_versions(output, header.versions);
}

// The caller checks reader.has_failed().
inline CheckHeader read_check_header(ByteReader& reader) {
  const uint64_t value = reader.read_varint();
  if (value >= 2 * CheckHeader::kHasVersions) reader.mark_failed();
  return {static_cast<NodeId>(value),
          value >= CheckHeader::kHasVersions ? read_sender_versions(reader) : SenderVersions()};
}

// A check does not depend on the key's bytes.
inline void append_checked_key(ByteBuffer& output, const PartitionKey& key) {
  append_varint(output, key.table_id.get_value());
  append_little_endian(output, key.token);
}

inline PartitionKey read_checked_key(ByteReader& reader) {
  return {.table_id = TableId(reader.read_varint()), .token = reader.read_little_endian<Token>()};
}

}  // namespace widecore::replication
