#pragma once

#include <limits>
#include <span>
#include <string>

#include "model/cell.h"
#include "model/schema.h"

// The keys and rows of a batch log. A row's position is a time and a nonce.
namespace widecore::cql {

inline constexpr int kBucketCount = 256;

inline std::string make_bucket_key(int bucket) { return std::string(1, static_cast<char>(bucket)); }

void append_number_component(ByteBuffer& position, int64_t number);
// Adds the rows from `first_time` until `end_time`, in microseconds, to `ranges`.
void append_time_range(ByteBuffer& ranges, int64_t first_time,
                       int64_t end_time = std::numeric_limits<int64_t>::max());
void append_row_range(ByteBuffer& ranges, Bytes position);
ByteBuffer encode_row(Bytes position, std::span<Cell> cells, Tombstone tombstone);

std::vector<std::shared_ptr<const TableSchema>> list_batch_logs(const Schema& schema);

}  // namespace widecore::cql
