#pragma once

#include <array>
#include <functional>
#include <optional>
#include <set>
#include <string>

#include "rpc/address_versions.h"
#include "rpc/log_history.h"
#include "rpc/member_directory.h"
#include "runtime/clock.h"
#include "runtime/metrics.h"
#include "runtime/process.h"

namespace widecore::security {
class TlsContext;
}

namespace widecore::rpc {

class Responder;

struct RpcOptions {
  // Nodes with different names refuse each other's connections.
  std::string cluster_name;
  // The node's listener, as peers address it.
  SocketAddress address;
  // What the listener and outgoing connections bind, if that is not the IP address of `address`.
  std::optional<IpAddress> bind_address;
  // If not empty, both sides of a connection prove that they know it.
  std::string cluster_secret;
  // If not empty, a peer that connects may prove this secret instead.
  std::string alternate_cluster_secret;
  // A peer that connects may have no secret.
  bool is_cluster_secret_optional = false;
  // Each is null for plaintext, or belongs to this core and adds mutual TLS.
  security::TlsContext* outbound_tls = nullptr;
  security::TlsContext* inbound_tls = nullptr;
  // A peer that connects may omit TLS if it proves the cluster secret.
  bool is_inbound_tls_optional = false;
  // A connection refuses new calls and messages while this many bytes are unsent.
  size_t max_unsent_bytes = 4_MiB;
  // On the foreground lane, see Connection::get_read_send_time() and BatchingIntervals.
  Duration max_send_interval = 200us;
  // A connection is closed if a reply is due and nothing arrives for this long.
  Duration silence_timeout = 3s;
  Duration idle_timeout = 60s;
  Duration connect_timeout = 1s;
  Duration min_reconnect_delay = 10ms;
  Duration max_reconnect_delay = 200ms;

  IpAddress get_bind_address() const { return bind_address.value_or(address.ip); }
};

// Runs inline in the connection's reader and must not block. `payload` is valid during the call.
using RawHandler = std::function<void(const Responder& responder, Bytes payload)>;

// Runs inline when a connection is established, before any frame of it is handled. `instance_id`
// changes when the process of `endpoint` restarts.
using ConnectionListener = std::function<void(const Endpoint& endpoint, uint64_t instance_id)>;

// Runs inline when the process at `address` has refused a connection, or was refused, because the
// two sides know different addresses for a host id.
using AddressConflictListener = std::function<void(const SocketAddress& address)>;

// Runs inline when the LogHistory of `endpoint` has been compared with the local one.
using HistoryListener =
    std::function<void(const Endpoint& endpoint, const LogHistory& history, bool has_conflict)>;

// Runs inline when the process at `address` has authenticated itself to one that is no member.
using ContactListener = std::function<void(const SocketAddress& address)>;

// The state that all peers and connections of one core share.
struct Context {
  explicit Context(RpcOptions rpc_options) : options(std::move(rpc_options)) {}

  const RpcOptions options;
  const Endpoint local_endpoint{options.address, get_core_id()};
  const uint64_t instance_id = get_random()();
  MemberDirectory directory;
  AddressVersions address_versions;
  std::set<Uuid> superseded_hosts;  // Banned until `directory` has their new addresses.
  LogHistory history;
  std::set<Uuid> banned_hosts;
  bool bans_all_hosts = false;
  uint16_t min_protocol_version = kMinProtocolVersion;
  uint64_t last_connection_id = 0;
  // Of all connections, as each last recorded its own. See SendQueueShare.
  size_t total_unsent_bytes = 0;
  const size_t max_total_unsent_bytes =
      get_memory_budget() == 0 ? SIZE_MAX : get_memory_budget() / 4;
  int foreground_peer_count = 0;  // Those that have a connection.
  Duration read_send_interval{};
  std::array<RawHandler, 256> handlers;
  std::set<uint8_t> history_independent_verb_ids;
  ConnectionListener connection_listener;
  // Calls Peer::end_backoff() on each lane of an endpoint.
  std::function<void(const Endpoint&)> end_backoff;
  AddressConflictListener address_conflict_listener;
  HistoryListener history_listener;
  ContactListener contact_listener;
  std::function<void()> ban_listener;  // See RpcService::set_ban_listener().

  Gauge& connection_count = register_gauge("widecore_rpc_connections", "Internode connections.");
  Counter& sent_frames = register_counter("widecore_rpc_sent_frames_total", "Frames sent.");
  Counter& received_bytes =
      register_counter("widecore_rpc_received_bytes_total", "Bytes of valid frames received.");
  Counter& congested_sends = register_counter("widecore_rpc_congested_sends_total",
                                              "Calls and messages refused by a full send queue.");
  Counter& paced_sends = register_counter("widecore_rpc_paced_sends_total",
                                          "Sends that started a congestion interval.");
  Counter& connection_failures =
      register_counter("widecore_rpc_connection_failures_total",
                       "Connection attempts that failed or were rejected.");
  Counter& silence_timeouts = register_counter("widecore_rpc_silence_timeouts_total",
                                               "Connections closed because the peer was silent.");
  Counter& protocol_errors = register_counter("widecore_rpc_protocol_errors_total",
                                              "Invalid preambles and frames received.");
};

}  // namespace widecore::rpc
