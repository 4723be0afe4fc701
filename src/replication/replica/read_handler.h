#pragma once

#include "replication/replica/tracked_read_rule.h"

namespace widecore::replication {

// Serves the reads, checks and scans of other nodes' coordinators from this core's replica.
class ReadHandler {
 public:
  // Registers the handlers of their verbs.
  ReadHandler(rpc::RpcService& rpc, LocalReplica& local_replica, RequestGate& gate,
              const TrackedReadRule& rule, ReplicationMetrics& metrics);

 private:
  void handle_read(const rpc::Responder& responder, Bytes payload);
  // The bytes that `request` points to are not used.
  Task<> respond_to_read(rpc::Responder responder, ReadRequest request,
                         Task<Result<ReadResult>> read);
  void send_result(const rpc::Responder& responder, const ReadRequest& request,
                   const ReadResult& result) const;
  void handle_checks(const rpc::Responder& responder, Bytes payload);
  Result<CheckMask> check_keys(const rpc::Endpoint& sender, Bytes payload);
  void handle_scan(const rpc::Responder& responder, Bytes payload);

  LocalReplica& local_replica_;
  RequestGate& gate_;
  const TrackedReadRule& rule_;
  ReplicationMetrics& metrics_;
  ReadResult cached_result_;  // Reused, so that a cache hit allocates nothing.
};

}  // namespace widecore::replication
