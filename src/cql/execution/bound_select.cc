#include "cql/execution/bound_select.h"

#include <algorithm>

#include "cql/execution/execution_services.h"
#include "cql/session.h"
#include "protocol/missing_partitions.h"
#include "runtime/unix_time.h"

namespace widecore::cql {
namespace {

Result<uint32_t> evaluate_limit(const std::optional<Term>& term, EvaluationContext& context,
                                std::string_view name) {
  if (!term) return kNoRowLimit;
  ASSIGN_OR_RETURN(const auto limit, evaluate_integer_option(term, context, name));
  if (limit && *limit <= 0) return make_invalid_error("{} must be strictly positive", name);
  return limit.value_or(kNoRowLimit);
}

}  // namespace

// The result can exceed the partition, because two markers cut a deleted range around each group
// and each range of the slice.
uint32_t get_isolation_byte_limit(const Slice& slice) {
  constexpr size_t kMaxMarkerBytesBesidesPosition = 32;
  // Neither marker of a group is larger than a row.
  size_t limit = (slice.group_component_count != 0 ? 3 : 1) * size_t{kDefaultByteLimit};
  for (ByteReader reader(slice.ranges); !reader.is_at_end(); read_range(reader)) {
    limit += 2 * kMaxMarkerBytesBesidesPosition;
  }
  return limit + slice.ranges.size();
}

BoundSelect::BoundSelect(ExecutionServices& execution_services, StatementPointer select_statement)
    : services(execution_services),
      statement(std::move(select_statement)),
      plan(std::get<SelectPlan>(statement->plan->body)),
      replica_map(statement->replica_maps[0].get()),
      context{arena, get_wall_microseconds(), &services.uuid_generator} {}

Result<> BoundSelect::bind_keys() {
  const Restrictions& restrictions = plan.restrictions;
  if (!is_scan()) {
    ASSIGN_OR_RETURN(keys, evaluate_partition_keys(restrictions, context));
    ASSIGN_OR_RETURN(legacy_keys,
                     evaluate_legacy_keys(*plan.table, restrictions, keys, bound_values_, context));
  }
  if (!restrictions.token_bounds.empty()) {
    ASSIGN_OR_RETURN(token_range, evaluate_token_range(restrictions, context));
    const auto is_outside = [&](Bytes key) { return !token_range.contains(compute_token(key)); };
    keys.erase(std::remove_if(keys.begin(), keys.end(), is_outside), keys.end());
  }
  ASSIGN_OR_RETURN(ranges, evaluate_clustering_ranges(restrictions, context));
  return filter.bind_values(plan, context);
}

Result<> BoundSelect::bind_deadline(const Session& session, MonotonicTime arrival_time) {
  if (consistency == ConsistencyLevel::any && !is_system_table()) {
    return make_invalid_error("consistency level ANY is only supported for writes");
  }
  Duration timeout = session.get_default_timeout(is_scan() ? services.options.scan_timeout
                                                           : services.options.read_timeout);
  RETURN_IF_ERROR(evaluate_timeout(plan.timeout, context, timeout));
  // A scan, a filter or an aggregate may examine any number of rows, and needs a whole timeout and
  // short pages to make progress.
  is_deadline_from_arrival =
      plan.timeout && !is_scan() && filter.is_empty() && plan.aggregates.empty();
  has_strict_deadline = is_deadline_from_arrival && keys.size() > 1;
  const MonotonicTime now = get_cached_time();
  const MonotonicTime start_time = is_deadline_from_arrival ? std::min(arrival_time, now) : now;
  deadline = start_time + timeout;
  page_deadline = start_time + timeout / 2;
  return {};
}

Result<> BoundSelect::bind_page_options(const protocol::QueryParameters& parameters) {
  page_options = {
      .byte_limit = std::min(services.options.max_unpaged_result_bytes, get_max_computed_bytes()),
      .skips_metadata = parameters.skip_metadata && statement->can_skip_metadata};
  ASSIGN_OR_RETURN(page_options.limit, evaluate_limit(plan.limit, context, "LIMIT"));
  ASSIGN_OR_RETURN(page_options.per_partition_limit,
                   evaluate_limit(plan.per_partition_limit, context, "PER PARTITION LIMIT"));
  if (plan.allows_partial_results) {
    if (!parameters.paging_state.empty()) return make_paging_state_error();
    return protocol::MissingPartitions::validate_keys(keys);
  }
  if (parameters.page_size > 0) {
    if (plan.sort_column_count != 0) {
      return make_invalid_error(
          "Cannot page queries with both ORDER BY and a IN restriction on the partition key; "
          "remove one of them, or disable paging for this query");
    }
    page_options.page_size = parameters.page_size;
    page_options.byte_limit = services.options.page_bytes;
  }
  if (plan.sort_column_count != 0 && plan.aggregates.empty()) {
    page_options.per_partition_limit =
        std::min(page_options.per_partition_limit, page_options.limit);
  }
  if (!parameters.paging_state.empty()) {
    ASSIGN_OR_RETURN(paging_state, decode_paging_state(parameters.paging_state, *plan.table));
    const Bytes key = paging_state->partition_key;
    if (is_scan() ? !token_range.contains(compute_token(key))
                  : std::ranges::count(keys, key) == 0) {
      return make_paging_state_error();
    }
    if (is_scan() && have_legacy_keys_moved(plan.table->legacy_key_stage) &&
        are_legacy_keys_read(paging_state->legacy_key_stage)) {
      return make_invalid_error(
          "an upgrade has moved partitions of this table since the previous page; restart the "
          "scan");
    }
    page_options.limit = std::min(page_options.limit, paging_state->remaining_limit);
  }
  return {};
}

Result<> BoundSelect::bind_request(const Session& session,
                                   const protocol::QueryParameters& parameters,
                                   MonotonicTime arrival_time) {
  RETURN_IF_ERROR(bound_values_.bind_values(statement->plan->markers, parameters.values,
                                            parameters.value_names, context));
  RETURN_IF_ERROR(bind_keys());
  consistency = parameters.consistency;
  RETURN_IF_ERROR(bind_deadline(session, arrival_time));
  return bind_page_options(parameters);
}

ReadCommand BoundSelect::make_command(Bytes key, const Slice& slice) const {
  return {.key = {plan.table->table_id, compute_token(key), key},
          .slice = slice,
          .byte_limit = get_isolation_byte_limit(slice),
          .now = get_statement_time(context),
          .bypass_cache = plan.bypasses_cache};
}

ReadCommand BoundSelect::make_first_command() const {
  return make_command(keys[0], PageBuilder::get_first_slice(plan, filter, page_options, ranges));
}

replication::RequestOptions BoundSelect::get_request_options() const {
  return {.consistency = consistency,
          .deadline = deadline,
          .has_blocking_read_repair = plan.table->options.has_blocking_read_repair,
          .schema_epoch = statement->metadata_epoch};
}

std::unique_ptr<PageBuilder> BoundSelect::create_page(ByteBuffer& output) {
  return std::make_unique<PageBuilder>(plan, filter, context, page_options,
                                       get_statement_time(context), output);
}

}  // namespace widecore::cql
