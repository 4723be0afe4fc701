#include "backup/counter_restore_locks.h"

#include "backup/backup_context.h"
#include "backup/replica_retries.h"
#include "backup/restore_ledger.h"
#include "base/checksum.h"
#include "cluster/cluster_service.h"
#include "rpc/rpc_service.h"

namespace widecore::backup {
namespace {

constexpr Duration kQueryTimeout = 10s;
constexpr Duration kLockTimeout = 1min;
constexpr uint64_t kMaxBackoffMs = 1000;

struct CounterLockQuery {
  static constexpr rpc::Verb kVerb{239, rpc::Lane::bulk, SchedulingClass::scan};
  using Response = std::vector<CounterRestoreLocks::Key>;
  WIDECORE_FIELDS()
};

}  // namespace

uint64_t compute_source_hash(const SnapshotOrigin* origin, TableId source_id) {
  const Uuid cluster_id = origin == nullptr ? Uuid() : origin->cluster_id;
  return compute_hash(serialize(std::tie(cluster_id, source_id)));
}

CounterRestoreLocks::Guard::Guard(std::multiset<Key>& held_keys, const std::vector<Key>& keys)
    : held_keys_(held_keys) {
  for (const Key& key : keys) entries_.push_back(held_keys.insert(key));
}

CounterRestoreLocks::Guard::~Guard() {
  for (const auto entry : entries_) held_keys_.erase(entry);
}

CounterRestoreLocks::CounterRestoreLocks(BackupContext& context) : context_(context) {
  context.get_services().rpc.register_call_handler<CounterLockQuery>(
      [this](rpc::Endpoint, CounterLockQuery) -> Task<Result<std::vector<Key>>> {
        co_return std::vector(held_keys_.begin(), held_keys_.end());
      });
}

Task<Result<std::vector<CounterRestoreLocks::Key>>> CounterRestoreLocks::collect_held_keys() {
  const BackupServices& services = context_.get_services();
  const auto metadata = services.cluster.get_metadata();
  std::vector<Task<Result<std::vector<Key>>>> queries;
  for (const cluster::NodeInfo& peer : list_serving_peers(*metadata)) {
    if (!services.cluster.is_node_up(peer.id)) continue;
    queries.push_back(services.rpc.call(peer.get_endpoint(), CounterLockQuery(),
                                        get_monotonic_time() + kQueryTimeout));
  }
  std::vector keys(held_keys_.begin(), held_keys_.end());
  for (const Result<std::vector<Key>>& response : co_await when_all(std::move(queries))) {
    CO_RETURN_IF_ERROR(response);
    std::ranges::copy(*response, std::back_inserter(keys));
  }
  co_return keys;
}

// Of two concurrent calls at least one finds the other's keys, since both add theirs first.
Task<Result<CounterRestoreLocks::Guard>> CounterRestoreLocks::lock_targets(
    const RestoreTargets& targets) {
  std::vector<Key> keys;
  for (const auto& [source_id, target] : targets) {
    if (!target.converter.lowers_timestamps()) continue;
    keys.emplace_back(target.table->table_id, compute_source_hash(target.origin, source_id));
  }
  if (keys.empty()) co_return Guard(held_keys_, keys);
  const auto conflicts_with_own_key = [&](const Key& other) {
    const auto own = std::ranges::find(keys, other.first, &Key::first);
    return own != keys.end() && own->second != other.second;
  };
  for (const MonotonicTime deadline = get_monotonic_time() + kLockTimeout;
       get_monotonic_time() < deadline;) {
    {
      Guard guard(held_keys_, keys);
      CO_ASSIGN_OR_RETURN(const std::vector<Key> held_keys,
                          co_await call_replicas_with_retries([&] { return collect_held_keys(); }));
      if (std::ranges::none_of(held_keys, conflicts_with_own_key)) co_return std::move(guard);
    }
    co_await sleep_for(std::chrono::milliseconds(get_random()() % kMaxBackoffMs));
  }
  co_return make_error(ErrorCode::conflict,
                       "nothing was restored: a backup of another table is being restored into "
                       "the same counter table; repeat the command once that restore has ended");
}

}  // namespace widecore::backup
