#include "convergence/purge/first_write_tracker.h"

#include "model/schema.h"
#include "runtime/cross_core.h"
#include "runtime/record_file.h"
#include "storage/lsm/lsm_tree.h"
#include "storage/store.h"

namespace widecore::convergence {
namespace {

constexpr RecordFormat kCreationTimesFormat{"WCCREATE", 1};

std::vector<TableId> list_table_ids(const Schema& schema) {
  std::vector<TableId> table_ids;
  for (const auto& [keyspace_name, keyspace] : schema.keyspaces) {
    for (const auto& [name, table] : keyspace->tables) table_ids.push_back(table->table_id);
  }
  return table_ids;
}

}  // namespace

Task<> FirstWriteTracker::load_creation_times() {
  using Times = std::map<TableId, WallSeconds>;
  creation_times_ = (co_await load_record_file<Times>(kCreationTimesFormat, creation_times_path_))
                        .value_or(Times());
}

Task<> FirstWriteTracker::save_creation_times() {
  const Semaphore::Permit permit = co_await save_mutex_.acquire();
  std::ignore =
      co_await save_record_file(kCreationTimesFormat, creation_times_path_, creation_times_);
}

void FirstWriteTracker::record_new_tables(const Schema& old_schema, const Schema& schema,
                                          WallSeconds time) {
  std::map<TableId, WallSeconds> times;
  for (const TableId id : list_table_ids(schema)) {
    if (id >= old_schema.next_table_id) times[id] = time;
    times.insert(creation_times_.extract(id));
  }
  creation_times_ = std::move(times);
}

Task<> FirstWriteTracker::collect_first_write_times(const PurgeState& state, const Schema& schema,
                                                    PurgeState& addition) {
  // Data of any age may have been copied from an earlier release, which sends no first writes.
  const WallSeconds min_write_time =
      schema.feature_level < kFirstWriteFeatureLevel ? 0 : state.get_min_write_time();
  std::vector<TableId> table_ids = list_table_ids(schema);
  std::erase_if(table_ids, [&](TableId id) {
    return state.find_first_write_time(id) || state.has_hold_time(id);
  });
  if (table_ids.empty()) co_return;
  const auto list_written_tables = [&]() -> Task<std::vector<TableId>> {
    storage::Store& store = *stores_[get_core_id()];
    std::vector<TableId> written_ids;
    for (const TableId id : table_ids) {
      if (store.has_unflushed_data(id) || store.get_tree().get_tables().contains(id)) {
        written_ids.push_back(id);
      }
      co_await yield_if_needed();
    }
    co_return written_ids;
  };
  for (const std::vector<TableId>& written_ids : co_await run_on_all_cores(list_written_tables)) {
    for (const TableId id : written_ids) {
      // The data may be from a restore that has just begun.
      if (state.has_hold_time(id)) continue;
      const auto creation = creation_times_.find(id);
      const WallSeconds creation_time = creation == creation_times_.end() ? 0 : creation->second;
      addition.lower_first_write_time(id, std::max(min_write_time, creation_time));
    }
  }
}

Task<> FirstWriteTracker::add_untracked_tables(PurgeState& state) {
  const auto list_stored_tables = [&] {
    storage::Store& store = *stores_[get_core_id()];
    std::vector<TableId> table_ids = store.list_unflushed_tables();
    for (const auto& [id, version] : store.get_tree().get_tables()) table_ids.push_back(id);
    return table_ids;
  };
  for (const std::vector<TableId>& table_ids : co_await run_on_all_cores(list_stored_tables)) {
    for (const TableId id : table_ids) {
      if (!state.has_hold_time(id)) state.lower_first_write_time(id, 0);
    }
  }
}

}  // namespace widecore::convergence
