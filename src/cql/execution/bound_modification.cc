#include "cql/execution/bound_modification.h"

#include "cql/execution/execution_services.h"
#include "cql/outdated_schema.h"
#include "cql/value/json.h"
#include "cql/value/number.h"
#include "model/counter_cells.h"
#include "model/partition_writer.h"
#include "model/read_command.h"
#include "model/table_options.h"

namespace widecore::cql {
namespace {

using Scope = ModificationPlan::Scope;

// Most mutations are one small row, for which this avoids growing the buffer.
constexpr size_t kInitialPartitionCapacity = 256;

}  // namespace

Result<> BoundModification::bind_json_inputs() {
  ASSIGN_OR_RETURN(const Bytes text, evaluate_required_term(*plan_.json, context_, "INSERT JSON"));
  ASSIGN_OR_RETURN(const JsonNode document, parse_json(text));
  if (document.kind != JsonNode::Kind::object) {
    return make_invalid_error("INSERT JSON requires a JSON object");
  }
  const TableSchema& table = *plan_.table;
  json_inputs_.assign(table.columns.size(), plan_.is_default_unset ? Value::make_unset() : Value());
  std::vector<bool> is_assigned(table.columns.size());
  for (const JsonNode& member : document.children) {
    const ColumnSchema* column = table.find_column(parse_json_identifier(member.key));
    if (column == nullptr) {
      return mark_schema_dependent(make_invalid_error("JSON has unknown column {}", member.key));
    }
    const size_t index = column - table.columns.data();
    if (is_assigned[index]) return make_invalid_error("JSON names column {} twice", column->name);
    is_assigned[index] = true;
    Value& input = json_inputs_[index];
    input = Value();
    if (member.kind == JsonNode::Kind::null) continue;
    ByteBuffer value;
    if (const Result<> status = convert_from_json(value, column->type, member, context_.work_bytes);
        !status) {
      return mark_schema_dependent(
          make_invalid_error("column {}: {}", column->name, status.error().message),
          column->type.contains_kind(TypeKind::user_type));
    }
    RETURN_IF_ERROR(charge_work(context_, value.size() * kWorkPerComputedByte));
    input = context_.arena.store_buffer(std::move(value));
  }
  context_.inputs = json_inputs_;
  return {};
}

Result<> BoundModification::bind_times(Timestamp timestamp, TtlOrigin ttl_origin) {
  int64_t ttl_seconds = plan_.table->options.default_ttl_seconds;
  if (plan_.using_plan.ttl) {
    ASSIGN_OR_RETURN(const Value ttl, evaluate_term(*plan_.using_plan.ttl, context_));
    if (!ttl.is_unset()) ttl_seconds = decode_integer(ttl.get_bytes());
  }
  if (ttl_seconds < 0 || ttl_seconds > kMaxTtlSeconds) {
    return make_invalid_error("TTL {} is not between 0 and {} seconds", ttl_seconds,
                              kMaxTtlSeconds);
  }
  const WallSeconds now = get_statement_time(context_);
  const auto ttl = static_cast<uint32_t>(ttl_seconds);
  const WallSeconds expiry =
      std::max(std::min(now, ttl_origin.first_attempt_time) + ttl, ttl_origin.min_expiry);
  times_ = {{timestamp, ttl == 0 ? 0 : expiry, ttl}, {timestamp, now}};
  // Reads omit a tombstone by its deletion time, and later increments must still follow it then.
  if (plan_.has_counter_table && timestamp > 0) [[unlikely]] {
    const bool is_clock_fast = timestamp > context_.now_microseconds + kMaxAccurateDeletionLead;
    times_.tombstone.deletion_time = std::max<int64_t>(
        now, timestamp / 1'000'000 + (is_clock_fast ? kInaccurateDeletionSeconds : 0));
  }
  return {};
}

Result<> BoundModification::bind_values(Timestamp timestamp, TtlOrigin ttl_origin) {
  if (plan_.json) RETURN_IF_ERROR(bind_json_inputs());
  RETURN_IF_ERROR(bind_times(timestamp, ttl_origin));
  ASSIGN_OR_RETURN(keys_, evaluate_partition_keys(plan_.restrictions, context_));
  if (plan_.scope == Scope::range_deletion) {
    ASSIGN_OR_RETURN(deleted_ranges_, evaluate_clustering_ranges(plan_.restrictions, context_));
    ByteReader reader(deleted_ranges_);
    if (read_range(reader).is_empty()) keys_.clear();
  } else if (plan_.scope == Scope::rows || plan_.scope == Scope::row_deletion) {
    ASSIGN_OR_RETURN(prefixes_, evaluate_clustering_prefixes(plan_.restrictions, context_));
    if (prefixes_.empty()) keys_.clear();
    if (plan_.may_have_exact_keys) [[unlikely]] {
      ASSIGN_OR_RETURN(exact_keys_, evaluate_exact_keys(plan_.restrictions, context_));
    }
  }
  return {};
}

Bytes BoundModification::encode_read_ranges() {
  ByteBuffer ranges;
  for (const Bytes prefix : prefixes_) {
    append_range(ranges, {prefix, std::string(prefix) + kAfterSuffix});
  }
  if (ranges.empty()) append_range(ranges, {kMinPosition, kMinPosition});
  return context_.arena.store_buffer(std::move(ranges));
}

void BoundModification::add_exact_keys(Bytes prefix, CellCollector& collector) const {
  for (const ColumnSchema& column : plan_.table->get_clustering_columns()) {
    const Bytes component = get_prefix(prefix, 1);
    prefix.remove_prefix(component.size());
    const auto key = exact_keys_.find({column.id, std::string(component)});
    if (key != exact_keys_.end())
      collector.add_exact_key(column, key->second, plan_.writes_row_marker);
  }
}

Result<> BoundModification::append_rows(ByteBuffer& output, size_t max_bytes,
                                        Bytes current_entries) {
  EntryWriter writer(output);
  for (ByteReader reader(deleted_ranges_); !reader.is_at_end();) {
    writer.append_range_tombstone(read_range(reader), times_.tombstone);
  }
  EntryCursor current(current_entries);
  absl::InlinedVector<char, 128> position_bytes;
  for (const Bytes prefix : prefixes_) {
    position_bytes.assign(prefix.data(), prefix.data() + prefix.size());
    position_bytes.push_back(kRowSuffix);
    const Bytes position(position_bytes.data(), position_bytes.size());
    current.advance_past(prefix);
    const bool is_stored = current.is_valid() && current.get_position() == position;
    CellCollector collector(times_, context_.arena, /*marks_list_assignments=*/true);
    RETURN_IF_ERROR(collector.apply_operations(
        plan_.regular_operations, is_stored ? current.get_row().get_cells() : CellCursor({}),
        context_, list_segments_));
    if (!exact_keys_.empty()) add_exact_keys(prefix, collector);
    writer.append_row(position, plan_.writes_row_marker ? times_.liveness : Liveness(),
                      collector.get_cells(),
                      plan_.scope == Scope::row_deletion ? times_.tombstone : Tombstone());
    if (output.size() > max_bytes) break;
  }
  writer.finish();
  return {};
}

Result<Bytes> BoundModification::encode_partition(size_t max_bytes, Bytes current) {
  const size_t buffer_count = context_.arena.get_buffer_count();
  const PartitionView stored = parse_partition(current);
  ByteBuffer output;
  output.reserve(kInitialPartitionCapacity);
  if (plan_.static_operations.empty()) {
    append_header(output,
                  {plan_.scope == Scope::partition_deletion ? times_.tombstone : Tombstone()});
  } else {
    CellCollector collector(times_, context_.arena, /*marks_list_assignments=*/true);
    // A statement increments a static counter once for each of its rows.
    if (plan_.scope == Scope::rows) collector.set_delta_factor(prefixes_.size());
    RETURN_IF_ERROR(collector.apply_operations(
        plan_.static_operations, CellCursor(stored.header.static_cells), context_, list_segments_));
    append_header(output, {}, collector.get_cells());
  }
  RETURN_IF_ERROR(append_rows(output, max_bytes, stored.entries));
  if (output.size() > max_bytes) {
    return make_invalid_error("the write exceeds the size limit: it needs {} bytes, and {} remain",
                              output.size(), max_bytes);
  }
  context_.arena.release_buffers(buffer_count);
  return context_.arena.store_buffer(std::move(output));
}

}  // namespace widecore::cql
