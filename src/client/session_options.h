#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "model/consistency_level.h"
#include "runtime/clock.h"

namespace widecore::client {

struct SessionOptions {
  // Contact points, as "host" or "host:port". The other nodes are discovered.
  std::vector<std::string> hosts;
  uint16_t port = 9042;
  // Sent if a node asks for authentication.
  std::string username;
  std::string password;
  // If not empty, connections use TLS. Each node's certificate must come from an authority in this
  // PEM file, and name the node's IP address.
  std::string tls_ca_file;
  // Requests go to this datacenter only. The default is that of the first node that answers.
  std::string local_datacenter;
  uint32_t connections_per_core = 1;
  // Sends each key to the same replica while it responds. If false, the replica is random.
  bool prefers_one_replica = true;
  // Sends the reads of a key that the server reports as hot to all cores of all its replicas.
  bool spreads_hot_keys = true;
  // Sends lookups as UDP datagrams where the network passes them, which costs the server less. They
  // are encrypted if the connections are.
  bool uses_datagrams = true;
  Duration connect_timeout = 2s;
  // A connection with outstanding requests and no response for this long is replaced.
  Duration max_silence = 30s;
  // An idempotent request is also sent to the next replica after this long, if its core is much
  // slower than that replica; a write waits four times as long. Nothing disables hedging and the
  // avoidance of slow cores.
  std::optional<Duration> min_hedge_delay = 1ms;
  // While a core or the path to a node is overloaded, the excess of prepared statements fails with
  // `overloaded` and is not sent. If false, the excess waits in queues, as with a stock driver.
  bool limits_concurrency = true;
};

struct RequestOptions {
  ConsistencyLevel consistency = ConsistencyLevel::local_quorum;
  Duration timeout = 10s;
  int32_t page_size = 5000;
  Bytes paging_state;
  // Microseconds since the Unix epoch. The default is the session's strictly increasing clock.
  std::optional<int64_t> timestamp;
  // Allows hedging, and a retry after a lost connection. Prepared queries are always idempotent.
  // A write is not if it calls now() or uuid(), or changes part of a list: see docs/manual/cql.md.
  bool is_idempotent = false;
};

}  // namespace widecore::client
