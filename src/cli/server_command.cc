#include <csignal>
#include <map>

#include "backup/snapshot_format.h"
#include "cli/commands.h"
#include "server/automation/safe_restart.h"
#include "server/cgroup_limits.h"
#include "server/configuration.h"
#include "server/configuration_reload.h"
#include "server/node.h"

namespace widecore::cli {
namespace {

struct ServerArguments {
  std::optional<std::string> configuration_path;
  std::map<std::string, std::string> settings;
  bool prints_configuration = false;
};

Result<server::Configuration> load_configuration(const ServerArguments& arguments) {
  server::Configuration configuration;
  if (arguments.configuration_path) {
    ASSIGN_OR_RETURN(configuration, server::load_configuration_file(*arguments.configuration_path));
  }
  for (const auto& [name, text] : arguments.settings) {
    RETURN_IF_ERROR(server::apply_setting(configuration, name, text));
  }
  RETURN_IF_ERROR(server::validate_configuration(configuration));
  return configuration;
}

// Earlier releases ignore this signal, whereas SIGUSR1 would end all of their nodes at once.
constexpr int kRestartSignal = SIGURG;

// They stay pending until the runtime reads them.
void block_request_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGHUP);
  sigaddset(&signals, kRestartSignal);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

Result<int> run_server(const ServerArguments& arguments) {
  block_request_signals();
  ASSIGN_OR_RETURN(const server::Configuration configuration, load_configuration(arguments));
  if (arguments.prints_configuration) {
    fmt::print("{}", server::format_configuration(configuration));
    return EXIT_SUCCESS;
  }
  const std::vector<int> cpus = get_available_cpus();
  ASSIGN_OR_RETURN(const server::Configuration fitted,
                   server::fit_to_limits(configuration, server::read_cgroup_limits(), cpus));
  RuntimeOptions options = server::make_runtime_options(fitted, cpus);
  options.isolated_directory = backup::get_snapshots_directory(configuration.data_directory);
  Event reload_request;
  Event restart_request;
  options.handle_signal = [&](int signal_number) {
    (signal_number == kRestartSignal ? restart_request : reload_request).set();
  };
  set_min_log_level(configuration.log_level);
  return run_runtime(options, [&]() -> Task<int> {
    if (fitted.cores != configuration.cores ||
        fitted.memory_per_core.bytes != configuration.memory_per_core.bytes) {
      log_info("the limits of the cgroup allow cores={} memory_per_core={}M", options.core_count,
               fitted.memory_per_core.bytes / 1_MiB);
    }
    server::Node node(configuration);
    node.enable_founding_guard();
    spawn(server::serve_reload_requests(node, reload_request,
                                        [&] { return load_configuration(arguments); }));
    spawn(server::serve_restart_request(node, restart_request));
    co_await node.run_until_terminated();
    co_return EXIT_FAILURE;
  });
}

}  // namespace

void add_server_command(CLI::App& app, int& exit_code) {
  auto arguments = std::make_shared<ServerArguments>();
  CLI::App* command = app.add_subcommand("server", "Run one node in the foreground");
  command->add_option_function<std::string>(
      "--config", [arguments](const std::string& path) { arguments->configuration_path = path; },
      "A YAML file of settings. Flags take precedence over it.");
  command->add_flag("--print-config", arguments->prints_configuration,
                    "Check the settings, print them as YAML and exit.");
  for (const server::Setting& setting : server::get_settings()) {
    command
        ->add_option_function<std::string>(
            format_flag_name(setting.name),
            [arguments, &setting](const std::string& text) {
              arguments->settings[setting.name] = text;
            },
            setting.description)
        ->default_str(setting.format_value({}))
        ->group("Settings");
  }
  command->callback([arguments, &exit_code] {
    const Result<int> result = run_server(*arguments);
    exit_code = result ? *result : report_error(result.error());
  });
}

}  // namespace widecore::cli
