#pragma once

#include "cli/migrate/ring_traversal.h"

namespace widecore::migrate {

// What all commands work with.
struct Migration {
  const MigrationOptions& options;
  TableReader& source;
  TableReader& target;
  client::Session& source_session;
  client::Session& target_session;
  const TableLayout& source_layout;
  const TableLayout& target_layout;  // It has only the columns of the source.
  RingTraversal& traversal;
  bool is_target_widecore = false;
};

// Writes all that the source's SSTables hold to the target, with row markers and tombstones.
Task<Result<>> import_table(Migration migration);
// Writes each live value of the source to the target, with its timestamp and remaining TTL.
Task<Result<>> copy_table(Migration migration);
// Prints the rows that differ, and fails if there is one.
Task<Result<>> compare_tables(Migration migration);

}  // namespace widecore::migrate
