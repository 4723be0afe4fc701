#include "base/logging.h"
#include "runtime/cross_core.h"
#include "server/admin/admin_command.h"
#include "server/node.h"
#include "server/node_security.h"

namespace widecore::server {
namespace {

Task<Result<Json>> execute_reload_certificates(AdminCall& call) {
  const Configuration& configuration = call.node.get_configuration();
  if (!configuration.uses_tls()) {
    co_return make_error(ErrorCode::invalid_argument, "no port of this node uses TLS");
  }
  CO_ASSIGN_OR_RETURN(const security::TlsCredentials credentials,
                      co_await load_node_tls_credentials(configuration));
  co_await run_on_all_cores(
      [&] { call.node.get_services().security->tls->replace_credentials(credentials); });
  log_info("reloaded the TLS certificate {}", configuration.tls_certificate_file);
  co_return Json::object();
}

}  // namespace

AdminCommand make_reload_certificates_command() {
  return {.name = "reload-certificates",
          .description = "Read the TLS files again, for new connections",
          .execute = execute_reload_certificates,
          .format_result = [](const Json&) { return std::string("The TLS files are reloaded.\n"); },
          .is_available_while_starting = true};
}

}  // namespace widecore::server
