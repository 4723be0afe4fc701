#include "server/cql_acceptor.h"

#include <algorithm>
#include <numeric>

#include "base/logging.h"
#include "server/connection/pending_login.h"
#include "server/cql_server.h"
#include "server/descriptor_shares.h"

namespace widecore::server {
namespace {

// An evicted connection ends on its own core, a little after its replacement was accepted.
size_t get_max_evicted_count() { return std::min<size_t>(64, get_client_descriptor_limit() / 8); }

Task<> cancel_login_on_core(CoreId core, std::shared_ptr<Authenticator::Attempt> attempt) {
  co_await run_on_core(core, [&] { attempt->cancel_login(); });
}

using SlotPointer = std::unique_ptr<security::ConnectionLimiter::Slot>;

Task<> release_slot(std::shared_ptr<SlotPointer> slot) {
  co_await run_on_core(0, [&] { slot->reset(); });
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
    const size_t open_count = std::reduce(counts.begin(), counts.end()) - evicted_count_;
    if (open_count >= max_connection_count_) {
      refused_connections_.increment();
      if (evicted_count_ >= get_max_evicted_count() || !handshake_limiter_.evict_connection())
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
  const auto attempt = std::make_shared<Authenticator::Attempt>(connection.get_remote_address().ip);
  // The connection may end before its release_slot() has run.
  const auto slot = std::make_shared<SlotPointer>();
  *slot = co_await handshake_limiter_.admit_connection(connection);
  bool is_evicted = false;
  (*slot)->set_eviction_handler([&] {
    is_evicted = true;
    ++evicted_count_;
    spawn(cancel_login_on_core(core, attempt));
  });
  const PendingLogin pending_login{*attempt, [&] { spawn(release_slot(slot)); }};
  co_await run_on_core(
      core, [&] { return servers_[core]->serve_connection(std::move(connection), pending_login); });
  slot->reset();
  if (is_evicted) --evicted_count_;
  --connection_counts_[core];
}

}  // namespace widecore::server
