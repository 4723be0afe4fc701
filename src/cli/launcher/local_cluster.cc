#include "cli/launcher/local_cluster.h"

#include <sys/wait.h>

#include <algorithm>
#include <csignal>

#include "cli/launcher/runtime_link.h"
#include "runtime/timer.h"
#include "server/admin/admin_client.h"

namespace widecore::cli {
namespace {

namespace fs = std::filesystem;
using server::Configuration;
using server::Json;

constexpr Duration kPollInterval = 20ms;
constexpr Duration kProgressInterval = 5s;
constexpr Duration kStatusTimeout = 2s;
constexpr Duration kVerificationTimeout = 10s;
constexpr Duration kStopTimeout = 30s;

struct LaunchedNode {
  NodeProcess process;
  Configuration configuration;
  pid_t child_pid = 0;  // 0 if the node was already running.
};

Result<fs::path> find_cluster_directory(const std::string& directory) {
  std::error_code error;
  fs::path path = fs::canonical(directory, error);
  if (!error && !list_nodes(path).empty()) return path;
  return make_error(ErrorCode::not_found, "{} holds no cluster; use 'widecore cluster start'",
                    directory);
}

// Returns null if the node does not answer. Another cluster may answer at the same address.
Task<Json> fetch_status(const Configuration& configuration) {
  Result<Json> status = co_await server::call_admin_command(
      {configuration.listen_address, configuration.http_port}, "status", {},
      {.password_file = configuration.superuser_password_file,
       .tls_ca_file = configuration.requires_tls_for_admin_api() ? configuration.tls_ca_file : "",
       .allows_plaintext_password = server::is_loopback_address(configuration.listen_address),
       .idle_timeout = kStatusTimeout});
  const bool is_this_node =
      status && status->is_object() && (*status)["data_directory"] == configuration.data_directory;
  co_return is_this_node ? std::move(*status) : Json();
}

// Tells whether `status` is that of a serving node that sees all of `peers` as serving.
bool is_ready(Json status, const std::vector<LaunchedNode>& peers) {
  return status["state"] == "serving" && std::ranges::all_of(peers, [&](const LaunchedNode& peer) {
           return std::ranges::any_of(status["nodes"], [&](Json& node) {
             return node["address"] == format_ip_address(peer.configuration.listen_address) &&
                    node["is_serving"] == true;
           });
         });
}

// A restarted node answers reads only after another replica has verified its disk.
bool is_being_verified(Json status) {
  const auto is_up = [](Json& node) { return node["is_up"] == true; };
  return status["recovery"]["is_verified"] == false &&
         std::ranges::count_if(status["nodes"], is_up) > 1;
}

Result<> check_all_are_running(const std::vector<LaunchedNode>& nodes) {
  for (const LaunchedNode& node : nodes) {
    const bool is_running = node.child_pid != 0 ? waitpid(node.child_pid, nullptr, WNOHANG) == 0
                                                : node.process.find_pid().has_value();
    if (is_running) continue;
    return make_error(ErrorCode::internal, "node {} exited; the end of {}:{}",
                      node.process.get_number(), node.process.get_log_path().string(),
                      node.process.read_log_tail());
  }
  return {};
}

Task<Result<>> wait_until_ready(const std::vector<LaunchedNode>& nodes, Duration timeout) {
  const MonotonicTime deadline = get_monotonic_time() + timeout;
  MonotonicTime progress_time = get_monotonic_time() + kProgressInterval;
  for (const LaunchedNode& node : nodes) {
    const uint32_t number = node.process.get_number();
    while (!is_ready(co_await fetch_status(node.configuration), nodes)) {
      CO_RETURN_IF_ERROR(check_all_are_running(nodes));
      if (get_monotonic_time() >= deadline) {
        co_return make_error(ErrorCode::timeout,
                             "node {} is not ready after {} s; the end of {}:{}", number,
                             to_seconds(timeout), node.process.get_log_path().string(),
                             node.process.read_log_tail());
      }
      if (get_monotonic_time() >= progress_time) {
        fmt::print("Waiting for node {}\n", number);
        progress_time += kProgressInterval;
      }
      co_await sleep_for(kPollInterval);
    }
    fmt::print(
        "Node {} serves CQL on {}\n", number,
        format_socket_address({node.configuration.listen_address, node.configuration.cql_port}));
  }
  // The replica that a node needs may be down, so this wait may expire without an error.
  const MonotonicTime verification_deadline = get_monotonic_time() + kVerificationTimeout;
  for (const LaunchedNode& node : nodes) {
    while (get_monotonic_time() < verification_deadline &&
           is_being_verified(co_await fetch_status(node.configuration))) {
      co_await sleep_for(kPollInterval);
    }
  }
  co_return Result<>();
}

Task<Result<>> stop_nodes(std::vector<NodeProcess> nodes) {
  const auto has_exited = [](const NodeProcess& node) { return !node.find_pid(); };
  for (const int signal_number : {SIGTERM, SIGKILL}) {
    for (const NodeProcess& node : nodes) {
      node.send_signal(signal_number);
      node.send_signal(SIGCONT);
    }
    const MonotonicTime deadline = get_monotonic_time() + kStopTimeout;
    while (!std::ranges::all_of(nodes, has_exited) && get_monotonic_time() < deadline) {
      co_await sleep_for(kPollInterval);
    }
  }
  for (const NodeProcess& node : nodes) {
    if (!has_exited(node)) {
      co_return make_error(ErrorCode::timeout, "node {} did not exit", node.get_number());
    }
    node.remove_pid_file();
  }
  co_return Result<>();
}

Result<> launch_node(const NodeProcess& process, std::vector<LaunchedNode>& nodes) {
  ASSIGN_OR_RETURN(Configuration configuration,
                   server::load_configuration_file(process.get_configuration_path()));
  LaunchedNode& node = nodes.emplace_back(process, std::move(configuration));
  if (process.find_pid()) {
    fmt::print("Node {} is already running\n", process.get_number());
    return {};
  }
  if (const Result<> linked = create_runtime_link(process.get_directory() / kRuntimeLinkName);
      !linked) {
    fmt::print(stderr, "Node {} has no runtime directory: {}\n", process.get_number(),
               linked.error().message);
  }
  ASSIGN_OR_RETURN(node.child_pid, process.start_process());
  return {};
}

Task<Result<>> start_nodes(std::vector<NodeProcess> processes, Duration timeout) {
  remove_unlinked_runtime_directories();
  std::vector<LaunchedNode> nodes;
  Result<> result;
  for (const NodeProcess& process : processes) {
    if (result) result = launch_node(process, nodes);
  }
  if (result) result = co_await wait_until_ready(nodes, timeout);
  if (result) co_return result;
  processes.clear();
  for (const LaunchedNode& node : nodes) {
    // Another command may have replaced a process that has exited.
    if (node.process.find_pid() == node.child_pid) processes.push_back(node.process);
  }
  CO_RETURN_IF_ERROR(co_await stop_nodes(std::move(processes)));
  co_return result;
}

}  // namespace

Task<Result<>> start_cluster(std::string directory, LayoutFlags flags, Duration timeout) {
  std::error_code error;
  fs::create_directories(directory, error);
  const fs::path path = error ? fs::path() : fs::canonical(directory, error);
  if (error) {
    co_return make_error(ErrorCode::io_error, "cannot create {}: {}", directory, error.message());
  }
  CO_ASSIGN_OR_RETURN(std::vector<NodeProcess> nodes, configure_cluster(path, flags));
  co_return co_await start_nodes(std::move(nodes), timeout);
}

Task<Result<>> start_node(std::string directory, uint32_t number, LayoutFlags flags,
                          Duration timeout) {
  CO_ASSIGN_OR_RETURN(const fs::path path, find_cluster_directory(directory));
  CO_ASSIGN_OR_RETURN(const NodeProcess node, configure_node(path, number, flags));
  co_return co_await start_nodes({node}, timeout);
}

Task<Result<>> stop_cluster(std::string directory) {
  CO_ASSIGN_OR_RETURN(const fs::path path, find_cluster_directory(directory));
  CO_RETURN_IF_ERROR(co_await stop_nodes(list_nodes(path)));
  fmt::print("All nodes in {} are stopped\n", directory);
  co_return Result<>();
}

Task<Result<>> print_cluster_status(std::string directory, bool prints_json) {
  CO_ASSIGN_OR_RETURN(const fs::path path, find_cluster_directory(directory));
  Json nodes = Json::array();
  std::vector<std::vector<std::string>> rows = {{"NODE", "ADDRESS", "PID", "STATE"}};
  for (const NodeProcess& node : list_nodes(path)) {
    CO_ASSIGN_OR_RETURN(const Configuration configuration,
                        server::load_configuration_file(node.get_configuration_path()));
    const std::string address = format_ip_address(configuration.listen_address);
    const std::optional<pid_t> pid = node.find_pid();
    std::string state = "stopped";
    if (pid) {
      Json status = co_await fetch_status(configuration);
      state = status["state"].is_string() ? status["state"].get<std::string>() : "unresponsive";
    }
    nodes.push_back({{"node", node.get_number()},
                     {"address", address},
                     {"pid", pid ? Json(*pid) : Json()},
                     {"state", state}});
    rows.push_back(
        {std::to_string(node.get_number()), address, pid ? std::to_string(*pid) : "-", state});
  }
  fmt::print("{}", prints_json ? server::format_json(nodes) + '\n' : server::format_table(rows));
  co_return Result<>();
}

}  // namespace widecore::cli
