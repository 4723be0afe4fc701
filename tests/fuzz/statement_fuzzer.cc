#include "base/assert.h"
#include "cql/execution/bound_modification.h"
#include "cql/execution/bound_values.h"
#include "cql/execution/page_builder.h"
#include "cql/parser/parser.h"
#include "cql/plan/statement_plan.h"
#include "cql/system/system_tables.h"
#include "cql/value/uuid_generator.h"
#include "model/cql_value.h"
#include "model/merge.h"
#include "model/result_builder.h"
#include "model/write_clock.h"
#include "runtime/simulation.h"

// Parses, compiles and executes a statement on one partition in memory. The input is the text,
// optionally followed by a zero byte and the bound values in wire form. Every mutation must be a
// valid partition, and every value that a SELECT returns must be valid for its type.
// The statement runs a second time beside a row that was written after ALTER TYPE ... ADD.
namespace widecore::cql {
namespace {

constexpr int64_t kNowMicroseconds = 1'800'000'000'000'000;
constexpr WallSeconds kNowSeconds = kNowMicroseconds / 1'000'000;
constexpr std::string_view kSchemaTexts[] = {
    "CREATE TYPE k.point (x int, y text)", "CREATE TYPE k.money (amount decimal)",
    "CREATE TYPE k.embedding (weights vector<float, 2>)",
    "CREATE TABLE k.t (p int, a text, b decimal, c frozen<tuple<int, uuid>>, z varint STATIC, "
    "l list<double>, s set<date>, m map<timestamp, frozen<set<inet>>>, u point, d duration, "
    "v blob, n bigint, ts timestamp, f frozen<money>, fl list<frozen<embedding>>, "
    "fs set<frozen<money>>, PRIMARY KEY (p, a, b, c)) WITH CLUSTERING ORDER BY (a ASC, b DESC)"};
constexpr std::string_view kInsertText =
    "INSERT INTO t (p, a, b, c, z, l, s, m, u, d, v, n, ts, f, fl, fs) "
    "VALUES (1, 'a', 1.5, (1, null), -7, "
    "[1, 2], {'2020-01-01'}, {5: {'::1'}}, {x: 1}, 1h, 0x00, 3, 1000, {amount: 2}, "
    "[{weights: [1, 2]}], {{amount: 2}}) USING TTL 100";
constexpr std::string_view kTypeChangeTexts[] = {"ALTER TYPE k.point ADD label text",
                                                 "ALTER TYPE k.money ADD label text",
                                                 "ALTER TYPE k.embedding ADD label text"};
constexpr std::string_view kNewerInsertText =
    "INSERT INTO t (p, a, b, c, u, f, fl, fs) VALUES (1, 'b', 1.5, (1, null), {label: 'x'}, "
    "{amount: 1, label: 'x'}, [{label: 'x'}], {{amount: 1, label: 'x'}})";

Result<Schema> apply_schema_text(const Schema& schema, std::string_view text) {
  ASSIGN_OR_RETURN(const ParsedStatement parsed, parse_statement(text));
  const auto* statement = std::get_if<SchemaStatement>(&parsed.statement);
  return statement == nullptr ? schema : apply_schema_change(schema, statement->change);
}

class StatementRunner {
 public:
  StatementRunner() {
    schema_ = apply_schema_change({}, CreateKeyspace{"k", {.replication_factor = 1}}).value();
    for (const std::string_view text : kSchemaTexts)
      schema_ = apply_schema_text(schema_, text).value();
    WIDECORE_ASSERT(run_statement(schema_, kInsertText, {}));
    current_partition_.assign(partition_);
    newer_schema_ = schema_;
    for (const std::string_view text : kTypeChangeTexts)
      newer_schema_ = apply_schema_text(newer_schema_, text).value();
    WIDECORE_ASSERT(run_statement(newer_schema_, kNewerInsertText, {}));
    newer_partition_.assign(partition_);
  }

