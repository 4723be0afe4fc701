#include "server/core_redistribution.h"

#include "base/logging.h"
#include "convergence/recovery/layout_change.h"
#include "runtime/file.h"
#include "runtime/process.h"
#include "server/backlog_transfer.h"
#include "storage/lsm/span_export.h"
#include "storage/retired_store.h"
#include "storage/store_paths.h"

namespace widecore::server {
namespace {

using convergence::LayoutChange;
using convergence::RetiredGeneration;

// A generation is a directory with the layout file and the stores of one core count.
constexpr std::string_view kGenerationPrefix = "retired";
constexpr std::string_view kUnfinishedGenerationName = "retiring";
// A store gets this name before it is removed, so that no partly removed store is imported.
constexpr std::string_view kImportedStoreName = "imported";
constexpr uint64_t kSpaceMarginDivisor = 12;
constexpr const char* kShortenedLogReason = "its log ends before a position that it had synced";

// Once a store has moved or was imported, the others no longer reveal the core count. A generation
// therefore has a second copy of its layout file, in this directory.
std::string get_copy_directory(const std::string& generation) {
  return generation + "/layout_copy";
}

std::string get_generation_path(const std::string& data_directory, uint64_t generation_id) {
  return fmt::format("{}/{}{:016x}", data_directory, kGenerationPrefix, generation_id);
}

std::string get_change_path(const std::string& data_directory) {
  return data_directory + "/core_change";
}

Task<Result<LayoutChange>> load_change(const std::string& data_directory) {
  return convergence::load_layout_change(get_recovery_state_path(data_directory),
                                         get_change_path(data_directory));
}

Task<Result<>> save_change(const std::string& data_directory, const LayoutChange& change) {
  return convergence::save_layout_change(get_change_path(data_directory), change);
}

Task<Result<std::vector<std::string>>> list_generations(std::string data_directory) {
  CO_ASSIGN_OR_RETURN(const auto entries, co_await list_directory(data_directory));
  std::vector<std::string> paths;
  for (const DirectoryEntry& entry : entries) {
    if (entry.is_directory && entry.name.starts_with(kGenerationPrefix)) {
      paths.push_back(fmt::format("{}/{}", data_directory, entry.name));
    }
  }
  co_return paths;
}

Task<Result<>> rename_durably(std::string old_path, std::string new_path) {
  CO_RETURN_IF_ERROR(co_await rename_file(old_path, new_path));
  CO_RETURN_IF_ERROR(co_await sync_directory(get_parent_directory(new_path)));
  co_return co_await sync_directory(get_parent_directory(old_path));
}

// Returns the cores of `generation` whose stores exist, with the size of their SSTables and logs.
Task<Result<std::map<CoreId, uint64_t>>> measure_stores(std::string generation,
                                                        uint32_t core_count) {
  std::map<CoreId, uint64_t> sizes;
  for (CoreId core = 0; core < core_count; ++core) {
    std::vector<std::string> directories = {get_store_directory(generation, core)};
    CO_ASSIGN_OR_RETURN(const bool has_store, co_await check_path_exists(directories[0]));
    if (!has_store) continue;
    uint64_t& size_bytes = sizes[core];
    for (size_t index = 0; index < directories.size(); ++index) {
      CO_ASSIGN_OR_RETURN(const auto entries, co_await list_directory(directories[index]));
      for (const DirectoryEntry& entry : entries) {
        size_bytes += entry.size_bytes;
        if (entry.is_directory) directories.push_back(directories[index] + "/" + entry.name);
      }
    }
  }
  co_return sizes;
}

// An old store is removed only when its copy is complete. Each new core also allocates log segments
// and the SSTable that it writes.
Task<Result<>> check_space_for_move(std::string data_directory, uint32_t old_core_count,
                                    uint32_t new_core_count) {
  CO_ASSIGN_OR_RETURN(const auto sizes, co_await measure_stores(data_directory, old_core_count));
  uint64_t required_bytes = 0;
  for (const auto& [core, size_bytes] : sizes)
    required_bytes = std::max(required_bytes, size_bytes);
  required_bytes += (required_bytes + new_core_count * get_memory_budget()) / kSpaceMarginDivisor;
  CO_ASSIGN_OR_RETURN(const DiskSpace space, co_await get_disk_space(data_directory));
  // Some filesystems report no size.
  if (space.total_bytes == 0 || space.available_bytes >= required_bytes) co_return {};
  co_return make_error(ErrorCode::disk_full,
                       "moving the data to cores={} needs {} free bytes in {}, which has {}; "
                       "free more space, or start with cores={} again",
                       new_core_count, required_bytes, data_directory, space.available_bytes,
                       old_core_count);
}

Task<Result<>> record_store_loss(std::string data_directory, std::string generation, CoreId core,
                                 std::string reason) {
  log_error("{} has lost writes: {}", get_store_directory(generation, core), reason);
  co_return co_await convergence::record_retired_losses(get_recovery_state_path(data_directory),
                                                        {{.core = core, .is_damaged = true}});
}

// Records a damaged log in the recovery state.
Task<Result<storage::RetiredLogBounds>> inspect_store(std::string data_directory,
                                                      std::string generation, CoreId core) {
  const auto record_loss = std::bind_front(record_store_loss, data_directory, generation, core);
  co_return co_await storage::inspect_retired_store(get_store_directory(generation, core),
                                                    record_loss);
}

// A missing store would be created empty. Its log position does not reveal that if it was 0, as
// after an import of SSTables. The recovery state is saved only after all stores were opened.
Task<Result<>> record_missing_stores(std::string data_directory, uint32_t core_count) {
  const auto state =
      co_await convergence::load_recovery_state(get_recovery_state_path(data_directory));
  // Recovery handles an unusable state.
  if (!state || state->boots.empty()) co_return {};
  CO_ASSIGN_OR_RETURN(const LayoutChange change, co_await load_change(data_directory));
  const convergence::LogPositions& required = change.log_positions;
  if (required.empty() && state->boots.back().log_positions.size() != core_count) co_return {};
  if (!required.empty()) core_count = required.size();
  for (CoreId core = 0; core < core_count; ++core) {
    CO_ASSIGN_OR_RETURN(const bool has_files, co_await storage::check_store_has_files(
                                                  get_store_directory(data_directory, core)));
    if (has_files) {
      if (required.empty()) continue;
      // Recovery compares no positions during a layout change, and the import advances them.
      CO_ASSIGN_OR_RETURN(const storage::RetiredLogBounds bounds,
                          co_await inspect_store(data_directory, data_directory, core));
      if (bounds.last_sequence >= required[core]) continue;
    }
    CO_RETURN_IF_ERROR(co_await record_store_loss(
        data_directory, data_directory, core, has_files ? kShortenedLogReason : "it has no files"));
  }
  co_return {};
}

Task<Result<bool>> has_stores(std::string generation) {
  CO_ASSIGN_OR_RETURN(const auto entries, co_await list_directory(generation));
  co_return std::ranges::any_of(
      entries, [](const DirectoryEntry& entry) { return entry.name.starts_with(kStorePrefix); });
}

// Moves LayoutChange::log_positions to a new generation. Call it before any store moves, so that
// they never apply to the stores of the next layout. Repeating it has no effect.
Task<Result<>> retire_log_positions(std::string data_directory) {
  CO_ASSIGN_OR_RETURN(LayoutChange change, co_await load_change(data_directory));
  const convergence::LogPositions positions = std::exchange(change.log_positions, {});
  if (positions.empty()) co_return {};
  CO_RETURN_IF_ERROR(co_await record_missing_stores(data_directory, positions.size()));
  RetiredGeneration& generation = change.generations.emplace_back(get_random()());
  for (CoreId core = 0; core < positions.size(); ++core)
    generation.log_positions[core] = positions[core];
  co_return co_await save_change(data_directory, change);
}

Task<Result<>> record_missing_retired_stores(std::string data_directory, LayoutChange change) {
  for (const RetiredGeneration& generation : change.generations) {
    const std::string path = get_generation_path(data_directory, generation.id);
    for (const auto& [core, position] : generation.log_positions) {
      // The inspection before its retirement has given even a new store a manifest.
      CO_ASSIGN_OR_RETURN(const bool has_files,
                          co_await storage::check_store_has_files(get_store_directory(path, core)));
      if (has_files) continue;
      CO_RETURN_IF_ERROR(co_await record_store_loss(data_directory, path, core, "it has no files"));
    }
  }
  co_return {};
}

Task<convergence::LogPositions> get_durable_positions(std::span<storage::Store* const> stores) {
  co_return co_await run_on_all_cores(
      [&] { return stores[get_core_id()]->get_durable_sequence(); });
}

Task<> set_disk_reserve_enforced(std::span<storage::Store* const> stores, bool is_enforced) {
  co_await run_on_all_cores([&] { stores[get_core_id()]->set_disk_reserve_enforced(is_enforced); });
}

// The layout file moves last: while it is here, some stores may be too.
Task<Result<>> finish_retirement(std::string data_directory) {
  const std::string generation = fmt::format("{}/{}", data_directory, kUnfinishedGenerationName);
  CO_ASSIGN_OR_RETURN(const bool is_unfinished, co_await check_path_exists(generation));
  if (!is_unfinished) co_return {};
  Result<ShardingLayout> layout = co_await read_sharding_layout(data_directory);
  if (!layout && layout.error().code == ErrorCode::corruption) {
    layout = co_await read_sharding_layout(get_copy_directory(generation));
    if (!layout) {
      // If no store has moved, the caller infers the layout from them.
      CO_ASSIGN_OR_RETURN(const bool has_moved_stores, co_await has_stores(generation));
      if (has_moved_stores) co_return std::unexpected(layout.error());
      CO_RETURN_IF_ERROR(co_await remove_directory_tree(generation));
      co_return co_await sync_directory(data_directory);
    }
  }
  if (layout) {
    CO_RETURN_IF_ERROR(co_await create_directories(get_copy_directory(generation)));
    CO_RETURN_IF_ERROR(co_await write_sharding_layout(get_copy_directory(generation), *layout));
    CO_RETURN_IF_ERROR(co_await retire_log_positions(data_directory));
    CO_ASSIGN_OR_RETURN(const auto stores,
                        co_await measure_stores(data_directory, layout->core_count));
    for (const auto& [core, size_bytes] : stores) {
      CO_RETURN_IF_ERROR(co_await rename_durably(get_store_directory(data_directory, core),
                                                 get_store_directory(generation, core)));
    }
    CO_RETURN_IF_ERROR(
        co_await rename_durably(get_layout_path(data_directory), get_layout_path(generation)));
  } else if (layout.error().code != ErrorCode::not_found) {
    co_return std::unexpected(layout.error());
  }
  // A generation is unlisted only if the list or the recovery state is lost, or was never needed.
  CO_ASSIGN_OR_RETURN(const LayoutChange change, co_await load_change(data_directory));
  const uint64_t id = change.generations.empty() ? get_random()() : change.generations.back().id;
  co_return co_await rename_durably(generation, get_generation_path(data_directory, id));
}

// Imports the stores of one generation.
class GenerationImporter {
 public:
  GenerationImporter(std::string data_directory, std::string generation, uint32_t core_count,
                     std::span<storage::Store* const> stores, LayoutChange& change)
      : data_directory_(std::move(data_directory)),
        generation_(std::move(generation)),
        core_count_(core_count),
        stores_(stores),
        change_(change) {}

