#include "cli/launcher/cluster_layout.h"

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>

#include "cli/launcher/runtime_link.h"

namespace widecore::cli {
namespace {

namespace fs = std::filesystem;
using server::Configuration;
using server::CpuList;

constexpr uint32_t kDefaultNodeCount = 3;
constexpr uint32_t kMaxSeedCount = 3;
// The settings that name an entry of the node's directory.
constexpr std::pair<std::string Configuration::*, const char*> kNodePaths[] = {
    {&Configuration::data_directory, "data"},
    {&Configuration::runtime_directory, kRuntimeLinkName},
    {&Configuration::cluster_id_file, "cluster_id"}};

// What a new node needs in addition to the first node's configuration. It is kept in cluster.json.
struct Layout {
  std::string address_prefix = "127.0.0.";
  std::string cpus;  // Empty: every CPU that the launcher may use.
  uint32_t datacenter_count = 1;
  uint32_t rack_count = 1;  // In each datacenter.
  NLOHMANN_DEFINE_TYPE_INTRUSIVE(Layout, address_prefix, cpus, datacenter_count, rack_count)
};

fs::path get_layout_path(const fs::path& directory) { return directory / "cluster.json"; }

Result<Layout> load_layout(const fs::path& directory) {
  std::ifstream file(get_layout_path(directory));
  try {
    return file ? nlohmann::json::parse(file).get<Layout>() : Layout();
  } catch (const nlohmann::json::exception& exception) {
    return make_error(ErrorCode::invalid_configuration, "{}: {}",
                      get_layout_path(directory).string(), exception.what());
  }
}

Result<CpuList> parse_cpus_flag(const std::string& text) {
  Configuration parsed;
  RETURN_IF_ERROR(server::apply_setting(parsed, "cpus", text));
  return parsed.cpus;
}

Result<IpAddress> make_node_address(const Layout& layout, uint32_t number) {
  const std::string text = layout.address_prefix + std::to_string(number);
  const Result<IpAddress> address = parse_ip_address(text);
  if (address && !address->is_ipv6 && address->bytes[0] == 127) return address;
  return make_error(ErrorCode::invalid_configuration,
                    "--address-prefix '{}' gives node {} the address '{}', which is not an IPv4 "
                    "loopback address",
                    layout.address_prefix, number, text);
}

// Gives node `number` of `node_count` its consecutive share of the layout's CPUs.
Result<> assign_cpus(Configuration& configuration, const Layout& layout, uint32_t number,
                     uint32_t node_count) {
  ASSIGN_OR_RETURN(configuration.auxiliary_cpus, parse_cpus_flag(layout.cpus));
  const bool is_explicit = !configuration.auxiliary_cpus.ids.empty();
  const std::vector<int> cpus =
      is_explicit ? configuration.auxiliary_cpus.ids : get_available_cpus();
  configuration.cpus.ids.clear();
  for (uint32_t core = 0; core < configuration.cores; ++core) {
    configuration.cpus.ids.push_back(
        cpus[((number - 1) * configuration.cores + core) % cpus.size()]);
  }
  // Polling needs a CPU for every core, and one more for the clients unless they run elsewhere.
  const bool shares_cpus = node_count * configuration.cores + (is_explicit ? 0 : 1) > cpus.size();
  configuration.idle_poll_us = shares_cpus ? 0us : Configuration().idle_poll_us;
  return {};
}

Result<> apply_size_flags(Configuration& configuration, const LayoutFlags& flags) {
  configuration.cores = flags.cores_per_node.value_or(configuration.cores);
  if (!flags.memory_per_core) return {};
  return server::apply_setting(configuration, "memory_per_core", *flags.memory_per_core);
}

// Applies the --set flags, and writes the file unless the result is invalid.
Result<> save_configuration(const NodeProcess& node, Configuration configuration,
                            const LayoutFlags& flags) {
  // The file of an earlier release lacks some of them.
  for (const auto& [member, name] : kNodePaths) {
    if (configuration.*member == Configuration().*member) configuration.*member = name;
  }
  for (const std::string_view assignment : flags.settings) {
    const size_t separator = assignment.find('=');
    if (separator == assignment.npos) {
      return make_error(ErrorCode::invalid_configuration, "--set '{}' is not NAME=VALUE",
                        assignment);
    }
    RETURN_IF_ERROR(server::apply_setting(configuration, assignment.substr(0, separator),
                                          assignment.substr(separator + 1)));
  }
  // A relative path lets the cluster's directory be moved.
  for (const auto& [member, name] : kNodePaths) {
    std::string& path = configuration.*member;
    if (path == node.get_directory() / name) path = name;
  }
  RETURN_IF_ERROR(server::validate_configuration(configuration));
  std::error_code ignored_error;  // Writing the file then fails.
  fs::create_directory(node.get_directory(), ignored_error);
  return write_text_file(node.get_configuration_path(),
                         server::format_configuration(configuration));
}

// Returns the node's own configuration if it has one, and otherwise one derived from the first of
// `existing_nodes`, or from the defaults.
Result<Configuration> load_or_derive_configuration(const NodeProcess& node, const Layout& layout,
                                                   const std::vector<NodeProcess>& existing_nodes,
                                                   uint32_t node_count) {
  if (node.has_configuration()) {
    return server::load_configuration_file(node.get_configuration_path());
  }
  Configuration configuration{.cores = 1};
  if (!existing_nodes.empty()) {
    ASSIGN_OR_RETURN(configuration,
                     server::load_configuration_file(existing_nodes[0].get_configuration_path()));
  }
  ASSIGN_OR_RETURN(configuration.listen_address, make_node_address(layout, node.get_number()));
  const uint32_t index = node.get_number() - 1;
  if (layout.datacenter_count > 1) {
    configuration.datacenter = fmt::format("datacenter{}", index % layout.datacenter_count + 1);
  }
  if (layout.rack_count > 1) {
    configuration.rack =
        fmt::format("rack{}", index / layout.datacenter_count % layout.rack_count + 1);
  }
  for (const auto& [member, name] : kNodePaths) configuration.*member = name;
  configuration.seeds.clear();
  for (uint32_t number = 1; number <= std::min(node_count, kMaxSeedCount); ++number) {
    configuration.seeds.push_back(layout.address_prefix + std::to_string(number));
  }
  return configuration;
}

// If no node runs or has data, nothing is left of the cluster, and the nodes may found a new one.
Result<> remove_id_of_erased_cluster(const std::vector<NodeProcess>& nodes) {
  std::vector<fs::path> id_paths;
  std::error_code error;
  for (const NodeProcess& node : nodes) {
    ASSIGN_OR_RETURN(const Configuration configuration,
                     server::load_configuration_file(node.get_configuration_path()));
    if (node.find_pid() || !(fs::is_empty(configuration.data_directory, error) ||
                             error == std::errc::no_such_file_or_directory)) {
      return {};
    }
    id_paths.emplace_back(configuration.cluster_id_file);
  }
  for (const fs::path& path : id_paths) fs::remove(path, error);  // Otherwise the node waits.
  return {};
}

}  // namespace

std::vector<NodeProcess> list_nodes(const fs::path& directory) {
  std::vector<NodeProcess> nodes;
  for (uint32_t number = 1; number <= kMaxNodeNumber; ++number) {
    if (const NodeProcess node(directory, number); node.has_configuration()) nodes.push_back(node);
  }
  return nodes;
}

Result<std::vector<NodeProcess>> configure_cluster(const fs::path& directory,
                                                   const LayoutFlags& flags) {
  const std::vector<NodeProcess> existing_nodes = list_nodes(directory);
  ASSIGN_OR_RETURN(Layout layout, load_layout(directory));
  if (!existing_nodes.empty() &&
      flags.address_prefix.value_or(layout.address_prefix) != layout.address_prefix) {
    return make_error(ErrorCode::invalid_configuration,
                      "the cluster in {} has --address-prefix '{}', which cannot be changed",
                      directory.string(), layout.address_prefix);
  }
  layout.address_prefix = flags.address_prefix.value_or(layout.address_prefix);
  layout.cpus = flags.cpus.value_or(layout.cpus);
  layout.datacenter_count = flags.datacenter_count.value_or(layout.datacenter_count);
  layout.rack_count = flags.rack_count.value_or(layout.rack_count);
  const uint32_t node_count = flags.node_count.value_or(
      existing_nodes.empty() ? kDefaultNodeCount : existing_nodes.back().get_number());
  RETURN_IF_ERROR(make_node_address(layout, node_count));
  RETURN_IF_ERROR(remove_id_of_erased_cluster(existing_nodes));

  std::vector<NodeProcess> nodes;
  for (uint32_t number = 1; number <= node_count; ++number) {
    const NodeProcess& node = nodes.emplace_back(directory, number);
    ASSIGN_OR_RETURN(Configuration configuration,
                     load_or_derive_configuration(node, layout, existing_nodes, node_count));
    RETURN_IF_ERROR(apply_size_flags(configuration, flags));
    if (!node.has_configuration() || flags.cpus || flags.cores_per_node) {
      RETURN_IF_ERROR(assign_cpus(configuration, layout, number, node_count));
    }
    RETURN_IF_ERROR(save_configuration(node, configuration, flags));
  }
  RETURN_IF_ERROR(write_text_file(get_layout_path(directory), nlohmann::json(layout).dump(2)));
  return nodes;
}

Result<NodeProcess> configure_node(const fs::path& directory, uint32_t number,
                                   const LayoutFlags& flags) {
  const std::vector<NodeProcess> existing_nodes = list_nodes(directory);
  ASSIGN_OR_RETURN(Layout layout, load_layout(directory));
  NodeProcess node(directory, number);
  ASSIGN_OR_RETURN(Configuration configuration,
                   load_or_derive_configuration(node, layout, existing_nodes,
                                                existing_nodes.back().get_number()));
  RETURN_IF_ERROR(apply_size_flags(configuration, flags));
  if (flags.cpus) {
    layout.cpus = *flags.cpus;
    RETURN_IF_ERROR(assign_cpus(configuration, layout, 1, 1));
  } else if (!node.has_configuration() || flags.cores_per_node) {
    RETURN_IF_ERROR(assign_cpus(configuration, layout, number,
                                std::max(number, existing_nodes.back().get_number())));
  }
  RETURN_IF_ERROR(save_configuration(node, configuration, flags));
  return node;
}

}  // namespace widecore::cli
