#include "convergence/recovery/recovery_gate.h"

#include <algorithm>

namespace widecore::convergence {

TableSpans TableSpans::make_all_tables() {
  TableSpans spans;
  spans.add_tables_from(TableId());
  return spans;
}

void TableSpans::add_span(TableId table_id, TokenSpan span) {
  if (table_id == Loss::kAllTables) return add_tables_from(TableId());
  spans_[table_id].push_back(span);
}

void TableSpans::add_spans(const TableSpans& other) {
  add_tables_from(other.first_whole_table_id_);
  for (const auto& [table_id, spans] : other.spans_) {
    for (const TokenSpan span : spans) add_span(table_id, span);
  }
}

void TableSpans::add_tables_from(TableId first_table_id) {
  first_whole_table_id_ = std::min(first_whole_table_id_, first_table_id);
}

bool TableSpans::overlaps_span(TableId table_id, TokenSpan span) const {
  if (table_id >= first_whole_table_id_) return true;
  const auto table = spans_.find(table_id);
  return table != spans_.end() && std::ranges::any_of(table->second, [&](TokenSpan member) {
           return member.overlaps_span(span);
         });
}

RecoveryGate::RecoveryGate(const PurgeGate& purge_gate) : purge_gate_(purge_gate) {
  restrictions_.unverified.add_tables_from(TableId());
  restrictions_.unchecked.add_tables_from(TableId());
  restrictions_.unwitnessed.add_tables_from(TableId());
}

bool RecoveryGate::can_serve_reads(TableId table_id, Token first, Token last) const {
  return is_unrestricted_ ||
         (!is_suspended_ && !restrictions_.unverified.overlaps_span(table_id, {first, last}) &&
          !restrictions_.lost.overlaps_span(table_id, {first, last}));
}

bool RecoveryGate::can_serve_pulls(TableId table_id, Token first, Token last) const {
  if (restrictions_.unverified.overlaps_span(table_id, {first, last}) &&
      restrictions_.unchecked.overlaps_span(table_id, {first, last})) {
    return false;
  }
  return !restrictions_.damaged.overlaps_span(table_id, {first, last}) ||
         (purge_gate_.is_state_known() &&
          !purge_gate_.get_state().has_cutoff_in_range(first, last) &&
          !restrictions_.missed_purge_rounds.overlaps_span(table_id, {first, last}));
}

bool RecoveryGate::can_join_write_quorums(TableId table_id, Token token) const {
  return is_unrestricted_ || !restrictions_.unwitnessed.overlaps_span(table_id, {token, token});
}

bool RecoveryGate::should_retain_backlog() const {
  return !restrictions_.unverified.is_empty() || restrictions_.predates_purge_round;
}

void RecoveryGate::install_restrictions(const Restrictions& restrictions) {
  restrictions_ = restrictions;
  set_suspended(is_suspended_);
}

void RecoveryGate::set_suspended(bool is_suspended) {
  is_suspended_ = is_suspended;
  is_unrestricted_ = !is_suspended && restrictions_.unwitnessed.is_empty() &&
                     restrictions_.unverified.is_empty() && restrictions_.lost.is_empty();
}

}  // namespace widecore::convergence
