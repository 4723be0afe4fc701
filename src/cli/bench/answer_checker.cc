#include "cli/bench/answer_checker.h"

#include <limits>

namespace widecore::cli::bench {
namespace {

constexpr EventTime kMaxEventTime = std::numeric_limits<EventTime>::max();
constexpr EventTime kMinEventTime = 0;
// Servers round expiry times to seconds, and their clocks differ from the client's.
constexpr Duration kExpiryTolerance = 2s;

}  // namespace

AnswerChecker::AnswerChecker(const Dataset& dataset, const WriteTracker& tracker,
                             ReadRequest request, Freshness freshness, WallTime send_time)
    : dataset_(dataset),
      tracker_(tracker),
      request_(request),
      freshness_(freshness),
      send_time_(send_time),
      first_event_time_(tracker.get_first_event_time()),
      first_feature_(request.kind == ReadKind::history ? request.feature : 0),
      end_feature_(dataset.get_feature_count(request.user)) {
  if (request.kind == ReadKind::history) end_feature_ = std::min(end_feature_, first_feature_ + 1);
  for (uint32_t feature = first_feature_; feature < end_feature_; ++feature) {
    states_.push_back(freshness.includes_acknowledged_writes
                          ? tracker.get_state(dataset.get_feature_index(request.user, feature))
                          : FeatureState());
  }
}

// Returns the time of the feature's last write, if all its writes were acknowledged before the read
// and none has begun since.
std::optional<EventTime> AnswerChecker::find_final_time(uint32_t feature) const {
  const FeatureState state = states_[feature - first_feature_];
  const FeatureState current =
      tracker_.get_state(dataset_.get_feature_index(request_.user, feature));
  if (state.issued_count == 0 || state.unacknowledged_mask != 0 || state.has_older_gap ||
      state.issued_count != current.issued_count) {
    return std::nullopt;
  }
  return first_event_time_ + state.issued_count - 1;
}

// Whether the acknowledged write of `time` to an expiring feature cannot have expired by `now`.
bool AnswerChecker::must_be_live(uint32_t feature, EventTime time, WallTime now) const {
  const auto write_time =
      tracker_.find_send_time(dataset_.get_feature_index(request_.user, feature), time);
  return write_time &&
         now + kExpiryTolerance < *write_time + dataset_.get_options().ttl_seconds * 1s;
}

// Whether the acknowledged write of `time` to an expiring feature had expired before the read.
bool AnswerChecker::must_be_expired(uint32_t feature, EventTime time) const {
  const auto write_time =
      tracker_.find_send_time(dataset_.get_feature_index(request_.user, feature), time);
  const Duration lifetime = freshness_.write_timeout + dataset_.get_options().ttl_seconds * 1s;
  return write_time && *write_time + lifetime + kExpiryTolerance < send_time_;
}

// Returns the newest required event time below `limit`.
std::optional<EventTime> AnswerChecker::find_required_time(uint32_t feature, EventTime limit,
                                                           WallTime now) const {
  const DatasetOptions& options = dataset_.get_options();
  const FeatureKind kind = dataset_.get_feature_kind(request_.user, feature);
  if (kind == FeatureKind::permanent || (kind == FeatureKind::expiring && !options.overwrites)) {
    const auto version = states_[feature - first_feature_].find_acknowledged_version(
        std::clamp<EventTime>(limit - first_event_time_, 0, UINT32_MAX));
    if (version && (kind == FeatureKind::permanent ||
                    must_be_live(feature, first_event_time_ + *version, now))) {
      return first_event_time_ + *version;
    }
  } else {
    const std::optional<EventTime> time = find_final_time(feature);
    if (time && *time < limit && !tracker_.is_deletion(kind, *time)) {
      if (kind == FeatureKind::deleted || must_be_live(feature, *time, now)) return time;
    }
    // An earlier process may have removed the loaded rows.
    return std::nullopt;
  }
  if (!freshness_.includes_loaded_rows || limit <= Dataset::get_loaded_event_time(0))
    return std::nullopt;
  for (uint32_t loaded = dataset_.get_loaded_version_count(request_.user, feature); loaded-- > 0;) {
    if (Dataset::get_loaded_event_time(loaded) >= limit) continue;
    if (options.has_aged_rows &&
        now + kExpiryTolerance >=
            WallTime(first_event_time_ * 1ms) +
                dataset_.get_loaded_ttl_seconds(request_.user, feature, loaded) * 1s) {
      break;
    }
    return Dataset::get_loaded_event_time(loaded);
  }
  return std::nullopt;
}

// Whether the row was deleted or had expired before the read was sent.
bool AnswerChecker::is_removed(uint32_t feature, EventTime time) const {
  const FeatureKind kind = dataset_.get_feature_kind(request_.user, feature);
  if (kind == FeatureKind::permanent) return false;
  if (kind == FeatureKind::deleted) {
    const FeatureState state = states_[feature - first_feature_];
    auto version = state.find_acknowledged_version(UINT32_MAX);
    while (version && !tracker_.is_deletion(kind, first_event_time_ + *version)) {
      version = state.find_acknowledged_version(*version);
    }
    return version && time <= first_event_time_ + *version;
  }
  const DatasetOptions& options = dataset_.get_options();
  if (time < first_event_time_ && !options.overwrites) {
    if (!options.has_aged_rows) return false;
    const auto version = dataset_.find_loaded_version(request_.user, feature, time);
    return !version ||
           tracker_.get_load_end_time() + kExpiryTolerance +
                   dataset_.get_loaded_ttl_seconds(request_.user, feature, *version) * 1s <
               send_time_;
  }
  if (!options.overwrites && must_be_expired(feature, time)) {
    const uint32_t version = time - first_event_time_;
    if (states_[feature - first_feature_].find_acknowledged_version(version + 1) == version) {
      return true;
    }
  }
  const std::optional<EventTime> final_time = find_final_time(feature);
  return final_time && must_be_expired(feature, *final_time);
}

Result<> AnswerChecker::check_nothing_skipped(uint32_t feature, EventTime after, EventTime before,
                                              WallTime now) const {
  if (before == kMinEventTime) return {};
  const std::optional<EventTime> required = find_required_time(feature, before, now);
  if (!required || *required <= after) return {};
  return make_error(ErrorCode::corruption, "missing row: user_id={}, feature={}, event_time={}",
                    request_.user, dataset_.get_feature_name(feature), *required);
}

Result<> AnswerChecker::check_values(uint32_t feature, EventTime time,
                                     std::span<const client::Value> values) const {
  const char* defect = is_removed(feature, time) ? "deleted or expired row" : nullptr;
  for (uint32_t column = 0; column < values.size(); ++column) {
    if (!dataset_.is_expected_value(request_.user, feature, time, column,
                                    values[column].get_bytes()))
      defect = "wrong value";
  }
  if (defect == nullptr) return {};
  return make_error(ErrorCode::corruption, "{}: user_id={}, feature={}, event_time={}", defect,
                    request_.user, dataset_.get_feature_name(feature), time);
}

Result<> AnswerChecker::check_rows(const client::ResultSet& rows, WallTime now) const {
  const size_t row_limit = request_.kind == ReadKind::history      ? kHistoryLimit
                           : request_.kind == ReadKind::first_rows ? kFirstRowsLimit
                                                                   : SIZE_MAX;
  uint32_t feature = first_feature_;
  EventTime time_limit = kMaxEventTime;
  const auto skip_to_feature = [&](uint32_t next_feature) -> Result<> {
    for (; feature < next_feature; ++feature, time_limit = kMaxEventTime) {
      RETURN_IF_ERROR(check_nothing_skipped(feature, kMinEventTime, time_limit, now));
    }
    return {};
  };
  const DatasetOptions& options = dataset_.get_options();
  const bool has_one_row_per_feature = request_.kind == ReadKind::newest || options.overwrites;
  for (size_t index = 0; index < rows.get_row_count(); ++index) {
    const std::span<const client::Value> row = rows.get_row(index);
    const auto row_feature = row.size() == 2 + options.value_column_count
                                 ? dataset_.parse_feature_name(row[0].get_bytes())
                                 : std::nullopt;
    const auto time = row_feature ? client::decode_integer<EventTime>(row[1]) : std::nullopt;
    if (index >= row_limit || !time || *time <= kMinEventTime || *row_feature < feature ||
        *row_feature >= end_feature_ || (*row_feature == feature && *time >= time_limit)) {
      return make_error(ErrorCode::corruption, "unexpected or misordered row: user_id={}, index={}",
                        request_.user, index);
    }
    RETURN_IF_ERROR(skip_to_feature(*row_feature));
    RETURN_IF_ERROR(check_nothing_skipped(feature, *time, time_limit, now));
    RETURN_IF_ERROR(check_values(feature, *time, row.subspan(2)));
    time_limit = has_one_row_per_feature ? kMinEventTime : *time;
  }
  return rows.get_row_count() == row_limit ? Result<>() : skip_to_feature(end_feature_);
}

}  // namespace widecore::cli::bench
