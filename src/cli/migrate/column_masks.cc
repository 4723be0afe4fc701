#include "cli/migrate/column_masks.h"

#include "model/cql_text.h"

namespace widecore::migrate {
namespace {

using client::ResultSet;

Task<Result<bool>> check_may_unmask(client::Session& session, const std::string& username,
                                    const TableLayout& layout) {
  const std::string role = format_string_literal(username);
  // This includes what the role inherits from other roles and from the keyspace.
  const std::string permission_query =
      fmt::format("LIST UNMASK ON TABLE {} OF {}", layout.name, role);
  Result<ResultSet> result = co_await query_schema(session, permission_query);
  // A server without authentication or authorization masks nothing.
  if (!result && (result.error().message.contains("not anonymous") ||
                  result.error().message.contains("AllowAllAuthorizer"))) {
    co_return true;
  }
  CO_ASSIGN_OR_RETURN(const ResultSet permissions, std::move(result));
  if (permissions.get_row_count() != 0) co_return true;
  const std::string role_query = "LIST ROLES OF " + role;
  CO_ASSIGN_OR_RETURN(const ResultSet roles, co_await query_schema(session, role_query));
  for (size_t index = 0; index < roles.get_row_count(); ++index) {
    const bool is_superuser = client::decode_integer<uint8_t>(roles.get_row(index)[1]) == 1;
    if (is_superuser) co_return true;
  }
  co_return false;
}

}  // namespace

Task<Result<>> check_unmasked(client::Session& session, const EndpointOptions& endpoint,
                              const TableLayout& layout) {
  const std::string& username = endpoint.session.username;
  if (username.empty()) co_return {};
  Result<ResultSet> result =
      co_await query_schema(session,
                            "SELECT column_name FROM system_schema.column_masks WHERE "
                            "keyspace_name = ? AND table_name = ?",
                            bind_table_name(endpoint.table));
  // Only a server that supports masks has that table.
  if (!result && result.error().code == ErrorCode::invalid_argument) co_return {};
  CO_ASSIGN_OR_RETURN(const ResultSet masks, std::move(result));
  if (masks.get_row_count() == 0) co_return {};
  CO_ASSIGN_OR_RETURN(const bool may_unmask, co_await check_may_unmask(session, username, layout));
  if (may_unmask) co_return {};
  co_return make_error(ErrorCode::unauthorized,
                       "column {} of {} is masked for the role {}; run GRANT UNMASK ON {} TO {}",
                       format_identifier(masks.get_row(0)[0].get_bytes()), layout.name, username,
                       layout.name, format_string_literal(username));
}

}  // namespace widecore::migrate
