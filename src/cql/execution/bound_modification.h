#pragma once

#include <vector>

#include "cql/execution/cell_collector.h"
#include "cql/execution/key_selection.h"

namespace widecore::cql {

// For a request that repeats an earlier attempt. By default a TTL counts from the statement's time.
struct TtlOrigin {
  WallSeconds first_attempt_time = UINT32_MAX;
  WallSeconds min_expiry = 0;
};

// An INSERT, UPDATE or DELETE with its values. It encodes the change to each selected partition.
// Errors of all functions: invalid_argument.
class BoundModification {
 public:
  // All arguments must outlive this object.
  BoundModification(const ModificationPlan& plan, EvaluationContext& context,
                    ListSegmentGenerator& list_segments)
      : plan_(plan), context_(context), list_segments_(list_segments) {}

  // Must be called first.
  Result<> bind_values(Timestamp timestamp, TtlOrigin ttl_origin = {});

  bool has_ttl() const { return times_.liveness.ttl_seconds != 0; }
  // Empty if the statement selects no row.
  std::span<const Bytes> get_partition_keys() const { return keys_; }
  // Returns the ranges of the stored rows that encode_partition() needs, as in Slice.
  Bytes encode_read_ranges();

  // Returns an encoded partition of at most `max_bytes`, which is in the context's arena. If the
  // plan needs current lists, `current` is the stored partition, and must stay valid for the call.
  Result<Bytes> encode_partition(size_t max_bytes, Bytes current = {});

 private:
  Result<> bind_json_inputs();
  Result<> bind_times(Timestamp timestamp, TtlOrigin ttl_origin);
  void add_exact_keys(Bytes prefix, CellCollector& collector) const;
  Result<> append_rows(ByteBuffer& output, size_t max_bytes, Bytes current_entries);

  const ModificationPlan& plan_;
  EvaluationContext& context_;
  ListSegmentGenerator& list_segments_;
  std::vector<Value> json_inputs_;
  WriteTimes times_;
  BytesList keys_;
  BytesList prefixes_;  // Of the rows to change or delete.
  ExactKeys exact_keys_;
  Bytes deleted_ranges_;
};

}  // namespace widecore::cql
