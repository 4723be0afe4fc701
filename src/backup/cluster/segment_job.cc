#include "backup/cluster/segment_job.h"

#include <fmt/ranges.h>

#include "backup/cluster/segment_scanner.h"
#include "backup/counter_restore_check.h"
#include "backup/keep_alive.h"
#include "backup/partition_restorer.h"
#include "backup/table_selection.h"
#include "cluster/cluster_service.h"
#include "model/omitted_cells.h"
#include "runtime/scheduling/backlog.h"
#include "storage/store.h"

namespace widecore::backup {
namespace {

// A job is abandoned earlier if its node fails.
constexpr Duration kJobTimeout = 12h;
constexpr Duration kRequestTimeout = 10s;
constexpr Duration kUploadKeepAlivePeriod = 5s;
constexpr size_t kMaxObjectBytes = 64_MiB;

bool is_index_of_job(const SegmentIndex& index, const SegmentJob& job) {
  return index.backup_id == job.backup_id && index.segment == job.segment &&
         (job.attempt_id == 0 || index.attempt_id == job.attempt_id);
}

SegmentResult describe_saved_segment(const SegmentIndex& index) {
  return {index.get_totals().byte_count,
          index.partition_count,
          {{index.segment.table_id, {index.segment.index, index.attempt_id}}}};
}

// A directory that is not shared would receive a part of the backup on each node.
Task<Result<>> check_location_is_shared(BackupLocation& location, const SegmentJob& job) {
  const std::string name = get_identity_name(job.directory);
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

// Returns the index of an earlier attempt, unless any of its objects has been deleted.
Task<Result<std::optional<SegmentIndex>>> find_saved_segment(BackupLocation& location,
                                                             const SegmentJob& job) {
  Result<SegmentIndex> index = co_await location.get_record<SegmentIndex>(
      get_index_name(job.directory, job.segment, /*attempt_id=*/0));
  if (!index && index.error().code != ErrorCode::not_found &&
      index.error().code != ErrorCode::corruption) {
    co_return std::unexpected(index.error());
  }
  if (!index || !is_index_of_job(*index, job)) co_return std::nullopt;
  const std::string directory = get_segment_directory(job.directory, job.segment);
  CO_ASSIGN_OR_RETURN(const DirectoryListing listing, co_await location.list_directory(directory));
  const auto find_size = [&](const std::string& name) -> std::optional<uint64_t> {
    const auto entry = listing.object_sizes.find(name.substr(directory.size()));
    if (entry == listing.object_sizes.end()) return std::nullopt;
    return entry->second;
  };
  bool is_complete =
      find_size(get_index_name(job.directory, job.segment, index->attempt_id)).has_value();
  for (size_t object_index = 0; object_index < index->objects.size(); ++object_index) {
    is_complete &= find_size(get_data_object_name(job.directory, *index, object_index)) ==
                   index->objects[object_index].size;
  }
  if (!is_complete) co_return std::nullopt;
  co_return std::move(*index);
}

Task<Result<SegmentResult>> save_segment(BackupContext& context, BackupLocation& location,
                                         const SegmentJob& job) {
  CO_ASSIGN_OR_RETURN(const auto saved_index, co_await find_saved_segment(location, job));
  if (saved_index) co_return describe_saved_segment(*saved_index);
  SegmentWriter writer(location, job.directory, job.backup_id, job.segment,
                       std::min<uint64_t>(job.object_bytes, kMaxObjectBytes));
  const Result<> status = co_await scan_segment(context.get_services(), *job.source,
                                                job.segment.get_span(), job.consistency, writer);
  co_await writer.wait_for_transfer();
  if (!status) co_return std::unexpected(status.error());
  CO_ASSIGN_OR_RETURN(const SegmentIndex index, co_await writer.finish_segment());
  CO_RETURN_IF_ERROR(co_await location.put_record(
      get_index_name(job.directory, job.segment, /*attempt_id=*/0), index));
  co_return describe_saved_segment(index);
}

Task<Result<>> restore_parts(SegmentReader& reader, const TableSchema& table,
                             const PartitionConverter& converter, PartitionRestorer& restorer) {
  Result<> upload_status;
  const auto keep_uploads_alive = [&]() -> Task<> {
    if (upload_status) upload_status = co_await restorer.keep_uploads_alive();
  };
  for (bool is_in_partition = false;;) {
    auto read = reader.read_next_part();
    if (is_in_partition)
      read = run_with_keep_alive(std::move(read), kUploadKeepAlivePeriod, keep_uploads_alive);
    CO_ASSIGN_OR_RETURN(const std::optional<PartitionPart> part, co_await std::move(read));
    CO_RETURN_IF_ERROR(Result<>(upload_status));
    if (!part) co_return Result<>();
    is_in_partition = !part->is_last;
    if (part->is_first) restorer.begin_partition(table, converter, std::string(part->key));
    CO_RETURN_IF_ERROR(co_await restorer.add_part(ByteBuffer(part->data)));
    if (part->is_last) CO_RETURN_IF_ERROR(co_await restorer.finish_partition());
  }
}

// The sender has refused a missing column, unless its operator has allowed that.
Result<PartitionConverter> create_converter(BackupContext& context, const SegmentJob& job) {
  return PartitionConverter::create(context.get_services().cluster.get_metadata()->get_schema(),
                                    *job.source, *job.target, job.is_same_table,
                                    /*skips_missing_columns=*/true);
}

Task<Result<>> classify_counters(BackupContext& context, SegmentReader& reader,
                                 const SegmentJob& job, SegmentResult& result) {
  CO_ASSIGN_OR_RETURN(const PartitionConverter converter, create_converter(context, job));
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::optional<PartitionPart> part, co_await reader.read_next_part());
    if (!part) co_return Result<>();
    CO_ASSIGN_OR_RETURN(const RestoredData found,
                        co_await classify_restored_data(context.get_services(), *job.target,
                                                        converter, part->key, part->data));
    result.restored_data = std::max(result.restored_data, found);
  }
}

// Sets SegmentResult::oversized_partition of `result`.
Task<Result<>> restore_segment(BackupContext& context, SegmentReader& reader, const SegmentJob& job,
                               SegmentResult& result) {
  CO_ASSIGN_OR_RETURN(const PartitionConverter converter, create_converter(context, job));
  PartitionRestorer restorer(context, job.min_expiry);
  const Result<> read_status = co_await restore_parts(reader, *job.target, converter, restorer);
  const Result<> write_status = co_await restorer.wait_for_writes();
  result.oversized_partition = restorer.get_oversized_partition();
  // A changed table also makes writes fail, with a less specific error.
  CO_RETURN_IF_ERROR(check_table_is_unchanged(
      context.get_services().cluster.get_metadata()->get_schema(), *job.target, "the restore"));
  co_return read_status ? write_status : read_status;
}

Task<Result<>> verify_parts(SegmentReader& reader) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::optional<PartitionPart> part, co_await reader.read_next_part());
    if (!part) co_return Result<>();
    if (!has_placeholders(part->data)) continue;
    co_return make_error(ErrorCode::corruption, "the partition at token {}: {}",
                         compute_token(part->key), kPlaceholderDescription);
  }
}

