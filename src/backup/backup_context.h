#pragma once

#include <chrono>
#include <map>
#include <string>
#include <vector>

#include "runtime/cross_core.h"
#include "runtime/synchronization.h"

namespace widecore::storage {
class Store;
}
namespace widecore::rpc {
class RpcService;
}
namespace widecore::cluster {
class ClockService;
class ClusterService;
}  // namespace widecore::cluster
namespace widecore::cql {
class BatchGate;
}
namespace widecore::replication {
class Coordinator;
}
namespace widecore::convergence {
class PurgeGate;
class PurgeService;
class RecoveryService;
class RepairService;
}  // namespace widecore::convergence

namespace widecore::backup {

// What snapshots and restores use of one core. Only that core may use it.
struct BackupServices {
  storage::Store& store;
  rpc::RpcService& rpc;
  cluster::ClusterService& cluster;
  convergence::PurgeGate& purge_gate;
  replication::Coordinator& coordinator;
  convergence::RepairService& repair;
};

// All that snapshots and restores use of a node. Other cores may only use their own
// services and batch gate.
// Ownership: core 0, until the process ends.
struct BackupContext {
  const std::string data_directory;
  const std::string s3_config_file;
  const std::chrono::seconds purge_margin;
  const std::chrono::seconds& dropped_table_retention;  // The setting can be reloaded.
  const std::vector<BackupServices> services_by_core;
  cluster::ClockService& clock;
  convergence::PurgeService& purge;
  convergence::RecoveryService& recovery;
  Semaphore snapshot_mutex{1};        // Held while a snapshot is created or deleted.
  Semaphore cluster_backup_mutex{1};  // See begin_backup_command().
  // The number of this process's snapshots under each hold, by BackupHold::change_count.
  std::map<uint64_t, uint32_t> snapshot_counts{};
  std::vector<cql::BatchGate*> batch_gates{};  // By core. See connect_batch_gates().

  // The services of the calling core.
  const BackupServices& get_services() const { return services_by_core[get_core_id()]; }
};

}  // namespace widecore::backup
