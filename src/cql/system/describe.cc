#include "cql/system/describe.h"

#include <fmt/format.h>

#include <set>

#include "cql/system/system_schema.h"
#include "model/compression_option.h"
#include "model/cql_text.h"
#include "model/table_options.h"

namespace widecore::cql {
namespace {

using Subject = DescribeStatement::Subject;

template <typename Range, typename FormatItem>
std::string join_items(const Range& items, std::string_view separator, FormatItem format_item) {
  std::string text;
  for (const auto& item : items) {
    if (!text.empty()) text += separator;
    text += format_item(item);
  }
  return text;
}

std::string format_map(const NameMap<std::string>& entries) {
  return '{' +
         join_items(entries, ", ",
                    [](const auto& entry) {
                      return format_string_literal(entry.first) + ": " +
                             format_string_literal(entry.second);
                    }) +
         '}';
}

std::string format_qualified_name(std::string_view keyspace, std::string_view name) {
  return format_identifier(keyspace) + '.' + format_identifier(name);
}

std::string format_create_keyspace(const KeyspaceSchema& keyspace) {
  return fmt::format("CREATE KEYSPACE {} WITH replication = {} AND durable_writes = true;",
                     format_identifier(keyspace.name),
                     format_map(get_replication_option(keyspace)));
}

std::string format_create_type(const CqlType& type) {
  size_t index = 0;
  const std::string fields = join_items(type.field_names, ",\n", [&](const std::string& name) {
    return fmt::format("    {} {}", format_identifier(name), format_type(type.parameters[index++]));
  });
  return fmt::format("CREATE TYPE {} (\n{}\n);", format_qualified_name(type.keyspace, type.name),
                     fields);
}

std::string format_table_elements(const TableSchema& table) {
  const bool has_inline_key = table.partition_key_count + table.clustering_count == 1;
  std::string text = join_items(table.columns, ",\n", [&](const ColumnSchema& column) {
    return fmt::format("    {} {}{}{}", format_identifier(column.name), format_type(column.type),
                       column.kind == ColumnKind::static_column ? " static" : "",
                       has_inline_key && column.is_primary_key() ? " PRIMARY KEY" : "");
  });
  if (has_inline_key) return text;
  const auto format_names = [](std::span<const ColumnSchema> columns) {
    return join_items(columns, ", ",
                      [](const auto& column) { return format_identifier(column.name); });
  };
  std::string key = format_names(table.get_partition_key_columns());
  if (table.partition_key_count > 1) key = '(' + key + ')';
  if (table.clustering_count > 0) key += ", " + format_names(table.get_clustering_columns());
  return fmt::format("{},\n    PRIMARY KEY ({})", text, key);
}

std::string format_ignored_option(std::string_view name, const OptionValue& value) {
  const auto* text = std::get_if<std::string>(&value);
  if (text == nullptr) return format_map(std::get<NameMap<std::string>>(value));
  const IgnoredOption* option = find_ignored_option(name);
  return option == nullptr || option->kind == TypeKind::text ? format_string_literal(*text) : *text;
}

std::string format_create_table(const TableSchema& table, bool includes_internals) {
  std::vector<std::string> clauses;
  if (includes_internals) clauses.push_back("ID = " + format_uuid(table.uuid));
  if (table.clustering_count > 0) {
    clauses.push_back(fmt::format(
        "CLUSTERING ORDER BY ({})",
        join_items(table.get_clustering_columns(), ", ", [](const ColumnSchema& column) {
          return format_identifier(column.name) + (column.is_descending ? " DESC" : " ASC");
        })));
  }
  const TableOptions& options = table.options;
  clauses.push_back("comment = " + format_string_literal(options.comment));
  clauses.push_back(fmt::format("default_time_to_live = {}", options.default_ttl_seconds));
  clauses.push_back(fmt::format("gc_grace_seconds = {}", options.gc_grace_seconds));
  clauses.push_back(fmt::format("read_repair = '{}'", options.get_read_repair_name()));
  for (const auto& [name, value] : options.ignored_options) {
    if (name == kCompressionOption && find_compression_entries(options) == nullptr) continue;
    clauses.push_back(name + " = " + format_ignored_option(name, value));
  }
  return fmt::format("CREATE TABLE {} (\n{}\n) WITH {};",
                     format_qualified_name(table.keyspace, table.name),
                     format_table_elements(table), fmt::join(clauses, "\n    AND "));
}

std::string format_create_alias(const TableSchema& alias) {
  const std::span<const std::string> tables = alias.target_tables;
  return fmt::format("CREATE ALIAS {} FOR {}{}{};",
                     format_qualified_name(alias.keyspace, alias.name),
                     format_identifier(tables[0]), tables.size() > 1 ? " ALSO WRITE " : "",
                     join_items(tables.subspan(1), ", ", format_identifier));
}

class Describer {
 public:
  Describer(const DescribeStatement& statement, const DescribeContext& context)
      : statement_(statement), context_(context) {}

