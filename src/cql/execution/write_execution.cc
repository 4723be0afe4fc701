#include "cql/execution/write_execution.h"

#include <algorithm>
#include <set>

#include "cluster/clock/clock_gate.h"
#include "cluster/cluster_service.h"
#include "cql/execution/bound_modification.h"
#include "cql/execution/bound_values.h"
#include "cql/execution/legacy_keys.h"
#include "cql/execution/mutation_set.h"
#include "model/counter_cells.h"
#include "model/features.h"
#include "model/merge.h"
#include "replication/coordinator.h"

namespace widecore::cql {
namespace {

using protocol::OperationKind;

// Release 0.4.0 lowers a counter timestamp that is further ahead of its coordinator's clock.
constexpr Duration kMaxLegacyCounterLead = 1s;
// Of max_write_bytes. A value exists as a JSON input, as a key and in a mutation.
constexpr size_t kMaxArenaFactor = 4;

// Returns the wall clock's offset at the assignment of `timestamp`, if the clock has stepped since.
std::optional<Duration> find_outdated_wall_offset(Timestamp timestamp, ArrivalInterval arrival) {
  // Without a step, an assigned timestamp is at most this far from the arrival time.
  constexpr Duration kMaxError = WriteTimeEstimator::kTolerance + WriteClock::kMaxLead;
  const Duration offset =
      timestamp * 1us - std::min(arrival.latest, get_monotonic_time()).time_since_epoch();
  if (std::chrono::abs(offset - cluster::measure_wall_offset()) <= kMaxError) [[likely]]
    return std::nullopt;
  return offset;
}

// An expired cell hides older ones, so it must not be purgeable before all replicas have it. The
// horizon of a round that misses a write is at least `purge_margin` before `time.earliest`.
TtlOrigin find_ttl_origin(const WriteTime& time, ArrivalInterval arrival, Duration purge_margin) {
  if (arrival.first_attempt_time >= arrival.latest) [[likely]]
    return {};
  const int64_t first_attempt_time =
      get_wall_microseconds() - to_microseconds(get_cached_time() - arrival.first_attempt_time);
  const auto convert_time = [](int64_t microseconds) -> WallSeconds {
    return std::max<int64_t>(0, microseconds / 1'000'000);
  };
  return {convert_time(first_attempt_time),
          convert_time(time.earliest - to_microseconds(purge_margin / 2))};
}

// The client may have abandoned this copy of a write, and completed another one before a change of
// a table. Only a client that still waits sends the write again.
Result<> check_tables_are_known(const ExecutionServices& services, const StatementPlan& plan,
                                const ArrivalInterval& arrival, Response& response) {
  for (const std::shared_ptr<const TableSchema>& table : plan.tables) {
    if (table->version <= arrival.schema_change_count) [[likely]]
      continue;
    response.error_context.schema_change_count =
        services.cluster.get_metadata()->get_schema().change_count;
    return make_error(ErrorCode::unprepared,
                      "table {}.{} has version {}, but the write was sent with schema change {}",
                      table->keyspace, table->name, table->version, arrival.schema_change_count);
  }
  return {};
}

// Evaluates the statements of one request into mutations, and then applies them.
class WriteSet {
 public:
  WriteSet(ExecutionServices& services, Session& session, ArrivalInterval arrival,
           ConsistencyLevel consistency, std::optional<Timestamp> default_timestamp,
           Response& response)
      : services_(services),
        time_(services.write_times.estimate_time(arrival, default_timestamp, session.client_clock)),
        ttl_origin_(find_ttl_origin(time_, arrival, services.options.purge_margin)),
        outdated_wall_offset_(find_outdated_wall_offset(time_.assigned_timestamp, arrival)),
        context_{arena_, time_.latest, &services.uuid_generator},
        consistency_(consistency),
        start_time_(get_cached_time()),
        default_timeout_(session.get_default_timeout(services.options.write_timeout)),
        request_kind_(response.error_context.operation),
        operation_(response.error_context.operation),
        memory_(response.memory),
        mutations_(services, arena_, response),
        default_timestamp_(default_timestamp) {}

