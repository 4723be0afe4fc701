#include "cli/bench/answer_checker.h"

#include <limits>

namespace widecore::cli::bench {
namespace {

constexpr EventTime kMaxEventTime = std::numeric_limits<EventTime>::max();
constexpr EventTime kMinEventTime = 0;

}  // namespace

AnswerChecker::AnswerChecker(const Dataset& dataset, const WriteTracker& tracker,
                             ReadRequest request, Freshness freshness)
    : dataset_(dataset),
      request_(request),
      includes_loaded_rows_(freshness.includes_loaded_rows),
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

// Returns the newest required event time below `limit`.
std::optional<EventTime> AnswerChecker::find_required_time(uint32_t feature,
                                                           EventTime limit) const {
  const auto version = states_[feature - first_feature_].find_acknowledged_version(
      std::clamp<EventTime>(limit - first_event_time_, 0, UINT32_MAX));
  if (version) return first_event_time_ + *version;
  if (!includes_loaded_rows_) return std::nullopt;
  for (uint32_t loaded = Dataset::get_loaded_version_count(request_.user, feature); loaded-- > 0;) {
    if (Dataset::get_loaded_event_time(loaded) < limit)
      return Dataset::get_loaded_event_time(loaded);
  }
  return std::nullopt;
}

Result<> AnswerChecker::check_nothing_skipped(uint32_t feature, EventTime after,
                                              EventTime before) const {
  const std::optional<EventTime> required = find_required_time(feature, before);
  if (!required || *required <= after) return {};
  return make_error(ErrorCode::corruption, "missing row: user_id={}, feature={}, event_time={}",
                    request_.user, dataset_.get_feature_name(feature), *required);
}

Result<> AnswerChecker::check_rows(const client::ResultSet& rows) const {
  const size_t row_limit = request_.kind == ReadKind::history      ? kHistoryLimit
                           : request_.kind == ReadKind::first_rows ? kFirstRowsLimit
                                                                   : SIZE_MAX;
  uint32_t feature = first_feature_;
  EventTime time_limit = kMaxEventTime;
  const auto skip_to_feature = [&](uint32_t next_feature) -> Result<> {
    for (; feature < next_feature; ++feature, time_limit = kMaxEventTime) {
      RETURN_IF_ERROR(check_nothing_skipped(feature, kMinEventTime, time_limit));
    }
    return {};
  };
  ByteBuffer expected_value;
  for (size_t index = 0; index < rows.get_row_count(); ++index) {
    const std::span<const client::Value> row = rows.get_row(index);
    const auto row_feature =
        row.size() == 3 ? dataset_.parse_feature_name(row[0].get_bytes()) : std::nullopt;
    const auto time = row_feature ? client::decode_integer<EventTime>(row[1]) : std::nullopt;
    if (index >= row_limit || !time || *time <= kMinEventTime || *row_feature < feature ||
        *row_feature >= end_feature_ || (*row_feature == feature && *time >= time_limit)) {
      return make_error(ErrorCode::corruption, "unexpected or misordered row: user_id={}, index={}",
                        request_.user, index);
    }
    RETURN_IF_ERROR(skip_to_feature(*row_feature));
    RETURN_IF_ERROR(check_nothing_skipped(feature, *time, time_limit));
    dataset_.generate_value(request_.user, feature, *time, expected_value);
    if (row[2].get_bytes() != expected_value.view()) {
      return make_error(ErrorCode::corruption, "wrong value: user_id={}, feature={}, event_time={}",
                        request_.user, row[0].get_bytes(), *time);
    }
    time_limit = request_.kind == ReadKind::newest ? kMinEventTime : *time;
  }
  return rows.get_row_count() == row_limit ? Result<>() : skip_to_feature(end_feature_);
}

}  // namespace widecore::cli::bench
