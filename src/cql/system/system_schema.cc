#include "cql/system/system_schema.h"

#include "base/assert.h"
#include "base/checksum.h"
#include "cql/ddl/schema_plan.h"
#include "cql/parser/parser.h"
#include "model/table_definition.h"
#include "model/table_options.h"

namespace widecore::cql {
namespace {

constexpr std::string_view kNodeColumns =
    "data_center text, rack text, host_id uuid, release_version text, rpc_address inet, "
    "schema_version uuid, tokens set<text>";

constexpr std::string_view kColumnColumns =
    "keyspace_name text, table_name text, column_name text, clustering_order text, "
    "column_name_bytes blob, kind text, position int, type text, "
    "PRIMARY KEY (keyspace_name, table_name, column_name)";

// The text that follows CREATE TABLE. Drivers check the column types. They also require the tables
// of features that widecore does not have; those stay empty.
// NOLINTBEGIN(bugprone-suspicious-missing-comma)
constexpr std::string_view kTableDefinitions[] = {
    "system.local (key text PRIMARY KEY, bootstrapped text, broadcast_address inet, "
    "cluster_name text, cql_version text, listen_address inet, native_protocol_version text, "
    "partitioner text, rpc_port int, {node_columns})",
    "system.peers (peer inet PRIMARY KEY, preferred_ip inet, {node_columns})",
    "system.clients (address inet, port int, shard_id int, connection_stage text, "
    "driver_name text, keyspace_name text, request_count bigint, username text, "
    "PRIMARY KEY (address, port, shard_id))",
    "system.large_partitions (keyspace_name text, table_name text, partition_size bigint, "
    "partition_token bigint, PRIMARY KEY (keyspace_name, table_name, partition_size, "
    "partition_token)) WITH CLUSTERING ORDER BY (table_name ASC, partition_size DESC, "
    "partition_token ASC)",
    "system.size_estimates (keyspace_name text, table_name text, range_start text, "
    "range_end text, mean_partition_size bigint, partitions_count bigint, "
    "PRIMARY KEY (keyspace_name, table_name, range_start, range_end))",

    "system_schema.keyspaces (keyspace_name text PRIMARY KEY, durable_writes boolean, "
    "replication frozen<map<text, text>>)",
    "system_schema.tables (keyspace_name text, table_name text, flags frozen<set<text>>, "
    "{option_columns}, PRIMARY KEY (keyspace_name, table_name))",
    "system_schema.columns ({column_columns})",
    "system_schema.types (keyspace_name text, type_name text, field_names frozen<list<text>>, "
    "field_types frozen<list<text>>, PRIMARY KEY (keyspace_name, type_name))",
    "system_schema.aliases (keyspace_name text, alias_name text, read_table text, "
    "written_tables frozen<list<text>>, loading_tables frozen<list<text>>, "
    "PRIMARY KEY (keyspace_name, alias_name))",
    "system_schema.dropped_columns (keyspace_name text, table_name text, column_name text, "
    "dropped_time timestamp, kind text, type text, "
    "PRIMARY KEY (keyspace_name, table_name, column_name))",
    "system_schema.views (keyspace_name text, view_name text, base_table_id uuid, "
    "base_table_name text, include_all_columns boolean, where_clause text, {option_columns}, "
    "PRIMARY KEY (keyspace_name, view_name))",
    "system_schema.indexes (keyspace_name text, table_name text, index_name text, kind text, "
    "options frozen<map<text, text>>, PRIMARY KEY (keyspace_name, table_name, index_name))",
    "system_schema.triggers (keyspace_name text, table_name text, trigger_name text, "
    "options frozen<map<text, text>>, PRIMARY KEY (keyspace_name, table_name, trigger_name))",
    "system_schema.functions (keyspace_name text, function_name text, "
    "argument_types frozen<list<text>>, argument_names frozen<list<text>>, body text, "
    "called_on_null_input boolean, language text, return_type text, "
    "PRIMARY KEY (keyspace_name, function_name, argument_types))",
    "system_schema.aggregates (keyspace_name text, aggregate_name text, "
    "argument_types frozen<list<text>>, final_func text, initcond text, return_type text, "
    "state_func text, state_type text, PRIMARY KEY (keyspace_name, aggregate_name, "
    "argument_types))",
    "system_schema.scylla_tables (keyspace_name text, table_name text, "
    "cdc frozen<map<text, text>>, in_memory boolean, partitioner text, version uuid, "
    "PRIMARY KEY (keyspace_name, table_name))",
    "system_schema.scylla_keyspaces (keyspace_name text PRIMARY KEY, initial_tablets int)",

    "system_virtual_schema.keyspaces (keyspace_name text PRIMARY KEY)",
    "system_virtual_schema.tables (keyspace_name text, table_name text, comment text, "
    "PRIMARY KEY (keyspace_name, table_name))",
    "system_virtual_schema.columns ({column_columns})",
};
// NOLINTEND(bugprone-suspicious-missing-comma)

std::string format_option_columns() {
  std::string text =
      "id uuid, comment text, default_time_to_live int, gc_grace_seconds int, read_repair text, "
      "extensions frozen<map<text, blob>>";
  for (const auto& [name, kind] : get_ignored_options()) {
    text += fmt::format(", {} {}", name,
                        kind == TypeKind::map ? "frozen<map<text, text>>" : format_type({kind}));
  }
  return text;
}

Result<void> add_table(NameMap<KeyspaceSchema>& keyspaces, std::string_view definition) {
  ASSIGN_OR_RETURN(const ParsedStatement parsed,
                   parse_statement(fmt::format("CREATE TABLE {}", definition)));
  const auto& change = std::get<CreateTable>(std::get<SchemaStatement>(parsed.statement).change);
  KeyspaceSchema& keyspace = keyspaces[change.target.keyspace];
  keyspace.name = change.target.keyspace;
  ASSIGN_OR_RETURN(TableSchema table, define_table(keyspace, change));
  Random random(compute_hash(table.name, compute_hash(table.keyspace)));
  table.uuid = generate_uuid(random);
  keyspace.tables[change.target.name] = std::make_shared<TableSchema>(std::move(table));
  return {};
}

}  // namespace

Schema build_system_schema() {
  const std::string option_columns = format_option_columns();
  NameMap<KeyspaceSchema> keyspaces;
  for (const std::string_view definition : kTableDefinitions) {
    const Result<void> result = add_table(
        keyspaces, fmt::format(fmt::runtime(definition), fmt::arg("node_columns", kNodeColumns),
                               fmt::arg("column_columns", kColumnColumns),
                               fmt::arg("option_columns", option_columns)));
    WIDECORE_ASSERT(result, "{}", result.error().message);
  }
  Schema schema;
  for (auto& [name, keyspace] : keyspaces) {
    schema.keyspaces[name] = std::make_shared<KeyspaceSchema>(std::move(keyspace));
  }
  return schema;
}

NameMap<std::string> get_replication_option(const KeyspaceSchema& keyspace) {
  if (!is_system_keyspace(keyspace.name)) return format_replication_option(keyspace.replication);
  return {{"class", "org.apache.cassandra.locator.LocalStrategy"}};
}

}  // namespace widecore::cql
