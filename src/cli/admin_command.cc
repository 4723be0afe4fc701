#include "cli/commands.h"
#include "server/admin/admin_client.h"
#include "server/admin/cluster_backup_commands.h"
#include "server/configuration.h"

namespace widecore::cli {
namespace {

using server::AdminCommand;
using server::AdminParameter;
using server::Json;

struct AdminInvocation {
  std::string host = "127.0.0.1";
  bool prints_json = false;
  server::AdminArguments arguments;
  server::AdminClientOptions options{
      .report_progress = [](std::string_view text) { fmt::print(stderr, "{}\n", text); }};
};

Result<std::string> format_result(const AdminCommand& command, const Json& result) {
  try {
    return command.format_result(result);
  } catch (const Json::exception& exception) {
    return make_error(ErrorCode::protocol_error, "cannot format the result ({}); use --json",
                      exception.what());
  }
}

Result<> invoke_command(const AdminCommand& command, const AdminInvocation& invocation) {
  ASSIGN_OR_RETURN(const HostAndPort destination,
                   split_host_and_port(invocation.host, server::Configuration().http_port));
  ASSIGN_OR_RETURN(const Json result,
                   server::call_admin_command_blocking(destination, command.name,
                                                       invocation.arguments, invocation.options));
  if (invocation.prints_json) {
    fmt::print("{}\n", server::format_json(result));
    return {};
  }
  ASSIGN_OR_RETURN(const std::string text, format_result(command, result));
  fmt::print("{}", text);
  return {};
}

void add_parameter(CLI::App& subcommand, const AdminParameter& parameter,
                   server::AdminArguments& arguments) {
  const std::string flag_name = format_flag_name(parameter.name);
  if (parameter.kind == AdminParameter::Kind::flag) {
    subcommand.add_flag_callback(
        flag_name, [&] { arguments[parameter.name] = "true"; }, parameter.description);
    return;
  }
  subcommand
      .add_option_function<std::string>(
          flag_name, [&](const std::string& text) { arguments[parameter.name] = text; },
          parameter.description)
      ->required(parameter.kind == AdminParameter::Kind::required);
}

// Adds the backup commands to `admin`, or else all others.
void add_command_group(CLI::App* admin, bool is_backup_group, int& exit_code) {
  auto invocation = std::make_shared<AdminInvocation>();
  admin->require_subcommand(0, 1);
  admin->add_option("--host", invocation->host, "The node, as HOST or HOST:HTTP_PORT")
      ->capture_default_str();
  server::AdminClientOptions& options = invocation->options;
  admin->add_option("--username", options.username, "A superuser")->capture_default_str();
  admin->add_option("--password-file", options.password_file, "Holds the superuser's password");
  admin->add_option("--tls-ca-file", options.tls_ca_file, "Use TLS, and trust these authorities");
  admin->add_flag("--allow-plaintext-password", options.allows_plaintext_password,
                  "Send the password without TLS, to a server whose identity is unverified");
  admin->add_flag("--json", invocation->prints_json, "Print the result as one line of JSON");
  for (const AdminCommand& command : server::get_admin_commands()) {
    if (command.name.starts_with(server::kBackupCommandPrefix) != is_backup_group) continue;
    const std::string name =
        command.name.substr(is_backup_group ? server::kBackupCommandPrefix.size() : 0);
    CLI::App* subcommand = admin->add_subcommand(name, command.description)->fallthrough();
    for (const AdminParameter& parameter : command.parameters) {
      add_parameter(*subcommand, parameter, invocation->arguments);
    }
    subcommand->callback([&command, invocation, &exit_code] {
      const Result<> result = invoke_command(command, *invocation);
      exit_code = result ? EXIT_SUCCESS : report_error(result.error());
    });
  }
}

}  // namespace

void add_admin_command(CLI::App& app, int& exit_code) {
  add_command_group(app.add_subcommand("admin", "Inspect or operate a running node"),
                    /*is_backup_group=*/false, exit_code);
  add_command_group(app.add_subcommand("backup", "Back up or restore the whole cluster"),
                    /*is_backup_group=*/true, exit_code);
}

}  // namespace widecore::cli