  Result<DescribeResult> describe_subject() {
    switch (statement_.subject) {
      case Subject::cluster:
        return DescribeResult{{"cluster", "partitioner", "snitch"},
                              {{std::string(context_.cluster_name), "Murmur3Partitioner",
                                "GossipingPropertyFileSnitch"}}};
      case Subject::keyspaces:
      case Subject::tables:
      case Subject::types:
      case Subject::functions:
        add_name_rows();
        return DescribeResult{{"keyspace_name", "type", "name"}, std::move(rows_)};
      default:
        RETURN_IF_ERROR(add_definition_rows());
        return DescribeResult{{"keyspace_name", "type", "name", "create_statement"},
                              std::move(rows_)};
    }
  }

 private:
  NameMap<std::shared_ptr<const KeyspaceSchema>> list_keyspaces(bool includes_system) const {
    auto keyspaces = context_.schema.keyspaces;
    const auto& system_keyspaces = context_.system_schema.keyspaces;
    if (includes_system) keyspaces.insert(system_keyspaces.begin(), system_keyspaces.end());
    return keyspaces;
  }

  const KeyspaceSchema* find_keyspace(std::string_view name) const {
    return (is_system_keyspace(name) ? context_.system_schema : context_.schema)
        .find_keyspace(name);
  }

  Result<const KeyspaceSchema*> get_target_keyspace() const {
    std::string_view name = statement_.target.keyspace;
    if (name.empty()) name = context_.current_keyspace;
    if (const KeyspaceSchema* keyspace = find_keyspace(name)) return keyspace;
    if (!name.empty())
      return make_error(ErrorCode::invalid_argument, "keyspace {} does not exist", name);
    return make_error(ErrorCode::invalid_argument, "{}no keyspace is given or in use",
                      statement_.subject == Subject::any_object
                          ? fmt::format("{} is not a keyspace, and ", statement_.target.name)
                          : "");
  }

  void add_row(std::string_view keyspace, std::string_view kind, std::string_view name) {
    rows_.push_back({format_identifier(keyspace), std::string(kind), format_identifier(name)});
  }

  // With a current keyspace, the lists of tables and types cover only that one.
  void add_name_rows() {
    for (const auto& [name, keyspace] : list_keyspaces(true)) {
      if (statement_.subject == Subject::keyspaces) add_row(name, "keyspace", name);
      if (!context_.current_keyspace.empty() && name != context_.current_keyspace) continue;
      if (statement_.subject == Subject::tables) {
        for (const auto& entry : keyspace->tables) {
          if (entry.first != kBatchLogTableName) add_row(name, "table", entry.first);
        }
      } else if (statement_.subject == Subject::types) {
        for (const auto& entry : keyspace->user_types) add_row(name, "type", entry.first);
      }
    }
  }

  // A system object cannot be created, so its statement is a comment in a dump.
  void add_definition(std::string_view keyspace, std::string_view kind, std::string_view name,
                      std::string create_statement) {
    add_row(keyspace, kind, name);
    rows_.back().push_back(is_system_keyspace(keyspace)
                               ? fmt::format("/*\n{}\n*/", create_statement)
                               : std::move(create_statement));
  }

