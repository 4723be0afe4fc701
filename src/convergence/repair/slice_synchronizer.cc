#include "convergence/repair/slice_synchronizer.h"

#include "base/assert.h"
#include "cluster/clock/clock_gate.h"
#include "cluster/cluster_service.h"
#include "convergence/purge/purge_messages.h"
#include "model/merge.h"
#include "runtime/unix_time.h"

namespace widecore::convergence {
namespace {

constexpr Duration kInFlightWriteDelay = 100ms;
// What a probe reads is read again if the slice is larger.
constexpr uint32_t kProbeByteLimit = 32_KiB;

// `data` must be ascending.
std::span<const ChunkPartition> find_partition(const ChunkData& data, const ChunkPartition& key) {
  return std::ranges::equal_range(
      data, std::tie(key.token, key.key), {},
      [](const auto& partition) { return std::tie(partition.token, partition.key); });
}

ChunkPartition copy_partition(const ChunkPartition& partition) {
  return {partition.token, partition.key, ByteBuffer(partition.data.view())};
}

// A 0.3.0 peer lists no large partitions, so they are inferred from its data.
void add_large_partitions(const PeerDifference& difference, PartitionSet& partitions) {
  partitions.insert(difference.large_partitions.begin(), difference.large_partitions.end());
  if (difference.supports_partition_copies) return;
  if (const auto& cut = difference.cut; cut && cut->position != kMaxPosition) {
    partitions.emplace(cut->token, cut->key);
  }
  const ChunkData& data = difference.received.get_partitions();
  for (size_t index = 1; index < data.size(); ++index) {
    if (data[index].key == data[index - 1].key) {
      partitions.emplace(data[index].token, data[index].key);
    }
  }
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

SliceSynchronizer::SliceSynchronizer(RepairContext& context, PartitionCopier& copier, SliceJob job)
    : context_(context),
      copier_(copier),
      job_(std::move(job)),
      bounds_{job_.table_id, job_.slice, {job_.span.first}, job_.span.last} {}

Task<Result<RepairSummary>> SliceSynchronizer::synchronize_slice() {
  while (!is_finished_) {
    const MonotonicTime start_time = get_monotonic_time();
    CO_ASSIGN_OR_RETURN(const size_t byte_count,
                        co_await retry_step([this] { return run_step(); }));
    summary_.compared_bytes += byte_count;
    if (job_.max_bytes_per_second != 0) {
      co_await sleep_until(start_time + std::chrono::microseconds(byte_count * 1'000'000 /
                                                                  job_.max_bytes_per_second));
    }
  }
  context_.differences.increment(summary_.difference_count);
  co_return std::move(summary_);
}

Task<Result<RepairSummary>> SliceSynchronizer::probe_slice() {
  WIDECORE_ASSERT(job_.peers.size() == 1, "peer_count={}", job_.peers.size());
  CompareRequest request{.selection = {bounds_, 2 * kProbeByteLimit, get_random()(),
                                       job_.mode == RepairMode::pull, job_.backlog},
                         .omits_data = true};
  {
    const Semaphore::Permit permit = co_await context_.initiated_steps.acquire();
    CO_ASSIGN_OR_RETURN(DataChunk chunk,
                        co_await context_.load_local_chunk(job_.mode, bounds_, kProbeByteLimit));
    if (chunk.cut) co_return RepairSummary{.difference_count = 1};
    const FragmentSet local =
        co_await FragmentSet::build(std::move(chunk.partitions), request.selection.seed);
    request.hash_sum = local.compute_bucket_sums(1)[0];
  }
  CO_ASSIGN_OR_RETURN(
      const CompareResponse response,
      co_await context_.rpc.call(job_.peers.front().endpoint, request, context_.get_deadline()));
  const bool may_differ = response.cut || response.data || !response.bucket_sums.empty();
  co_return RepairSummary{.difference_count = may_differ ? 1U : 0U};
}

Task<Result<size_t>> SliceSynchronizer::run_step() {
  CO_ASSIGN_OR_RETURN(ChunkOutcome outcome, co_await synchronize_chunk());
  context_.compared_bytes.increment(outcome.byte_count);
  std::optional<DataBoundary>& end = outcome.end;
  for (const auto& [token, key] : outcome.differing_large_partitions) {
    // A peer may have been compared beyond the cut of another. A later step covers that data.
    if (end && std::tie(token, key) > std::tie(end->token, end->key)) break;
    std::vector<NodeId> peers;
    std::ranges::transform(job_.peers, std::back_inserter(peers), &RepairPeer::node);
    CO_ASSIGN_OR_RETURN(const uint64_t byte_count, co_await copier_.merge_partition(
                                                       {job_.table_id, token, key}, job_.local_node,
                                                       std::move(peers), job_.mode, job_.backlog));
    outcome.byte_count += byte_count;
    if (end) end = std::max(*end, DataBoundary{token, key});
  }
  is_finished_ = !end;
  if (end) bounds_.start = std::move(*end);
  co_return outcome.byte_count;
}

Task<Result<SliceSynchronizer::ChunkOutcome>> SliceSynchronizer::synchronize_chunk() {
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
  CO_ASSIGN_OR_RETURN(DataChunk chunk, co_await context_.load_local_chunk(
                                           job_.mode, bounds_,
                                           get_local_byte_limit(context_.options, is_streaming_)));
  if (chunk.cut) step.selection.bounds.end = chunk.cut;
  step.large_partitions = std::move(chunk.large_partitions);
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
    add_large_partitions(*difference, step.large_partitions);
    step.differences.push_back(std::move(*difference));
  }

  PartitionSet differing_large_partitions;
  if (is_writing()) {
    CO_ASSIGN_OR_RETURN(differing_large_partitions, co_await deliver_differences(step));
    is_streaming_ = is_cut_by_peer;
  } else if (is_cut_by_peer) {
    // A report needs equal bounds on all sides.
    bounds_.end = std::move(end);
    co_return ChunkOutcome{.end = bounds_.start};
  } else if (job_.mode == RepairMode::compare) {
    CO_RETURN_IF_ERROR(co_await apply_greatest_horizon(step));
    list_differences(step);
  } else {
    CO_ASSIGN_OR_RETURN(const bool is_included, co_await is_included_in_peer(step));
    summary_.difference_count += !is_included;
    if (!is_included) end.reset();
  }
  bounds_.end.reset();
  co_return ChunkOutcome{byte_count, std::move(end), std::move(differing_large_partitions)};
}

Task<Result<PeerDifference>> SliceSynchronizer::compare_with_peer(const Step& step,
                                                                  const RepairPeer& peer) {
  return compare_chunk(context_, peer, step.selection, step.local,
                       is_writing() ? TransferMode::differences : TransferMode::all_data);
}

// A replica that is recovering serves no reads, and passes nothing on.
bool SliceSynchronizer::is_destination_serving() const {
  return !is_pull_mode(job_.mode) || context_.coordinator.get_recovery_hooks().can_serve_reads(
                                         job_.table_id, job_.span.first, job_.span.last);
}

Task<Result<PartitionSet>> SliceSynchronizer::deliver_differences(const Step& step) {
  const auto legacy_peer =
      std::ranges::find(step.differences, false, &PeerDifference::supports_partition_copies);
  if (legacy_peer != step.differences.end() && !is_destination_serving()) {
    // A rebuild must not wait for the upgrade of its source.
    ChunkData parts = co_await select_missing_data(step, std::nullopt, summary_.difference_count);
    CO_RETURN_IF_ERROR(co_await deliver_data(std::move(parts), step.stamp, std::nullopt));
    co_return PartitionSet();
  }

  std::vector<std::optional<size_t>> destinations{std::nullopt};
  for (size_t index = 0; index < job_.peers.size() && job_.mode == RepairMode::repair; ++index) {
    destinations.emplace_back(index);
  }
  PartitionSet large_partitions;
  const auto extract_large_partitions = [&](ChunkData& data) {
    std::erase_if(data, [&](const ChunkPartition& partition) {
      const bool is_large = partition.data.size() > replication::kMaxAtomicRepairBytes ||
                            (!step.large_partitions.empty() &&
                             step.large_partitions.contains({partition.token, partition.key}));
      if (is_large) large_partitions.emplace(partition.token, partition.key);
      return is_large;
    });
  };
  uint64_t fragment_count = 0;
  std::vector<ChunkData> missing_data;
  missing_data.reserve(destinations.size());
  for (const std::optional<size_t> destination : destinations) {
    ChunkData data = co_await select_missing_data(step, destination, fragment_count);
    extract_large_partitions(data);
    missing_data.push_back(co_await merge_equal_partitions(std::move(data)));
  }
  std::vector<Task<Result<>>> deliveries;
  for (size_t index = 0; index < destinations.size(); ++index) {
    ChunkData data = co_await build_mutations(step, missing_data, index);
    // The merge of small versions can be large.
    extract_large_partitions(data);
    if (data.empty()) continue;
    deliveries.push_back(deliver_data(std::move(data), step.stamp, destinations[index]));
  }
  CO_RETURN_IF_ERROR(co_await when_all_succeed(std::move(deliveries)));
  summary_.difference_count += fragment_count;
  if (legacy_peer != step.differences.end() && !large_partitions.empty()) {
    co_return make_error(ErrorCode::not_ready,
                         "node {} must be upgraded before the large partition with token={} can be "
                         "repaired",
                         job_.peers[legacy_peer - step.differences.begin()].node,
                         large_partitions.begin()->first);
  }
  co_return large_partitions;
}

// A receiver passes its mutation on to the other replicas, so that must leave none of them with a
// part of a write. It therefore has all that any replica lacks of the partition, or the whole
// partition if some replica was not compared.
Task<ChunkData> SliceSynchronizer::build_mutations(const Step& step,
                                                   std::span<const ChunkData> missing_data,
                                                   size_t destination_index) const {
  const auto is_cut = [](const PeerDifference& difference) { return difference.cut.has_value(); };
  const bool needs_whole_partitions =
      is_pull_mode(job_.mode)
          ? is_destination_serving()
          : !job_.has_all_replicas || std::ranges::any_of(step.differences, is_cut);
  ChunkData data;
  for (const ChunkPartition& partition : missing_data[destination_index]) {
    const auto add_partition_from = [&](const ChunkData& source) {
      std::ranges::transform(find_partition(source, partition), std::back_inserter(data),
                             copy_partition);
    };
    for (const ChunkData& missing : missing_data) add_partition_from(missing);
    if (needs_whole_partitions) add_partition_from(step.local.get_partitions());
    co_await yield_if_needed();
  }
  co_return co_await merge_equal_partitions(std::move(data));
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
                                                context_.get_deadline()));
  co_return {};
}

// The peer is read again after a delay, because the local chunk may hold writes that are in flight.
Task<Result<bool>> SliceSynchronizer::is_included_in_peer(Step& step) {
  PeerDifference& peer = step.differences.front();
  const ChunkData& data = step.local.get_partitions();
  if (co_await is_superseded(data, peer.received.get_partitions())) co_return true;
  co_await sleep_for(kInFlightWriteDelay);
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
                                                   PurgeStateRequest(), context_.get_deadline()));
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
      horizon = std::max(horizon, state.get_purge_horizon(
                                      job_.table_id, token, job_.gc_grace_seconds,
                                      context_.cluster.get_clock_gate().get_estimate().time_skips));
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
