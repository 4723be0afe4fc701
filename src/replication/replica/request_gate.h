#pragma once

#include <map>

#include "cluster/request_refusal.h"
#include "replication/routing/replica_directory.h"
#include "runtime/metrics.h"

namespace widecore::replication {

// Refuses the requests that were planned with outdated metadata. A change of a table is
// acknowledged only when every quorum includes a replica that has applied it, so no request that
// starts later can use the old definition. See journal/design/metadata-fence.md. One instance per
// core.
class RequestGate {
 public:
  RequestGate(cluster::ClusterService& cluster, ReplicaDirectory& directory);

  // Errors: stale_metadata: the table was dropped, or has had a TableChange.
  Result<> check_table(TableId table_id, const SenderVersions& versions) {
    return is_current(versions) ? Result<>() : check_definition(table_id, versions);
  }
  // Also stale_metadata if ranges have moved, and the sender's placement is older than the
  // handover, during which requests have a quorum in the old and in the new replicas.
  Result<> check_write(TableId table_id, const SenderVersions& versions);
  // Also refuses an inclusive range unless this node is a replica of all its tokens: with
  // stale_metadata if the sender's placement is older, and otherwise with not_ready.
  Result<> check_read(TableId table_id, Token first, Token last, const SenderVersions& versions) {
    return is_current(versions) ? Result<>() : check_range(table_id, first, last, versions);
  }

  // An epoch since which the table has had no TableChange.
  MetadataEpoch get_definition_epoch(TableId table_id) const;

  // Starts to fetch the metadata of `sender` if `versions` are newer than this core's.
  void follow_sender(const rpc::Endpoint& sender, const SenderVersions& versions) {
    if (is_behind(versions)) [[unlikely]]
      fetch_metadata(sender);
  }
  bool is_behind(const SenderVersions& versions) const {
    const auto& metadata = cluster_.get_metadata();
    return metadata != nullptr &&
           std::max(versions.placement, versions.schema) > metadata->get_epoch();
  }
  // Completes when is_behind() is false, or the fetch has taken too long.
  Task<bool> wait_for_sender(SenderVersions versions);
  // Call with each error of a replica. It fetches the metadata of one that refused this core's.
  void follow_refusal(const Replica& replica, const Error& error) {
    if (error.code == ErrorCode::stale_metadata && !replica.is_local()) {
      cluster_.get_request_refusal().handle_peer_refusal();
      fetch_metadata(*replica.get_remote_endpoint());
    }
  }

 private:
  // The sender has then chosen the table and this replica from the same metadata.
  bool is_current(const SenderVersions& versions) const {
    const auto& metadata = cluster_.get_metadata();
    return metadata == nullptr || (versions.schema == metadata->get_epoch() &&
                                   versions.placement == metadata->get_topology().epoch);
  }
  Result<> check_definition(TableId table_id, const SenderVersions& versions);
  Result<> check_range(TableId table_id, Token first, Token last, const SenderVersions& versions);
  std::unexpected<Error> refuse_request(std::string reason);
  MetadataEpoch get_min_schema_epoch(const TableSchema& table) const;
  void record_changes(const cluster::ClusterMetadata& previous,
                      const cluster::ClusterMetadata& current);
  void fetch_metadata(const rpc::Endpoint& source);
  Task<> run_fetch(rpc::Endpoint source);

  cluster::ClusterService& cluster_;
  ReplicaDirectory& directory_;
  // The history is known from this epoch on. It is unset until the metadata changes.
  std::optional<MetadataEpoch> first_epoch_;
  std::optional<MetadataEpoch> min_placement_version_;
  // When any table was last dropped or changed.
  std::optional<MetadataEpoch> last_change_epoch_;
  std::map<TableId, MetadataEpoch> table_change_epochs_;
  bool is_fetching_ = false;
  Counter& refused_requests_ =
      register_counter("widecore_replica_stale_requests_total",
                       "Requests refused because they were planned with outdated metadata.");
};

}  // namespace widecore::replication
