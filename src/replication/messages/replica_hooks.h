#pragma once

#include "base/serialization.h"
#include "model/partition_cleanup.h"
#include "model/token.h"
#include "runtime/task.h"

// The decisions that recovery and tombstone purging make for a core's replica. The functions run on
// that core, for every request, and must be cheap.
namespace widecore::replication {

enum class MutationSource : uint8_t { client, read_repair, repair };

// When and why a mutation was created. It is stored in the commit log with the mutation.
struct MutationStamp {
  MutationSource source = MutationSource::client;
  // Set if catch-up delivers the mutation late. The other members keep their original values. A
  // refused replay is dropped, and costs a repair.
  bool is_replayed = false;
  // The clock of the core that created the mutation.
  WallSeconds creation_time = 0;
  // PurgeHooks::get_purge_epoch() on a replica, from before the mutation's data was read.
  PurgeEpoch purge_epoch;
  // Set on a read repair without which its read fails: see storage::WriteKind. Only a
  // ReplicatedWrite encodes it, in a flag that release 0.4.0 ignores.
  bool is_essential = false;
  WIDECORE_FIELDS(source, is_replayed, creation_time, purge_epoch)
};

// The defaults describe a replica that has all of its data.
class RecoveryHooks {
 public:
  virtual ~RecoveryHooks() = default;

  // Tells whether this core may answer reads of the tokens that it owns in the inclusive range. It
  // is asked before and after a read that suspends. Coordinators use other replicas instead.
  virtual bool can_serve_reads(TableId /*table_id*/, Token /*first*/, Token /*last*/) const {
    return true;
  }
  // Tells whether a recovering replica may copy this core's data of these tokens, even if that is
  // incomplete. It must be false while the data may hold a row whose tombstone was lost here and
  // purged elsewhere.
  virtual bool can_serve_pulls(TableId /*table_id*/, Token /*first*/, Token /*last*/) const {
    return true;
  }
  // False while this core and the reachable replicas of `token` may all lack a schema change that
  // has succeeded, so that their agreement on the schema proves nothing.
  virtual bool can_join_write_quorums(TableId /*table_id*/, Token /*token*/) const { return true; }
  // True while the disk may be from before a purge round. Its rebuild then needs the replay of the
  // backlog, so only the free disk space limits the backlog's size.
  virtual bool should_retain_backlog() const { return false; }
};

// The defaults describe a replica that never purges.
class PurgeHooks {
 public:
  virtual ~PurgeHooks() = default;

  virtual PurgeEpoch get_purge_epoch(TableId /*table_id*/, Token /*token*/) const { return {}; }
  // One epoch for all rows of the inclusive range, which must lie in one range of the ring. Its
  // tokens have different epochs if ring ranges were joined after the last purge round.
  virtual PurgeEpoch get_range_purge_epoch(Token /*first*/, Token /*last*/) const { return {}; }
  // Called for every mutation, in the same task slice that appends it to the commit log.
  virtual Result<> admit_mutation(const PartitionKey& /*key*/,
                                  const MutationStamp& /*stamp*/) const {
    return {};
  }
  // Called after it while may_lack_floors() holds.
  virtual Result<> check_write_age(const PartitionKey& /*key*/, Bytes /*partition*/,
                                   const MutationStamp& /*stamp*/) const {
    return {};
  }
  // Whether the metadata may be from a disk that precedes a confirmed timestamp floor.
  bool may_lack_floors() const { return may_lack_floors_; }
  void set_may_lack_floors(bool may_lack_floors) { may_lack_floors_ = may_lack_floors; }
  // The latest creation time that the commit log may record for a client's write. A later one would
  // let its replay pass the cutoff of a deletion that followed it.
  virtual WallSeconds get_max_creation_time() const { return UINT32_MAX; }
  // Replicas may differ in tombstones and expired cells from before this time, so repair does not
  // write them back.
  virtual WallSeconds get_purge_horizon(TableId /*table_id*/, Token /*token*/) const { return 0; }
  // Replicas may also differ in what this rule removes.
  virtual CleanupRule get_cleanup_rule(TableId /*table_id*/, Token /*token*/) const { return {}; }

  // Returns the part of a read's result that all replicas must have. A read may omit what is dead
  // since before CleanupRule::replicated_horizon, also above the timestamp floor.
  ByteBuffer normalize_result(TableId table_id, Token token, Bytes partition) const {
    CleanupRule rule = get_cleanup_rule(table_id, token);
    rule.timestamp_floor = std::numeric_limits<Timestamp>::max();
    return normalize_partition(
        partition, std::max(rule.replicated_horizon, get_purge_horizon(table_id, token)), rule);
  }

 private:
  bool may_lack_floors_ = false;
};

}  // namespace widecore::replication