Task<Result<>> verify_segment(SegmentReader& reader) {
  const Result<> status = co_await verify_parts(reader);
  if (status || status.error().code != ErrorCode::corruption) co_return status;
  CO_ASSIGN_OR_RETURN(std::vector<std::string> damage, co_await reader.list_further_damage());
  damage.insert(damage.begin(), status.error().message);
  co_return make_error(ErrorCode::corruption, "{}", fmt::join(damage, "; "));
}

Task<Result<SegmentResult>> read_segment(BackupContext& context, BackupLocation& location,
                                         const SegmentJob& job) {
  const std::string name = get_index_name(job.directory, job.segment, job.attempt_id);
  const Result<SegmentIndex> index = co_await location.get_record<SegmentIndex>(name);
  if (!index) {
    if (index.error().code != ErrorCode::not_found) co_return std::unexpected(index.error());
    co_return make_error(ErrorCode::corruption, "{} is missing", location.format_url(name));
  }
  if (!is_index_of_job(*index, job)) {
    co_return make_error(ErrorCode::corruption, "{} belongs to another backup or segment",
                         location.format_url(name));
  }
  SegmentReader reader(location, job.directory, *index, name);
  SegmentResult result{index->get_totals().byte_count, index->partition_count};
  const Result<> status = co_await (job.kind == SegmentJob::Kind::verify ? verify_segment(reader)
                                    : job.kind == SegmentJob::Kind::restore
                                        ? restore_segment(context, reader, job, result)
                                        : classify_counters(context, reader, job, result));
  co_await reader.wait_for_transfer();
  if (!status) co_return std::unexpected(status.error());
  co_return result;
}

Task<Result<SegmentResult>> run_job_on_core(BackupContext& context, const SegmentJob& job) {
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

bool is_well_formed(const SegmentJob& job) {
  if (!is_valid_backup_directory(job.directory)) return false;
  switch (job.kind) {
    case SegmentJob::Kind::save:
      return job.source != nullptr && job.segment.index < job.segment.count;
    case SegmentJob::Kind::verify:
      return job.source != nullptr;
    case SegmentJob::Kind::restore:
    case SegmentJob::Kind::classify_counters:
      return job.source != nullptr && job.target != nullptr;
  }
  return false;
}

Task<Result<SegmentResult>> run_local_job(BackupContext& context, SegmentJob job) {
  if (!is_well_formed(job)) {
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

Task<Result<SegmentResult>> run_segment_job(BackupContext& context, NodeId node, SegmentJob job) {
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
