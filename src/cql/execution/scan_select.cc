#include "cql/execution/scan_select.h"

#include <algorithm>

#include "cql/execution/execution_services.h"
#include "cql/execution/row_liveness.h"
#include "replication/coordinator.h"

namespace widecore::cql {
namespace {

constexpr uint32_t kScanByteLimit = 128_KiB;
// The row limits of a scan's next step after one that has counted rows which the query omits.
constexpr uint32_t kMinResidualScanRowLimit = 1024;

// Such a partition counts towards the row limit of a scan, even if the query omits it.
bool is_static_only_partition(const ScannedPartition& partition) {
  return partition.result.live_row_count == 0 &&
         !parse_partition(partition.result.partition).header.static_cells.empty();
}

}  // namespace

Task<Result<>> ScanSelect::read_partitions() {
  CO_RETURN_IF_ERROR(co_await reader_.resume_previous_page());
  // Drivers wait for system tables when they connect, so those are not background work.
  co_return co_await run_in_class(
      select_.is_system_table() ? get_scheduling_class() : SchedulingClass::scan,
      scan_token_range());
}

bool ScanSelect::has_residual_rows(const ScanCommand& scan_command,
                                   const ScanResult& result) const {
  return select_.plan.layout.may_have_residual_rows &&
         std::ranges::any_of(result.partitions, [&](const ScannedPartition& partition) {
           const RowCounts counts = count_rows(select_.plan.layout, scan_command.slice,
                                               partition.result, scan_command.now);
           return counts.residual_count != 0 || counts.has_residual_static_row;
         });
}

Task<Result<>> ScanSelect::scan_token_range() {
  const PageBuilder& page = reader_.get_page();
  ScanCommand scan_command{.table_id = select_.plan.table->table_id,
                           .first_token = select_.token_range.first,
                           .last_token = select_.token_range.last,
                           .byte_limit = kScanByteLimit,
                           .now = get_statement_time(select_.context)};
  if (select_.paging_state) {
    scan_command.after_key = select_.paging_state->partition_key;
    scan_command.first_token = compute_token(scan_command.after_key);
  }
  bool has_more_partitions = scan_command.first_token <= scan_command.last_token;
  const bool may_have_legacy_keys =
      get_legacy_key_stage(*select_.plan.table) != LegacyKeyStage::absent;
  const auto read_remainder = [this](const ReadCommand& part) {
    return select_.services.coordinator.read(*select_.replica_map, part,
                                             select_.get_request_options());
  };
  ScanResult result;  // The next command points into it.
  while (has_more_partitions && !page.is_page_complete()) {
    scan_command.slice = page.get_slice(select_.ranges);
    scan_command.row_limit = page.get_row_demand();
    if (scan_command.slice.row_limit < kMinResidualScanRowLimit &&
        has_residual_rows(scan_command, result)) {
      scan_command.slice.row_limit = kMinResidualScanRowLimit;
      scan_command.row_limit = std::max(scan_command.row_limit, kMinResidualScanRowLimit);
    }
    if (!select_.plan.returns_static_only_row &&
        std::ranges::any_of(result.partitions, is_static_only_partition)) {
      scan_command.row_limit = std::max(scan_command.row_limit, kMinResidualScanRowLimit);
    }
    CO_ASSIGN_OR_RETURN(result, co_await reader_.scan_partitions(scan_command));
    has_more_partitions = result.has_more;
    for (ScannedPartition& partition : result.partitions) {
      if (page.is_page_complete()) {
        has_more_partitions = true;
        break;
      }
      // An empty key only marks the token at which the next scan starts.
      bool is_omitted = partition.key.empty();
      if (may_have_legacy_keys && !is_omitted) {
        CO_ASSIGN_OR_RETURN(
            is_omitted, co_await check_is_obsolete(*select_.plan.table, partition, scan_command.now,
                                                   read_remainder));
      }
      if (!is_omitted) {
        scanned_key_.assign(partition.key);
        const Slice slice = page.get_slice(select_.ranges);
        // Continuing a partition that the scan's totals have cut could show a part of a batch.
        if (is_cut_short(slice, partition.result) && !reader_.can_open_view()) {
          ReadCommand command = select_.make_command(scanned_key_, slice);
          command.bypass_cache = true;
          CO_ASSIGN_OR_RETURN(partition.result,
                              co_await reader_.read_partition(command, response_.trace));
        }
        CO_RETURN_IF_ERROR(co_await reader_.consume_partition(scanned_key_, partition.result));
        reader_.end_page_if_slow();
      }
      scan_command.first_token = partition.token;
      scan_command.after_key = partition.key;
    }
    reader_.end_page_if_slow();
  }
  reader_.set_has_more_partitions(has_more_partitions);
  co_return Result<>();
}

}  // namespace widecore::cql
