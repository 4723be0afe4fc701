#pragma once

#include "cql/execution/concurrent_read_limiter.h"
#include "cql/execution/page_reader.h"
#include "protocol/missing_partitions.h"
#include "replication/key_read.h"

namespace widecore::cql {

// Reads a page of the partitions that a SELECT lists, several at a time.
class MultiPartitionSelect {
 public:
  MultiPartitionSelect(BoundSelect& select, PageReader& reader, Response& response)
      : select_(select), reader_(reader), response_(response) {}

  // Fills the page that the reader has begun. The errors are those of PageReader.
  Task<Result<>> read_partitions();

 private:
  // Partitions that are read concurrently, and the memory of their results.
  struct Wave {
    ConcurrentReadLimiter::Reservation reservation;
    replication::MultiRead read;
  };

  // A second wave repeats the reads whose results were too large for the first one.
  enum class WaveKind : uint8_t { first, second };

  // Reads the first of `keys`: at least one, and as many as the page and the memory allow. The
  // first key's result is never discarded.
  Task<Wave> read_wave(std::span<const Bytes> keys, WaveKind kind);
  Task<> read_each_key(replication::MultiRead& read);
  // Reads the partitions again whose results in `read`, which is still pending, are incomplete.
  Task<> reread_large_partitions(const replication::MultiRead& read, Wave& large_wave);
  // Replaces results of `wave` with those of `large_wave` that are complete.
  void adopt_complete_results(Wave& large_wave, Wave& wave);
  void record_results(Wave& wave);
  // Whether the result of key `index` was discarded or cut to share the memory of `read`.
  bool needs_second_read(const replication::MultiRead& read, size_t index) const;
  // Adds the partitions of `wave` to the page until that is complete, and returns their number.
  Task<Result<size_t>> consume_wave(Wave& wave, protocol::MissingPartitions& missing);
  // How many reads can each have the byte limit of a single read.
  size_t get_full_size_read_count() const;

  BoundSelect& select_;
  PageReader& reader_;
  Response& response_;
};

}  // namespace widecore::cql
