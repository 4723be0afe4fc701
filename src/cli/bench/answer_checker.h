#pragma once

#include <absl/container/inlined_vector.h>

#include "base/result.h"
#include "cli/bench/write_tracker.h"
#include "client/result_set.h"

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
};

// Checks one read. Construct it before the read is sent: it records the writes acknowledged so far.
class AnswerChecker {
 public:
  AnswerChecker(const Dataset& dataset, const WriteTracker& tracker, ReadRequest request,
                Freshness freshness);

  // `rows` has the columns (feature, event_time, value). Every row must have the right value and be
  // in order, and no required row may be skipped. Errors: corruption, which names the wrong row.
  Result<> check_rows(const client::ResultSet& rows) const;

 private:
  std::optional<EventTime> find_required_time(uint32_t feature, EventTime limit) const;
  Result<> check_nothing_skipped(uint32_t feature, EventTime after, EventTime before) const;

  const Dataset& dataset_;
  const ReadRequest request_;
  const bool includes_loaded_rows_;
  const EventTime first_event_time_;
  const uint32_t first_feature_;
  uint32_t end_feature_;
  absl::InlinedVector<FeatureState, 32> states_;  // From first_feature_.
};

}  // namespace widecore::cli::bench
