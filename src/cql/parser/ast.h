#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "model/cql_type.h"
#include "model/schema_change.h"

// The syntax tree of one CQL statement. Unquoted identifiers are in lower case, and quotes and
// escapes are removed. QualifiedName::keyspace is empty if the statement does not give it. Nothing
// is checked against a schema.
namespace widecore::cql {

// The comments give the syntax and the members of Expression that are used.
enum class ExpressionKind : uint8_t {
  null,
  string,       // 'text' or $$text$$
  integer,      // text: digits with an optional '-'
  floating,     // text: as written, or "NaN", "Infinity" or "-Infinity"
  boolean,      // text: "true" or "false"
  uuid,         // text: 8-4-4-4-12 digits
  blob,         // text: the hexadecimal digits after 0x; their count may be odd
  duration,     // text: as written, such as "-1h30m", "P1DT2H", "P2W" or "P0001-02-03T04:05:06"
  bind_marker,  // marker_index; text: the name of :name, empty for ?
  list,         // [operands]
  set,          // {operands}; also the empty braces, which may stand for a map
  map,          // operands: alternating keys and values
  tuple,        // (operands), also with one operand
  user_type,    // {field_names[i]: operands[i]}
  type_hint,    // (type) operands[0]
  // text(operands), including token, writetime, ttl and aggregates; a `system.` prefix is removed.
  // count(*) and count(constant) are "count" without operands.
  function_call,
  cast,       // CAST(operands[0] AS type)
  column,     // text
  field,      // operands[0].text
  element,    // operands[0][operands[1]]
  slice,      // operands[0][operands[1]..operands[2]]; an omitted bound is `null`
  operation,  // operands[0] text operands[1], where text is one of + - * / %; or -operands[0]
  add,        // operands[0] + operands[1]; only as the value of an Assignment
  subtract    // operands[0] - operands[1]; only as the value of an Assignment
};

// A term, a selector, or the left side of a relation or assignment. A term contains no `column`.
struct Expression {
  ExpressionKind kind = ExpressionKind::null;
  uint32_t marker_index = 0;  // Markers are numbered from 0 in the order of the text.
  std::string text;
  std::vector<Expression> operands;
  std::vector<std::string> field_names;
  std::shared_ptr<const CqlType> type;  // Unresolved.
};

enum class RelationOperator : uint8_t {
  equal,
  not_equal,
  less,
  less_equal,
  greater,
  greater_equal,
  in,
  contains,
  contains_key,
};

struct Relation {
  // A `column`, a `tuple` of columns, the `function_call` "token" of columns, or an `element` of a
  // column.
  Expression left;
  RelationOperator op = RelationOperator::equal;
  // A term. For `in`, a `list` of the candidates or a `bind_marker` for all of them.
  Expression right;
};

// The USING clause. `ttl` and `timestamp` are an `integer` or a `bind_marker`; `timeout` is a
// `duration` or a `bind_marker`. The parser admits only those that the statement allows.
struct UsingClause {
  std::optional<Expression> ttl;
  std::optional<Expression> timestamp;
  std::optional<Expression> timeout;
};

struct Selector {
  Expression expression;
  std::optional<std::string> alias;
};

struct SelectStatement {
  QualifiedName table;
  bool is_json = false;
  bool is_distinct = false;
  std::vector<Selector> selectors;  // Empty for *.
  std::vector<Relation> where;
  std::vector<std::string> group_by;
  std::vector<ColumnOrder> order_by;
  std::optional<Expression> per_partition_limit;  // An `integer` or a `bind_marker`.
  std::optional<Expression> limit;                // An `integer` or a `bind_marker`.
  bool allows_filtering = false;
  bool bypasses_cache = false;
  bool allows_partial_results = false;
  UsingClause using_clause;
};

struct InsertStatement {
  QualifiedName table;
  // Of equal size, and empty for INSERT JSON.
  std::vector<std::string> columns;
  std::vector<Expression> values;
  std::optional<Expression> json;  // A `string` or a `bind_marker`.
  bool is_default_unset = false;   // JSON ... DEFAULT UNSET
  UsingClause using_clause;
};

struct Assignment {
  Expression target;  // A `column`, or an `element` or `field` of a column.
  // A term; or, if `target` is a column c, add(c, term), add(term, c) or subtract(c, term).
  // `c += term` and `c -= term` are returned in these forms.
  Expression value;
};

struct UpdateStatement {
  QualifiedName table;
  UsingClause using_clause;
  std::vector<Assignment> assignments;
  std::vector<Relation> where;
};

struct DeleteStatement {
  QualifiedName table;
  std::vector<Expression> targets;  // As Assignment::target. Empty to delete whole rows.
  UsingClause using_clause;
  std::vector<Relation> where;
};

using ModificationStatement = std::variant<InsertStatement, UpdateStatement, DeleteStatement>;

struct BatchStatement {
  bool is_logged = true;
  bool is_counter = false;
  UsingClause using_clause;  // May have a `ttl`, which is invalid.
  std::vector<ModificationStatement> statements;
};

struct UseStatement {
  std::string keyspace;
};

// CREATE, ALTER, DROP or TRUNCATE. Executed by cql/ddl.
struct SchemaStatement {
  SchemaChange change;
  bool is_conditional = false;  // IF EXISTS or IF NOT EXISTS on the object itself.
  // The WITH clause of a keyspace, from which cql/ddl derives the change's replication settings.
  NameMap<OptionValue> keyspace_options;
};

// Executed by cql/system/describe.h.
struct DescribeStatement {
  enum class Subject : uint8_t {
    cluster,
    schema,
    full_schema,  // Includes the system keyspaces.
    keyspaces,
    keyspace,
    only_keyspace,  // Without its types and tables.
    tables,
    table,
    types,
    type,
    aliases,
    alias,
    functions,  // Or aggregates; the list is always empty.
    any_object  // DESCRIBE name: a keyspace, a table, an alias or a type.
  };

  Subject subject = Subject::cluster;
  QualifiedName target;  // For a keyspace, only `keyspace` is set, if it is given at all.
  bool includes_internals = false;
};

// CREATE ROLE, ALTER ROLE, DROP ROLE, GRANT or REVOKE. Executed by cql/access.
struct RoleStatement {
  RoleChange change;  // Without the password hash.
  std::optional<std::string> password;
  bool is_conditional = false;
};

// LIST ROLES, or LIST ... PERMISSIONS if `permissions` is set.
struct ListStatement {
  std::optional<PermissionSet> permissions;
  std::optional<std::string> role;
};

// CREATE, ALTER, DROP, ATTACH or DETACH SERVICE LEVEL. Executed by cql/access.
struct ServiceLevelStatement {
  ServiceLevelChange change;
  bool is_conditional = false;
};

struct ListServiceLevelsStatement {
  enum class Subject : uint8_t { levels, attachments, effective_options };

  Subject subject = Subject::levels;
  std::optional<std::string> name;  // Of a level for `levels`, and otherwise of a role.
};

using Statement =
    std::variant<SelectStatement, InsertStatement, UpdateStatement, DeleteStatement, BatchStatement,
                 UseStatement, SchemaStatement, DescribeStatement, RoleStatement, ListStatement,
                 ServiceLevelStatement, ListServiceLevelsStatement>;

struct ParsedStatement {
  Statement statement;
  uint32_t marker_count = 0;  // Each occurrence of a named marker counts.
};

}  // namespace widecore::cql
