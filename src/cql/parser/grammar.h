#pragma once

#include "cql/parser/parse_cursor.h"

// The grammar rules that the parser's source files share. Errors are recorded in the cursor.
namespace widecore::cql {

// expression_grammar.cc
CqlType parse_type(ParseCursor& cursor);
Expression parse_term(ParseCursor& cursor);
// Like a term, but it may refer to columns.
Expression parse_selector_expression(ParseCursor& cursor);
// Parses a constant of `kind` or a bind marker.
Expression parse_constant_or_marker(ParseCursor& cursor, ExpressionKind kind,
                                    std::string_view description);
std::string parse_column_name(ParseCursor& cursor);
Expression parse_column(ParseCursor& cursor);
// Parses `column`, `column[term]` or `column.field`.
Expression parse_column_target(ParseCursor& cursor);
// Parses the right side of `column = ...` in a SET clause.
Expression parse_assigned_value(ParseCursor& cursor);
Expression make_binary_expression(ExpressionKind kind, Expression left, Expression right);

// data_grammar.cc; returns nullopt, and consumes nothing, at another kind of statement.
std::optional<Statement> parse_data_statement(ParseCursor& cursor);
// Parses `column [ASC | DESC]`.
ColumnOrder parse_column_order(ParseCursor& cursor);

// schema_grammar.cc; returns nullopt, and consumes nothing, at another kind of statement.
std::optional<SchemaStatement> parse_schema_statement(ParseCursor& cursor);

// role_grammar.cc; returns nullopt, and consumes nothing, at another kind of statement.
std::optional<Statement> parse_role_statement(ParseCursor& cursor);
// Parses an identifier or a string. `description` is as in ParseCursor::expect_identifier().
std::string parse_access_name(ParseCursor& cursor, std::string_view description = "a role name");

// service_level_grammar.cc; returns nullopt, and consumes nothing, at another kind of statement.
std::optional<Statement> parse_service_level_statement(ParseCursor& cursor);

}  // namespace widecore::cql