  // Stores are imported together as far as half of the free space allows.
  Task<Result<>> import_stores() {
    for (const uint64_t size_bytes : co_await run_on_all_cores(
             [&] { return stores_[get_core_id()]->get_statistics().sstable_bytes; })) {
      is_resumed_ |= size_bytes != 0;
    }
    CO_ASSIGN_OR_RETURN(auto sizes, co_await measure_stores(generation_, core_count_));
    while (!sizes.empty()) {
      log_info("moving data from {} cores to {}: {} stores are left", core_count_, stores_.size(),
               sizes.size());
      CO_ASSIGN_OR_RETURN(const DiskSpace space, co_await get_disk_space(generation_));
      std::vector<CoreId> group;
      for (uint64_t group_bytes = 0; !sizes.empty(); sizes.erase(sizes.begin())) {
        group_bytes += sizes.begin()->second;
        if (!group.empty() && group_bytes > space.available_bytes / 2) break;
        group.push_back(sizes.begin()->first);
      }
      std::map<CoreId, storage::RetiredLogBounds> log_bounds;
      for (const CoreId core : group) {
        CO_ASSIGN_OR_RETURN(log_bounds[core], co_await check_log(core));
      }
      CO_RETURN_IF_ERROR(co_await copy_stores(group));
      for (const auto& [core, bounds] : log_bounds) {
        const auto [first_core, last_core] = find_new_cores(core);
        for (CoreId new_core = first_core; new_core <= last_core; ++new_core) {
          CO_RETURN_IF_ERROR(co_await run_on_core(new_core, [&] {
            return carry_over_backlog(data_directory_, get_store_directory(generation_, core),
                                      bounds, *stores_[new_core]);
          }));
        }
      }
      // From the next step on, the new stores have the only copy of `group`.
      change_.log_positions = co_await get_durable_positions(stores_);
      for (const CoreId core : group) get_listed_stores().erase(core);
      CO_RETURN_IF_ERROR(co_await save_change(data_directory_, change_));
      for (const CoreId core : group) CO_RETURN_IF_ERROR(co_await remove_store(core));
    }
    co_return {};
  }

