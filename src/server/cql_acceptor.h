#pragma once

#include <vector>

#include "runtime/cross_core.h"
#include "runtime/metrics.h"
#include "runtime/socket.h"
#include "security/connection_limiter.h"

namespace widecore::server {

class CqlServer;

// Accepts CQL connections and hands each to its final core before anything is read from it.
// At the limit, a new connection replaces one that has not completed its handshake.
// Ownership: core 0, until the process ends.
class CqlAcceptor {
 public:
  enum class CoreSelection : uint8_t {
    fewest_connections,
    source_port,  // The client's port modulo the core count.
  };

  // `servers` is indexed by core.
  CqlAcceptor(std::vector<CqlServer*> servers, size_t max_connection_count);

  void start_accepting(Listener listener, CoreSelection selection);
  void close_listeners();
  // Open connections beyond `count` remain. The process's limit on open files may lower `count`.
  void set_max_connection_count(size_t count);

 private:
  Task<> accept_connections(Listener& listener, CoreSelection selection);
  Task<> serve_on_core(CoreId core, AcceptedConnection connection);

  const std::vector<CqlServer*> servers_;
  size_t max_connection_count_ = 0;
  std::vector<std::unique_ptr<Listener>> listeners_;
  std::vector<size_t> connection_counts_;  // By core.
  size_t evicted_count_ = 0;               // They are included in `connection_counts_`.
  security::ConnectionLimiter handshake_limiter_{SIZE_MAX};
  Counter& refused_connections_;
};

}  // namespace widecore::server
