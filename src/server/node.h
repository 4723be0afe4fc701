#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "runtime/socket.h"
#include "server/automation/automation_status.h"
#include "server/configuration.h"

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
namespace widecore::convergence {
class RepairScheduler;
class RepairService;
class PurgeGate;
class PurgeScheduler;
class PurgeService;
class RecoveryGate;
class RecoveryService;
class StreamSource;
class TopologyService;
}  // namespace widecore::convergence
namespace widecore::replication {
class Coordinator;
}
namespace widecore::cql {
class QueryProcessor;
}
namespace widecore::backup {
class DroppedTableService;
class RestoreLedger;
struct BackupContext;
}  // namespace widecore::backup

namespace widecore::server {

class CqlAcceptor;
class CqlServer;
class LegacyKeyMover;
class TableMetrics;
struct CoreSecurity;

// The services of one core, in the order of construction. Only that core may use them.
struct CoreServices {
  std::unique_ptr<CoreSecurity> security;
  std::unique_ptr<storage::Store> store;
  std::unique_ptr<rpc::RpcService> rpc;
  std::unique_ptr<cluster::ClusterService> cluster;
  std::unique_ptr<convergence::PurgeGate> purge_gate;
  std::unique_ptr<convergence::RecoveryGate> recovery_gate;
  std::unique_ptr<replication::Coordinator> coordinator;
  std::unique_ptr<convergence::RepairService> repair;
  std::unique_ptr<convergence::StreamSource> stream_source;
  std::unique_ptr<cluster::ClockService> clock;            // On core 0 only.
  std::unique_ptr<convergence::PurgeService> purge;        // On core 0 only.
  std::unique_ptr<convergence::RecoveryService> recovery;  // On core 0 only.
  std::unique_ptr<convergence::TopologyService> topology;  // On core 0 only.
  std::unique_ptr<cql::QueryProcessor> query_processor;
  std::unique_ptr<TableMetrics> table_metrics;
  std::unique_ptr<CqlServer> cql_server;
};

enum class NodeState : uint8_t { starting, serving, draining, drained };

std::string_view get_node_state_name(NodeState state);
bool is_setting_reloadable(std::string_view name);

// A database node on all cores of the current process, real or simulated. The runtime determines
// its cores and memory, so it ignores those settings.
// Ownership: core 0. Once started, it must live until the process ends.
class Node {
 public:
  // `founding_delay` and `max_feature_level` override the defaults of ClusterOptions.
  explicit Node(Configuration configuration, std::optional<Duration> founding_delay = {},
                std::optional<uint16_t> max_feature_level = {});
  ~Node();

  // Call before start(). Without it, as in a simulation, empty seeds always found a cluster.
  void enable_founding_guard() { has_founding_guard_ = true; }
  // Recovers the data, founds or joins the cluster, and completes when the node serves CQL. After
  // an error the process must end.
  Task<Result<>> start();
  // Stops serving clients, after completing their requests, and tells the peers to stop relying on
  // this node. Idempotent. The state must not be `starting`.
  Task<> drain();
  // Starts the node, and ends the process: with status 1 if that fails, and with status 0 after a
  // termination signal and a drain.
  Task<> run_until_terminated();

  NodeState get_state() const { return state_; }
  const Configuration& get_configuration() const { return configuration_; }
  // Adopts the settings of `configuration` for which is_setting_reloadable() is true. The state
  // must not be `starting`.
  Task<> apply_reloadable_settings(const Configuration& configuration);
  // The services of the calling core, which may be any. They exist once the state is not
  // `starting`.
  CoreServices& get_services();
  convergence::RepairScheduler& get_repair_scheduler() { return *repair_scheduler_; }
  backup::BackupContext& get_backup_context() { return *backup_context_; }
  backup::DroppedTableService& get_dropped_tables() { return *dropped_tables_; }
  backup::RestoreLedger& get_restore_ledger() { return *restore_ledger_; }
  AutomationStatus& get_automation_status() { return automation_status_; }
  const LegacyKeyMover& get_legacy_key_mover() const { return *legacy_key_mover_; }

 private:
  Task<Result<Listener>> open_listener(PortSetting port) const;
  Task<Result<>> check_ports_are_free() const;
  Task<Result<>> create_security_services();
  Task<Result<>> open_stores();
  Task<Result<>> create_replica_services();
  Task<Result<>> create_purge_service();
  Task<Result<>> create_recovery_service();
  Task<Result<>> join_cluster();
  void create_backup_context();
  void create_repair_scheduler();
  Task<Result<>> join_ring();
  Task<> drain_after_removal();
  // Refuses further CQL requests, and waits for the running ones. Idempotent.
  Task<> drain_requests();
  Task<Result<>> start_serving_clients();
  // Returns one service of every core, indexed by core.
  template <typename Service>
  std::vector<Service*> collect_services(std::unique_ptr<Service> CoreServices::* member) const;

  Configuration configuration_;
  const std::optional<Duration> founding_delay_;
  const std::optional<uint16_t> max_feature_level_;
  bool has_founding_guard_ = false;
  NodeState state_ = NodeState::starting;
  std::vector<CoreServices> services_by_core_;
  std::unique_ptr<convergence::RepairScheduler> repair_scheduler_;
  std::unique_ptr<convergence::PurgeScheduler> purge_scheduler_;
  std::unique_ptr<backup::BackupContext> backup_context_;
  std::unique_ptr<backup::DroppedTableService> dropped_tables_;
  std::unique_ptr<backup::RestoreLedger> restore_ledger_;
  std::unique_ptr<LegacyKeyMover> legacy_key_mover_;
  std::unique_ptr<CqlAcceptor> cql_acceptor_;
  AutomationStatus automation_status_;
  Event drain_completion_;
};

}  // namespace widecore::server