 private:
  std::map<uint32_t, storage::LogSequence>& get_listed_stores() {
    const auto listed = std::ranges::find(change_.generations, generation_, [&](const auto& each) {
      return get_generation_path(data_directory_, each.id);
    });
    return (listed == change_.generations.end() ? unlisted_generation_ : *listed).log_positions;
  }

  std::pair<CoreId, CoreId> find_new_cores(CoreId old_core) const {
    return storage::find_overlapping_cores(old_core, core_count_, stores_.size());
  }

  Task<Result<storage::RetiredLogBounds>> check_log(CoreId old_core) {
    CO_ASSIGN_OR_RETURN(const storage::RetiredLogBounds bounds,
                        co_await inspect_store(data_directory_, generation_, old_core));
    if (const auto required = get_listed_stores().find(old_core);
        required != get_listed_stores().end() && bounds.last_sequence < required->second) {
      CO_RETURN_IF_ERROR(
          co_await record_store_loss(data_directory_, generation_, old_core, kShortenedLogReason));
    }
    co_return bounds;
  }

  // In each pass, an old store is read by one of the new cores that own some of its tokens.
  Task<Result<>> copy_stores(const std::vector<CoreId>& old_cores) const {
    using Losses = std::vector<convergence::Loss>;
    const auto run_pass = [&](CoreId pass) -> Task<Result<Losses>> {
      Losses losses;
      for (const CoreId old_core : old_cores) {
        const auto [first_core, last_core] = find_new_cores(old_core);
        if (get_core_id() != first_core + pass || get_core_id() > last_core) continue;
        const std::string directory = get_store_directory(generation_, old_core);
        const storage::ImportOptions options{co_await load_origin_converter(directory),
                                             is_resumed_};
        CO_ASSIGN_OR_RETURN(
            const std::vector<storage::LostSpan> lost_spans,
            co_await storage::import_retired_store(directory, *stores_[get_core_id()], options));
        for (const storage::LostSpan& lost : lost_spans) {
          losses.push_back({old_core, lost.table_id, lost.span, true});
        }
      }
      co_return losses;
    };
    for (CoreId pass = 0; pass < stores_.size(); ++pass) {
      for (Result<Losses>& losses : co_await run_on_all_cores([&] { return run_pass(pass); })) {
        CO_RETURN_IF_ERROR(losses);
        CO_RETURN_IF_ERROR(co_await convergence::record_retired_losses(
            get_recovery_state_path(data_directory_), std::move(*losses)));
      }
    }
    co_return {};
  }