  // Sets the values for the statements that are added next.
  Result<> bind_values(std::span<const BindMarker> markers, std::span<const Value> values,
                       std::span<const std::string_view> names = {}) {
    bound_values_ = {};
    return bound_values_.bind_values(markers, values, names, context_);
  }
  // Applies the USING clause of a batch to all of its statements.
  Result<> set_defaults(const UsingPlan& using_plan) {
    has_using_timestamp_ = using_plan.timestamp.has_value();
    ASSIGN_OR_RETURN(default_timestamp_, apply_using_clause(using_plan));
    return {};
  }

  // add_statement() ignores the modifications of `tables`.
  void skip_tables(std::span<const Uuid> tables) { skipped_tables_ = tables; }
  // Call with each statement before its modifications are added.
  void record_epoch(const PreparedStatement& statement) {
    schema_epoch_ = std::min(schema_epoch_, statement.metadata_epoch);
  }
  // Makes the mutations that are added from now on independent of the plan of `statement`.
  void retain_table(const PreparedStatement& statement) {
    retained_objects_.insert(statement.plan->tables[0]);
    retained_objects_.insert(statement.replica_maps[0]);
  }
  // Excludes `duration` from the write timeout.
  void extend_deadline(Duration duration) { start_time_ += duration; }
  // Whether `plan` needs no read with the current values.
  bool is_blind(const ModificationPlan& plan) const {
    return !plan.needs_current_lists && bound_values_.get_legacy_values().empty();
  }
  // If false, only add_statement() can succeed.
  bool has_verified_time() const { return clock_status_ && !outdated_wall_offset_; }
  // Requires is_blind(plan).
  Result<> add_blind_statement(const ModificationPlan& plan, const ReplicaMap& replica_map);
  Task<Result<>> add_statement(const ModificationPlan& plan, const ReplicaMap& replica_map);

  Task<Result<>> apply_mutations() { return mutations_.apply_mutations(get_request_options()); }

 private:
  // Sets the timeout, and returns the timestamp if the client has chosen one.
  Result<std::optional<Timestamp>> apply_using_clause(const UsingPlan& using_plan);
  // Errors: overloaded: `time_` is too imprecise to give the write a timestamp or an expiry.
  Result<> check_time_precision(bool has_ttl) const;
  // Checks that the request may contain `plan`, and limits its `timestamp`.
  // Errors: invalid_argument. not_ready: the timestamp of a deletion is too old or too new.
  Result<> admit_counter_statement(const ModificationPlan& plan, Timestamp& timestamp);
  BoundModification make_modification(const ModificationPlan& plan) {
    return {plan, context_, list_segments_};
  }
  Result<> bind_modification(const ModificationPlan& plan, BoundModification& modification) {
    RETURN_IF_ERROR(clock_status_);
    ASSIGN_OR_RETURN(const std::optional<Timestamp> client_timestamp,
                     apply_using_clause(plan.using_plan));
    Timestamp timestamp = client_timestamp.value_or(time_.assigned_timestamp);
    if (plan.has_counter_table || operation_ == OperationKind::counter_write) [[unlikely]] {
      RETURN_IF_ERROR(admit_counter_statement(plan, timestamp));
    } else {
      has_other_tables_ = true;
    }
    RETURN_IF_ERROR(modification.bind_values(timestamp, ttl_origin_));
    mutations_.record_timestamp(timestamp);
    if (plan.json) mutations_.record_json_insert();
    if (client_timestamp && !modification.has_ttl()) return {};
    return check_time_precision(modification.has_ttl());
  }
  Result<> add_mutation(const ModificationPlan& plan, const ReplicaMap& replica_map, Bytes key,
                        Bytes partition);
  // Call before a suspension. Errors: those of RequestMemory. invalid_argument: the size limit.
  Result<> reserve_memory();
  // Merges the result into `partition`.
  Task<Result<>> read_whole_slice(const ReplicaMap& replica_map, ReadCommand command,
                                  replication::RequestOptions options, ByteBuffer& partition);
  // Returns nothing if the partition has rows, and otherwise at least its dead data in `ranges`.
  Task<Result<std::optional<ByteBuffer>>> read_dead_partition(const ReplicaMap& replica_map,
                                                              PartitionKey key, Bytes ranges);

