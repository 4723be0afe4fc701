#pragma once

#include <limits>
#include <map>
#include <vector>

#include "convergence/purge/purge_gate.h"
#include "convergence/recovery/recovery_state.h"
#include "replication/messages/replica_hooks.h"

namespace widecore::convergence {

// A set of tokens of tables.
class TableSpans {
 public:
  TableSpans() = default;
  explicit TableSpans(SpansByTable spans) : spans_(std::move(spans)) {}
  static TableSpans make_all_tables();

  // Loss::kAllTables adds every token of every table.
  void add_span(TableId table_id, TokenSpan span);
  void add_spans(const TableSpans& other);
  // Adds every token of the tables from `first_table_id` on.
  void add_tables_from(TableId first_table_id);

  bool is_empty() const { return !has_whole_tables() && spans_.empty(); }
  // Whether add_tables_from() was called. get_spans() omits those tables.
  bool has_whole_tables() const { return first_whole_table_id_ != kNoTable; }
  const SpansByTable& get_spans() const { return spans_; }
  bool overlaps_span(TableId table_id, TokenSpan span) const;
  bool operator==(const TableSpans&) const = default;

 private:
  static constexpr TableId kNoTable = std::numeric_limits<TableId>::max();

  TableId first_whole_table_id_ = kNoTable;
  SpansByTable spans_;

 public:
  WIDECORE_FIELDS(first_whole_table_id_, spans_)
};

// The data of one core that is not known to be complete.
struct Restrictions {
  TableSpans unverified;
  TableSpans lost;
  TableSpans damaged;  // A subset of `lost`: see Loss::is_damaged.
  TableSpans missed_purge_rounds;
  TableSpans unwitnessed;  // See DiskAssessment::unwitnessed.
  TableSpans unchecked;    // See DiskAssessment::unchecked.
  // Whether a loss of any core has Loss::predates_purge_round.
  bool predates_purge_round = false;

  bool operator==(const Restrictions&) const = default;
};

// Decides what one core may serve. A new gate refuses everything.
class RecoveryGate final : public replication::RecoveryHooks {
 public:
  explicit RecoveryGate(const PurgeGate& purge_gate);

  bool can_serve_reads(TableId table_id, Token first, Token last) const override;
  bool can_serve_pulls(TableId table_id, Token first, Token last) const override;
  bool can_join_write_quorums(TableId table_id, Token token) const override;
  bool should_retain_backlog() const override;

  void install_restrictions(const Restrictions& restrictions);
  // A suspended node serves no reads: see cluster::Suspension.
  void set_suspended(bool is_suspended);

 private:
  const PurgeGate& purge_gate_;
  Restrictions restrictions_;
  bool is_suspended_ = false;
  bool is_unrestricted_ = false;
};

}  // namespace widecore::convergence
