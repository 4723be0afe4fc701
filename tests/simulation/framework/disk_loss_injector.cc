#include "simulation/framework/disk_loss_injector.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/logging.h"
#include "cluster/cluster_service.h"
#include "convergence/recovery/recovery_service.h"
#include "replication/catch_up/catch_up_service.h"
#include "server/data_directory.h"
#include "simulation/framework/disk_clone.h"
#include "simulation/framework/fault_injector.h"
#include "simulation/framework/lost_observations.h"
#include "storage/log/log_sector.h"
#include "storage/store.h"

namespace widecore::simulation {
namespace {

constexpr Duration kRecoveryTimeout = 120s;
constexpr Duration kPollInterval = 10ms;
// Long enough for a suspension, and for the waivers that follow it.
constexpr Duration kSuspendingAbsence = 16s;
constexpr size_t kMinNodeCountForSuspensions = 5;
constexpr int kLostKeyCount = 8;
constexpr Duration kCopyTimeout = 5s;
constexpr int kMaxImageCount = 200;
constexpr Duration kAcceptancePeriod = 3s;
// docs/manual/recovery.md permits a reboot once the affected node has run beside it for this long.
constexpr Duration kObservationDelay = 1s;
constexpr std::string_view kDamagedQuorumWaitReason = "too few replicas are intact, because";
constexpr std::string_view kLostBacklogWaitReason =
    "this disk predates a purge round, has lost the backlog of later writes, and has rows that no "
    "intact replica has";

// Most of a log segment is sectors that were never used: zeros and a checksum.
size_t measure_used_size(std::string_view path, std::string_view contents) {
  if (!path.ends_with(".log")) return contents.find_last_not_of('\0') + 1;
  size_t used_size = contents.size();
  while (used_size >= storage::kLogSectorSize &&
         contents.find_first_not_of('\0', used_size - storage::kLogSectorSize) >=
             used_size - sizeof(uint32_t)) {
    used_size -= storage::kLogSectorSize;
  }
  return used_size;
}

}  // namespace

DiskLossInjector::DiskLossInjector(FaultInjector& faults, SimulatedCluster& cluster,
                                   Workload& workload, const Settings& settings)
    : faults_(faults),
      cluster_(cluster),
      workload_(workload),
      settings_(settings),
      simulation_(cluster.get_simulation()),
      random_(simulation_.get_random()),
      affected_node_(random_.draw_below(cluster.get_node_count())) {}

void DiskLossInjector::refresh_old_disks() {
  if (!settings_.has_fault(FaultKind::disk_rollback)) return;
  std::erase_if(nodes_with_pending_claim_,
                [this](size_t node) { return cluster_.is_verified(node); });
  for (size_t node = 0; node < settings_.core_counts.size(); ++node) {
    if (old_disks_.contains(node) && !random_.draw_bool(0.15)) continue;
    copy_disk(node);
  }
}

void DiskLossInjector::copy_disk(size_t node) {
  old_disks_[node] = {.snapshot = cluster_.get_machine(node).get_disk().take_snapshot(),
                      .node_id = cluster_.find_node_id(node),
                      .precedes_address_claim = nodes_with_pending_claim_.contains(node)};
}

void DiskLossInjector::expect_address_claim(size_t node) {
  nodes_with_pending_claim_.insert(node);
  const auto copy = old_disks_.find(node);
  if (copy != old_disks_.end()) copy->second.precedes_address_claim = true;
}

void DiskLossInjector::mark_copy_before_data_loss() {
  const auto copy = old_disks_.find(affected_node_);
  if (copy != old_disks_.end()) copy->second.precedes_data_loss = true;
  expect_address_claim(affected_node_);
}

// A removed node that loses its data joins as another member. A copy from before that is the disk
// of the removed member, which must not start, and no earlier state of the new one.
bool DiskLossInjector::may_copy_have_former_identity() const {
  const DiskCopy& copy = old_disks_.at(affected_node_);
  const std::set<NodeId> removed_ids = cluster_.list_removed_ids(affected_node_);
  return copy.precedes_data_loss &&
         (copy.node_id ? removed_ids.contains(*copy.node_id) : !removed_ids.empty());
}

bool DiskLossInjector::can_affect_other_nodes() const {
  return !may_have_undetected_corruption_ &&
         (!last_loss_time_ || has_recovered_data_and_vote(affected_node_));
}

// The metadata log does not survive the loss of the Raft state of a majority of its voters.
bool DiskLossInjector::has_recovered_data_and_vote(size_t node) const {
  return cluster_.has_recovered(node) &&
         cluster_.get_first_core(node).cluster->is_metadata_group_complete();
}

Result<> DiskLossInjector::inject_loss(FaultKind kind) {
  if (!nodes_with_corrupted_log_.empty() || faults_.get_topology_operator().is_node_loss_pending())
    return {};
  if (kind == FaultKind::concurrent_disk_losses) return damage_several_disks();
  if (can_affect_other_nodes()) affected_node_ = random_.draw_below(settings_.core_counts.size());
  if (!cluster_.is_active(affected_node_)) return {};
  log_info("the loss affects node{}", affected_node_);
  if (kind == FaultKind::disk_wipe) return wipe_disk();
  if (kind == FaultKind::disk_clone) return clone_disk();
  if (kind == FaultKind::disk_corruption) {
    corrupt_disk();
    return {};
  }
  if (random_.draw_bool(0.2)) return roll_back_after_copy();
  if (random_.draw_bool(0.5)) return roll_back_beside_lagging_nodes();
  return roll_back_during_faults();
}

Result<> DiskLossInjector::wipe_disk() {
  const bool has_stalled_writes = random_.draw_bool(0.4);
  if (has_stalled_writes) RETURN_IF_ERROR(start_stalled_writes());
  last_loss_time_ = simulation_.get_elapsed_time();
  get_affected_machine().cut_power();
  get_affected_machine().get_disk().wipe_contents();
  record_disk_loss(affected_node_);
  mark_copy_before_data_loss();
  if (has_stalled_writes) {
    cluster_.start_node(affected_node_);
    simulation_.run_for(settings_.request_timeout);
  } else {
    faults_.keep_node_down(affected_node_);
  }
  return {};
}

// Leaves writes that only the node about to lose its disk has synced. The other replicas complete
// them just before the timeout, by when that node may have recovered.
Result<> DiskLossInjector::start_stalled_writes() {
  RETURN_IF_ERROR(faults_.end_all_faults());
  simulation_.run_for(1s);
  const auto set_disk_latency = [this](Duration min_latency, Duration max_latency) {
    for (size_t node = 0; node < cluster_.get_node_count(); ++node) {
      if (node == affected_node_) continue;
      DiskOptions& options = cluster_.get_machine(node).get_disk().get_options();
      options.min_latency = min_latency;
      options.max_latency = max_latency;
    }
  };
  const Duration window = settings_.get_operation_latency();
  set_disk_latency(settings_.request_timeout / 2, settings_.request_timeout);
  faults_.run_burst({window});
  simulation_.run_for(4 * window);
  set_disk_latency(DiskOptions().min_latency, settings_.max_disk_latency);
  return {};
}

void DiskLossInjector::corrupt_disk() {
  last_loss_time_ = simulation_.get_elapsed_time();
  may_have_undetected_corruption_ = true;
  mark_copy_before_data_loss();
  corrupt_random_byte(affected_node_, [](std::string_view) { return true; });
  if (random_.draw_bool(0.5)) return;
  get_affected_machine().cut_power();
  faults_.keep_node_down(affected_node_);
}

// Only a crash of the process leaves the position file.
void DiskLossInjector::stop_node(size_t node) {
  SimulatedMachine& machine = cluster_.get_machine(node);
  random_.draw_bool(0.3) ? machine.kill_process() : machine.cut_power();
}

void DiskLossInjector::restore_old_disk() {
  last_loss_time_ = simulation_.get_elapsed_time();
  stop_node(affected_node_);
  if (may_copy_have_former_identity()) {
    log_info("node{} keeps its disk, because the copy precedes its removal", affected_node_);
    copy_disk(affected_node_);
  }
  // The process that started with an empty disk has made an address claim, which the copy lacks.
  if (old_disks_.at(affected_node_).precedes_data_loss)
    faults_.allow_superseded_exit(affected_node_);
  log_info("restoring the old disk of node{}", affected_node_);
  last_restored_node_ = affected_node_;
  if (old_disks_.at(affected_node_).precedes_address_claim) {
    faults_.allow_reexecution(affected_node_);
    expect_address_claim(affected_node_);
  }
  record_disk_loss(affected_node_);
  get_affected_machine().get_disk().restore_snapshot(old_disks_.at(affected_node_).snapshot);
}

// The other faults go on, and any number of peers may stop too.
Result<> DiskLossInjector::roll_back_during_faults() {
  restore_old_disk();
  const double stop_probability = draw_element(random_, {0.0, 0.0, 0.5});
  for (const size_t node : cluster_.list_active_nodes()) {
    if (node == affected_node_ || !random_.draw_bool(stop_probability)) continue;
    stop_node(node);
    faults_.keep_node_down(node);
  }
  cluster_.start_node(affected_node_);
  return {};
}

// The copy that goes on lacks the last writes of the other, as after a rollback.
Result<> DiskLossInjector::clone_disk() {
  RETURN_IF_ERROR(faults_.end_all_faults());
  RETURN_IF_ERROR(wait_until("start of all nodes", [this] {
    return std::ranges::all_of(cluster_.list_active_nodes(), [this](size_t node) {
      return (cluster_.is_witness(node) && cluster_.is_up_everywhere(node)) ||
             cluster_.is_non_member(node);
    });
  }));
  if (cluster_.is_non_member(affected_node_)) return {};
  last_loss_time_ = simulation_.get_elapsed_time();
  record_disk_loss(affected_node_);
  is_clone_running_ = true;
  Result<> outcome = run_disk_clone(faults_, cluster_, affected_node_);
  is_clone_running_ = false;
  return outcome;
}

// Isolates a node until it is suspended, and copies the disk, which then has the waivers. The
// suspension may end before the writes that the rollback loses, which makes those waivers void.
Result<> DiskLossInjector::copy_disk_during_suspension(size_t absent_node) {
  RETURN_IF_ERROR(faults_.end_all_faults());
  log_info("node{} is absent until its suspension", absent_node);
  cluster_.isolate_node(absent_node);
  faults_.get_cold_keys().start_writes(kLostKeyCount, affected_node_);
  simulation_.run_for(kSuspendingAbsence);
  if (random_.draw_bool(0.8)) copy_disk(affected_node_);
  if (random_.draw_bool(0.3)) return {};
  cluster_.reset_internode_connections(absent_node);
  cluster_.end_isolations();
  return faults_.write_cold_keys_until(draw_duration(random_, 2s, 8s), [] { return false; });
}

// A minority of the replicas misses the last writes, and is reachable for the old disk while their
// holders are not.
Result<> DiskLossInjector::roll_back_beside_lagging_nodes() {
  std::vector<size_t> peers = cluster_.list_active_nodes();
  std::erase(peers, affected_node_);
  std::ranges::shuffle(peers, random_);
  const size_t lagging_count = std::min<size_t>(settings_.replication_factor / 2, peers.size() - 1);
  const std::span lagging_nodes = std::span(peers).first(lagging_count);
  std::span holders = std::span(peers).subspan(lagging_count);
  if (peers.size() + 1 >= kMinNodeCountForSuspensions && random_.draw_bool(0.6)) {
    RETURN_IF_ERROR(
        copy_disk_during_suspension(random_.draw_bool(0.6) ? holders[0] : affected_node_));
    // A waiver counts only with the metadata quorum.
    holders = holders.first(lagging_count);
  } else if (random_.draw_bool(0.7)) {
    copy_disk(affected_node_);
  }

  using enum FaultKind;
  const FaultKind absence = draw_element(random_, {power_loss, pause, isolation, isolation});
  log_info("nodes {} miss the lost writes: {}", fmt::join(lagging_nodes, ", "),
           get_fault_name(absence));
  for (const size_t node : lagging_nodes) {
    if (absence == power_loss) stop_node(node);
    if (absence == pause) cluster_.get_machine(node).pause_process();
    if (absence == isolation) cluster_.isolate_node(node);
  }
  simulation_.run_for(draw_duration(random_, 1ms, 8s));
  faults_.get_cold_keys().start_writes(kLostKeyCount, affected_node_);
  // The old disk then lacks a committed entry of the metadata log too.
  if (random_.draw_bool(0.5)) faults_.inject_fault(FaultKind::schema_change, affected_node_);
  faults_.run_burst({.window = 4 * settings_.get_operation_latency(), .write_fraction = 1});
  simulation_.run_for(16 * settings_.get_operation_latency() + draw_duration(random_, 1ms, 3s));

  restore_old_disk();
  // Otherwise they still receive the writes.
  for (const size_t node : lagging_nodes) cluster_.reset_internode_connections(node);
  cluster_.end_isolations();
  for (const size_t node : holders) {
    random_.draw_bool(0.7) ? stop_node(node) : cluster_.isolate_node(node);
  }
  for (const size_t node : lagging_nodes) {
    cluster_.get_machine(node).resume_process();
    cluster_.start_node(node);
  }
  cluster_.start_node(affected_node_);
  // After a short delay, a holder starts at the same time as the old disk.
  simulation_.run_for(draw_element<Duration>(random_, {1ms, 1s, 8s, 14s}));
  if (random_.draw_bool(0.5)) faults_.inject_fault(FaultKind::schema_change, affected_node_);
  cluster_.end_isolations();
  for (const size_t node : holders) faults_.keep_node_down(node);
  return {};
}

// The node gets writes by a pull, which no witness logs, and returns to an image from just before
// that, as soon as its peers have ended their repair marks.
Result<> DiskLossInjector::roll_back_after_copy() {
  if (!can_affect_other_nodes()) return roll_back_during_faults();
  RETURN_IF_ERROR(faults_.end_all_faults());
  const std::optional<NodeId> node_id = cluster_.find_node_id(affected_node_);
  if (!node_id) return {};
  std::vector<size_t> peers = cluster_.list_active_nodes();
  std::erase(peers, affected_node_);
  log_info("node{} misses writes, and its peers drop their backlogs", affected_node_);
  get_affected_machine().cut_power();
  faults_.get_cold_keys().start_writes(kLostKeyCount, peers.front());
  faults_.run_burst({.window = 4 * settings_.get_operation_latency(),
                     .write_fraction = 1,
                     .has_wide_batches = settings_.has_fault(FaultKind::large_partition_copy)});
  simulation_.run_for(settings_.request_timeout);
  for (const size_t peer : peers) {
    cluster_.spawn_on_cores(peer, [id = *node_id](server::CoreServices& services) -> Task<> {
      services.coordinator->get_catch_up().drop_backlog(id);
      co_return;
    });
  }
  const std::string state_path =
      server::get_recovery_state_path(std::string(SimulatedCluster::kDataDirectory));
  const auto read_state = [&] { return get_affected_machine().get_disk().read_file(state_path); };
  const auto earlier_state = read_state();
  cluster_.start_node(affected_node_);
  // Witnesses detect an image that lacks the new boot.
  if (!simulation_.run_until([&] { return read_state() != earlier_state; }, kCopyTimeout))
    return {};
  // They also detect one from before their first observation, which precedes the pull.
  const auto has_stored_rows = [this] {
    return cluster_.is_witness(affected_node_) &&
           (cluster_.is_verified(affected_node_) ||
            cluster_.read_metric(affected_node_, "widecore_repair_stored_bytes_total") != 0);
  };
  for (int count = 0; count < kMaxImageCount && !has_stored_rows(); ++count) {
    copy_disk(affected_node_);
    simulation_.run_for(2 * settings_.get_operation_latency());
  }
  const auto has_marks = [this](size_t peer) {
    return cluster_.is_serving(peer) &&
           cluster_.read_metric(peer, "widecore_catch_up_peers_needing_repair") != 0;
  };
  const Duration deadline = simulation_.get_elapsed_time() + kCopyTimeout;
  do {
    simulation_.run_for(kPollInterval);
  } while (std::ranges::any_of(peers, has_marks) && simulation_.get_elapsed_time() < deadline);
  return roll_back_during_faults();
}

// Damages all replicas of a range but one, at most. Either the undamaged nodes have every write, or
// they lack the last burst, which then survives only in the memtables and logs of damaged nodes.
Result<> DiskLossInjector::damage_several_disks() {
  if (may_have_undetected_corruption_ || settings_.has_topology_changes()) return {};
  RETURN_IF_ERROR(settle_cluster());
  std::vector<size_t> nodes = cluster_.list_active_nodes();
  std::vector<size_t> damaged_nodes;
  for (int64_t count = random_.draw_between(2, settings_.replication_factor - 1); count > 0;
       --count) {
    const auto node = nodes.begin() + static_cast<ptrdiff_t>(random_.draw_below(nodes.size()));
    damaged_nodes.push_back(*node);
    nodes.erase(node);
  }
  const bool has_unreplicated_writes = random_.draw_bool(0.5);
  log_info("damaging nodes {}; has_unreplicated_writes={}", fmt::join(damaged_nodes, ", "),
           has_unreplicated_writes);
  // Otherwise a row could outlive its purged tombstone, which may need accept-data-loss.
  for (const size_t node : damaged_nodes) {
    RETURN_IF_ERROR(cluster_.run_on_stores(node, &storage::Store::compact_sstables));
  }
  last_loss_time_ = simulation_.get_elapsed_time();
  affected_node_ = damaged_nodes.front();
  if (has_unreplicated_writes) {
    for (const size_t node : damaged_nodes | std::views::drop(1)) {
      corrupt_random_byte(node, [](std::string_view path) { return path.ends_with(".sst"); });
    }
    for (const size_t node : nodes) simulation_.isolate_machine(cluster_.get_machine(node));
    faults_.run_burst({.window = 4 * settings_.get_operation_latency(), .write_fraction = 1});
    simulation_.run_for(4 * settings_.get_operation_latency());
    for (const size_t node : nodes) cluster_.reset_internode_connections(node);
    simulation_.heal_network();
    damage_stopped_node(affected_node_, /*may_wipe_disk=*/true);
  } else {
    // A majority of the metadata voters must keep their disks.
    for (const size_t node : damaged_nodes) damage_stopped_node(node, node == affected_node_);
  }
  damaged_nodes_ = {damaged_nodes.begin(), damaged_nodes.end()};
  Result<> outcome = wait_for_rebuilds(damaged_nodes);
  // A later restart may still find the damage of a log.
  damaged_nodes_ = nodes_with_corrupted_log_;
  return outcome;
}

bool DiskLossInjector::is_in_damaged_quorum(size_t node) const {
  using convergence::Loss;
  const auto get_losses = [this](size_t index) -> const auto& {
    return cluster_.get_first_core(index).recovery->get_context().state.losses;
  };
  return std::ranges::any_of(get_losses(node), [&](const Loss& loss) {
    const auto overlaps_loss = [&](const Loss& other) {
      return !other.is_redundant && other.span.overlaps_span(loss.span) &&
             (other.table_id == loss.table_id || other.table_id == Loss::kAllTables ||
              loss.table_id == Loss::kAllTables);
    };
    const auto shares_loss = [&](size_t index) {
      return std::ranges::any_of(get_losses(index), overlaps_loss);
    };
    return !loss.is_redundant &&
           std::ranges::count_if(damaged_nodes_, shares_loss) > settings_.replication_factor / 2;
  });
}

// The replicas cannot know that each write has survived, but the history check requires that.
void DiskLossInjector::accept_damaged_quorums() {
  const std::vector<size_t> nodes = cluster_.list_active_nodes();
  const auto is_reachable = [this](size_t node) {
    return cluster_.is_serving(node) && cluster_.is_up_everywhere(node);
  };
  if (damaged_nodes_.empty() || !std::ranges::all_of(nodes, is_reachable) ||
      !std::ranges::any_of(damaged_nodes_,
                           std::bind_front(&DiskLossInjector::is_in_damaged_quorum, this))) {
    next_acceptance_time_ = simulation_.get_elapsed_time() + kAcceptancePeriod;
  }
  if (simulation_.get_elapsed_time() < next_acceptance_time_) return;
  next_acceptance_time_ = simulation_.get_elapsed_time() + kAcceptancePeriod;
  for (const size_t node : damaged_nodes_) {
    if (!is_in_damaged_quorum(node)) continue;
    convergence::RecoveryService& recovery = *cluster_.get_first_core(node).recovery;
    if (!recovery.get_status().wait_reason.starts_with(kDamagedQuorumWaitReason)) continue;
    log_info("the operator runs accept-data-loss on node{}", node);
    cluster_.get_machine(node).spawn_task([&recovery]() -> Task<> {
      std::ignore = co_await recovery.accept_data_loss(/*includes_unverified_ranges=*/false);
    });
  }
}

void DiskLossInjector::remove_recovered_disks() {
  const auto is_ready = [this](size_t node) {
    return cluster_.has_recovered(node) && cluster_.is_up_everywhere(node);
  };
  // An absent witness can still reveal a rollback.
  if (lost_disks_.empty() || is_clone_running_ ||
      !std::ranges::all_of(cluster_.list_active_nodes(), is_ready)) {
    return;
  }
  const Duration now = simulation_.get_elapsed_time();
  for (const size_t node : cluster_.list_active_nodes()) {
    // Any later start can find a corrupt byte.
    if (!lost_disks_.contains(node) || nodes_with_corrupted_disk_.contains(node)) continue;
    const convergence::RecoveryContext& context =
        cluster_.get_first_core(node).recovery->get_context();
    const uint64_t boot_id = context.state.boots.back().boot_id;
    std::optional<ObservationRenewal>& renewal = lost_disks_.at(node);
    if (context.state.reobserved_peers || context.has_save_error()) {
      renewal.reset();
    } else if (!renewal || renewal->boot_id != boot_id) {
      renewal = ObservationRenewal{boot_id, now};
    } else if (now - renewal->start_time >= kObservationDelay) {
      log_info("node{} has recovered from its disk loss", node);
      lost_disks_.erase(node);
    }
  }
}

Result<> DiskLossInjector::confirm_disks_beside_lost_observations() {
  if (last_restored_node_ && cluster_.has_recovered(*last_restored_node_))
    last_restored_node_.reset();
  remove_recovered_disks();
  for (const size_t node : cluster_.list_active_nodes()) {
    if (node == last_restored_node_ || !cluster_.is_witness(node)) continue;
    convergence::RecoveryService& recovery = *cluster_.get_first_core(node).recovery;
    const std::vector<cluster::NodeInfo> peers = list_peers_with_lost_observations(recovery);
    if (peers.empty()) continue;
    for (const cluster::NodeInfo& peer : peers) {
      const auto is_peer = [&](size_t index) { return cluster_.is_same_node(peer, index); };
      if (std::ranges::none_of(lost_disks_ | std::views::keys, is_peer)) {
        return make_error(ErrorCode::internal, "node{} waits for a peer without a disk loss: {}",
                          node, recovery.get_status().wait_reason);
      }
    }
    log_info("the operator confirms the disk of node{}", node);
    cluster_.get_machine(node).spawn_task(
        [&recovery] { return confirm_disk_unless_proven(recovery); });
  }
  return {};
}

Result<> DiskLossInjector::check_renewed_observations() const {
  for (const size_t node : cluster_.list_active_nodes()) {
    if (cluster_.is_witness(node) &&
        cluster_.get_first_core(node).recovery->get_context().state.reobserved_peers) {
      return make_error(ErrorCode::not_ready, "node{} lacks observations of a neighbor", node);
    }
  }
  return {};
}

void DiskLossInjector::damage_stopped_node(size_t node, bool may_wipe_disk) {
  SimulatedMachine& machine = cluster_.get_machine(node);
  machine.cut_power();
  if (may_wipe_disk && random_.draw_bool(0.5)) {
    log_info("wiping node{}", node);
    machine.get_disk().wipe_contents();
    record_disk_loss(node);
    mark_copy_before_data_loss();
  } else {
    const std::string metadata_directory =
        server::get_metadata_directory(std::string(SimulatedCluster::kDataDirectory));
    const std::string corrupted_path = corrupt_random_byte(
        node, [&](std::string_view path) { return !path.starts_with(metadata_directory); });
    if (corrupted_path.ends_with(".log")) nodes_with_corrupted_log_.insert(node);
  }
  cluster_.start_node(node);
}

Result<> DiskLossInjector::wait_for_rebuilds(const std::vector<size_t>& nodes) {
  const auto start_scrub = [](server::CoreServices& services) -> Task<> {
    std::ignore = co_await services.store->scrub_sstables();
  };
  for (const size_t node : nodes) cluster_.spawn_on_cores(node, start_scrub);
  for (int64_t count = random_.draw_between(1, 4); count > 0; --count) {
    faults_.run_burst({draw_duration(random_, 1ms, 500ms)});
  }
  const auto are_verified = [&] {
    return std::ranges::all_of(nodes, std::bind_front(&SimulatedCluster::is_verified, &cluster_));
  };
  RETURN_IF_ERROR(wait_until("verification of several damaged nodes", are_verified));
  if (random_.draw_bool(0.3)) {
    cluster_.get_machine(nodes[random_.draw_below(nodes.size())]).cut_power();
    cluster_.start_all_nodes();
  }
  for (const size_t node : nodes) {
    RETURN_IF_ERROR(
        wait_until("start of a damaged node", [&] { return cluster_.is_serving(node); }));
    RETURN_IF_ERROR(cluster_.run_on_stores(node, &storage::Store::scrub_sstables));
  }
  faults_.run_burst({draw_duration(random_, 1ms, 500ms)});
  return settle_cluster();
}

Result<> DiskLossInjector::settle_cluster() {
  RETURN_IF_ERROR(faults_.end_all_faults());
  const std::vector<size_t> nodes = cluster_.list_active_nodes();
  RETURN_IF_ERROR(wait_until("complete recovery and catch-up", [&] {
    return workload_.get_pending_count() == 0 && std::ranges::all_of(nodes, [this](size_t node) {
             return cluster_.is_witness(node) && has_recovered_data_and_vote(node) &&
                    cluster_.read_metric(node, "widecore_catch_up_pending_records") == 0 &&
                    cluster_.read_metric(node, "widecore_catch_up_peers_needing_repair") == 0;
           });
  }));
  last_settle_time_ = simulation_.get_elapsed_time();
  return {};
}

bool DiskLossInjector::wipe_old_disk_without_backlog() {
  if (!last_loss_time_ || is_clone_running_ || !nodes_with_corrupted_log_.empty() ||
      !faults_.has_disk_fault_since(affected_node_, last_settle_time_) ||
      !cluster_.is_serving(affected_node_)) {
    return false;
  }
  const std::string wait_reason =
      cluster_.get_first_core(affected_node_).recovery->get_status().wait_reason;
  if (!wait_reason.starts_with(kLostBacklogWaitReason)) return false;
  log_info("the operator wipes node{}: {}", affected_node_, wait_reason);
  last_loss_time_ = simulation_.get_elapsed_time();
  get_affected_machine().cut_power();
  get_affected_machine().get_disk().wipe_contents();
  record_disk_loss(affected_node_);
  mark_copy_before_data_loss();
  cluster_.start_node(affected_node_);
  return true;
}

Result<> DiskLossInjector::wait_until(std::string_view goal,
                                      const std::function<bool()>& is_reached) {
  const Duration deadline = simulation_.get_elapsed_time() + kRecoveryTimeout;
  while (!is_reached()) {
    if (simulation_.get_elapsed_time() > deadline) {
      if (wipe_old_disk_without_backlog()) return wait_until(goal, is_reached);
      return make_error(ErrorCode::internal, "no {} after {} s", goal, kRecoveryTimeout / 1s);
    }
    simulation_.run_for(kPollInterval);
    accept_damaged_quorums();
    RETURN_IF_ERROR(faults_.restart_exited_nodes());
  }
  return {};
}

std::string DiskLossInjector::corrupt_random_byte(
    size_t node, const std::function<bool(std::string_view)>& accepts_path) {
  nodes_with_corrupted_disk_.insert(node);
  record_disk_loss(node);
  faults_.record_disk_fault(node);
  SimulatedDisk& disk = cluster_.get_machine(node).get_disk();
  std::vector<std::string> paths = disk.list_files();
  std::erase_if(paths, [&](const std::string& path) {
    return path.ends_with(".marker") || !accepts_path(path);
  });
  if (paths.empty()) return {};
  const std::string& path = paths[random_.draw_below(paths.size())];
  const size_t used_size = measure_used_size(path, *disk.read_file(path));
  if (used_size == 0) return {};
  const size_t offset = random_.draw_below(used_size);
  log_info("corrupting byte {} of {} on node{}", offset, path, node);
  if (path.ends_with("/identity")) nodes_with_corrupted_identity_.insert(node);
  if (path.ends_with(".sst") && random_.draw_bool(0.25)) {
    disk.make_sector_unreadable(path, offset);
  } else {
    disk.corrupt_byte(path, offset);
  }
  return path;
}

}  // namespace widecore::simulation
