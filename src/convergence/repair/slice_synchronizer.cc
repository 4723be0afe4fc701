#include "convergence/repair/slice_synchronizer.h"

#include "cluster/cluster_service.h"
#include "convergence/purge/purge_messages.h"
#include "model/merge.h"
#include "replication/read/reconciliation.h"
#include "runtime/unix_time.h"

namespace widecore::convergence {
namespace {

constexpr int kMaxStepAttempts = 5;
constexpr int kMaxMergeReadCount = 4;
constexpr Duration kRetryDelay = 100ms;
// While streaming, most of a local chunk lies beyond the peer's cut, and would be read again.
constexpr size_t kStreamingChunkDivisor = 8;

bool is_retryable(ErrorCode code) {
  return code == ErrorCode::conflict || code == ErrorCode::overloaded ||
         code == ErrorCode::connection_failed;
}

size_t count_bytes(const ChunkData& data) {
  size_t byte_count = 0;
  for (const ChunkPartition& partition : data) byte_count += partition.data.size();
  return byte_count;
}

bool is_before(const ChunkPartition& partition, Bytes position, const DataBoundary& boundary) {
  return std::tuple(partition.token, Bytes(partition.key), position) <
         std::tuple(boundary.token, Bytes(boundary.key), Bytes(boundary.position));
}

// `data` must be ascending.
std::span<const ChunkPartition> find_partition(const ChunkData& data, const ChunkPartition& key) {
  return std::ranges::equal_range(
      data, std::tie(key.token, key.key), {},
      [](const auto& partition) { return std::tie(partition.token, partition.key); });
}

ChunkPartition copy_partition(const ChunkPartition& partition) {
  return {partition.token, partition.key, ByteBuffer(partition.data.view())};
}

// The bytes of `partition` that precede its first entry at or after `position`.
size_t count_bytes_before(Bytes partition, Bytes position) {
  for (EntryCursor entry(parse_partition(partition).entries); entry.is_valid(); entry.advance()) {
    if (entry.get_position() >= position) return entry.get_position().data() - partition.data();
  }
  return partition.size();
}

// Tells whether merging `data` into `other` would change nothing.
Task<bool> is_superseded(const ChunkData& data, const ChunkData& other) {
  for (const ChunkPartition& part : data) {
    std::vector<Bytes> versions;
    for (const ChunkPartition& version : find_partition(other, part)) {
      versions.push_back(version.data);
    }
    if (versions.empty()) co_return false;
    ByteBuffer held;
    ByteBuffer merged;
    ByteBuffer difference;
    merge_partitions(versions, held);
    merge_partitions(std::array<Bytes, 2>{held, part.data}, merged);
    if (compute_difference(merged, held, difference)) co_return false;
    co_await yield_if_needed();
  }
  co_return true;
}

}  // namespace

SliceSynchronizer::SliceSynchronizer(RepairContext& context, SliceJob job)
    : context_(context),
      job_(std::move(job)),
      bounds_{job_.table_id, job_.slice, {job_.span.first}, job_.span.last} {}

MonotonicTime SliceSynchronizer::get_deadline() const {
  return get_monotonic_time() + context_.options.request_timeout;
}

Task<Result<RepairSummary>> SliceSynchronizer::synchronize_slice() {
  for (int failure_count = 0; !is_finished_;) {
    const MonotonicTime start_time = get_monotonic_time();
    Result<size_t> byte_count = co_await run_step();
    if (!byte_count) {
      if (!is_retryable(byte_count.error().code) || ++failure_count == kMaxStepAttempts) {
        co_return std::unexpected(std::move(byte_count.error()));
      }
      co_await sleep_for(kRetryDelay * failure_count);
      continue;
    }
    failure_count = 0;
    summary_.compared_bytes += *byte_count;
    context_.compared_bytes.increment(*byte_count);
    if (job_.max_bytes_per_second != 0) {
      co_await sleep_until(start_time + Duration(1s) * *byte_count / job_.max_bytes_per_second);
    }
  }
  context_.differences.increment(summary_.difference_count);
  co_return std::move(summary_);
}

Task<Result<size_t>> SliceSynchronizer::run_step() {
  const Semaphore::Permit permit = co_await context_.initiated_steps.acquire();
  const uint32_t chunk_bytes = context_.options.chunk_bytes;
  const replication::PurgeHooks& purge_hooks = context_.coordinator.get_purge_hooks();
  Step step{
      .selection = {bounds_, 2 * chunk_bytes, get_random()(),
                    job_.mode == RepairMode::pull || job_.mode == RepairMode::inclusion,
                    job_.backlog},
      .stamp = {.source = replication::MutationSource::repair,
                .creation_time = get_wall_seconds(),
                .purge_epoch = purge_hooks.get_range_purge_epoch(job_.span.first, job_.span.last)}};
  const uint32_t local_limit = is_streaming_ ? chunk_bytes / kStreamingChunkDivisor : chunk_bytes;
  CO_ASSIGN_OR_RETURN(DataChunk chunk, co_await load_local_chunk(bounds_, local_limit));
  if (chunk.cut) step.selection.bounds.end = chunk.cut;
  step.selection.bounds.completes_last_partition = is_writing();
  step.local = co_await FragmentSet::build(std::move(chunk.partitions), step.selection.seed);

  std::vector<Task<Result<PeerDifference>>> comparisons;
  comparisons.reserve(job_.peers.size());
  for (const RepairPeer& peer : job_.peers) comparisons.push_back(compare_with_peer(step, peer));
  std::optional<DataBoundary> end = step.selection.bounds.end;
  size_t byte_count = chunk.byte_count;
  bool is_cut_by_peer = false;
  for (Result<PeerDifference>& difference : co_await when_all(std::move(comparisons))) {
    if (!difference) co_return std::unexpected(std::move(difference.error()));
    if (difference->cut && (!end || *difference->cut < *end)) end = difference->cut;
    is_cut_by_peer |= difference->cut.has_value();
    byte_count = std::max(byte_count, count_bytes(difference->received.get_partitions()));
    step.differences.push_back(std::move(*difference));
  }

  if (is_writing()) {
    CO_RETURN_IF_ERROR(co_await deliver_differences(step));
    is_streaming_ = is_cut_by_peer;
  } else if (is_cut_by_peer) {
    // A report needs equal bounds on all sides.
    bounds_.end = std::move(end);
    co_return 0;
  } else if (job_.mode == RepairMode::compare) {
    CO_RETURN_IF_ERROR(co_await apply_greatest_horizon(step));
    list_differences(step);
  } else {
    CO_ASSIGN_OR_RETURN(const bool is_included, co_await is_included_in_peer(step));
    summary_.difference_count += !is_included;
    if (!is_included) end.reset();
  }
  is_finished_ = !end;
  if (end) bounds_.start = std::move(*end);
  bounds_.end.reset();
  co_return byte_count;
}

Task<Result<DataChunk>> SliceSynchronizer::load_local_chunk(const ChunkBounds& bounds,
                                                            uint32_t byte_limit) {
  if (job_.mode == RepairMode::repair || job_.mode == RepairMode::compare) {
    co_return co_await context_.load_source_chunk({bounds, byte_limit});
  }
  // A recovering core is no source in the other modes, whatever its state.
  co_return co_await load_chunk(context_.store, context_.coordinator.get_purge_hooks(), bounds,
                                byte_limit, storage::LostSpanPolicy::fail,
                                context_.get_row_part_bytes(), context_.must_repeat_static_cells());
}

Task<Result<SliceSynchronizer::PeerDifference>> SliceSynchronizer::compare_with_peer(
    const Step& step, const RepairPeer& peer) {
  CompareRequest request{step.selection};
  if (is_writing() && !step.local.get_fragments().empty()) {
    request.hash_sum = step.local.compute_bucket_sums(1)[0];
  }
  CO_ASSIGN_OR_RETURN(CompareResponse response,
                      co_await context_.rpc.call(peer.endpoint, request, get_deadline()));
  if (!response.bucket_sums.empty()) {
    co_return co_await fetch_difference(step, peer, std::move(response.bucket_sums));
  }
  if (!response.data) co_return PeerDifference();

  context_.transferred_bytes.increment(count_bytes(*response.data));
  CO_RETURN_IF_ERROR(co_await context_.validate_data(*response.data));
  if (const auto& cut = response.cut;
      cut && (*cut <= step.selection.bounds.start ||
              (cut->position != kMaxPosition && !context_.store.owns_token(cut->token)))) {
    co_return make_error(ErrorCode::protocol_error, "node {} returned an invalid repair boundary",
                         peer.node);
  }
  PeerDifference difference{
      .received = co_await FragmentSet::build(std::move(*response.data), step.selection.seed),
      .cut = std::move(response.cut)};
  for (const Fragment& fragment : step.local.get_fragments()) {
    const ChunkPartition& partition = step.local.get_partitions()[fragment.partition_index];
    if (difference.cut && !is_before(partition, fragment.position, *difference.cut)) continue;
    if (!difference.received.contains_hash(fragment.hash)) {
      difference.missing_hashes.push_back(fragment.hash);
    }
  }
  std::ranges::sort(difference.missing_hashes);
  co_return difference;
}

Task<Result<SliceSynchronizer::PeerDifference>> SliceSynchronizer::fetch_difference(
    const Step& step, const RepairPeer& peer, std::vector<uint64_t> peer_sums) {
  FetchRequest request{step.selection, step.local.compute_bucket_sums(peer_sums.size())};
  request.selection.byte_limit *= 2;
  for (const Fragment& fragment : step.local.get_fragments()) {
    const size_t bucket = FragmentSet::get_bucket_index(fragment.hash, peer_sums.size());
    if (peer_sums[bucket] != request.bucket_sums[bucket]) request.hashes.push_back(fragment.hash);
  }
  std::ranges::sort(request.hashes);
  CO_ASSIGN_OR_RETURN(FetchResponse response,
                      co_await context_.rpc.call(peer.endpoint, request, get_deadline()));
  const size_t hash_count =
      2 * peer_sums.size() + request.hashes.size() + response.missing_hashes.size();
  context_.transferred_bytes.increment(hash_count * sizeof(FragmentHash) +
                                       count_bytes(response.data));
  CO_RETURN_IF_ERROR(co_await context_.validate_data(response.data));
  co_return PeerDifference{
      co_await FragmentSet::build(std::move(response.data), step.selection.seed),
      std::move(response.missing_hashes)};
}

// A receiver passes its mutation on to the other replicas, so that must leave none of them with a
// part of a write. It therefore has all that any replica lacks of the partition, or the whole
// partition if some replica was not compared.
Task<Result<>> SliceSynchronizer::deliver_differences(const Step& step) {
  std::vector<std::optional<size_t>> destinations{std::nullopt};
  for (size_t index = 0; index < job_.peers.size() && job_.mode == RepairMode::repair; ++index) {
    destinations.emplace_back(index);
  }
  uint64_t fragment_count = 0;
  std::vector<ChunkData> missing_data;
  missing_data.reserve(destinations.size());
  for (const std::optional<size_t> destination : destinations) {
    missing_data.push_back(co_await merge_equal_partitions(
        co_await select_missing_data(step, destination, fragment_count)));
  }
  // A replica that is recovering serves no reads, and passes nothing on.
  const auto is_destination_serving = [this] {
    return !is_pull_mode(job_.mode) || context_.coordinator.get_recovery_hooks().can_serve_reads(
                                           job_.table_id, job_.span.first, job_.span.last);
  };
  for (const ChunkData& data : missing_data) {
    for (const ChunkPartition& partition : data) {
      if (!is_split_partition(step, partition) || !is_destination_serving()) continue;
      CO_RETURN_IF_ERROR(co_await deliver_small_merge(step, partition));
    }
    co_await yield_if_needed();
  }
  const auto is_cut = [](const PeerDifference& difference) { return difference.cut.has_value(); };
  const bool needs_whole_partitions =
      is_pull_mode(job_.mode)
          ? is_destination_serving()
          : !job_.has_all_replicas || std::ranges::any_of(step.differences, is_cut);
  std::vector<Task<Result<>>> deliveries;
  for (size_t index = 0; index < destinations.size(); ++index) {
    ChunkData data;
    for (const ChunkPartition& partition : missing_data[index]) {
      data.push_back(copy_partition(partition));
      const auto add_partition_from = [&](const ChunkData& source) {
        const auto parts = find_partition(source, partition);
        if (parts.size() == 1 && &parts[0] != &partition &&
            parts[0].data.size() <= replication::kMaxAtomicRepairBytes) {
          data.push_back(copy_partition(parts[0]));
        }
      };
      for (const ChunkData& other : missing_data) add_partition_from(other);
      if (needs_whole_partitions) add_partition_from(step.local.get_partitions());
      co_await yield_if_needed();
    }
    if (data.empty()) continue;
    deliveries.push_back(deliver_data(co_await merge_equal_partitions(std::move(data)), step.stamp,
                                      destinations[index]));
  }
  CO_RETURN_IF_ERROR(co_await when_all_succeed(std::move(deliveries)));
  summary_.difference_count += fragment_count;
  co_return {};
}

bool SliceSynchronizer::is_split_partition(const Step& step, const ChunkPartition& key) const {
  const auto is_inside = [&](const std::optional<DataBoundary>& boundary) {
    return boundary && boundary->token == key.token && boundary->key == key.key &&
           boundary->position != kMaxPosition;
  };
  const auto has_parts = [&](const FragmentSet& fragments) {
    return find_partition(fragments.get_partitions(), key).size() > 1;
  };
  return (bounds_.start.token == key.token && is_inside(bounds_.start)) ||
         is_inside(step.selection.bounds.end) || has_parts(step.local) ||
         std::ranges::any_of(step.differences, [&](const PeerDifference& difference) {
           return is_inside(difference.cut) || has_parts(difference.received);
         });
}

// Large versions may have a small merge. Once the replicas have that, its parts change nothing.
Task<Result<>> SliceSynchronizer::deliver_small_merge(const Step& step, const ChunkPartition& key) {
  merged_partitions_.erase(
      merged_partitions_.begin(),
      merged_partitions_.lower_bound({bounds_.start.token, bounds_.start.key}));
  if (merged_partitions_.contains({key.token, key.key})) co_return {};
  CO_ASSIGN_OR_RETURN(std::optional<ByteBuffer> merged,
                      co_await read_stable_merge(step, key, job_.peers));
  if (!merged && !uncompared_replicas_.empty()) merged = co_await try_merge_all_replicas(step, key);
  if (merged && !merged->empty()) {
    std::vector<Task<Result<>>> deliveries;
    const size_t first_index = is_pull_mode(job_.mode) ? job_.peers.size() : 0;
    for (size_t index = first_index; index <= job_.peers.size(); ++index) {
      ChunkData data;
      data.push_back({key.token, key.key, ByteBuffer(merged->view())});
      deliveries.push_back(
          deliver_data(std::move(data), step.stamp,
                       index < job_.peers.size() ? std::optional(index) : std::nullopt));
    }
    CO_RETURN_IF_ERROR(co_await when_all_succeed(std::move(deliveries)));
  }
  merged_partitions_.emplace(key.token, key.key);
  co_return {};
}

// Only an uncompared replica may have the deletions that make the partition small.
Task<std::optional<ByteBuffer>> SliceSynchronizer::try_merge_all_replicas(
    const Step& step, const ChunkPartition& key) {
  const auto metadata = context_.cluster.get_metadata();
  // A former replica can have rows whose tombstones have been purged.
  if (metadata->get_topology().placement_epoch != job_.placement_epoch) co_return std::nullopt;
  const uint64_t offset = get_stripe_offset(key.token, job_.slice.ignore_msb);
  std::vector<RepairPeer> sources = job_.peers;
  for (const NodeId id : uncompared_replicas_) {
    if (!context_.cluster.is_node_up(id) || !metadata->get_topology().is_active(id)) continue;
    const cluster::NodeInfo& node = metadata->get_node(id);
    sources.push_back({id, node.get_endpoint(get_core_at_offset(offset, node.core_count))});
  }
  if (sources.size() == job_.peers.size()) co_return std::nullopt;
  Step complete_step{step.selection, step.stamp};
  complete_step.selection.accepts_incomplete_data = false;
  // The slice can span several cores of those replicas.
  StripeSlice& slice = complete_step.selection.bounds.slice;
  slice.first_offset = slice.last_offset = offset;
  Result<std::optional<ByteBuffer>> merged =
      co_await read_stable_merge(complete_step, key, sources);
  if (merged) co_return std::move(*merged);
  uncompared_replicas_.clear();
  co_return std::nullopt;
}

// If one read has a part of a concurrent batch, the next has all of it. So two equal results
// have only whole batches.
Task<Result<std::optional<ByteBuffer>>> SliceSynchronizer::read_stable_merge(
    const Step& step, const ChunkPartition& key, std::span<const RepairPeer> sources) {
  std::optional<ByteBuffer> merged;
  for (int read_count = 0; read_count < kMaxMergeReadCount; ++read_count) {
    const std::optional<ByteBuffer> previous = std::move(merged);
    CO_ASSIGN_OR_RETURN(merged, co_await read_small_merge(step, key, sources));
    if (!merged || (previous && previous->view() == merged->view())) break;
  }
  co_return merged;
}

Task<Result<std::optional<ByteBuffer>>> SliceSynchronizer::read_small_merge(
    const Step& step, const ChunkPartition& key, std::span<const RepairPeer> sources) {
  const DataBoundary end{key.token, key.key, std::string(kMaxPosition)};
  const uint32_t chunk_bytes = context_.options.chunk_bytes;
  Step page{step.selection, step.stamp};
  ChunkBounds& bounds = page.selection.bounds;
  bounds.start = {key.token, key.key, std::string(kMinPosition)};
  bounds.completes_last_partition = false;
  ByteBuffer merged;
  const auto add_parts = [&](const ChunkData& parts) -> Task<> {
    for (const ChunkPartition& part : find_partition(parts, key)) {
      const ByteBuffer previous = std::exchange(merged, {});
      if (previous.empty()) {
        merged.assign(part.data);
      } else {
        merge_partitions(std::array<Bytes, 2>{previous, part.data}, merged);
      }
      co_await yield_if_needed();
    }
  };
  // Each page but the last has `chunk_bytes` on some participant.
  const size_t max_page_count =
      (sources.size() + 1) * replication::kMaxAtomicVersionBytes / chunk_bytes + 1;
  for (size_t page_count = 0; page_count < max_page_count; ++page_count) {
    bounds.end = end;
    CO_ASSIGN_OR_RETURN(DataChunk chunk, co_await load_local_chunk(bounds, chunk_bytes));
    if (chunk.cut) bounds.end = chunk.cut;
    page.local = co_await FragmentSet::build(std::move(chunk.partitions), page.selection.seed);
    co_await add_parts(page.local.get_partitions());
    DataBoundary page_end = *bounds.end;
    for (const RepairPeer& peer : sources) {
      CO_ASSIGN_OR_RETURN(const PeerDifference version, co_await compare_with_peer(page, peer));
      if (version.cut) page_end = std::min(page_end, *version.cut);
      co_await add_parts(version.received.get_partitions());
    }
    // Later pages may delete what lies beyond the end of this one.
    if (!merged.empty() &&
        count_bytes_before(merged, page_end.position) > replication::kMaxAtomicRepairBytes) {
      break;
    }
    if (page_end == end) co_return merged;
    bounds.start = std::move(page_end);
  }
  co_return std::nullopt;
}

Task<ChunkData> SliceSynchronizer::select_missing_data(const Step& step,
                                                       std::optional<size_t> destination,
                                                       uint64_t& fragment_count) const {
  const PeerDifference* own = destination ? &step.differences[*destination] : nullptr;
  ChunkData data;
  const auto add_data = [&](const FragmentSet& source,
                            FragmentSet::Predicate is_missing) -> Task<> {
    const auto count_if_missing = [&](FragmentHash hash) {
      const bool is_selected = is_missing(hash);
      fragment_count += is_selected;
      return is_selected;
    };
    std::ranges::move(co_await source.select_data(count_if_missing), std::back_inserter(data));
  };
  if (own != nullptr && !own->missing_hashes.empty()) {
    co_await add_data(step.local, [&](FragmentHash hash) {
      return std::ranges::binary_search(own->missing_hashes, hash);
    });
  }
  for (auto source = step.differences.begin(); source != step.differences.end(); ++source) {
    co_await add_data(source->received, [&](FragmentHash hash) {
      const auto has_hash = [&](const PeerDifference& peer) {
        return peer.received.contains_hash(hash);
      };
      return !step.local.contains_hash(hash) && (own == nullptr || !has_hash(*own)) &&
             std::none_of(step.differences.begin(), source, has_hash);
    });
  }
  co_return data;
}

Task<Result<>> SliceSynchronizer::deliver_data(ChunkData data, replication::MutationStamp stamp,
                                               std::optional<size_t> destination) {
  if (!destination) {
    if (job_.mode == RepairMode::repair) {
      co_await context_.add_covering_tombstones(job_.table_id, data);
    }
    co_return co_await context_.store_data(job_.table_id, data, stamp);
  }
  context_.transferred_bytes.increment(count_bytes(data));
  CO_RETURN_IF_ERROR(co_await context_.rpc.call(job_.peers[*destination].endpoint,
                                                PushRequest{job_.table_id, stamp, std::move(data)},
                                                get_deadline()));
  co_return {};
}

// The peer is read again after a delay, because the local chunk may hold writes that are in flight.
Task<Result<bool>> SliceSynchronizer::is_included_in_peer(Step& step) {
  PeerDifference& peer = step.differences.front();
  const ChunkData& data = step.local.get_partitions();
  if (co_await is_superseded(data, peer.received.get_partitions())) co_return true;
  co_await sleep_for(kRetryDelay);
  CO_ASSIGN_OR_RETURN(peer, co_await compare_with_peer(step, job_.peers.front()));
  if (peer.cut) co_return make_error(ErrorCode::conflict, "the chunk grew during a comparison");
  co_return co_await is_superseded(data, peer.received.get_partitions());
}

// Each replica has omitted what lay below its own horizon, and a purge round raises those at
// different times, or only some of them if it fails. Horizons only grow, so the greatest one after
// the reads covers all that any replica omitted.
Task<Result<>> SliceSynchronizer::apply_greatest_horizon(Step& step) {
  const auto is_equal = [&](const PeerDifference& peer) {
    return peer.missing_hashes.empty() &&
           peer.received.get_fragments().size() == step.local.get_fragments().size();
  };
  if (std::ranges::all_of(step.differences, is_equal)) co_return {};

  std::vector<PurgeState> peer_states;
  for (const RepairPeer& peer : job_.peers) {
    CO_ASSIGN_OR_RETURN(std::optional<PurgeState> state,
                        co_await context_.rpc.call(peer.endpoint.select_core(0),
                                                   PurgeStateRequest(), get_deadline()));
    if (state) peer_states.push_back(std::move(*state));
  }
  // Each token's horizon is computed once, because the local one may rise while this yields.
  std::map<Token, std::pair<WallSeconds, CleanupRule>> rules;
  const auto get_rules = [&](Token token) {
    const replication::PurgeHooks& hooks = context_.coordinator.get_purge_hooks();
    WallSeconds horizon = hooks.get_purge_horizon(job_.table_id, token);
    CleanupRule rule = hooks.get_cleanup_rule(job_.table_id, token);
    for (const PurgeState& state : peer_states) {
      const PurgeHorizon& peer_horizon = state.get_range_state(token).horizon;
      horizon =
          std::max(horizon, state.get_purge_horizon(job_.table_id, token, job_.gc_grace_seconds));
      rule.replicated_horizon =
          std::max(rule.replicated_horizon, peer_horizon.get_table_horizon(job_.table_id, 0));
    }
    return rules.try_emplace(token, horizon, std::move(rule)).first->second;
  };
  const auto purge_fragments = [&](FragmentSet& fragments) -> Task<> {
    ChunkData data;
    for (const ChunkPartition& partition : fragments.get_partitions()) {
      const auto [horizon, rule] = get_rules(partition.token);
      ByteBuffer purged = normalize_partition(partition.data, horizon, rule);
      if (!parse_partition(purged).is_empty()) {
        data.push_back({partition.token, partition.key, std::move(purged)});
      }
      co_await yield_if_needed();
    }
    fragments = co_await FragmentSet::build(std::move(data), step.selection.seed);
  };
  co_await purge_fragments(step.local);
  for (PeerDifference& peer : step.differences) co_await purge_fragments(peer.received);
  co_return {};
}

void SliceSynchronizer::list_differences(const Step& step) {
  const auto list_missing = [&](const FragmentSet& held, NodeId holder, const FragmentSet& others,
                                NodeId other) {
    for (const Fragment& fragment : held.get_fragments()) {
      if (others.contains_hash(fragment.hash)) continue;
      const ChunkPartition& partition = held.get_partitions()[fragment.partition_index];
      // Each chunk of a large partition has its header.
      const bool is_continued = partition.key == bounds_.start.key;
      if (is_continued && fragment.kind == FragmentKind::header) continue;
      ++summary_.difference_count;
      if (summary_.differences.size() == RepairSummary::kMaxListedDifferences) continue;
      summary_.differences.push_back({job_.table_id, partition.token, partition.key, fragment.kind,
                                      std::string(fragment.position), holder, other});
    }
  };
  for (size_t index = 0; index < job_.peers.size(); ++index) {
    const FragmentSet& received = step.differences[index].received;
    list_missing(step.local, job_.local_node, received, job_.peers[index].node);
    list_missing(received, job_.peers[index].node, step.local, job_.local_node);
  }
}

}  // namespace widecore::convergence
