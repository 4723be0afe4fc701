#include "server/certificate_reload.h"

#include "base/logging.h"
#include "cluster/cluster_service.h"
#include "rpc/rpc_service.h"
#include "runtime/cross_core.h"
#include "security/certificate_verification.h"
#include "server/node.h"
#include "server/node_security.h"

namespace widecore::server {
namespace {

using security::CertificateChain;
using security::export_certificate_chain;
using security::TlsCredentials;
using security::verify_certificate_chain;

constexpr Duration kQueryTimeout = 10s;

struct CertificateResponse {
  std::string rejection_reason;  // Empty if the peer verifies the chain.
  CertificateChain peer_chain;
  WIDECORE_FIELDS(rejection_reason, peer_chain)
};

struct CertificateQuery {
  static constexpr rpc::Verb kVerb{241, rpc::Lane::control, SchedulingClass::system};
  using Response = CertificateResponse;
  CertificateChain chain;
  WIDECORE_FIELDS(chain)
};

TlsCredentials get_credentials(Node& node) {
  return node.get_services().security->tls->get_credentials();
}

Task<Result<>> check_with_clients(TlsCredentials current, TlsCredentials candidate,
                                  std::optional<IpAddress> operator_destination) {
  const CertificateChain chain = export_certificate_chain(candidate);
  if (const Result<> trust = co_await verify_certificate_chain(current, chain, {}); !trust) {
    co_return make_error(ErrorCode::invalid_configuration,
                         "the authorities in use do not verify the new certificate ({}); first add "
                         "its authority to tls_ca_file on all nodes and clients, and reload that",
                         trust.error().message);
  }
  const Result<> reachability =
      co_await verify_certificate_chain(candidate, chain, {operator_destination});
  if (reachability || !co_await verify_certificate_chain(current, export_certificate_chain(current),
                                                         {operator_destination})) {
    co_return Result<>();
  }
  co_return make_error(ErrorCode::invalid_configuration,
                       "this admin client would not verify the new certificate: {}",
                       reachability.error().message);
}

Task<Result<>> check_with_peer(Node& node, TlsCredentials candidate, rpc::Endpoint peer,
                               bool is_current_valid) {
  const Result<CertificateResponse> response = co_await node.get_services().rpc->call(
      peer, CertificateQuery{export_certificate_chain(candidate)},
      get_monotonic_time() + kQueryTimeout);
  // The peer runs an older version, or cannot be reached with the present certificate either.
  if (!response) co_return Result<>();
  if (is_current_valid && !response->rejection_reason.empty()) {
    co_return make_error(ErrorCode::invalid_configuration,
                         "node {} would not verify the new certificate ({}); check its tls_ca_file "
                         "and its clock",
                         format_ip_address(peer.address.ip), response->rejection_reason);
  }
  const security::CertificateUsage usage{peer.address.ip, true};
  const Result<> trust = co_await verify_certificate_chain(candidate, response->peer_chain, usage);
  if (trust ||
      !co_await verify_certificate_chain(get_credentials(node), response->peer_chain, usage)) {
    co_return Result<>();
  }
  co_return make_error(ErrorCode::invalid_configuration,
                       "the new tls_ca_file does not verify the certificate of node {} ({}); "
                       "replace that certificate first",
                       format_ip_address(peer.address.ip), trust.error().message);
}

Task<Result<>> check_with_peers(Node& node, TlsCredentials candidate, bool is_current_valid) {
  const auto& cluster = node.get_services().cluster;
  const auto metadata = cluster ? cluster->get_metadata() : nullptr;
  if (!node.get_configuration().accepts_internode_tls() || metadata == nullptr)
    co_return Result<>();
  std::vector<Task<Result<>>> checks;
  for (const cluster::NodeInfo& peer : metadata->get_nodes()) {
    if (peer.id != metadata->get_local_node_id() && peer.is_participant() &&
        cluster->is_node_up(peer.id)) {
      checks.push_back(check_with_peer(node, candidate, peer.get_endpoint(), is_current_valid));
    }
  }
  co_return co_await when_all_succeed(std::move(checks));
}

Result<> check_host_id(Node& node, const TlsCredentials& candidate) {
  const std::optional<Uuid> host_id = security::find_certified_host_id(candidate);
  if (!host_id) return {};
  const auto& cluster = node.get_services().cluster;
  const auto metadata = cluster ? cluster->get_metadata() : nullptr;
  const std::optional<Uuid> expected =
      metadata ? metadata->get_local_node().host_id
               : security::find_certified_host_id(get_credentials(node));
  if (host_id == expected) return {};
  return make_error(ErrorCode::invalid_configuration,
                    "the new certificate names host id {}, but this node has {}",
                    format_uuid(*host_id), expected ? format_uuid(*expected) : "none yet");
}

Task<Result<TlsCredentials>> load_verified_credentials(
    Node& node, std::optional<IpAddress> operator_destination) {
  CO_ASSIGN_OR_RETURN(TlsCredentials candidate,
                      co_await load_node_tls_credentials(node.get_configuration()));
  CO_RETURN_IF_ERROR(check_host_id(node, candidate));
  const TlsCredentials current = get_credentials(node);
  // Nobody accepts an expired certificate, so its successor need not suit the old authorities.
  const bool is_current_valid =
      (co_await verify_certificate_chain(current, export_certificate_chain(current), {}))
          .has_value();
  if (is_current_valid) {
    CO_RETURN_IF_ERROR(co_await check_with_clients(current, candidate, operator_destination));
  }
  CO_RETURN_IF_ERROR(co_await check_with_peers(node, candidate, is_current_valid));
  co_return candidate;
}

}  // namespace

void register_certificate_handler(Node& node) {
  if (!node.get_configuration().accepts_internode_tls()) return;
  node.get_services().rpc->register_call_handler<CertificateQuery>(
      [&node](rpc::Endpoint source, CertificateQuery query) -> Task<Result<CertificateResponse>> {
        const TlsCredentials credentials = get_credentials(node);
        const Result<> trust = co_await verify_certificate_chain(
            credentials, std::move(query.chain), {source.address.ip, true});
        co_return CertificateResponse{trust ? "" : trust.error().message,
                                      export_certificate_chain(credentials)};
      });
}

Task<Result<>> reload_certificates(Node& node, std::optional<IpAddress> operator_destination) {
  const Result<TlsCredentials> credentials =
      co_await load_verified_credentials(node, operator_destination);
  if (!credentials) {
    co_return make_error(credentials.error().code, "{}; the previous TLS files stay in use",
                         credentials.error().message);
  }
  co_await run_on_all_cores(
      [&] { node.get_services().security->tls->replace_credentials(*credentials); });
  log_info("reloaded the TLS certificate {}", node.get_configuration().tls_certificate_file);
  co_return Result<>();
}

}  // namespace widecore::server
