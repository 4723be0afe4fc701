#include "storage/lsm/version_set.h"

#include "base/logging.h"

namespace widecore::storage {
namespace {

ManifestContents describe_tables(const TableMap& tables, std::string checkpoint) {
  ManifestContents contents{.checkpoint = std::move(checkpoint)};
  for (const auto& [table_id, version] : tables) {
    contents.tables.push_back(describe_table(table_id, *version));
    for (const auto& run : version->runs) {
      for (const RunFile& file : run->files) {
        if (const uint64_t size_bytes = file.sstable->get_garbage().deleted_bytes) {
          contents.deleted_bytes_by_file[file.sstable->get_descriptor().file_number] = size_bytes;
        }
      }
    }
  }
  return contents;
}

void restore_deleted_bytes(const TableVersion& version, const ManifestContents& contents) {
  for (const auto& run : version.runs) {
    for (const RunFile& file : run->files) {
      const auto entry =
          contents.deleted_bytes_by_file.find(file.sstable->get_descriptor().file_number);
      if (entry != contents.deleted_bytes_by_file.end()) {
        file.sstable->get_garbage().deleted_bytes = entry->second;
      }
    }
  }
}

}  // namespace

TableVersion& VersionEdit::edit_table(TableId table_id) {
  TableSnapshot& slot = tables_[table_id];
  auto copy = slot ? std::make_shared<TableVersion>(*slot) : std::make_shared<TableVersion>();
  slot = copy;
  return *copy;
}

VersionSet::VersionSet(SSTableContext& context, std::string directory, bool is_retired)
    : context_(context), manifest_(std::move(directory), is_retired) {}

Task<Result<>> VersionSet::recover_tables(bool was_created,
                                          std::optional<std::string> checkpoint_after_loss) {
  CO_ASSIGN_OR_RETURN(const auto file_numbers, co_await context_.file_pool.list_files());
  CO_ASSIGN_OR_RETURN(const ManifestContents contents,
                      co_await manifest_.recover_contents(!was_created && file_numbers.empty(),
                                                          std::move(checkpoint_after_loss)));
  checkpoint_ = contents.checkpoint;
  std::set<uint64_t> used_numbers;
  for (const ManifestTable& table : contents.tables) {
    CO_RETURN_IF_ERROR(co_await recover_table(table, used_numbers));
    restore_deleted_bytes(*tables_.at(table.id), contents);
  }
  // Unusable files stay reserved until the next start, when the manifest no longer names them.
  co_return co_await context_.file_pool.recover_free_files(used_numbers);
}

Task<Result<>> VersionSet::recover_table(const ManifestTable& stored,
                                         std::set<uint64_t>& used_numbers) {
  TableVersion version{.lost_spans = stored.lost_spans,
                       .compaction_cursor = stored.compaction_cursor};
  // Several spans, also of different runs, may refer to one file.
  std::map<uint64_t, Result<std::shared_ptr<SSTable>>> opened;
  for (const ManifestRun& stored_run : stored.runs) {
    next_run_id_ = std::max(next_run_id_, stored_run.id + 1);
    Run run{.id = stored_run.id};
    for (const ManifestFile& file : stored_run.files) {
      const uint64_t number = file.descriptor.file_number;
      if (used_numbers.insert(number).second) {
        opened[number] = co_await SSTable::open_existing(context_, file.descriptor);
      }
      const auto& sstable = opened.at(number);
      if (sstable) {
        run.add_file({*sstable, file.span});
        continue;
      }
      const Error& error = sstable.error();
      if (error.code != ErrorCode::corruption && error.code != ErrorCode::not_found) {
        co_return std::unexpected(error);
      }
      log_error("tokens {} to {} of table {} lost data: {}", file.span.first, file.span.last,
                stored.id, error.message);
      version.lost_spans.push_back(file.span);
    }
    version.store_run(std::move(run));
  }
  tables_[stored.id] = std::make_shared<TableVersion>(std::move(version));
  co_return {};
}

const TableSnapshot& VersionSet::get_snapshot(TableId table_id) const {
  const auto table = tables_.find(table_id);
  return table == tables_.end() ? empty_version_ : table->second;
}

Task<Result<>> VersionSet::commit_edit(absl::FunctionRef<void(VersionEdit&)> apply_edit) {
  const Semaphore::Permit permit = co_await commit_mutex_.acquire();
  CO_RETURN_IF_ERROR(co_await context_.file_pool.sync_file_names());
  VersionEdit edit(tables_);
  apply_edit(edit);
  std::erase_if(edit.tables_, [&](const auto& table) {
    return dropped_tables_.contains(table.first) ||
           (table.second->runs.empty() && table.second->lost_spans.empty());
  });
  co_await yield_if_needed();
  const ManifestContents contents =
      describe_tables(edit.tables_, edit.checkpoint_.value_or(checkpoint_));
  if (Result<> stored = co_await manifest_.store_contents(contents); !stored) {
    uncertain_versions_.push_back(std::move(edit.tables_));
    co_return stored;
  }
  uncertain_versions_.clear();
  tables_ = std::move(edit.tables_);
  checkpoint_ = contents.checkpoint;
  if (listener_) listener_();
  co_return {};
}

Task<Result<>> VersionSet::discard_failed_commits() {
  if (uncertain_versions_.empty()) co_return {};
  co_return co_await commit_edit([](VersionEdit&) {});
}

Task<Result<>> VersionSet::drop_table(TableId table_id) {
  dropped_tables_.insert(table_id);
  co_return co_await commit_edit([](VersionEdit&) {});
}

}  // namespace widecore::storage
