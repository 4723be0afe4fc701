#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "runtime/clock.h"

// The record of what clients sent and received, and the promises that it must satisfy. It is
// written from docs/manual/guarantees.md and CQL semantics, and uses no code of the server.
namespace widecore::simulation {

// Every partition has the same small key space, so a deletion is a tombstone for each cell in it.
inline constexpr int kGroupCount = 3;
inline constexpr int kItemCount = 4;
inline constexpr int kValueColumnCount = 2;

struct RowKey {
  int group = 0;
  int item = 0;
  bool operator==(const RowKey&) const = default;
};

// A row has a cell for each value column, and its row marker, which only INSERT writes.
using CellIndex = int;
inline constexpr int kMarkerColumn = kValueColumnCount;
inline constexpr CellIndex kStaticCell = kGroupCount * kItemCount * (kValueColumnCount + 1);

constexpr CellIndex get_cell_index(RowKey row, int column) {
  return (row.group * kItemCount + row.item) * (kValueColumnCount + 1) + column;
}

using WriteId = size_t;

struct Write {
  int partition = 0;
  std::vector<CellIndex> written_cells;
  std::vector<CellIndex> deleted_cells;
  int64_t timestamp = 0;  // Unique.
  Duration ttl{};         // 0: none.
  int replica_count = 0;  // Of its consistency level.
  MonotonicTime start_time;
  std::string description;
};

// What a read showed about one cell.
struct Observation {
  CellIndex cell = 0;
  bool is_live = false;
  std::optional<WriteId> writer;  // Unknown for a row marker.
  bool operator==(const Observation&) const = default;
};

struct Read {
  int partition = 0;
  int replica_count = 0;
  MonotonicTime start_time;
  MonotonicTime end_time;
  std::vector<Observation> observations;
  // One page, which shows each write as a whole or not at all.
  bool is_atomic = false;
};

struct HistoryOptions {
  int partition_count = 1;
  int replication_factor = 3;
  // The most that a server's clock differs from true time.
  Duration max_clock_skew{};
  // If a disk may be lost, a write that one replica acknowledged may be lost with it.
  bool may_lose_disk = false;
};

// All errors are violations, with the code `internal` and a message that explains them.
class History {
 public:
  explicit History(const HistoryOptions& options);

  WriteId start_write(Write write);
  void acknowledge_write(WriteId id, MonotonicTime time);
  // For an error that promises that nothing was applied. A write without an outcome may or may not
  // be applied, at any time.
  Result<> reject_write(WriteId id);

  // Checks that each cell is from a write that had started, was not rejected, had not expired, and
  // is at least as new as every write whose replicas must overlap those of the read. A read of at
  // least a quorum must also be as new as all such reads that ended before it started.
  // An atomic read that has a value of a write must have no older version of its other cells.
  Result<> record_read(const Read& read);
  // Checks that each write that was acknowledged before `time` is, unless it is superseded, on as
  // many replicas as its level requires. `replicas` has every cell of each replica at `time`.
  Result<> check_durability(int partition, MonotonicTime time,
                            const std::vector<std::vector<Observation>>& replicas) const;

  // Between the two calls, a superseded copy of a node runs and cannot know it. A read at ONE
  // through it lacks later writes, even those at ALL.
  void begin_superseded_copy(MonotonicTime time) {
    superseded_periods_.emplace_back(time, MonotonicTime::max());
  }
  void end_superseded_copy(MonotonicTime time) { superseded_periods_.back().second = time; }

  // Between the two calls, the clocks of servers may have any error. A read in that time may show
  // any value with a TTL as live or expired, and a write in it may get any expiry.
  void begin_clock_error(MonotonicTime time) {
    clock_error_periods_.emplace_back(time, MonotonicTime::max());
  }
  void end_clock_error(MonotonicTime time) { clock_error_periods_.back().second = time; }
  bool has_clock_error(MonotonicTime start, MonotonicTime end) const;

  size_t get_write_count() const { return writes_.size(); }

 private:
  struct WriteRecord {
    Write write;
    std::optional<MonotonicTime> acknowledgement_time;
    bool is_rejected = false;
    bool was_observed = false;
  };
  struct Version {
    WriteId writer;
    bool is_tombstone;
  };
  // From `time` on, `replica_count` replicas hold a version that is not older than `writer`'s.
  struct LowerBound {
    WriteId writer;
    MonotonicTime time;
    int replica_count;
    bool is_from_read;
  };
  struct CellHistory {
    std::vector<Version> versions;
    std::vector<LowerBound> lower_bounds;
  };

  int64_t get_timestamp(WriteId id) const { return writes_[id].write.timestamp; }
  bool can_explain(const Version& version, const Observation& observation, MonotonicTime start,
                   MonotonicTime end) const;
  // The oldest write, not older than `bound`, that explains `observation`.
  std::optional<WriteId> find_explanation(int partition, const Observation& observation,
                                          const LowerBound* bound, MonotonicTime start,
                                          MonotonicTime end) const;
  const LowerBound* find_lower_bound(const Read& read, CellIndex cell) const;
  Result<> check_atomicity(const Read& read) const;
  std::string describe_write(WriteId id) const;
  std::string describe_cell(int partition, const Observation& observation) const;

  const HistoryOptions options_;
  std::vector<WriteRecord> writes_;
  std::vector<std::pair<MonotonicTime, MonotonicTime>> superseded_periods_;
  std::vector<std::pair<MonotonicTime, MonotonicTime>> clock_error_periods_;
  std::vector<std::vector<CellHistory>> cells_;  // By partition and CellIndex.
};

}  // namespace widecore::simulation
