#pragma once

#include "base/result.h"
#include "model/legacy_keys.h"
#include "model/read_command.h"
#include "model/schema.h"

namespace widecore::cql {

// Where the next page of a SELECT starts. It refers to nothing of the node that wrote it.
struct PagingState {
  Bytes partition_key;
  bool is_partition_finished = false;
  // The following three apply to an unfinished partition.
  Bytes boundary;  // Between the positions that were read and the rest.
  bool has_partition_rows = false;
  uint32_t remaining_partition_limit = kNoRowLimit;
  uint32_t remaining_limit = kNoRowLimit;
  LegacyKeyStage legacy_key_stage = LegacyKeyStage::stored;
  WIDECORE_FIELDS(partition_key, is_partition_finished, boundary, has_partition_rows,
                  remaining_partition_limit, remaining_limit, legacy_key_stage)
};

ByteBuffer encode_paging_state(const PagingState& state);

// `input` is untrusted. The result points into it. Errors: those of make_paging_state_error().
Result<PagingState> decode_paging_state(Bytes input, const TableSchema& table);

// Returns a protocol_error, as Cassandra does.
std::unexpected<Error> make_paging_state_error();

}  // namespace widecore::cql
