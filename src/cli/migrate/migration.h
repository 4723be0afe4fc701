#pragma once

#include "cli/migrate/ring_traversal.h"

namespace widecore::migrate {

// What both commands work with.
struct Migration {
  const MigrationOptions& options;
  TableReader& source;
  TableReader& target;
  client::Session& target_session;
  const TableLayout& target_layout;  // It has only the columns of the source.
  RingTraversal& traversal;
};

// Writes each live value of the source to the target, with its timestamp and remaining TTL.
Task<Result<>> copy_table(Migration migration);
// Prints the rows that differ, and fails if there is one.
Task<Result<>> compare_tables(Migration migration);

}  // namespace widecore::migrate
