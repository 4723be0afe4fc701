#include "server/data_directory.h"

#include "runtime/file.h"
#include "runtime/record_file.h"
#include "server/core_redistribution.h"

namespace widecore::server {
namespace {

constexpr RecordFormat kLayoutFormat{"WCSHARDS", 1};

Task<Result<uint32_t>> count_stores(std::string data_directory) {
  for (CoreId core = 0;; ++core) {
    CO_ASSIGN_OR_RETURN(const bool has_store,
                        co_await check_path_exists(get_store_directory(data_directory, core)));
    if (!has_store) co_return core;
  }
}

}  // namespace

std::string get_store_directory(const std::string& data_directory, CoreId core) {
  return fmt::format("{}/{}{}", data_directory, kStorePrefix, core);
}

std::string get_repair_state_path(const std::string& data_directory) {
  return data_directory + "/repair_state";
}

std::string get_recovery_state_path(const std::string& data_directory) {
  return data_directory + "/recovery_state";
}

std::string get_purge_state_path(const std::string& data_directory) {
  return data_directory + "/purge_state";
}

std::string get_clock_state_path(const std::string& data_directory) {
  return data_directory + "/clock_state";
}

std::string get_layout_path(const std::string& data_directory) {
  return data_directory + "/sharding";
}

std::string get_metadata_directory(const std::string& data_directory) {
  return data_directory + "/metadata";
}

Task<Result<ShardingLayout>> read_sharding_layout(std::string data_directory) {
  co_return co_await load_record_file<ShardingLayout>(kLayoutFormat,
                                                      get_layout_path(data_directory));
}

Task<Result<>> write_sharding_layout(std::string data_directory, ShardingLayout layout) {
  co_return co_await save_record_file(kLayoutFormat, get_layout_path(data_directory), layout);
}

Result<> check_same_stripes(const std::string& data_directory, ShardingLayout stored,
                            ShardingLayout layout) {
  if (stored.ignore_msb == layout.ignore_msb) return {};
  return make_error(ErrorCode::invalid_configuration,
                    "{} was written with sharding_ignore_msb={}, but the setting is {}",
                    data_directory, stored.ignore_msb, layout.ignore_msb);
}

Task<Result<>> lock_data_directory(std::string data_directory) {
  Result<> locked = co_await create_directories(data_directory);
  if (locked) locked = co_await lock_directory(data_directory);
  if (!locked) {
    co_return make_error(locked.error().code,
                         "{}; the setting data_directory must name a directory that this user may "
                         "write and that no other node uses",
                         locked.error().message);
  }
  co_return {};
}

Task<Result<>> open_data_directory(std::string data_directory, ShardingLayout layout) {
  while (true) {
    CO_RETURN_IF_ERROR(co_await retire_outdated_stores(data_directory, layout));
    const Result<ShardingLayout> stored = co_await read_sharding_layout(data_directory);
    if (stored == layout) co_return Result<>();
    if (stored) continue;
    if (stored.error().code != ErrorCode::not_found &&
        stored.error().code != ErrorCode::corruption) {
      co_return std::unexpected(stored.error());
    }
    // A lost file is written again for the stores that exist. The recovery state reveals a missing
    // store, and the cluster's metadata checks ignore_msb.
    CO_ASSIGN_OR_RETURN(const uint32_t store_count, co_await count_stores(data_directory));
    const ShardingLayout found{store_count == 0 ? layout.core_count : store_count,
                               layout.ignore_msb};
    CO_RETURN_IF_ERROR(co_await write_sharding_layout(data_directory, found));
  }
}

}  // namespace widecore::server
