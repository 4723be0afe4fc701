#pragma once

#include <string_view>

#include "cql/execution/execution_services.h"
#include "cql/statement_cache.h"

namespace widecore::cql {

// Compiles statements against the current metadata, and keeps the prepared ones of one core.
class StatementRegistry {
 public:
  explicit StatementRegistry(ExecutionServices& services)
      : services_(services), cache_(services.options.statement_cache_bytes) {}

  // The statement has an id if `id_kind` is given. A large `text` is compiled on the auxiliary
  // thread. Errors: those of compile_statement(), with unavailable instead of invalid_argument
  // if this node may have missed a schema change.
  Task<Result<StatementPointer>> compile_text(std::string_view text, std::string keyspace,
                                              std::optional<StatementIdKind> id_kind = {});
  // Compiles the statement of a PREPARE request, with the id that select_prepared_id() returns.
  Task<Result<StatementPointer>> compile_for_session(Session& session, std::string_view text,
                                                     std::string keyspace);
  // Has the effect of another client's PREPARE of the write `statement`, if a schema change has
  // invalidated it. Returns whether its id is valid afterwards.
  Task<bool> recompile_statement(const PreparedStatement& statement);

  // Returns nullptr if `id` is unknown, or if a schema change has invalidated the statement.
  // Any statement that it returns for `id` gives bound values the meaning that the client intended.
  StatementPointer find_statement(Bytes id);
  StatementCache& get_cache() { return cache_; }

 private:
  // Returns `statement` for the current metadata, or nullptr if the client must prepare it again.
  StatementPointer refresh_statement(const PreparedStatement& statement) const;
  // Returns nullptr if a table of `statement` is no longer current.
  StatementPointer attach_placement(PreparedStatement statement) const;

  ExecutionServices& services_;
  StatementCache cache_;
};

}  // namespace widecore::cql
