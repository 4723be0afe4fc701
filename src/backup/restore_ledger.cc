#include "backup/restore_ledger.h"

#include <algorithm>
#include <set>

#include "backup/backup_context.h"
#include "backup/table_selection.h"
#include "base/logging.h"
#include "cluster/cluster_service.h"
#include "convergence/purge/purge_gate.h"
#include "convergence/purge/purge_messages.h"
#include "convergence/recovery/recovery_service.h"
#include "convergence/recovery/replicated_spans.h"
#include "rpc/rpc_service.h"
#include "runtime/record_file.h"

namespace widecore::backup {
namespace {

using Receipts = std::vector<RestoreReceipt>;
using convergence::PermanentLosses;
using TokenSpans = std::vector<storage::TokenSpan>;
// The lost spans that each node has yet to rebuild. Each lies within one ring range.
using PendingLosses = std::map<TableId, std::map<NodeId, TokenSpans>>;

constexpr RecordFormat kFormat{"WCRESTOR", 8};
constexpr Duration kQueryTimeout = 10s;
constexpr size_t kPeerCopyCount = 4;

struct ReceiptQuery {
  static constexpr rpc::Verb kVerb{242, rpc::Lane::bulk, SchedulingClass::scan};
  using Response = Receipts;
  WIDECORE_FIELDS()
};

struct ReceiptCopy {
  static constexpr rpc::Verb kVerb{244, rpc::Lane::bulk, SchedulingClass::scan};
  using Response = std::monostate;

  RestoreReceipt receipt;
  WIDECORE_FIELDS(receipt)
};

struct PendingLossQuery {
  static constexpr rpc::Verb kVerb{246, rpc::Lane::bulk, SchedulingClass::scan};
  using Response = PermanentLosses;

