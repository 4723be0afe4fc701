#include <benchmark/benchmark.h>

#include "base/assert.h"
#include "cql/execution/bound_modification.h"
#include "cql/execution/bound_values.h"
#include "cql/execution/page_builder.h"
#include "cql/parser/parser.h"
#include "cql/plan/statement_plan.h"
#include "model/merge.h"

// The CPU time of the CQL layer for the statements of the bid-lookup workload, without any I/O.
namespace widecore::cql {
namespace {

constexpr int64_t kNowMicroseconds = 1'800'000'000'000'000;
constexpr std::string_view kInsertText =
    "INSERT INTO features (user_id, feature, event_time, value) VALUES (?, ?, ?, ?)";
constexpr std::string_view kSelectText =
    "SELECT feature, event_time, value FROM features WHERE user_id = ? GROUP BY feature";

Schema build_schema() {
  Schema schema = apply_schema_change({}, CreateKeyspace{"k", {.replication_factor = 1}}).value();
  const ParsedStatement create =
      parse_statement(
          "CREATE TABLE k.features (user_id bigint, feature text, event_time timestamp, "
          "value blob, PRIMARY KEY (user_id, feature, event_time)) WITH default_time_to_live = "
          "2592000 AND CLUSTERING ORDER BY (feature ASC, event_time DESC)")
          .value();
  return apply_schema_change(schema, std::get<SchemaStatement>(create.statement).change).value();
}

StatementPlan compile_plan(std::string_view text) {
  return compile_statement(text, "k", build_schema(), {}).value();
}

Bytes encode_insert(const StatementPlan& plan, Bytes feature, ValueArena& arena) {
  static const std::string value(72, 'v');
  const Value values[] = {Bytes("12345678"), feature, Bytes("87654321"), Bytes(value)};
  EvaluationContext context{arena, kNowMicroseconds};
  BoundValues bound_values;
  ListSegmentGenerator list_segments(kNowMicroseconds);
  BoundModification modification(std::get<ModificationPlan>(plan.body), context, list_segments);
  WIDECORE_ASSERT(bound_values.bind_values(plan.markers, values, {}, context));
  WIDECORE_ASSERT(modification.bind_values(kNowMicroseconds));
  return modification.encode_partition(1_MiB).value();
}

void measure_insert_encoding(benchmark::State& state) {
  const StatementPlan plan = compile_plan(kInsertText);
  while (state.KeepRunning()) {
    ValueArena arena;
    benchmark::DoNotOptimize(encode_insert(plan, "feature_017", arena));
  }
}
BENCHMARK(measure_insert_encoding);

// The argument is the number of rows.
void measure_page_building(benchmark::State& state) {
  const StatementPlan insert = compile_plan(kInsertText);
  ValueArena arena;
  std::vector<Bytes> rows(state.range(0));
  for (size_t index = 0; index < rows.size(); ++index) {
    rows[index] = encode_insert(insert, fmt::format("feature_{:03}", index), arena);
  }
  ReadResult result;
  merge_partitions(rows, result.partition);
  const StatementPlan select = compile_plan(kSelectText);
  RowFilter filter;
  ByteBuffer output;
  while (state.KeepRunning()) {
    EvaluationContext context{arena, kNowMicroseconds};
    PageBuilder page(std::get<SelectPlan>(select.body), filter, context,
                     {.page_size = 5000, .byte_limit = 1_MiB, .skips_metadata = true},
                     kNowMicroseconds / 1'000'000, output);
    page.begin_partition("12345678");
    WIDECORE_ASSERT(page.consume_result(result) && page.finish_page(false));
  }
  WIDECORE_ASSERT(protocol::decode_rows_result(output)->row_count == rows.size());
}
BENCHMARK(measure_page_building)->Arg(1)->Arg(20)->Arg(200);

void measure_compilation(benchmark::State& state) {
  const Schema schema = build_schema();
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(compile_statement(kSelectText, "k", schema, schema));
  }
}
BENCHMARK(measure_compilation);

}  // namespace
}  // namespace widecore::cql