  struct WriteTargets {
    BytesList keys;
    ByteBuffer dead_legacy_partition;  // If the write does not go there for its lack of rows.
  };
  // Returns the partitions that a write to `ranges` of `key` changes.
  Task<Result<WriteTargets>> select_targets(const ModificationPlan& plan,
                                            const ReplicaMap& replica_map, Bytes key, Bytes ranges,
                                            const LegacyKeys& legacy_keys);

  replication::RequestOptions get_request_options() const {
    return {.consistency = consistency_,
            .deadline = start_time_ + timeout_.value_or(default_timeout_),
            .creation_time = static_cast<WallSeconds>(time_.earliest / 1'000'000),
            .schema_epoch = schema_epoch_,
            .is_increment = operation_ == OperationKind::counter_write};
  }

  ExecutionServices& services_;
  ValueArena arena_;
  const WriteTime time_;
  const TtlOrigin ttl_origin_;
  ListSegmentGenerator list_segments_{time_.assigned_timestamp};
  Result<> clock_status_ = services_.cluster.get_clock_gate().check_local_clock();
  // Of the clock that gave `time_`, which may step again while the write waits.
  const Duration refused_wall_offset_ = clock_status_ ? Duration() : cluster::measure_wall_offset();
  std::optional<Duration> outdated_wall_offset_;  // Of `time_.assigned_timestamp`, until verified.
  EvaluationContext context_;
  BoundValues bound_values_;
  ConsistencyLevel consistency_;
  std::set<std::shared_ptr<const void>> retained_objects_;
  MonotonicTime start_time_;
  const Duration default_timeout_;
  std::optional<Duration> timeout_;  // The shortest USING TIMEOUT of the request.
  const OperationKind request_kind_;
  OperationKind& operation_;          // It becomes `counter_write` if the request may have deltas.
  bool has_other_tables_ = false;     // Tables without counters.
  bool has_using_timestamp_ = false;  // Of a batch.
  RequestMemory& memory_;
  MutationSet mutations_;
  std::span<const Uuid> skipped_tables_;
  std::optional<Timestamp> default_timestamp_;  // Only if the client has chosen one.
  MetadataEpoch schema_epoch_ = std::numeric_limits<MetadataEpoch>::max();
};

PartitionKey make_partition_key(const ModificationPlan& plan, Bytes key) {
  return {plan.table->table_id, compute_token(key), key};
}

Result<std::optional<Timestamp>> WriteSet::apply_using_clause(const UsingPlan& using_plan) {
  if (using_plan.timeout) {
    Duration timeout = Duration::max();
    RETURN_IF_ERROR(evaluate_timeout(using_plan.timeout, context_, timeout));
    if (timeout < timeout_.value_or(Duration::max())) timeout_ = timeout;
  }
  ASSIGN_OR_RETURN(const std::optional<Timestamp> explicit_timestamp,
                   evaluate_integer_option(using_plan.timestamp, context_, "USING TIMESTAMP"));
  if (!explicit_timestamp && !default_timestamp_) return std::nullopt;
  const Timestamp timestamp = explicit_timestamp ? *explicit_timestamp : *default_timestamp_;
  if (timestamp == kMissingTimestamp) {
    return make_invalid_error("timestamp {} is out of bounds", timestamp);
  }
  const int64_t max_lead = to_microseconds(services_.options.max_timestamp_lead);
  if (timestamp > context_.now_microseconds + max_lead) {
    return make_invalid_error(
        "timestamp {} is more than {} seconds in the future; timestamps are in microseconds",
        timestamp, max_lead / 1'000'000);
  }
  return timestamp;
}

Result<> WriteSet::check_time_precision(bool has_ttl) const {
  const Duration imprecision =
      (time_.latest - time_.earliest) * 1us + (has_ttl ? time_.client_delay : Duration());
  if (imprecision <= WriteTimeEstimator::kTolerance ||
      (imprecision <= timeout_.value_or(default_timeout_) && !time_.is_probably_delayed))
      [[likely]] {
    return {};
  }
  return make_error(ErrorCode::overloaded,
                    "the write may have waited {} ms for this paused or busy node, "
                    "so its timestamp or expiry time is unknown; it was not applied",
                    imprecision / 1ms);
}

Result<> WriteSet::admit_counter_statement(const ModificationPlan& plan, Timestamp& timestamp) {
  if (!plan.has_counter_table || has_other_tables_) {
    return make_invalid_error(
        "a COUNTER BATCH, or a batch that changes a counter table, cannot change a table without "
        "counters");
  }
  if (request_kind_ == OperationKind::logged_batch) {
    return make_invalid_error(
        "a logged batch cannot change counter table {}.{}; use BEGIN COUNTER BATCH",
        plan.table->keyspace, plan.table->name);
  }
  if (has_using_timestamp_) {
    return make_invalid_error("USING TIMESTAMP is not supported on a batch of counter tables");
  }
  // All changes of counter timestamps have the feature level of counter_restores.
  const Timestamp legacy_limit = time_.latest + to_microseconds(kMaxLegacyCounterLead);
  if (timestamp > legacy_limit &&
      !is_feature_enabled(services_.cluster.get_metadata()->get_schema(),
                          Feature::counter_restores)) {
    // A deletion through a node of that release would not cover the increments after this one.
    if (is_deletion(plan)) {
      return make_error(
          ErrorCode::not_ready,
          "the timestamp of a deletion in counter table {}.{} is over {} s after this "
          "node's clock, which needs all nodes upgraded; correct the clock, or send no "
          "client timestamp",
          plan.table->keyspace, plan.table->name, kMaxLegacyCounterLead / 1s);
    }
    timestamp = legacy_limit;
  }
  // A deletion must cover all settled shards, or it could split a statement. The horizon stays a
  // margin before every write that can still arrive.
  const Duration max_lag = services_.options.purge_margin - kSettledCounterOffset * 1us;
  if (is_deletion(plan)) mutations_.record_counter_deletion();
  // Raising a client's timestamp instead would let a repeated copy remove later increments.
  if (is_deletion(plan) && default_timestamp_) {
    const Duration lag = (time_.earliest - std::max<Timestamp>(timestamp, 0)) * 1us;
    if (lag > max_lag) {
      return make_error(
          ErrorCode::not_ready,
          "the timestamp of a deletion in counter table {}.{} is {} ms before this "
          "node's clock, which purge_margin_s does not allow above {} ms; correct the clock, "
          "raise purge_margin_s, or send no client timestamp",
          plan.table->keyspace, plan.table->name, lag / 1ms, max_lag / 1ms);
    }
    // Until its timestamp has passed, further deletions of the counter may be refused.
    if (timestamp > time_.latest + to_microseconds(services_.options.purge_margin)) {
      return make_error(ErrorCode::not_ready,
                        "the timestamp of a deletion in counter table {}.{} is {} s after this "
                        "node's clock, which purge_margin_s does not allow; correct the clock, or "
                        "send no client timestamp",
                        plan.table->keyspace, plan.table->name,
                        (timestamp - time_.latest) / 1'000'000);
    }
  }
  timestamp = std::max(timestamp, time_.earliest - to_microseconds(max_lag));
  if (request_kind_ != OperationKind::write || !is_deletion(plan)) {
    operation_ = OperationKind::counter_write;
  }
  return {};
}

Result<> WriteSet::add_mutation(const ModificationPlan& plan, const ReplicaMap& replica_map,
                                Bytes key, Bytes partition) {
  // `key` may point to a constant of `plan`.
  if (!retained_objects_.empty()) key = arena_.store_buffer(ByteBuffer(key));
  return mutations_.add_mutation(
      {plan.table, &replica_map, {make_partition_key(plan, key), partition}});
}

Result<> WriteSet::reserve_memory() {
  const size_t max_bytes = services_.options.max_write_bytes;
  // Empty and repeated IN lists produce keys that are in no mutation.
  if (arena_.get_size_bytes() > kMaxArenaFactor * max_bytes) [[unlikely]] {
    return make_invalid_error("the keys and values of the write exceed the size limit of {} bytes",
                              kMaxArenaFactor * max_bytes);
  }
  return memory_.reserve_for_arguments(arena_.estimate_memory_bytes() + max_bytes -
                                       mutations_.get_remaining_bytes());
}

Result<> WriteSet::add_blind_statement(const ModificationPlan& plan,
                                       const ReplicaMap& replica_map) {
  BoundModification modification = make_modification(plan);
  RETURN_IF_ERROR(bind_modification(plan, modification));
  ASSIGN_OR_RETURN(Bytes partition,
                   modification.encode_partition(mutations_.get_remaining_bytes()));
  const std::span<const Bytes> keys = modification.get_partition_keys();
  for (const Bytes& key : keys) {
    if (plan.generates_uuids && &key != keys.data()) {
      ASSIGN_OR_RETURN(partition, modification.encode_partition(mutations_.get_remaining_bytes()));
    }
    RETURN_IF_ERROR(add_mutation(plan, replica_map, key, partition));
  }
  return reserve_memory();
}

Task<Result<>> WriteSet::add_statement(const ModificationPlan& plan,
                                       const ReplicaMap& replica_map) {
  co_await yield_if_needed();
  if (std::ranges::count(skipped_tables_, plan.table->uuid) != 0) co_return Result<>();
  if (!has_verified_time()) [[unlikely]] {
    const cluster::ClockGate& clock = services_.cluster.get_clock_gate();
    if (const auto offset = std::exchange(outdated_wall_offset_, std::nullopt)) {
      if (!co_await clock.verify_wall_offset(*offset)) {
        co_return make_error(ErrorCode::not_ready,
                             "the purge fence refuses the write: this node's clock has stepped "
                             "since its arrival, from or to a time that is not within "
                             "purge_margin_s of a majority of the nodes");
      }
    }
    if (!clock_status_) {
      if (co_await clock.verify_wall_offset(refused_wall_offset_)) clock_status_ = {};
    }
  }
  if (is_blind(plan)) co_return add_blind_statement(plan, replica_map);
  BoundModification modification = make_modification(plan);
  CO_RETURN_IF_ERROR(bind_modification(plan, modification));
  ReadCommand command{.slice = {.ranges = modification.encode_read_ranges()},
                      .now = get_statement_time(context_)};
  const std::span<const Bytes> keys = modification.get_partition_keys();
  CO_ASSIGN_OR_RETURN(
      const LegacyKeys legacy_keys,
      evaluate_legacy_keys(*plan.table, plan.restrictions, keys, bound_values_, context_));
  CO_RETURN_IF_ERROR(reserve_memory());
  for (const Bytes key : keys) {
    CO_ASSIGN_OR_RETURN(
        const WriteTargets targets,
        co_await select_targets(plan, replica_map, key, command.slice.ranges, legacy_keys));
    ByteBuffer current;
    for (size_t index = 0; plan.needs_current_lists && index < targets.keys.size(); ++index) {
      command.key = make_partition_key(plan, targets.keys[index]);
      CO_RETURN_IF_ERROR(
          co_await read_whole_slice(replica_map, command, get_request_options(), current));
    }
    CO_ASSIGN_OR_RETURN(Bytes partition,
                        modification.encode_partition(mutations_.get_remaining_bytes(), current));
    // A scan does not merge the two partitions, so it would show an outdated write.
    if (!parse_partition(targets.dead_legacy_partition).is_empty()) {
      partition = arena_.store_buffer(
          remove_hidden_items(partition, targets.dead_legacy_partition, command.now));
    }
    if (targets.keys.size() > 1) mutations_.record_key_forms(targets.keys[0], targets.keys[1]);
    for (const Bytes target : targets.keys) {
      CO_RETURN_IF_ERROR(add_mutation(plan, replica_map, target, partition));
    }
    CO_RETURN_IF_ERROR(reserve_memory());
  }
  co_return Result<>();
}

Task<Result<std::optional<ByteBuffer>>> WriteSet::read_dead_partition(const ReplicaMap& replica_map,
                                                                      PartitionKey key,
                                                                      Bytes ranges) {
  ReadCommand command{.key = key, .slice = {.row_limit = 1}, .now = get_statement_time(context_)};
  replication::RequestOptions options = get_request_options();
  if (options.consistency == ConsistencyLevel::any) options.consistency = ConsistencyLevel::one;
  const auto read = [&](const ReadCommand& part) {
    return services_.coordinator.read(replica_map, part, options);
  };
  CO_ASSIGN_OR_RETURN(ReadResult result, co_await read(command));
  CO_ASSIGN_OR_RETURN(const bool has_rows, co_await check_has_rows(key, result, command.now, read));
  if (has_rows) co_return std::nullopt;
  if (result.has_more) {
    result.partition.clear();
    command.slice = {.ranges = ranges};
    CO_RETURN_IF_ERROR(co_await read_whole_slice(replica_map, command, options, result.partition));
  }
  co_return std::move(result.partition);
}

Task<Result<WriteSet::WriteTargets>> WriteSet::select_targets(const ModificationPlan& plan,
                                                              const ReplicaMap& replica_map,
                                                              Bytes key, Bytes ranges,
                                                              const LegacyKeys& legacy_keys) {
  const auto entry = legacy_keys.find(key);
  if (entry == legacy_keys.end()) co_return WriteTargets{{key}};
  const Bytes legacy_key = entry->second;
  // A read can miss rows, and a delayed write can go to either key.
  if (is_deletion(plan)) co_return WriteTargets{{key, legacy_key}};
  CO_ASSIGN_OR_RETURN(
      auto dead_legacy,
      co_await read_dead_partition(replica_map, make_partition_key(plan, legacy_key), ranges));
  if (dead_legacy) co_return WriteTargets{{key}, std::move(*dead_legacy)};
  if (plan.table->legacy_key_stage == LegacyKeyStage::copying)
    co_return WriteTargets{{key, legacy_key}};
  CO_ASSIGN_OR_RETURN(
      const auto dead_normalized,
      co_await read_dead_partition(replica_map, make_partition_key(plan, key), ranges));
  co_return WriteTargets{dead_normalized ? BytesList{legacy_key} : BytesList{key, legacy_key}};
}

Task<Result<>> WriteSet::read_whole_slice(const ReplicaMap& replica_map, ReadCommand command,
                                          replication::RequestOptions options,
                                          ByteBuffer& partition) {
  const Bytes ranges = command.slice.ranges;
  ByteBuffer unread_ranges;
  while (partition.size() <= services_.options.max_write_bytes) {
    CO_ASSIGN_OR_RETURN(const ReadResult result,
                        co_await services_.coordinator.read(replica_map, command, options));
    const ByteBuffer previous = std::exchange(partition, {});
    merge_partitions(std::array{previous.view(), result.partition.view()}, partition);
    unread_ranges.clear();
    if (!result.has_more ||
        !intersect_ranges(ranges, {.start = result.resume_position}, unread_ranges)) {
      co_return Result<>();
    }
    command.slice.ranges = unread_ranges;
    CO_RETURN_IF_ERROR(memory_.reserve_for_result(partition.size()));
  }
  co_return make_invalid_error("the rows that a list operation reads exceed {} bytes",
                               services_.options.max_write_bytes);
}

void store_void_result(Response& response) {
  response.body.clear();
  protocol::append_void_result(response.body);
}

}  // namespace

Task<Result<>> execute_modification(ExecutionServices& services, Session& session,
                                    ArrivalInterval arrival, StatementPointer statement,
                                    const protocol::QueryParameters& parameters,
                                    Response& response) {
  co_await services.write_batcher.wait_for_batch();
  CO_RETURN_IF_ERROR(check_tables_are_known(services, *statement->plan, arrival, response));
  const auto& plan = std::get<ModificationPlan>(statement->plan->body);
  const ReplicaMap& replica_map = *statement->replica_maps[0];
  WriteSet writes(services, session, arrival, parameters.consistency, parameters.default_timestamp,
                  response);
  writes.record_epoch(*statement);
  CO_RETURN_IF_ERROR(
      writes.bind_values(statement->plan->markers, parameters.values, parameters.value_names));
  if (!writes.is_blind(plan) || !writes.has_verified_time()) {
    CO_RETURN_IF_ERROR(co_await writes.add_statement(plan, replica_map));
  } else {
    CO_RETURN_IF_ERROR(writes.add_blind_statement(plan, replica_map));
  }
  store_void_result(response);
  co_return co_await writes.apply_mutations();
}

Task<Result<>> execute_batch_statement(ExecutionServices& services, Session& session,
                                       RequestContext context, StatementPointer statement,
                                       const protocol::QueryParameters& parameters,
                                       Response& response) {
  CO_RETURN_IF_ERROR(check_tables_are_known(services, *statement->plan, context.arrival, response));
  const auto& plan = std::get<BatchPlan>(statement->plan->body);
  WriteSet writes(services, session, context.arrival, parameters.consistency,
                  parameters.default_timestamp, response);
  writes.skip_tables(context.applied_tables);
  writes.record_epoch(*statement);
  CO_RETURN_IF_ERROR(
      writes.bind_values(statement->plan->markers, parameters.values, parameters.value_names));
  CO_RETURN_IF_ERROR(writes.set_defaults(plan.using_plan));
  for (size_t index = 0; index < plan.modifications.size(); ++index) {
    CO_RETURN_IF_ERROR(
        co_await writes.add_statement(plan.modifications[index], *statement->replica_maps[index]));
  }
  store_void_result(response);
  Result<> status = co_await writes.apply_mutations();
  if (!response.applied_tables.empty()) response.batch_statements = {statement};
  co_return status;
}

Task<Result<>> execute_batch_request(ExecutionServices& services, Session& session,
                                     RequestContext context,
                                     std::span<const StatementPointer> statements,
                                     BatchEntryCompiler compile_entry,
                                     const protocol::BatchRequest& request, Response& response) {
  WriteSet writes(services, session, context.arrival, request.consistency,
                  request.default_timestamp, response);
  writes.skip_tables(context.applied_tables);
  StatementPointer compiled;
  std::string_view compiled_text;
  for (size_t index = 0; index < statements.size(); ++index) {
    const std::string_view text = request.entries[index].statement;
    if (statements[index] == nullptr && (compiled == nullptr || text != compiled_text)) {
      const MonotonicTime start_time = get_monotonic_time();
      CO_ASSIGN_OR_RETURN(compiled, co_await compile_entry(text));
      compiled_text = text;
      co_await yield_if_needed();
      writes.extend_deadline(get_monotonic_time() - start_time);
    }
    const PreparedStatement& statement = statements[index] ? *statements[index] : *compiled;
    const auto* plan = std::get_if<ModificationPlan>(&statement.plan->body);
    if (plan == nullptr) {
      co_return make_invalid_error("a batch may contain only INSERT, UPDATE and DELETE statements");
    }
    CO_RETURN_IF_ERROR(
        check_tables_are_known(services, *statement.plan, context.arrival, response));
    writes.record_epoch(statement);
    if (statements[index] == nullptr) writes.retain_table(statement);
    CO_RETURN_IF_ERROR(writes.bind_values(statement.plan->markers, request.entries[index].values));
    CO_RETURN_IF_ERROR(co_await writes.add_statement(*plan, *statement.replica_maps[0]));
  }
  store_void_result(response);
  Result<> status = co_await writes.apply_mutations();
  if (!response.applied_tables.empty()) {
    response.batch_statements.assign(statements.begin(), statements.end());
  }
  co_return status;
}

}  // namespace widecore::cql
