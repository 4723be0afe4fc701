#pragma once

#include <absl/container/inlined_vector.h>

#include "base/result.h"
#include "cli/bench/write_tracker.h"
#include "client/result_set.h"
#include "runtime/clock.h"

namespace widecore::cli::bench {

enum class ReadKind : uint8_t { newest, history, first_rows };
inline constexpr size_t kReadKindCount = 3;
inline constexpr size_t kHistoryLimit = 10;
inline constexpr size_t kFirstRowsLimit = 32;

struct ReadRequest {
  ReadKind kind = ReadKind::newest;
  UserId user = 0;
  uint32_t feature = 0;  // For `history`.
};

// Which rows an answer must include.
struct Freshness {
  bool includes_loaded_rows = true;
  bool includes_acknowledged_writes = true;
  Duration write_timeout = 2s;  // An acknowledged write was applied within this time.
};

// Checks one read. Construct it before the read is sent: it records the writes acknowledged so far.
class AnswerChecker {
 public:
  AnswerChecker(const Dataset& dataset, const WriteTracker& tracker, ReadRequest request,
                Freshness freshness, WallTime send_time = get_wall_time());

  // `rows` has the columns (feature, event_time, value...). Every row must have the right values
  // and be in order, no required row may be skipped, and no deleted or expired row may be present.
  // Errors: corruption, which names the wrong row.
  Result<> check_rows(const client::ResultSet& rows, WallTime now = get_wall_time()) const;

 private:
  std::optional<EventTime> find_final_time(uint32_t feature) const;
  std::optional<EventTime> find_required_time(uint32_t feature, EventTime limit,
                                              WallTime now) const;
  bool must_be_live(uint32_t feature, EventTime time, WallTime now) const;
  bool must_be_expired(uint32_t feature, EventTime time) const;
  bool is_removed(uint32_t feature, EventTime time) const;
  Result<> check_nothing_skipped(uint32_t feature, EventTime after, EventTime before,
                                 WallTime now) const;
  Result<> check_values(uint32_t feature, EventTime time,
                        std::span<const client::Value> values) const;

  const Dataset& dataset_;
  const WriteTracker& tracker_;
  const ReadRequest request_;
  const Freshness freshness_;
  const WallTime send_time_;
  const EventTime first_event_time_;
  const uint32_t first_feature_;
  uint32_t end_feature_;
  absl::InlinedVector<FeatureState, 32> states_;  // From first_feature_.
};

}  // namespace widecore::cli::bench
