#include "cql/execution/page_builder.h"

#include <algorithm>
#include <ranges>

#include "cql/execution/row_description.h"
#include "cql/execution/row_transcoder.h"
#include "cql/value/value_limits.h"
#include "model/cql_value.h"
#include "model/omitted_cells.h"

namespace widecore::cql {
namespace {

// Bounds a row of a result. The length prefixes of a collection can exceed its stored overhead, and
// the rest of the page must fit a frame of 256 MiB too.
constexpr size_t kMaxRowBytes = kMaxResultBytes / 2 * 3;

// With its length, a token, a timestamp or any other result of fixed size is at most this large.
constexpr size_t kMaxFixedSelectorBytes = 32;
// About a time slice. See cql/value/work_limit.h.
constexpr size_t kMaxWorkWithoutYield = 1_MiB;

void mark_inputs(const Term& term, std::vector<bool>& is_input_used) {
  if (term.kind == Term::Kind::input) is_input_used[term.index] = true;
  for (const Term& operand : term.operands) mark_inputs(operand, is_input_used);
}

// Writes a [value] and returns the address after it. Most values are too short for a call of
// memcpy to pay, so two overlapping words copy those of 8 to 16 bytes.
inline char* store_value(char* destination, Value value) {
  constexpr size_t kWordSize = sizeof(uint64_t);
  store_big_endian(destination, value.get_wire_length());
  destination += sizeof(int32_t);
  const Bytes bytes = value.get_bytes();
  if (bytes.size() >= kWordSize && bytes.size() <= 2 * kWordSize) {
    std::memcpy(destination, bytes.data(), kWordSize);
    std::memcpy(destination + bytes.size() - kWordSize, bytes.end() - kWordSize, kWordSize);
  } else if (!bytes.empty()) {
    std::memcpy(destination, bytes.data(), bytes.size());
  }
  return destination + bytes.size();
}

uint32_t get_max_row_count(const SelectPlan& plan, const PageOptions& options) {
  return plan.sort_column_count != 0 ? kNoRowLimit : std::min(options.page_size, options.limit);
}

std::unexpected<Error> make_result_size_error(const PageOptions& options) {
  return make_invalid_error("a row or an unpaged result exceeds the limit of {} bytes",
                            options.byte_limit);
}

// Whether each live row that a replica returns becomes a row of the page.
bool emits_each_row(const SelectPlan& plan, const RowFilter& filter) {
  return filter.is_empty() && plan.aggregates.empty() &&
         (!plan.group_column_count || plan.pushes_down_groups);
}

Slice make_slice(const SelectPlan& plan, const RowFilter& filter, Bytes ranges, uint32_t row_demand,
                 uint32_t partition_limit) {
  Slice slice{.ranges = ranges, .row_limit = row_demand, .is_reversed = plan.is_reversed};
  if (plan.pushes_down_groups) slice.group_component_count = *plan.group_column_count;
  if (!filter.is_empty()) return slice;
  if (plan.reads_first_row_only) {
    slice.row_limit = 1;
  } else if (!plan.group_column_count || plan.pushes_down_groups) {
    slice.row_limit = std::min(slice.row_limit, partition_limit);
  }
  return slice;
}

}  // namespace

PageBuilder::PageBuilder(const SelectPlan& plan, RowFilter& filter, EvaluationContext& context,
                         const PageOptions& options, WallSeconds now, ByteBuffer& output)
    : plan_(plan),
      filter_(filter),
      context_(context),
      options_(options),
      now_(now),
      output_(output),
      decoder_(plan.layout, now),
      bound_buffer_count_(context.arena.get_buffer_count()),
      max_row_count_(get_max_row_count(plan, options)) {
  context.inputs = decoder_.get_inputs();
  output.clear();
  plan.metadata.append_rows_prefix(output, options.skips_metadata);
  output.extend(sizeof(int32_t));
  rows_offset_ = output.size();
  if (plan.aggregates.empty()) return;
  is_input_selected_.resize(plan.layout.inputs.size());
  for (const Term& term : plan.outputs) mark_inputs(term, is_input_selected_);
}

void PageBuilder::begin_partition(Bytes key) {
  key_ = key;
  decoder_.decode_partition_key(key);
  remaining_partition_limit_ = options_.per_partition_limit;
  is_partition_finished_ = false;
  has_partition_rows_ = false;
}

void PageBuilder::resume_partition(const PagingState& state) {
  begin_partition(state.partition_key);
  boundary_.assign(state.boundary);
  remaining_partition_limit_ =
      std::min(remaining_partition_limit_, state.remaining_partition_limit);
  is_partition_finished_ = state.is_partition_finished;
  has_partition_rows_ = state.has_partition_rows;
}

uint32_t PageBuilder::get_row_demand() const {
  return emits_each_row(plan_, filter_) && max_row_count_ != kNoRowLimit
             ? max_row_count_ - row_count_
             : kNoRowLimit;
}

Slice PageBuilder::get_slice(Bytes ranges) const {
  return make_slice(
      plan_, filter_, ranges, get_row_demand(),
      is_partition_finished_ ? options_.per_partition_limit : remaining_partition_limit_);
}

Slice PageBuilder::get_first_slice(const SelectPlan& plan, const RowFilter& filter,
                                   const PageOptions& options, Bytes ranges) {
  return make_slice(plan, filter, ranges,
                    emits_each_row(plan, filter) ? get_max_row_count(plan, options) : kNoRowLimit,
                    options.per_partition_limit);
}

bool PageBuilder::record_error(Error error) {
  status_ = std::unexpected(std::move(error));
  is_page_complete_ = true;
  return false;
}

std::optional<bool> PageBuilder::check_omissions(Bytes position) {
  const RowDecoder::Omissions& omissions = decoder_.get_row_omissions();
  std::vector<uint32_t> inputs = decoder_.get_static_omissions().input_indexes;
  inputs.insert(inputs.end(), omissions.input_indexes.begin(), omissions.input_indexes.end());
  if (inputs.empty() && !omissions.is_liveness_unknown) return std::nullopt;
  if (!test_filter(inputs)) return status_.has_value();
  const std::string row = describe_row(*plan_.table, key_, position);
  if (inputs.empty()) {
    return record_error(
        make_invalid_error("{} exceeds the limit of {} bytes, and its replicas differ; delete the "
                           "row or repair the table",
                           row, kMaxResultBytes)
            .error());
  }
  return record_error(
      make_invalid_error(
          "{} exceeds the limit of {} bytes, so its column {} cannot be read; select "
          "other columns, or delete from that column",
          row, kMaxResultBytes, plan_.layout.inputs[inputs[0]].column->name)
          .error());
}

bool PageBuilder::check_user_types() {
  for (const uint32_t index : plan_.layout.user_type_indexes) {
    const ColumnSchema& column = *plan_.layout.inputs[index].column;
    if (!has_unknown_field(column.type, context_.inputs[index].get_bytes())) continue;
    return record_error(make_error(ErrorCode::stale_metadata,
                                   "a value of column {} has a field that is newer than the schema "
                                   "of this request",
                                   column.name)
                            .error());
  }
  return true;
}

// The stored columns are in memory anyway, so a row can always be read as it is.
bool PageBuilder::check_row_size(size_t size_bytes, Bytes position) {
  size_t stored_bytes = kMaxFixedSelectorBytes * plan_.outputs.size();
  for (const Value input : context_.inputs)
    stored_bytes += sizeof(int32_t) + input.get_bytes().size();
  const size_t limit_bytes = std::clamp(stored_bytes, get_max_computed_bytes(), kMaxRowBytes);
  if (size_bytes <= limit_bytes) return true;
  // An aggregate of no rows has no key.
  const std::string row = key_.empty() ? "a row" : describe_row(*plan_.table, key_, position);
  return record_error(
      make_invalid_error("the result of {} exceeds the limit of {} bytes", row, limit_bytes)
          .error());
}

void PageBuilder::set_boundary_past(Bytes prefix) {
  boundary_.assign(prefix);
  if (!plan_.is_reversed) boundary_.push_back(kAfterSuffix);
}

bool PageBuilder::append_computed_row(Bytes position) {
  const size_t offset = output_.size();
  const size_t buffer_count = context_.arena.get_buffer_count();
  for (const Term& term : plan_.outputs) {
    Result<Value> value = evaluate_term(term, context_);
    if (!value) return record_error(std::move(value.error()));
    if (value->is_unset()) return record_error(make_invalid_error("a selector is unset").error());
    const size_t size = output_.size() - offset + sizeof(int32_t) + value->get_bytes().size();
    if (size > kMinComputedBytesLimit && !check_row_size(size, position)) return false;
    protocol::append_value(output_, *value);
    context_.arena.release_buffers(buffer_count);
  }
  context_.arena.release_buffers(bound_buffer_count_);
  if (plan_.sort_column_count != 0) {
    sort_entries_.emplace_back(std::string(get_prefix(position, plan_.sort_column_count)), offset,
                               output_.size() - offset);
  }
  return true;
}

[[gnu::always_inline]] inline bool PageBuilder::append_plain_row(Bytes position) {
  const Value* const inputs = context_.inputs.data();
  const std::span<const uint32_t> indexes = plan_.plain_output_indexes;
  size_t size = indexes.size() * sizeof(int32_t);
  for (const uint32_t index : indexes) size += inputs[index].get_bytes().size();
  if (size > kMinComputedBytesLimit && !check_row_size(size, position)) return false;
  char* destination = output_.extend(size);
  for (const uint32_t index : indexes) destination = store_value(destination, inputs[index]);
  return true;
}

[[gnu::always_inline]] inline bool PageBuilder::emit_row(Bytes position) {
  if (!(plan_.plain_output_indexes.empty() ? append_computed_row(position)
                                           : append_plain_row(position))) {
    return false;
  }
  if (++row_count_ < max_row_count_ && output_.size() < options_.byte_limit) [[likely]]
    return true;
  if (plan_.sort_column_count != 0 && row_count_ > options_.limit) {
    // Only the rows within LIMIT count. The margin bounds the number of sorts.
    if (output_.size() < options_.byte_limit + options_.byte_limit / 2) return true;
    sort_rows();
    if (output_.size() < options_.byte_limit) return true;
  }
  is_page_complete_ = true;
  if (row_count_ == max_row_count_ || options_.page_size != kNoRowLimit) return false;
  return record_error(make_result_size_error(options_).error());
}

inline bool PageBuilder::count_partition_row() {
  is_partition_finished_ |= --remaining_partition_limit_ == 0 || plan_.reads_first_row_only;
  return !is_partition_finished_;
}

void PageBuilder::open_group(Bytes position, std::span<const Value> inputs) {
  has_open_group_ = true;
  group_position_.assign(position);
  group_prefix_ = get_prefix(group_position_, plan_.group_column_count.value_or(0));
  group_inputs_.clear();
  for (size_t index = 0; index < inputs.size(); ++index) {
    protocol::append_value(group_inputs_, is_input_selected_[index] ? inputs[index] : Value());
  }
  accumulators_.clear();
  for (const Aggregate& aggregate : plan_.aggregates) accumulators_.emplace_back(aggregate);
}

bool PageBuilder::close_group() {
  has_open_group_ = false;
  ElementList inputs;
  for (ByteReader reader(group_inputs_); !reader.is_at_end();) {
    inputs.push_back(protocol::read_value(reader));
  }
  inputs.resize(plan_.layout.inputs.size());
  ElementList results;
  for (Accumulator& accumulator : accumulators_) {
    Result<Value> result = accumulator.compute_result(context_.arena);
    if (!result) return record_error(std::move(result.error()));
    results.push_back(*result);
  }
  context_.inputs = inputs;
  context_.aggregate_results = results;
  const bool has_space = emit_row(group_position_);
  context_.inputs = decoder_.get_inputs();
  context_.aggregate_results = {};
  set_boundary_past(group_prefix_);
  return count_partition_row() && has_space;
}

bool PageBuilder::aggregate_row(Bytes position) {
  if (has_open_group_ && !position.starts_with(group_prefix_) && !close_group()) return false;
  if (!has_open_group_) open_group(position, decoder_.get_inputs());
  size_t retained_bytes = 0;
  for (Accumulator& accumulator : accumulators_) {
    if (Result<> status = accumulator.add_row(context_); !status) {
      return record_error(std::move(status.error()));
    }
    retained_bytes += accumulator.get_retained_bytes();
    if (retained_bytes > kMinComputedBytesLimit && !check_row_size(retained_bytes, position))
      return false;
  }
  context_.arena.release_buffers(bound_buffer_count_);
  is_partition_finished_ |= plan_.reads_first_row_only;
  return !is_partition_finished_;
}

bool PageBuilder::test_filter(std::span<const uint32_t> unknown_inputs) {
  Result<bool> is_match = filter_.test_row(context_, unknown_inputs);
  context_.arena.release_buffers(bound_buffer_count_);
  return is_match ? *is_match : record_error(std::move(is_match.error()));
}

// `position` is empty for the static-only row.
[[gnu::always_inline]] inline bool PageBuilder::consume_row(Bytes position) {
  if (decoder_.may_have_omissions()) [[unlikely]] {
    if (const std::optional<bool> may_continue = check_omissions(position)) return *may_continue;
  }
  if (!plan_.layout.user_type_indexes.empty() && !check_user_types()) return false;
  if (!filter_.is_empty() && !test_filter()) return status_.has_value();
  if (!plan_.aggregates.empty()) return aggregate_row(position);
  if (plan_.group_column_count && !is_result_grouped_) {
    emitted_group_prefix_ = get_prefix(position, *plan_.group_column_count);
  }
  const bool has_space = emit_row(position);
  if (count_partition_row() && has_space) [[likely]]
    return true;
  if (!is_partition_finished_ && row_count_ < options_.limit) {
    set_boundary_past(
        get_prefix(position, plan_.group_column_count.value_or(plan_.table->clustering_count)));
  }
  return false;
}

[[gnu::always_inline]] inline bool PageBuilder::consume_entry(const EntryCursor& entry) {
  if (!entry.is_row()) {
    dead_row_count_ += static_cast<bool>(entry.get_range_tombstone());
    return true;
  }
  const Bytes position = entry.get_position();
  if (!emitted_group_prefix_.empty() && position.starts_with(emitted_group_prefix_)) return true;
  const Row row = entry.get_row();
  if (decoder_.decode_row(position, row)) [[likely]] {
    has_partition_rows_ = true;
    return consume_row(position);
  }
  ++dead_row_count_;
  if (!is_result_grouped_ || !Row(row).is_live(now_)) return true;
  // The row is residual, so a replica may have skipped the rest of its group.
  set_boundary_past(get_row_prefix(position));
  return false;
}

void PageBuilder::transcode_rows(EntryCursor& entry, const ByteBuffer& source) {
  const uint32_t remaining_count =
      std::min(max_row_count_ - row_count_, remaining_partition_limit_);
  if (plan_.layout.output_steps.empty() || !filter_.is_empty() || remaining_count == 0 ||
      decoder_.may_have_omissions() || plan_.pushes_down_groups != is_result_grouped_) {
    return;
  }
  const RowTranscoder transcoder{plan_.layout.output_steps, context_.inputs, source, now_};
  const uint32_t count = transcoder.append_rows(
      entry, remaining_count - 1, std::min(options_.byte_limit, kMaxRowBytes), output_);
  row_count_ += count;
  remaining_partition_limit_ -= count;
  has_partition_rows_ |= count != 0;
}

Result<> PageBuilder::consume_result(const ReadResult& result, bool is_widened) {
  is_result_grouped_ = plan_.pushes_down_groups && !is_widened;
  context_.work_bytes = 0;
  const PartitionView partition = parse_partition(result.partition);
  has_static_values_ = decoder_.decode_static_cells(partition.header.static_cells);
  filter_.reset_static_results();
  emitted_group_prefix_ = {};
  next_entry_ = EntryCursor(partition.entries);
  reversed_entries_.clear();
  for (; plan_.is_reversed && next_entry_.is_valid(); next_entry_.advance()) {
    reversed_entries_.push_back(next_entry_);
  }
  return resume_result(result);
}

Result<> PageBuilder::resume_result(const ReadResult& result) {
  const size_t max_work_bytes = context_.work_bytes + kMaxWorkWithoutYield;
  bool is_consumed = true;
  const auto may_continue = [&] { return is_consumed && context_.work_bytes < max_work_bytes; };
  for (; may_continue() && !reversed_entries_.empty(); reversed_entries_.pop_back()) {
    is_consumed = consume_entry(reversed_entries_.back());
  }
  EntryCursor entry = next_entry_;
  for (; may_continue() && entry.is_valid(); entry.advance()) {
    transcode_rows(entry, result.partition);
    if (!entry.is_valid()) break;
    is_consumed = consume_entry(entry);
  }
  next_entry_ = entry;
  is_result_suspended_ = is_consumed && (entry.is_valid() || !reversed_entries_.empty());
  if (is_result_suspended_) return {};
  if (is_consumed && result.has_more) {
    const Bytes resume_position = result.resume_position;
    if (!emitted_group_prefix_.empty() && resume_position.starts_with(emitted_group_prefix_)) {
      set_boundary_past(emitted_group_prefix_);
    } else {
      boundary_.assign(resume_position);
    }
  } else if (status_ && (is_consumed || is_partition_finished_)) {
    finish_partition();
  }
  return std::move(status_);
}

void PageBuilder::finish_partition() {
  is_partition_finished_ = true;
  if (!has_partition_rows_ && has_static_values_ && plan_.returns_static_only_row) {
    decoder_.clear_row();
    consume_row({});
  }
  if (status_ && has_open_group_ && plan_.group_column_count) close_group();
}

void PageBuilder::discard_partition(Checkpoint checkpoint) {
  output_.resize(checkpoint.output_size);
  row_count_ = checkpoint.row_count;
  is_partition_finished_ = true;
}

void PageBuilder::end_page_early() {
  if (options_.page_size == kNoRowLimit) return;
  if (has_open_group_) {
    max_row_count_ = std::min(max_row_count_, row_count_ + 1);
  } else if (row_count_ != 0) {
    is_page_complete_ = true;
  }
}

void PageBuilder::sort_rows() {
  std::ranges::sort(sort_entries_, [&](const SortEntry& left, const SortEntry& right) {
    if (left.clustering_prefix == right.clustering_prefix) return left.offset < right.offset;
    return plan_.is_reversed ? right.clustering_prefix < left.clustering_prefix
                             : left.clustering_prefix < right.clustering_prefix;
  });
  row_count_ = std::min(row_count_, options_.limit);
  ByteBuffer sorted(output_.view().substr(0, rows_offset_));
  sort_entries_.resize(row_count_);
  for (SortEntry& entry : sort_entries_) {
    sorted.append(output_.view().substr(std::exchange(entry.offset, sorted.size()), entry.size));
  }
  output_.swap(sorted);
}

Result<> PageBuilder::finish_page(bool has_more_partitions) {
  if (!plan_.aggregates.empty() && !plan_.group_column_count) {
    // The decoder's inputs may point into a read result that no longer exists.
    if (!has_open_group_) open_group({}, {});
    close_group();
    RETURN_IF_ERROR(std::move(status_));
    is_page_complete_ = false;
  }
  if (plan_.sort_column_count != 0) {
    sort_rows();
    if (output_.size() >= options_.byte_limit) return make_result_size_error(options_);
  }
  store_big_endian(output_.data() + rows_offset_ - sizeof(int32_t), row_count_);
  if (!is_page_complete_ || row_count_ == options_.limit ||
      (is_partition_finished_ && !has_more_partitions)) {
    return {};
  }
  const ByteBuffer paging_state = encode_paging_state(
      {.partition_key = key_,
       .is_partition_finished = is_partition_finished_,
       .boundary = is_partition_finished_ ? Bytes() : boundary_.view(),
       .has_partition_rows = has_partition_rows_,
       .remaining_partition_limit = remaining_partition_limit_,
       .remaining_limit = options_.limit - (options_.limit == kNoRowLimit ? 0 : row_count_),
       .legacy_key_stage = plan_.table->legacy_key_stage});
  ByteBuffer page;
  plan_.metadata.append_rows_prefix(page, options_.skips_metadata, paging_state);
  page.append(output_.view().substr(rows_offset_ - sizeof(int32_t)));
  output_.swap(page);
  return {};
}

}  // namespace widecore::cql
