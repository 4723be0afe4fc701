#pragma once

#include <optional>
#include <string>

#include "model/legacy_keys.h"
#include "model/read_command.h"
#include "runtime/task.h"

namespace widecore::backup {
struct BackupContext;
}

namespace widecore::server {

struct CoreServices;

// Takes each table from before the upgrade through the stages of model/legacy_keys.h. Only the
// first member in the ring works. Each step is idempotent and needs all replicas, so after a
// restart that member or its successor repeats the stage. Ownership: core 0, until the process
// ends.
class LegacyKeyMover {
 public:
  LegacyKeyMover(CoreServices& services, backup::BackupContext& context);

  // Describes the present work, and what it waits for. The text follows the node's name.
  std::optional<std::string> describe_progress() const;

 private:
  Task<> run_loop();
  // Performs the work of the stage of `table`, and enters the next one.
  Task<Result<>> complete_stage(std::shared_ptr<const TableSchema> table);
  // Completes when all replicas refuse the requests that were planned in an earlier stage.
  Task<Result<>> enter_stage(const TableSchema& table, LegacyKeyStage stage);
  // Copies or deletes the legacy partitions from `cursor_` on, as the stage of `table` requires.
  Task<Result<>> process_partitions(const TableSchema& table);

  // The progress in one stage of one table.
  struct Cursor {
    TableId table_id;
    LegacyKeyStage stage = LegacyKeyStage::stored;
    std::string table_name;
    Token token = kMinToken;
    std::string after_key;
    size_t legacy_partition_count = 0;
    std::string last_error;
  };

  CoreServices& services_;
  backup::BackupContext& context_;
  std::optional<Cursor> cursor_;
};

}  // namespace widecore::server
