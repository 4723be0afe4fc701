#include "server/cql_acceptor.h"

#include <unistd.h>

#include <algorithm>
#include <numeric>

#include "base/logging.h"
#include "server/cql_server.h"

namespace widecore::server {
namespace {

// Storage stops the node if it cannot open a file, and peers need their connections.
size_t get_client_descriptor_limit() {
  constexpr size_t kMinReservedCount = 1024;
  const auto limit = static_cast<size_t>(sysconf(_SC_OPEN_MAX));
  return limit - std::clamp(kMinReservedCount, limit / 4, limit / 2);
}

}  // namespace

CqlAcceptor::CqlAcceptor(std::vector<CqlServer*> servers, size_t max_connection_count)
    : servers_(std::move(servers)),
      connection_counts_(servers_.size()),
      refused_connections_(register_counter("widecore_cql_refused_connections_total",
                                            "Connections closed because of max_connections.")) {
  set_max_connection_count(max_connection_count);
}

void CqlAcceptor::set_max_connection_count(size_t count) {
  max_connection_count_ = std::min(count, get_client_descriptor_limit());
  if (max_connection_count_ == count) return;
  log_info("the limit on open files admits only {} of max_connections={}", max_connection_count_,
           count);
}

void CqlAcceptor::start_accepting(Listener listener, CoreSelection selection) {
  listeners_.push_back(std::make_unique<Listener>(std::move(listener)));
  spawn(SchedulingClass::read, accept_connections(*listeners_.back(), selection));
}

void CqlAcceptor::close_listeners() {
  for (const auto& listener : listeners_) listener->close();
}

Task<> CqlAcceptor::accept_connections(Listener& listener, CoreSelection selection) {
  while (Result<AcceptedConnection> connection = co_await listener.accept_connection()) {
    const auto& counts = connection_counts_;
    if (std::reduce(counts.begin(), counts.end()) >= max_connection_count_) {
      refused_connections_.increment();
      continue;
    }
    const CoreId core = selection == CoreSelection::source_port
                            ? connection->get_remote_address().port % servers_.size()
                            : std::ranges::min_element(counts) - counts.begin();
    spawn(serve_on_core(core, std::move(*connection)));
    co_await yield_if_needed();
  }
}

Task<> CqlAcceptor::serve_on_core(CoreId core, AcceptedConnection connection) {
  ++connection_counts_[core];
  co_await run_on_core(core,
                       [&] { return servers_[core]->serve_connection(std::move(connection)); });
  --connection_counts_[core];
}

}  // namespace widecore::server
