#pragma once

#include <map>
#include <set>

#include "replication/replicated_write.h"
#include "runtime/file.h"

namespace widecore::replication {

struct CoordinatorContext;

// The alternative to log cursors: the coordinator of a write that a replica missed appends it to a
// file for that replica. One instance per core.
class HintFiles {
 public:
  explicit HintFiles(CoordinatorContext& context);

  // `write` is an encoded ReplicatedWrite. It is durable after the next flush.
  void add_hint(NodeId peer, Bytes write) { buffers_[peer].append(write); }

 private:
  Task<> run_service();
  Task<Result<>> flush_buffer(NodeId peer);
  Task<> replay_file(NodeId peer);
  Task<Result<>> send_chunks(NodeId peer, const File& file);
  std::string get_path(NodeId peer, std::string_view state) const;

  CoordinatorContext& context_;
  std::map<NodeId, ByteBuffer> buffers_;
  std::set<NodeId> replaying_peers_;
};

}  // namespace widecore::replication
