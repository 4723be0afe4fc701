#include "server/admin/admin_command.h"
#include "server/certificate_reload.h"
#include "server/node.h"

namespace widecore::server {
namespace {

Task<Result<Json>> execute_reload_certificates(AdminCall& call) {
  if (!call.node.get_configuration().uses_tls()) {
    co_return make_error(ErrorCode::invalid_argument, "no port of this node uses TLS");
  }
  CO_RETURN_IF_ERROR(co_await reload_certificates(call.node, call.local_address));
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
