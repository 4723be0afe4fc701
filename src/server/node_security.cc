#include "server/node_security.h"

#include "base/logging.h"
#include "runtime/cross_core.h"
#include "security/certificate_verification.h"
#include "security/secrets.h"

namespace widecore::server {
namespace {

// A recorded handshake allows offline guessing, so a short secret is no protection.
constexpr size_t kMinClusterSecretSize = 16;
constexpr Duration kHandshakeTimeout = 10s;

}  // namespace

Result<SecurityMaterial> read_secrets(const Configuration& configuration,
                                      const std::string& current_hash) {
  SecurityMaterial material;
  if (!configuration.superuser_password_file.empty()) {
    ASSIGN_OR_RETURN(const std::string password,
                     security::read_secret_file(configuration.superuser_password_file));
    const bool is_unchanged =
        !current_hash.empty() && security::verify_password(current_hash, password);
    material.built_in_role_hash = is_unchanged ? current_hash : security::hash_password(password);
  }
  if (!configuration.cluster_secret_file.empty()) {
    ASSIGN_OR_RETURN(
        material.cluster_secret,
        security::read_secret_file(configuration.cluster_secret_file, kMinClusterSecretSize));
    // OpenSSL takes milliseconds to load its algorithms on first use, which would stall a core.
    static_cast<void>(security::compute_mac(material.cluster_secret, {}));
  }
  if (!configuration.alternate_cluster_secret_file.empty()) {
    ASSIGN_OR_RETURN(material.alternate_cluster_secret,
                     security::read_secret_file(configuration.alternate_cluster_secret_file,
                                                kMinClusterSecretSize));
  }
  return material;
}

Task<Result<security::TlsCredentials>> load_node_tls_credentials(
    const Configuration& configuration) {
  CO_ASSIGN_OR_RETURN(security::TlsCredentials credentials,
                      co_await security::load_tls_credentials({configuration.tls_certificate_file,
                                                               configuration.tls_key_file,
                                                               configuration.tls_ca_file}));
  const Result<> verification = co_await security::verify_certificate_chain(
      credentials, security::export_certificate_chain(credentials),
      {configuration.get_advertised_address(), configuration.internode_tls});
  if (!verification) {
    co_return make_error(ErrorCode::invalid_configuration,
                         "the TLS certificate '{}' fails verification with tls_ca_file '{}': {}",
                         configuration.tls_certificate_file, configuration.tls_ca_file,
                         verification.error().message);
  }
  const Result<> handshake = co_await security::check_server_handshake(credentials);
  if (handshake) co_return credentials;
  co_return make_error(ErrorCode::invalid_configuration,
                       "a TLS 1.3 handshake fails with the certificate '{}' ({}); use a key of "
                       "type RSA, P-256, P-384 or Ed25519",
                       configuration.tls_certificate_file, handshake.error().message);
}

Task<Result<SecurityMaterial>> load_security_material(const Configuration& configuration) {
  CO_ASSIGN_OR_RETURN(SecurityMaterial material, co_await run_on_auxiliary_thread(
                                                     [&] { return read_secrets(configuration); }));
  if (configuration.uses_tls()) {
    CO_ASSIGN_OR_RETURN(material.tls_credentials,
                        co_await load_node_tls_credentials(configuration));
  } else if (!(configuration.tls_certificate_file + configuration.tls_key_file +
               configuration.tls_ca_file)
                  .empty()) {
    log_warning(
        "the TLS files are not used, because cql_tls, http_tls and internode_tls are false");
  }
  co_return material;
}

Result<std::optional<Uuid>> find_configured_host_id(const Configuration& configuration,
                                                    const security::TlsContext* tls) {
  const std::optional<Uuid> certified =
      tls ? security::find_certified_host_id(tls->get_credentials()) : std::nullopt;
  if (!certified) return configuration.host_id;
  if (configuration.host_id.value_or(*certified) == *certified) return certified;
  return make_error(ErrorCode::invalid_configuration,
                    "setting 'host_id' is {}, but the TLS certificate '{}' names host id {}",
                    format_uuid(*configuration.host_id), configuration.tls_certificate_file,
                    format_uuid(*certified));
}

CoreSecurity::CoreSecurity(const SecurityMaterial& material)
    : cluster_secret(material.cluster_secret),
      alternate_cluster_secret(material.alternate_cluster_secret),
      authenticator(material.built_in_role_hash.empty()
                        ? nullptr
                        : std::make_unique<Authenticator>(material.built_in_role_hash)),
      tls(material.tls_credentials == nullptr
              ? nullptr
              : std::make_unique<security::TlsContext>(material.tls_credentials)) {}

Task<Result<Socket>> open_server_socket(AcceptedConnection connection, security::TlsContext* tls) {
  Socket socket(std::move(connection));
  if (tls == nullptr) co_return socket;
  co_return co_await tls->perform_handshake(std::move(socket), security::TlsRole::cql_server,
                                            get_monotonic_time() + kHandshakeTimeout);
}

}  // namespace widecore::server