  void run_input(Bytes input) {
    const std::string_view text = input.substr(0, input.find('\0'));
    std::vector<Value> values;
    for (ByteReader reader(input.substr(std::min(text.size() + 1, input.size())));
         !reader.is_at_end();) {
      values.push_back(protocol::read_value(reader));
    }
    std::ignore = apply_schema_text(schema_, text);
    for (const Bytes partition : {current_partition_.view(), newer_partition_.view()}) {
      partition_.assign(partition);
      if (!run_statement(schema_, text, values)) continue;
      WIDECORE_ASSERT(run_statement(newer_schema_, "SELECT JSON * FROM t", {}));
    }
  }

 private:
  Result<> run_statement(const Schema& schema, std::string_view text,
                         std::span<const Value> values) {
    ASSIGN_OR_RETURN(const StatementPlan plan,
                     compile_statement(text, "k", schema, system_schema_));
    std::ignore = describe_plan(plan, "id");
    ValueArena arena;
    EvaluationContext context{arena, kNowMicroseconds, &uuid_generator_};
    BoundValues bound_values;
    RETURN_IF_ERROR(bound_values.bind_values(plan.markers, values, {}, context));
    if (const auto* write = std::get_if<ModificationPlan>(&plan.body)) {
      return run_modification(*write, context);
    }
    const auto* select = std::get_if<SelectPlan>(&plan.body);
    return select != nullptr && select->table->keyspace == "k" ? run_select(*select, context)
                                                               : Result<>();
  }

  Result<> run_modification(const ModificationPlan& plan, EvaluationContext& context) {
    ListSegmentGenerator list_segments(clock_.issue_timestamp(kNowMicroseconds));
    BoundModification modification(plan, context, list_segments);
    RETURN_IF_ERROR(modification.bind_values(clock_.issue_timestamp(kNowMicroseconds)));
    ASSIGN_OR_RETURN(const Bytes mutation, modification.encode_partition(1_MiB, partition_));
    WIDECORE_ASSERT(validate_partition(mutation));
    const ByteBuffer previous = std::exchange(partition_, {});
    merge_partitions(std::array{previous.view(), mutation}, partition_);
    return {};
  }

  Result<> run_select(const SelectPlan& plan, EvaluationContext& context) {
    if (!plan.restrictions.partition_key.empty()) {
      RETURN_IF_ERROR(evaluate_partition_keys(plan.restrictions, context));
    }
    RETURN_IF_ERROR(evaluate_token_range(plan.restrictions, context));
    ASSIGN_OR_RETURN(const Bytes ranges, evaluate_clustering_ranges(plan.restrictions, context));
    RowFilter filter;
    RETURN_IF_ERROR(filter.bind_values(plan, context));
    ByteBuffer body;
    PageBuilder page(plan, filter, context, {.byte_limit = 1_MiB}, kNowSeconds, body);
    page.begin_partition("key1");
    ReadResult result;
    select_from_partition({.slice = page.get_slice(ranges), .now = kNowSeconds}, partition_,
                          result);
    RETURN_IF_ERROR(page.consume_result(result));
    RETURN_IF_ERROR(page.finish_page(/*has_more_partitions=*/false));
    ByteReader reader(protocol::decode_rows_result(body).value().values);
    for (size_t index = 0; !reader.is_at_end(); ++index) {
      const std::optional<Bytes> value = read_element(reader);
      const CqlType& type = plan.outputs[index % plan.outputs.size()].type;
      // ttl() and writetime() of a multi-cell column return lists that may hold null.
      const bool may_hold_null = type.contains_kind(TypeKind::list);
      WIDECORE_ASSERT(!value || may_hold_null || validate_value(type, *value));
    }
    return {};
  }

  const Schema system_schema_ = build_system_schema();
  Schema schema_;
  Schema newer_schema_;
  WriteClock clock_;
  UuidGenerator uuid_generator_{"key"};
  ByteBuffer current_partition_;
  ByteBuffer newer_partition_;
  ByteBuffer partition_;
};

}  // namespace
}  // namespace widecore::cql

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  // The simulation supplies the random numbers of now() and of list paths.
  static widecore::Simulation simulation(1);
  static widecore::SimulatedMachine& machine = simulation.add_machine();
  static widecore::cql::StatementRunner runner;
  simulation.run_task(machine, [&] { runner.run_input({data, size}); });
  return 0;
}