  // If false, or if the receiver predates this field, it omits the spans that have another replica.
  bool includes_shared_spans = false;
  WIDECORE_FIELDS(includes_shared_spans)
};

// One copy of a snapshot may be corrupt, and another intact.
std::pair<uint64_t, bool> get_receipt_key(const RestoreReceipt& receipt) {
  if (!receipt.origin) return {};
  return {receipt.origin->compute_snapshot_id(), receipt.origin->is_intact};
}

void merge_receipt(Receipts& receipts, RestoreReceipt receipt) {
  const auto existing = std::ranges::find(receipts, get_receipt_key(receipt), get_receipt_key);
  if (existing == receipts.end()) return receipts.push_back(std::move(receipt));
  for (RestoredTable& table : receipt.tables) {
    const auto earlier = std::ranges::find_if(existing->tables, [&](const RestoredTable& other) {
      return other.source_id == table.source_id && other.target_id == table.target_id;
    });
    if (earlier == existing->tables.end()) {
      existing->tables.push_back(std::move(table));
    } else if (table.is_finished) {
      *earlier = std::move(table);
      existing->origin = receipt.origin;
    } else {
      earlier->counter_evidence = table.counter_evidence;
    }
  }
}

void erase_dropped_targets(Receipts& receipts, const Schema& schema) {
  std::set<TableId> live_ids;
  for (const auto& table : list_tables(schema)) live_ids.insert(table->table_id);
  for (RestoreReceipt& receipt : receipts) {
    std::erase_if(receipt.tables, [&](const auto& table) {
      return table.target_id < schema.next_table_id && !live_ids.contains(table.target_id);
    });
  }
  std::erase_if(receipts, [](const RestoreReceipt& receipt) { return receipt.tables.empty(); });
}

// Adds the losses that `peer` knows to `losses`.
Task<Result<>> fetch_losses(const BackupServices& services, rpc::Endpoint peer,
                            PermanentLosses& losses) {
  CO_ASSIGN_OR_RETURN(const std::optional<convergence::PurgeState> state,
                      co_await services.rpc.call(peer, convergence::PurgeStateRequest(),
                                                 get_monotonic_time() + kQueryTimeout));
  if (!state) co_return make_error(ErrorCode::not_ready, "the node is recovering its purge state");
  losses.merge(PermanentLosses(state->get_permanent_losses()));
  co_return Result<>();
}

// Returns the local losses, which reach the purge state only with their rebuild.
PermanentLosses list_pending_losses(BackupContext& context, bool includes_shared_spans) {
  const std::vector<convergence::Loss>& local_losses = context.recovery.get_context().state.losses;
  if (local_losses.empty()) return {};
  auto spans = convergence::list_replicated_spans(*context.get_services().cluster.get_metadata());
  std::erase_if(spans, [&](const convergence::ReplicatedSpan& span) {
    return span.current_replica_count == 0 ||
           (!includes_shared_spans && span.other_replicas.size() > span.gaining_replicas.size());
  });
  std::map<TableId, TokenSpans> spans_by_table;
  for (const convergence::Loss& loss : convergence::split_losses(local_losses, spans)) {
    TokenSpans& lost_spans = spans_by_table[loss.table_id];
    // Several cores may have lost the span.
    if (lost_spans.empty() || lost_spans.back() != loss.span) lost_spans.push_back(loss.span);
  }
  PermanentLosses losses;
  for (auto& [table_id, lost_spans] : spans_by_table) {
    losses[get_random()()] = {{table_id}, std::move(lost_spans)};
  }
  return losses;
}

void add_pending_losses(PendingLosses& pending_losses, NodeId node, const PermanentLosses& losses) {
  for (const auto& [id, loss] : losses) {
    for (const TableId table_id : loss.table_ids) {
      std::ranges::copy(loss.spans, std::back_inserter(pending_losses[table_id][node]));
    }
  }
}

TokenSpans intersect_spans(const TokenSpans& left, const TokenSpans& right) {
  TokenSpans intersection;
  for (const storage::TokenSpan span : left) {
    for (const storage::TokenSpan other : right) {
      const storage::TokenSpan part = span.intersect_with(other);
      if (!part.is_empty() && std::ranges::count(intersection, part) == 0) {
        intersection.push_back(part);
      }
    }
  }
  return intersection;
}

// Returns the parts of `spans_by_node` that all current replicas have lost, except for dead ones
// that are being removed.
Task<TokenSpans> list_spans_without_intact_replica(
    const cluster::ClusterMetadata& metadata, const ReplicaMap& replica_map,
    const std::map<NodeId, TokenSpans>& spans_by_node) {
  TokenSpans lost_spans;
  for (const auto& [node, spans] : spans_by_node) {
    for (const storage::TokenSpan span : spans) {
      TokenSpans parts{span};
      for (const NodeId replica : replica_map.get_replicas(span.last)) {
        if (replica == node || !metadata.get_node(replica).is_participant()) continue;
        const auto other = spans_by_node.find(replica);
        parts = other == spans_by_node.end() ? TokenSpans() : intersect_spans(parts, other->second);
      }
      std::ranges::copy(parts, std::back_inserter(lost_spans));
      co_await yield_if_needed();
    }
  }
  co_return lost_spans;
}

// Adds the `pending_losses` that a rebuild will record as permanent to `losses`. Their ids are new,
// so they count as later than every restore.
Task<> add_unrecoverable_losses(std::shared_ptr<const cluster::ClusterMetadata> metadata,
                                const PendingLosses& pending_losses, PermanentLosses& losses) {
  for (const auto& table : list_tables(metadata->get_schema())) {
    const auto entry = pending_losses.find(table->table_id);
    if (entry == pending_losses.end()) continue;
    const auto replica_map = metadata->find_replica_map(table->keyspace);
    TokenSpans spans =
        co_await list_spans_without_intact_replica(*metadata, *replica_map, entry->second);
    if (!spans.empty()) losses[get_random()()] = {{table->table_id}, std::move(spans)};
  }
}

// The pending losses are fetched first, so that one which is accepted meanwhile is not missed.
Task<Result<>> fetch_all_losses(const BackupServices& services, cluster::NodeInfo node,
                                PendingLosses& pending_losses, PermanentLosses& losses) {
  const rpc::Endpoint peer = node.get_endpoint();
  const Result<PermanentLosses> response = co_await services.rpc.call(
      peer, PendingLossQuery{.includes_shared_spans = true}, get_monotonic_time() + kQueryTimeout);
  CO_RETURN_IF_ERROR(response);
  add_pending_losses(pending_losses, node.id, *response);
  co_return co_await fetch_losses(services, peer, losses);
}

Task<Result<Receipts>> fetch_receipts_and_losses(const BackupServices& services,
                                                 cluster::NodeInfo node,
                                                 PendingLosses& pending_losses,
                                                 PermanentLosses& losses) {
  CO_RETURN_IF_ERROR(co_await fetch_all_losses(services, node, pending_losses, losses));
  co_return co_await services.rpc.call(node.get_endpoint(), ReceiptQuery(),
                                       get_monotonic_time() + kQueryTimeout);
}

bool overlaps_restored_ranges(const convergence::PermanentLoss& loss, const SnapshotOrigin& origin,
                              const RestoredTable& table) {
  const auto placement = origin.placements.find(table.source_keyspace);
  if (!loss.table_ids.contains(table.target_id) || placement == origin.placements.end()) {
    return false;
  }
  return std::ranges::any_of(placement->second.ranges, [&](const ReplicatedRange& range) {
    return std::ranges::any_of(
        loss.spans, [&](storage::TokenSpan span) { return span.overlaps_span(range.span); });
  });
}

Task<> invalidate_lost_restores(Receipts& receipts, const PermanentLosses& losses) {
  for (RestoreReceipt& receipt : receipts) {
    if (!receipt.origin) continue;
    for (RestoredTable& table : receipt.tables) {
      for (const auto& [id, loss] : losses) {
        if (!table.earlier_loss_ids.contains(id) &&
            overlaps_restored_ranges(loss, *receipt.origin, table)) {
          table.is_finished = false;
        }
      }
      co_await yield_if_needed();
    }
  }
}

}  // namespace

// A joining node has restored nothing, and does not answer yet.
std::vector<cluster::NodeInfo> list_serving_peers(const cluster::ClusterMetadata& metadata) {
  std::vector<cluster::NodeInfo> peers;
  for (const cluster::NodeInfo& peer : metadata.get_nodes()) {
    if (peer.id != metadata.get_local_node_id() && peer.is_participant() &&
        peer.state != cluster::MemberState::joining) {
      peers.push_back(peer);
    }
  }
  return peers;
}

Task<LossIds> collect_loss_ids(BackupContext& context) {
  const BackupServices& services = context.get_services();
  const std::shared_ptr<const cluster::ClusterMetadata> metadata = services.cluster.get_metadata();
  PendingLosses pending_losses;
  add_pending_losses(pending_losses, metadata->get_local_node_id(),
                     list_pending_losses(context, /*includes_shared_spans=*/true));
  PermanentLosses losses = services.purge_gate.get_state().get_permanent_losses();
  std::vector<Task<Result<>>> queries;
  for (const cluster::NodeInfo& peer : list_serving_peers(*metadata)) {
    if (!services.cluster.is_node_up(peer.id)) continue;
    queries.push_back(fetch_all_losses(services, peer, pending_losses, losses));
  }
  std::ignore = co_await when_all(std::move(queries));
  co_await add_unrecoverable_losses(metadata, pending_losses, losses);
  LossIds loss_ids;
  for (const auto& [id, loss] : losses) {
    for (const TableId table_id : loss.table_ids) loss_ids[table_id].insert(id);
  }
  co_return loss_ids;
}

RestoreLedger::RestoreLedger(BackupContext& context) : context_(context) {
  context.get_services().rpc.register_call_handler<ReceiptQuery>(
      [this](rpc::Endpoint, ReceiptQuery) { return load_receipts(); });
  context.get_services().rpc.register_call_handler<ReceiptCopy>(
      [this](rpc::Endpoint, ReceiptCopy copy) { return store_receipt(std::move(copy.receipt)); });
  context.get_services().rpc.register_call_handler<PendingLossQuery>(
      [this](rpc::Endpoint, PendingLossQuery query) -> Task<Result<PermanentLosses>> {
        co_return list_pending_losses(context_, query.includes_shared_spans);
      });
}

std::string RestoreLedger::get_path() const { return context_.data_directory + "/restores"; }

Task<Result<Receipts>> RestoreLedger::load_receipts() {
  Result<Receipts> receipts = co_await load_record_file<Receipts>(kFormat, get_path());
  if (!receipts && receipts.error().code == ErrorCode::corruption) {
    log_warning("{}; this node's earlier restores count as missing", receipts.error().message);
  } else if (receipts || receipts.error().code != ErrorCode::not_found) {
    co_return receipts;
  }
  co_return Receipts();
}

Task<Result<std::monostate>> RestoreLedger::store_receipt(RestoreReceipt receipt) {
  const Semaphore::Permit permit = co_await update_mutex_.acquire();
  CO_ASSIGN_OR_RETURN(Receipts receipts, co_await load_receipts());
  merge_receipt(receipts, std::move(receipt));
  erase_dropped_targets(receipts, context_.get_services().cluster.get_metadata()->get_schema());
  CO_RETURN_IF_ERROR(co_await save_record_file(kFormat, get_path(), receipts));
  co_return std::monostate();
}

// A peer that cannot store its copy, such as one of an earlier release, does not stop a restore.
Task<Result<>> RestoreLedger::record_receipt(RestoreReceipt receipt) {
  CO_RETURN_IF_ERROR(co_await store_receipt(receipt));
  const BackupServices& services = context_.get_services();
  const std::shared_ptr<const cluster::ClusterMetadata> metadata = services.cluster.get_metadata();
  const size_t node_count = metadata->get_nodes().size();
  // A copy may outlive the restored rows, so it must not count towards their coverage.
  for (RestoredTable& table : receipt.tables) table.is_finished = false;
  const ReceiptCopy copy{std::move(receipt)};
  std::vector<Task<Result<std::monostate>>> calls;
  for (size_t distance = 1; distance < node_count && calls.size() < kPeerCopyCount; ++distance) {
    const cluster::NodeInfo& peer =
        metadata->get_node((metadata->get_local_node_id() + distance) % node_count);
    if (!peer.is_participant() || !services.cluster.is_node_up(peer.id)) continue;
    calls.push_back(
        services.rpc.call(peer.get_endpoint(), copy, get_monotonic_time() + kQueryTimeout));
  }
  std::ignore = co_await when_all(std::move(calls));
  co_return Result<>();
}

// A loss that only an unreachable node knows will count as a later one.
Task<> RestoreLedger::add_earlier_losses(RestoreReceipt& receipt) {
  const BackupServices& services = context_.get_services();
  PermanentLosses losses = services.purge_gate.get_state().get_permanent_losses();
  std::vector<Task<Result<>>> queries;
  for (const cluster::NodeInfo& peer : list_serving_peers(*services.cluster.get_metadata())) {
    if (!services.cluster.is_node_up(peer.id)) continue;
    queries.push_back(fetch_losses(services, peer.get_endpoint(), losses));
  }
  std::ignore = co_await when_all(std::move(queries));
  for (RestoredTable& table : receipt.tables) {
    for (const auto& [id, loss] : losses) {
      if (loss.table_ids.contains(table.target_id)) table.earlier_loss_ids.insert(id);
    }
  }
}

Task<Result<ClusterReceipts>> RestoreLedger::collect_receipts() {
  ClusterReceipts collected;
  CO_ASSIGN_OR_RETURN(collected.receipts, co_await load_receipts());
  const BackupServices& services = context_.get_services();
  PermanentLosses losses = services.purge_gate.get_state().get_permanent_losses();
  const std::shared_ptr<const cluster::ClusterMetadata> metadata = services.cluster.get_metadata();
  PendingLosses pending_losses;
  add_pending_losses(pending_losses, metadata->get_local_node_id(),
                     list_pending_losses(context_, /*includes_shared_spans=*/true));
  std::vector<IpAddress> addresses;
  std::vector<Task<Result<Receipts>>> queries;
  for (const cluster::NodeInfo& peer : list_serving_peers(*metadata)) {
    addresses.push_back(peer.address.ip);
    queries.push_back(fetch_receipts_and_losses(services, peer, pending_losses, losses));
  }
  auto address = addresses.begin();
  for (Result<Receipts>& response : co_await when_all(std::move(queries))) {
    if (response) {
      std::ranges::move(*response, std::back_inserter(collected.receipts));
    } else {
      collected.unanswered_nodes.push_back(format_ip_address(*address));
    }
    ++address;
  }
  co_await add_unrecoverable_losses(metadata, pending_losses, losses);
  co_await invalidate_lost_restores(collected.receipts, losses);
  co_return collected;
}

}  // namespace widecore::backup
