#include "backup/cluster/segment_job.h"

#include "backup/cluster/segment_scanner.h"
#include "backup/partition_restorer.h"
#include "backup/table_selection.h"
#include "cluster/cluster_service.h"
#include "runtime/scheduling/backlog.h"
#include "storage/store.h"

namespace widecore::backup {
namespace {

// A job is abandoned earlier if its node fails.
constexpr Duration kJobTimeout = 12h;
constexpr Duration kRequestTimeout = 10s;
constexpr size_t kMaxObjectBytes = 64_MiB;

Result<> check_index(const BackupLocation& location, const SegmentJob& job,
                     const SegmentIndex& index) {
  if (index.backup_id == job.backup_id && index.segment == job.segment) return {};
  return make_error(ErrorCode::corruption, "{} belongs to another backup or segment",
                    location.format_url(get_index_name(job.backup_name, job.segment)));
}

// A directory that is not shared would receive a part of the backup on each node.
Task<Result<>> check_location_is_shared(BackupLocation& location, const SegmentJob& job) {
  const std::string name = get_identity_name(job.backup_name);
  const Result<BackupIdentity> identity = co_await location.get_record<BackupIdentity>(name);
  if (identity && identity->backup_id == job.backup_id) co_return Result<>();
  if (!identity && identity.error().code != ErrorCode::not_found) {
    co_return std::unexpected(identity.error());
  }
  co_return make_error(ErrorCode::invalid_configuration,
                       "{} is missing here, or belongs to another backup; all nodes must reach the "
                       "same directory or bucket",
                       location.format_url(name));
}

Task<Result<BackupTotals>> save_segment(BackupContext& context, BackupLocation& location,
                                        const SegmentJob& job) {
  const Result<SegmentIndex> existing =
      co_await location.get_record<SegmentIndex>(get_index_name(job.backup_name, job.segment));
  if (existing) {
    CO_RETURN_IF_ERROR(check_index(location, job, *existing));
    co_return existing->get_totals();
  }
  if (existing.error().code != ErrorCode::not_found) co_return std::unexpected(existing.error());
  SegmentWriter writer(location, job.backup_name, {job.backup_id, job.segment, get_random()()},
                       std::min<uint64_t>(job.object_bytes, kMaxObjectBytes));
  const Result<> status = co_await scan_segment(context.get_services(), *job.source,
                                                job.segment.get_span(), job.consistency, writer);
  co_await writer.wait_for_transfer();
  if (!status) co_return std::unexpected(status.error());
  co_return co_await writer.finish_segment();
}

Task<Result<>> restore_parts(SegmentReader& reader, const TableSchema& table,
                             const PartitionConverter& converter, PartitionRestorer& restorer) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::optional<PartitionPart> part, co_await reader.read_next_part());
    if (!part) co_return Result<>();
    if (part->is_first) restorer.begin_partition(table, converter, std::string(part->key));
    CO_RETURN_IF_ERROR(co_await restorer.add_part(ByteBuffer(part->data)));
    if (part->is_last) CO_RETURN_IF_ERROR(co_await restorer.finish_partition());
  }
}

// Sets BackupTotals::oversized_partition of `totals`.
Task<Result<>> restore_segment(BackupContext& context, SegmentReader& reader, const SegmentJob& job,
                               BackupTotals& totals) {
  // The sender has refused a missing column, unless its operator has allowed that.
  CO_ASSIGN_OR_RETURN(const PartitionConverter converter,
                      PartitionConverter::create(*job.source, *job.target, job.is_same_table,
                                                 /*skips_missing_columns=*/true));
  PartitionRestorer restorer(context, job.min_expiry);
  const Result<> read_status = co_await restore_parts(reader, *job.target, converter, restorer);
  const Result<> write_status = co_await restorer.wait_for_writes();
  totals.oversized_partition = restorer.get_oversized_partition();
  // A changed table also makes writes fail, with a less specific error.
  CO_RETURN_IF_ERROR(check_table_is_unchanged(
      context.get_services().cluster.get_metadata()->get_schema(), *job.target, "the restore"));
  co_return read_status ? write_status : read_status;
}

Task<Result<>> verify_segment(SegmentReader& reader) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::optional<PartitionPart> part, co_await reader.read_next_part());
    if (!part) co_return Result<>();
  }
}

