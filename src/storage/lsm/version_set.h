#pragma once

#include <absl/functional/function_ref.h>

#include <set>

#include "runtime/synchronization.h"
#include "storage/lsm/manifest.h"

namespace widecore::storage {

// The changes of one commit.
class VersionEdit {
 public:
  explicit VersionEdit(TableMap tables) : tables_(std::move(tables)) {}

  // Returns a modifiable version of the table, which is empty if the table has none.
  TableVersion& edit_table(TableId table_id);
  void set_checkpoint(Bytes checkpoint) { checkpoint_ = checkpoint; }

 private:
  friend class VersionSet;
  TableMap tables_;
  std::optional<std::string> checkpoint_;
};

// The current version of every table, kept equal to the manifest.
// Ownership: one core.
class VersionSet {
 public:
  VersionSet(SSTableContext& context, std::string directory, bool is_retired = false);

  // Opens the SSTables of the manifest. One that is missing or has a corrupt index becomes a lost
  // span. See LsmOptions for the arguments. Errors: those of Manifest::recover_contents().
  Task<Result<>> recover_tables(bool was_created, std::optional<std::string> checkpoint_after_loss);

  const TableMap& get_tables() const { return tables_; }
  const TableSnapshot& get_snapshot(TableId table_id) const;
  const std::string& get_checkpoint() const { return checkpoint_; }
  RunId allocate_run_id() { return next_run_id_++; }

  // Applies `apply_edit` to the versions that are current when earlier commits have ended, and
  // publishes the result once it is durable. After an error nothing is published, but a restart
  // may find the edit applied.
  Task<Result<>> commit_edit(absl::FunctionRef<void(VersionEdit&)> apply_edit);
  // Frees the files of failed commits. Call it before writing new ones, which could fill the disk.
  Task<Result<>> discard_failed_commits();
  // This and all later commits omit the table.
  Task<Result<>> drop_table(TableId table_id);

  // Sets the function that is called after each publication.
  void set_commit_listener(std::function<void()> listener) { listener_ = std::move(listener); }

 private:
  Task<Result<>> recover_table(const ManifestTable& stored, std::set<uint64_t>& used_numbers);

  SSTableContext& context_;
  Manifest manifest_;
  Semaphore commit_mutex_{1};
  TableMap tables_;
  const TableSnapshot empty_version_ = std::make_shared<TableVersion>();
  std::string checkpoint_;
  RunId next_run_id_ = 1;
  std::set<TableId> dropped_tables_;
  // Keeps the files of failed commits from being recycled while a manifest copy may name them.
  std::vector<TableMap> uncertain_versions_;
  std::function<void()> listener_;
};

}  // namespace widecore::storage
