#include "backup/erasure_notice.h"
#include "backup/snapshot.h"
#include "backup/snapshot_erasure.h"
#include "convergence/topology/topology_service.h"
#include "cql/execution/batch_log.h"
#include "cql/query_processor.h"
#include "runtime/cross_core.h"
#include "server/admin/admin_command.h"
#include "server/node.h"
#include "storage/lsm/lsm_tree.h"
#include "storage/store.h"

namespace widecore::server {
namespace {

using storage::Store;
using StoreOperation = Task<Result<>> (Store::*)();

Task<Result<storage::StoreStatistics>> run_on_store(AdminCall& call, CoreId core,
                                                    StoreOperation operation) {
  auto statistics = co_await run_on_core(core, [&]() -> Task<Result<storage::StoreStatistics>> {
    Store& store = *call.node.get_services().store;
    const uint64_t initial_lost_count = store.get_statistics().lost_span_count;
    const uint64_t initial_corruption_count = store.get_tree().get_corruption_count();
    CO_RETURN_IF_ERROR(co_await (store.*operation)());
    storage::StoreStatistics result = store.get_statistics();
    // Recovery may already have replaced the spans that the operation found.
    result.lost_span_count =
        initial_lost_count + store.get_tree().get_corruption_count() - initial_corruption_count;
    co_return result;
  });
  if (statistics) call.report_progress(fmt::format("Core {} is done", core));
  co_return statistics;
}

Task<Result<Json>> run_on_all_stores(AdminCall& call, StoreOperation operation) {
  const MonotonicTime start_time = get_monotonic_time();
  std::vector<Task<Result<storage::StoreStatistics>>> tasks;
  tasks.reserve(get_core_count());
  for (CoreId core = 0; core < get_core_count(); ++core) {
    tasks.push_back(run_on_store(call, core, operation));
  }
  uint64_t sstable_count = 0;
  uint64_t sstable_bytes = 0;
  uint64_t lost_span_count = 0;
  for (const auto& statistics : co_await when_all(std::move(tasks))) {
    CO_RETURN_IF_ERROR(statistics);
    sstable_count += statistics->sstable_count;
    sstable_bytes += statistics->sstable_bytes;
    lost_span_count += statistics->lost_span_count;
  }
  co_return Json{{"duration_s", to_seconds(get_monotonic_time() - start_time)},
                 {"sstable_count", sstable_count},
                 {"sstable_bytes", sstable_bytes},
                 {"lost_span_count", lost_span_count}};
}

// The record of an unfinished batch has its values, and a later replay would store them again.
Task<Result<>> complete_logged_batches(Node& node) {
  const Result<> result =
      co_await node.get_services().query_processor->get_batch_log().complete_stored_batches();
  if (result) co_return result;
  co_return make_error(result.error().code,
                       "nothing was erased, because the logged batches could not be completed: {}",
                       result.error().message);
}

// No deletion reaches the rows of a range that the node no longer replicates.
Task<Result<Json>> execute_erase(AdminCall& call) {
  CO_RETURN_IF_ERROR(co_await call.node.get_services().topology->discard_foreign_data());
  CO_RETURN_IF_ERROR(co_await complete_logged_batches(call.node));
  CO_RETURN_IF_ERROR(co_await backup::announce_erasure(call.node.get_backup_context()));
  CO_ASSIGN_OR_RETURN(Json result, co_await run_on_all_stores(call, &Store::erase_deleted_data));
  CO_RETURN_IF_ERROR(co_await backup::merge_linked_snapshots(call.node.get_backup_context(),
                                                             call.node.get_dropped_tables()));
  CO_RETURN_IF_ERROR(co_await backup::check_automatic_snapshots(call.node.get_backup_context()));
  co_return result;
}

std::string format_storage_result(const Json& result) {
  return fmt::format(
      "Completed in {:.1f} s. SSTables: {}, holding {}. Corrupt token spans: {}.\n",
      result.at("duration_s").get<double>(), result.at("sstable_count").get<uint64_t>(),
      format_byte_count(result.at("sstable_bytes")), result.at("lost_span_count").get<uint64_t>());
}

}  // namespace

AdminCommand make_flush_command() {
  return {
      .name = "flush",
      .description = "Write all memtables to SSTables",
      .execute = [](AdminCall& call) { return run_on_all_stores(call, &Store::flush_memtables); },
      .format_result = format_storage_result};
}

AdminCommand make_compact_command() {
  return {
      .name = "compact",
      .description = "Flush, then merge the SSTables of each core into one run",
      .execute = [](AdminCall& call) { return run_on_all_stores(call, &Store::compact_sstables); },
      .format_result = format_storage_result};
}

AdminCommand make_erase_command() {
  return {
      .name = "erase-deleted-data",
      .description = "Rewrite the SSTables and the commit log, so that no file has deleted data",
      .execute = execute_erase,
      .format_result = format_storage_result};
}

AdminCommand make_scrub_command() {
  return {
      .name = "scrub",
      .description = "Verify the checksums of all SSTables, and quarantine corrupt token spans",
      .execute = [](AdminCall& call) { return run_on_all_stores(call, &Store::scrub_sstables); },
      .format_result = format_storage_result};
}

}  // namespace widecore::server
