#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "cli/launcher/node_process.h"
#include "server/configuration.h"

namespace widecore::cli {

// The flags that shape a local cluster. An absent flag keeps the value in the directory.
struct LayoutFlags {
  std::optional<uint32_t> node_count;
  std::optional<uint32_t> datacenter_count;
  std::optional<uint32_t> rack_count;
  std::optional<uint32_t> cores_per_node;
  std::optional<std::string> cpus;
  std::optional<std::string> memory_per_core;
  std::optional<std::string> address_prefix;
  std::vector<std::string> settings;  // Each is NAME=VALUE.
};

// Returns the nodes that have a configuration file in `directory`, ordered by number.
std::vector<NodeProcess> list_nodes(const std::filesystem::path& directory);

// Writes the configuration files of all nodes that `cluster start` runs, and returns those nodes.
// An existing file keeps the settings that `flags` do not change.
Result<std::vector<NodeProcess>> configure_cluster(const std::filesystem::path& directory,
                                                   const LayoutFlags& flags);
// Writes the configuration file of one node of an existing cluster. A new node gets the settings of
// the first node. Here `flags.cpus` are the CPUs of this node alone.
Result<NodeProcess> configure_node(const std::filesystem::path& directory, uint32_t number,
                                   const LayoutFlags& flags);

}  // namespace widecore::cli
