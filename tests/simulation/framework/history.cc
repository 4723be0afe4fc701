#include "simulation/framework/history.h"

#include <algorithm>

#include "runtime/simulation.h"

namespace widecore::simulation {
namespace {

double to_log_time(MonotonicTime time) { return to_seconds(time - kSimulationStartTime); }

}  // namespace

History::History(const HistoryOptions& options)
    : options_(options),
      cells_(options.partition_count, std::vector<CellHistory>(kStaticCell + 1)) {}

WriteId History::start_write(Write write) {
  const WriteId id = writes_.size();
  std::vector<CellHistory>& cells = cells_[write.partition];
  for (const CellIndex cell : write.written_cells) cells[cell].versions.push_back({id, false});
  for (const CellIndex cell : write.deleted_cells) cells[cell].versions.push_back({id, true});
  writes_.push_back({std::move(write)});
  return id;
}

void History::acknowledge_write(WriteId id, MonotonicTime time) {
  writes_[id].acknowledgement_time = time;
  const Write& write = writes_[id].write;
  if (write.replica_count == 1 && options_.may_lose_disk) return;
  for (const std::vector<CellIndex>* cells : {&write.written_cells, &write.deleted_cells}) {
    for (const CellIndex cell : *cells) {
      cells_[write.partition][cell].lower_bounds.push_back({id, time, write.replica_count, false});
    }
  }
}

Result<> History::reject_write(WriteId id) {
  writes_[id].is_rejected = true;
  if (!writes_[id].was_observed) return {};
  return make_error(ErrorCode::internal, "a rejected write was read: {}", describe_write(id));
}

bool History::has_clock_error(MonotonicTime start, MonotonicTime end) const {
  return std::ranges::any_of(clock_error_periods_, [&](const auto& period) {
    return period.first <= end && start <= period.second;
  });
}

bool History::can_explain(const Version& version, const Observation& observation,
                          MonotonicTime start, MonotonicTime end) const {
  const auto& [write, acknowledgement_time, is_rejected, was_observed] = writes_[version.writer];
  if (is_rejected || write.start_time > end) return false;
  if (version.is_tombstone) return !observation.is_live;
  if (observation.writer && observation.writer != version.writer) return false;
  if (write.ttl == 0s) return observation.is_live;
  if (has_clock_error(start, end) ||
      has_clock_error(write.start_time, acknowledgement_time.value_or(end))) {
    return true;
  }
  // One coordinator's clock sets the expiry, in whole seconds, and another's judges it.
  const Duration tolerance = 2 * options_.max_clock_skew + 1s;
  if (!observation.is_live) return end >= write.start_time + write.ttl - tolerance;
  return !acknowledgement_time || start <= *acknowledgement_time + write.ttl + tolerance;
}

std::optional<WriteId> History::find_explanation(int partition, const Observation& observation,
                                                 const LowerBound* bound, MonotonicTime start,
                                                 MonotonicTime end) const {
  std::optional<WriteId> oldest;
  for (const Version& version : cells_[partition][observation.cell].versions) {
    const int64_t timestamp = get_timestamp(version.writer);
    if (bound != nullptr && timestamp < get_timestamp(bound->writer)) continue;
    if (oldest && timestamp > get_timestamp(*oldest)) continue;
    if (can_explain(version, observation, start, end)) oldest = version.writer;
  }
  return oldest;
}

const History::LowerBound* History::find_lower_bound(const Read& read, CellIndex cell) const {
  MonotonicTime time_limit = read.start_time;
  for (const auto& [start, end] : superseded_periods_) {
    if (read.replica_count == 1 && read.start_time <= end) time_limit = std::min(time_limit, start);
  }
  const LowerBound* newest = nullptr;
  for (const LowerBound& bound : cells_[read.partition][cell].lower_bounds) {
    if (bound.time >= time_limit) continue;
    if (bound.replica_count + read.replica_count <= options_.replication_factor) continue;
    if (newest == nullptr || get_timestamp(bound.writer) > get_timestamp(newest->writer)) {
      newest = &bound;
    }
  }
  return newest;
}

Result<> History::record_read(const Read& read) {
  const int quorum = options_.replication_factor / 2 + 1;
  for (const Observation& observation : read.observations) {
    const LowerBound* const bound = find_lower_bound(read, observation.cell);
    if (bound == nullptr && !observation.is_live) continue;
    const std::optional<WriteId> writer =
        find_explanation(read.partition, observation, bound, read.start_time, read.end_time);
    if (!writer) {
      const std::string requirement =
          bound == nullptr
              ? "no such write was live"
              : fmt::format("at {:.6f} a {} had established {}", to_log_time(bound->time),
                            bound->is_from_read ? "quorum read" : "write",
                            describe_write(bound->writer));
      return make_error(
          ErrorCode::internal, "wrong read of {} replicas from {:.6f} to {:.6f}: {}, but {}",
          read.replica_count, to_log_time(read.start_time), to_log_time(read.end_time),
          describe_cell(read.partition, observation), requirement);
    }
    if (observation.writer) writes_[*writer].was_observed = true;
    const bool is_known =
        bound != nullptr && bound->writer == writer && bound->replica_count >= quorum;
    if (read.replica_count >= quorum && !is_known) {
      cells_[read.partition][observation.cell].lower_bounds.push_back(
          {*writer, read.end_time, quorum, true});
    }
  }
  return read.is_atomic ? check_atomicity(read) : Result<>();
}

Result<> History::check_atomicity(const Read& read) const {
  for (const Observation& value : read.observations) {
    if (!value.writer) continue;
    const Write& write = writes_[*value.writer].write;
    const LowerBound bound{.writer = *value.writer};
    for (const Observation& other : read.observations) {
      const bool is_modified = std::ranges::count(write.written_cells, other.cell) > 0 ||
                               std::ranges::count(write.deleted_cells, other.cell) > 0;
      if (!is_modified ||
          find_explanation(read.partition, other, &bound, read.start_time, read.end_time)) {
        continue;
      }
      return make_error(ErrorCode::internal,
                        "partial write in a read of {} replicas from {:.6f} to {:.6f}: {}, but {}",
                        read.replica_count, to_log_time(read.start_time),
                        to_log_time(read.end_time), describe_cell(read.partition, value),
                        describe_cell(read.partition, other));
    }
  }
  return {};
}

Result<> History::check_durability(int partition, MonotonicTime time,
                                   const std::vector<std::vector<Observation>>& replicas) const {
  for (CellIndex cell = 0; cell <= kStaticCell; ++cell) {
    for (const LowerBound& bound : cells_[partition][cell].lower_bounds) {
      if (bound.time > time || bound.is_from_read) continue;
      const auto copy_count = std::ranges::count_if(replicas, [&](const auto& replica) {
        return find_explanation(partition, replica[cell], &bound, time, time).has_value();
      });
      if (copy_count >= bound.replica_count) continue;
      std::string states;
      for (const auto& replica : replicas) states += "; " + describe_cell(partition, replica[cell]);
      return make_error(
          ErrorCode::internal, "a power loss at {:.6f} leaves {} of {} acknowledged copies of {}{}",
          to_log_time(time), copy_count, bound.replica_count, describe_write(bound.writer), states);
    }
  }
  return {};
}

std::string History::describe_write(WriteId id) const {
  if (id >= writes_.size()) return fmt::format("write {}, which does not exist", id);
  const WriteRecord& record = writes_[id];
  std::string outcome = record.is_rejected ? "rejected" : "no outcome";
  if (record.acknowledgement_time) {
    outcome = fmt::format("acknowledged at {:.6f}", to_log_time(*record.acknowledgement_time));
  }
  return fmt::format("write {} [{}; timestamp {}; {} replicas; started at {:.6f}; {}]", id,
                     record.write.description, record.write.timestamp, record.write.replica_count,
                     to_log_time(record.write.start_time), outcome);
}

std::string History::describe_cell(int partition, const Observation& observation) const {
  const int row = observation.cell / (kValueColumnCount + 1);
  const int column = observation.cell % (kValueColumnCount + 1);
  const std::string name =
      observation.cell == kStaticCell
          ? "the static cell"
          : fmt::format("row ({}, {}) {}", row / kItemCount, row % kItemCount,
                        column == kMarkerColumn ? "marker" : fmt::format("value{}", column));
  std::string state = observation.is_live ? "live" : "absent";
  if (observation.writer) state = "from " + describe_write(*observation.writer);
  return fmt::format("partition {} {} is {}", partition, name, state);
}

}  // namespace widecore::simulation