  Task<Result<>> remove_store(CoreId old_core) const {
    const std::string path = fmt::format("{}/{}{}", generation_, kImportedStoreName, old_core);
    CO_RETURN_IF_ERROR(co_await rename_durably(get_store_directory(generation_, old_core), path));
    co_return co_await remove_directory_tree(path);
  }

  const std::string data_directory_;
  const std::string generation_;
  const uint32_t core_count_;
  const std::span<storage::Store* const> stores_;
  LayoutChange& change_;
  RetiredGeneration unlisted_generation_;
  bool is_resumed_ = false;
};

// Returns nothing if the generation has been imported, and only partly removed.
Task<Result<std::optional<ShardingLayout>>> read_generation_layout(std::string generation) {
  const Result<ShardingLayout> layout = co_await read_sharding_layout(generation);
  if (layout) co_return std::optional(*layout);
  CO_ASSIGN_OR_RETURN(const bool has_unimported_stores, co_await has_stores(generation));
  if (!has_unimported_stores) co_return std::nullopt;
  const Result<ShardingLayout> copy = co_await read_sharding_layout(get_copy_directory(generation));
  if (copy) co_return std::optional(*copy);
  co_return std::unexpected(layout.error());
}

}  // namespace

Task<Result<>> retire_outdated_stores(std::string data_directory, ShardingLayout layout) {
  CO_RETURN_IF_ERROR(co_await finish_retirement(data_directory));
  CO_ASSIGN_OR_RETURN(const auto generations, co_await list_generations(data_directory));
  for (const std::string& generation : generations) {
    CO_ASSIGN_OR_RETURN(const auto retired, co_await read_generation_layout(generation));
    if (retired) CO_RETURN_IF_ERROR(check_same_stripes(data_directory, *retired, layout));
  }
  const Result<ShardingLayout> stored = co_await read_sharding_layout(data_directory);
  if (stored)
    CO_RETURN_IF_ERROR(co_await record_missing_stores(data_directory, stored->core_count));
  if (!stored || *stored == layout) co_return {};
  CO_RETURN_IF_ERROR(check_same_stripes(data_directory, *stored, layout));
  CO_RETURN_IF_ERROR(
      co_await check_space_for_move(data_directory, stored->core_count, layout.core_count));
  convergence::LogPositions positions;
  for (CoreId core = 0; core < stored->core_count; ++core) {
    CO_ASSIGN_OR_RETURN(const storage::RetiredLogBounds bounds,
                        co_await inspect_store(data_directory, data_directory, core));
    positions.push_back(bounds.last_sequence);
  }
  CO_ASSIGN_OR_RETURN(LayoutChange change, co_await load_change(data_directory));
  change.log_positions = std::move(positions);
  CO_RETURN_IF_ERROR(co_await save_change(data_directory, change));
  CO_RETURN_IF_ERROR(
      co_await convergence::record_layout_change(get_recovery_state_path(data_directory), change));
  CO_RETURN_IF_ERROR(
      co_await create_directories(fmt::format("{}/{}", data_directory, kUnfinishedGenerationName)));
  co_return co_await finish_retirement(data_directory);
}

Task<Result<>> import_retired_stores(std::string data_directory,
                                     std::span<storage::Store* const> stores) {
  CO_ASSIGN_OR_RETURN(LayoutChange change, co_await load_change(data_directory));
  CO_RETURN_IF_ERROR(co_await record_missing_retired_stores(data_directory, change));
  CO_ASSIGN_OR_RETURN(const auto generations, co_await list_generations(data_directory));
  for (const std::string& generation : generations) {
    // A killed process may have left the rename of an imported store unsynced.
    CO_RETURN_IF_ERROR(co_await sync_directory(generation));
    CO_ASSIGN_OR_RETURN(const auto layout, co_await read_generation_layout(generation));
    if (layout) {
      GenerationImporter importer(data_directory, generation, layout->core_count, stores, change);
      // The import frees the old stores, so it must not stop at the reserve.
      co_await set_disk_reserve_enforced(stores, false);
      const Result<> imported = co_await importer.import_stores();
      co_await set_disk_reserve_enforced(stores, true);
      CO_RETURN_IF_ERROR(imported);
    }
    CO_RETURN_IF_ERROR(co_await remove_directory_tree(generation));
  }
  co_return {};
}

}  // namespace widecore::server
