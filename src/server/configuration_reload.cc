#include "server/configuration_reload.h"

#include <fmt/format.h>

#include "base/logging.h"
#include "runtime/cross_core.h"
#include "server/certificate_reload.h"
#include "server/node.h"
#include "server/node_security.h"

namespace widecore::server {
namespace {

constexpr Duration kStartPollInterval = 100ms;

// Reads the paths with which the node started.
Task<Result<>> reload_secret_files(Node& node) {
  const CoreSecurity& current = *node.get_services().security;
  const std::string hash =
      current.authenticator ? current.authenticator->get_built_in_role_hash() : "";
  CO_ASSIGN_OR_RETURN(
      const SecurityMaterial material,
      co_await run_on_auxiliary_thread([configuration = node.get_configuration(), hash] {
        return read_secrets(configuration, hash);
      }));
  if (material.cluster_secret != current.cluster_secret) {
    log_warning("the content of cluster_secret_file has changed, which needs a restart");
  }
  if (material.alternate_cluster_secret != current.alternate_cluster_secret) {
    log_warning("the content of alternate_cluster_secret_file has changed, which needs a restart");
  }
  if (material.built_in_role_hash.empty()) co_return Result<>();
  co_await run_on_all_cores([&] {
    node.get_services().security->authenticator->set_built_in_role_hash(
        material.built_in_role_hash);
  });
  co_return Result<>();
}

Task<> reload_configuration(Node& node, const Configuration& loaded) {
  std::vector<std::string> applied_changes;
  for (const Setting& setting : get_settings()) {
    const std::string old_value = setting.format_value(node.get_configuration());
    const std::string new_value = setting.format_value(loaded);
    if (new_value == old_value) continue;
    if (is_setting_reloadable(setting.name)) {
      applied_changes.push_back(fmt::format("{}={}", setting.name, new_value));
    } else {
      log_warning("setting '{}' stays '{}'; its new value '{}' needs a restart", setting.name,
                  old_value, new_value);
    }
  }
  co_await node.apply_reloadable_settings(loaded);
  if (const Result<> result = co_await reload_secret_files(node); !result) {
    log_error("{}; the previous password and cluster secret stay in use", result.error().message);
  }
  if (node.get_configuration().uses_tls()) {
    const Result<> result = co_await reload_certificates(node, std::nullopt);
    if (!result) log_error("{}", result.error().message);
  }
  if (applied_changes.empty()) applied_changes.emplace_back("none");
  log_info("reloaded the configuration; applied changes: {}", fmt::join(applied_changes, ", "));
}

}  // namespace

Task<> serve_reload_requests(Node& node, Event& reload_request,
                             ConfigurationLoader load_configuration) {
  while (true) {
    co_await reload_request.wait();
    if (node.get_state() == NodeState::starting) {
      log_info("SIGHUP: the configuration will be reloaded when the node has started");
    }
    while (node.get_state() == NodeState::starting) co_await sleep_for(kStartPollInterval);
    reload_request.reset();
    const Result<Configuration> loaded = co_await run_on_auxiliary_thread(load_configuration);
    if (loaded) {
      co_await reload_configuration(node, *loaded);
    } else {
      log_error("cannot reload the configuration, so nothing changes: {}", loaded.error().message);
    }
  }
}

}  // namespace widecore::server
