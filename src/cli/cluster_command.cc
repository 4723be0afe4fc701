#include "cli/commands.h"
#include "cli/launcher/local_cluster.h"

namespace widecore::cli {
namespace {

struct ClusterArguments {
  std::string directory;
  LayoutFlags flags;
  uint32_t node_number = 0;
  uint32_t timeout_s = 3600;
  bool prints_json = false;

  Duration get_timeout() const { return std::chrono::seconds(timeout_s); }
};

void add_start_options(CLI::App& command, ClusterArguments& arguments) {
  LayoutFlags& flags = arguments.flags;
  command.add_option("--cores-per-node", flags.cores_per_node, "Default: 1")
      ->check(CLI::Range(1, 256));
  command.add_option("--cpus", flags.cpus, "The CPUs to divide among the cores, such as 0-5");
  command.add_option("--memory-per-core", flags.memory_per_core, "Default: 1G");
  command.add_option("--set", flags.settings, "A setting of 'widecore server', as NAME=VALUE");
  command.add_option("--timeout", arguments.timeout_s, "Seconds to wait until CQL is served")
      ->capture_default_str();
}

}  // namespace

void add_cluster_command(CLI::App& app, int& exit_code) {
  auto arguments = std::make_shared<ClusterArguments>();
  CLI::App* cluster = app.add_subcommand("cluster", "Run a cluster on this machine");
  cluster->require_subcommand(0, 1);
  const auto add_operation = [&](const char* name, const char* description,
                                 Task<Result<>> (*operation)(const ClusterArguments&)) {
    CLI::App* command = cluster->add_subcommand(name, description);
    command->add_option("--directory", arguments->directory, "Holds the files of all nodes")
        ->required();
    command->callback([arguments, operation, &exit_code] {
      exit_code = run_command([&] { return operation(*arguments); });
    });
    return command;
  };

  CLI::App* start = add_operation(
      "start", "Start the nodes, with the data and settings that the directory already has",
      [](const ClusterArguments& given) {
        return start_cluster(given.directory, given.flags, given.get_timeout());
      });
  start->add_option("--nodes", arguments->flags.node_count, "Default: 3")
      ->check(CLI::Range(1U, kMaxNodeNumber));
  start
      ->add_option("--datacenters", arguments->flags.datacenter_count,
                   "New nodes alternate between this many datacenters. Default: 1")
      ->check(CLI::Range(1U, kMaxNodeNumber));
  start
      ->add_option("--racks", arguments->flags.rack_count,
                   "New nodes of a datacenter alternate between this many racks. Default: 1")
      ->check(CLI::Range(1U, kMaxNodeNumber));
  start->add_option("--address-prefix", arguments->flags.address_prefix,
                    "Node I listens on this prefix followed by I. Default: 127.0.0.");
  add_start_options(*start, *arguments);

  CLI::App* start_one = add_operation("start-node", "Start one node again, or add it if it is new",
                                      [](const ClusterArguments& given) {
                                        return start_node(given.directory, given.node_number,
                                                          given.flags, given.get_timeout());
                                      });
  start_one->add_option("--node", arguments->node_number, "The node's number, from 1")
      ->required()
      ->check(CLI::Range(1U, kMaxNodeNumber));
  add_start_options(*start_one, *arguments);

  add_operation("stop", "Drain and stop the nodes",
                [](const ClusterArguments& given) { return stop_cluster(given.directory); });
  add_operation("status", "Print the state of each node", [](const ClusterArguments& given) {
    return print_cluster_status(given.directory, given.prints_json);
  })->add_flag("--json", arguments->prints_json, "Print one line of JSON");
}

}  // namespace widecore::cli