  void add_table(const TableSchema& table) {
    add_definition(table.keyspace, "table", table.name,
                   format_create_table(table, statement_.includes_internals));
  }

  void add_alias(const TableSchema& alias) {
    add_definition(alias.keyspace, "alias", alias.name, format_create_alias(alias));
  }

  void add_type(const CqlType& type) {
    add_definition(type.keyspace, "type", type.name, format_create_type(type));
  }

  // Adds the user types in `type` that are not in `added_names`, each after those that it uses.
  void add_nested_types(const KeyspaceSchema& keyspace, const CqlType& type,
                        std::set<std::string_view>& added_names) {
    const bool is_user_type = type.kind == TypeKind::user_type;
    if (is_user_type && !added_names.insert(type.name).second) return;
    for (const CqlType& nested : type.parameters) add_nested_types(keyspace, nested, added_names);
    if (is_user_type) add_type(keyspace.user_types.find(type.name)->second);
  }

  void add_keyspace(const KeyspaceSchema& keyspace) {
    add_definition(keyspace.name, "keyspace", keyspace.name, format_create_keyspace(keyspace));
    if (statement_.subject == Subject::only_keyspace) return;
    std::set<std::string_view> added_names;
    for (const auto& entry : keyspace.user_types)
      add_nested_types(keyspace, entry.second, added_names);
    for (const auto& entry : keyspace.tables) {
      if (entry.first != kBatchLogTableName) add_table(*entry.second);
    }
    for (const auto& entry : keyspace.aliases) add_alias(*entry.second);
  }

  Result<void> add_definition_rows() {
    const auto& [subject, target, includes_internals] = statement_;
    if (subject == Subject::schema || subject == Subject::full_schema) {
      for (const auto& entry : list_keyspaces(subject == Subject::full_schema))
        add_keyspace(*entry.second);
      return {};
    }
    // cqlsh does not know this subject, so it expects definitions instead of names.
    if (subject == Subject::aliases) {
      for (const auto& [name, keyspace] : list_keyspaces(false)) {
        if (!context_.current_keyspace.empty() && name != context_.current_keyspace) continue;
        for (const auto& entry : keyspace->aliases) add_alias(*entry.second);
      }
      return {};
    }
    if (subject == Subject::any_object && target.keyspace.empty()) {
      if (const KeyspaceSchema* keyspace = find_keyspace(target.name)) {
        add_keyspace(*keyspace);
        return {};
      }
    }
    ASSIGN_OR_RETURN(const KeyspaceSchema* keyspace, get_target_keyspace());
    const auto table = keyspace->find_table_or_alias(target.name);
    const auto type = keyspace->user_types.find(target.name);
    if (subject == Subject::keyspace || subject == Subject::only_keyspace) {
      add_keyspace(*keyspace);
    } else if (subject != Subject::type && table != nullptr && table->is_alias()) {
      // Only its table shows the columns.
      if (subject != Subject::alias) add_table(*keyspace->tables.at(table->target_tables[0]));
      add_alias(*table);
    } else if (subject == Subject::alias) {
      return make_error(ErrorCode::invalid_argument, "alias {}.{} does not exist", keyspace->name,
                        target.name);
    } else if (subject != Subject::type && table != nullptr) {
      add_table(*table);
    } else if (subject != Subject::table && type != keyspace->user_types.end()) {
      add_type(type->second);
    } else {
      return make_error(ErrorCode::invalid_argument, "{} {}.{} does not exist",
                        subject == Subject::type ? "type" : "table", keyspace->name, target.name);
    }
    return {};
  }

  const DescribeStatement& statement_;
  const DescribeContext& context_;
  std::vector<std::vector<std::string>> rows_;
};

}  // namespace

Result<DescribeResult> execute_describe(const DescribeStatement& statement,
                                        const DescribeContext& context) {
  return Describer(statement, context).describe_subject();
}

}  // namespace widecore::cql