Task<Result<BackupTotals>> read_segment(BackupContext& context, BackupLocation& location,
                                        const SegmentJob& job) {
  const std::string name = get_index_name(job.backup_name, job.segment);
  const Result<SegmentIndex> index = co_await location.get_record<SegmentIndex>(name);
  if (!index) {
    if (index.error().code != ErrorCode::not_found) co_return std::unexpected(index.error());
    co_return make_error(ErrorCode::corruption, "{} is missing", location.format_url(name));
  }
  CO_RETURN_IF_ERROR(check_index(location, job, *index));
  SegmentReader reader(location, job.backup_name, *index);
  BackupTotals totals = index->get_totals();
  const Result<> status = co_await (job.kind == SegmentJob::Kind::restore
                                        ? restore_segment(context, reader, job, totals)
                                        : verify_segment(reader));
  co_await reader.wait_for_transfer();
  if (!status) co_return std::unexpected(status.error());
  co_return totals;
}

Task<Result<BackupTotals>> run_job_on_core(BackupContext& context, const SegmentJob& job) {
  const BacklogReporter backlog_reporter(SchedulingClass::scan, kAwaitedWorkBacklog);
  if (!co_await context.get_services().cluster.wait_for_epoch(
          job.min_epoch, get_monotonic_time() + kRequestTimeout)) {
    co_return make_error(ErrorCode::not_ready, "the node lacks metadata epoch {}", job.min_epoch);
  }
  CO_ASSIGN_OR_RETURN(BackupLocation location,
                      co_await BackupLocation::open(job.location, context.s3_config_file));
  CO_RETURN_IF_ERROR(co_await check_location_is_shared(location, job));
  if (job.kind == SegmentJob::Kind::save) co_return co_await save_segment(context, location, job);
  co_return co_await read_segment(context, location, job);
}

Task<Result<BackupTotals>> run_local_job(BackupContext& context, SegmentJob job) {
  if (job.kind > SegmentJob::Kind::restore || job.source == nullptr ||
      (job.kind == SegmentJob::Kind::restore && job.target == nullptr) ||
      job.segment.index >= job.segment.count || !validate_backup_name(job.backup_name)) {
    co_return make_error(ErrorCode::invalid_argument, "the segment job is malformed");
  }
  co_return co_await run_on_core(job.core % get_core_count(), [&] {
    return run_in_class(SchedulingClass::scan, run_job_on_core(context, job));
  });
}

Task<TableSizesRequest::Response> measure_core_tables(const BackupServices& services) {
  TableSizesRequest::Response sizes;
  for (const auto& table : list_tables(services.cluster.get_metadata()->get_schema())) {
    const TableId id = table->table_id;
    sizes[id] = std::max<uint64_t>(services.store.get_table_bytes(id),
                                   services.store.has_unflushed_data(id) ? 1 : 0);
    co_await yield_if_needed();
  }
  co_return sizes;
}

Task<Result<TableSizesRequest::Response>> measure_local_tables(BackupContext& context) {
  TableSizesRequest::Response sizes;
  for (const auto& core_sizes :
       co_await run_on_all_cores([&] { return measure_core_tables(context.get_services()); })) {
    for (const auto& [table_id, size] : core_sizes) sizes[table_id] += size;
    co_await yield_if_needed();
  }
  co_return sizes;
}

}  // namespace

void register_segment_handlers(BackupContext& context) {
  rpc::RpcService& rpc = context.get_services().rpc;
  rpc.register_call_handler<SegmentJob>(
      [&context](rpc::Endpoint, SegmentJob job) { return run_local_job(context, std::move(job)); });
  rpc.register_call_handler<TableSizesRequest>(
      [&context](rpc::Endpoint, TableSizesRequest) { return measure_local_tables(context); });
}

Task<Result<BackupTotals>> run_segment_job(BackupContext& context, NodeId node, SegmentJob job) {
  const BackupServices& services = context.get_services();
  const cluster::ClusterMetadata& metadata = *services.cluster.get_metadata();
  if (node == metadata.get_local_node_id()) return run_local_job(context, std::move(job));
  return services.rpc.call(metadata.get_node(node).get_endpoint(), job,
                           get_monotonic_time() + kJobTimeout);
}

Task<Result<TableSizesRequest::Response>> fetch_table_sizes(BackupContext& context, NodeId node) {
  const BackupServices& services = context.get_services();
  const cluster::ClusterMetadata& metadata = *services.cluster.get_metadata();
  if (node == metadata.get_local_node_id()) return measure_local_tables(context);
  return services.rpc.call(metadata.get_node(node).get_endpoint(), TableSizesRequest(),
                           get_monotonic_time() + kRequestTimeout);
}

}  // namespace widecore::backup
