#include "cql/ddl/schema_plan.h"

#include <fmt/format.h>

#include "model/compression_option.h"
#include "model/table_options.h"

namespace widecore::cql {
namespace {

constexpr size_t kMaxSchemaChangeSize = 256_KiB;
// For a replication map without a factor, unless there are fewer nodes.
constexpr uint32_t kDefaultReplicationFactor = 3;
constexpr std::string_view kStrategyPackage = "org.apache.cassandra.locator.";
constexpr std::string_view kSimpleStrategy = "SimpleStrategy";
constexpr std::string_view kNetworkTopologyStrategy = "NetworkTopologyStrategy";

using Warnings = std::vector<std::string>;

template <typename T, typename... Candidates>
constexpr bool kIsOneOf = (std::is_same_v<T, Candidates> || ...);

template <typename... Args>
std::unexpected<Error> make_replication_error(fmt::format_string<Args...> format, Args&&... args) {
  return make_error(ErrorCode::invalid_configuration, "replication: {}",
                    fmt::format(format, std::forward<Args>(args)...));
}

Result<ReplicationStrategy> parse_strategy(const NameMap<std::string>& entries) {
  const auto entry = entries.find("class");
  std::string_view name;
  if (entry != entries.end()) name = entry->second;
  if (name.starts_with(kStrategyPackage)) name.remove_prefix(kStrategyPackage.size());
  if (name == kSimpleStrategy) return ReplicationStrategy::simple;
  if (name == kNetworkTopologyStrategy) return ReplicationStrategy::network_topology;
  return make_replication_error("'class' is '{}'; it must be '{}' or '{}'", name, kSimpleStrategy,
                                kNetworkTopologyStrategy);
}

// Sets the factor that `key` names. 'replication_factor' is the default of every datacenter.
Result<void> set_factor(ReplicationSettings& settings, const std::string& key, uint32_t factor,
                        const NameMap<uint32_t>& node_counts) {
  const bool is_default = key == "replication_factor";
  if (settings.strategy == ReplicationStrategy::simple) {
    if (!is_default) return make_replication_error("{} has no option '{}'", kSimpleStrategy, key);
    settings.replication_factor = factor;
  } else if (is_default) {
    for (const auto& entry : node_counts) settings.datacenter_factors.emplace(entry.first, factor);
  } else if (factor == 0 || node_counts.contains(key)) {
    settings.datacenter_factors[key] = factor;
  } else {
    std::vector<std::string_view> datacenters;
    for (const auto& entry : node_counts) datacenters.push_back(entry.first);
    return make_replication_error("unknown datacenter '{}'; the cluster has: {}", key,
                                  fmt::join(datacenters, ", "));
  }
  return {};
}

Result<> set_default_factors(ReplicationSettings& settings, const NameMap<uint32_t>& node_counts,
                             const ReplicationSettings* current, Warnings& warnings) {
  if (current != nullptr) {
    if (current->strategy != settings.strategy) {
      return make_replication_error("a change of 'class' needs 'replication_factor'");
    }
    settings = *current;
    return {};
  }
  for (const auto& [datacenter, node_count] : node_counts) {
    uint32_t& factor = settings.strategy == ReplicationStrategy::simple
                           ? settings.replication_factor
                           : settings.datacenter_factors[datacenter];
    factor = std::min(factor + node_count, kDefaultReplicationFactor);
  }
  warnings.push_back(fmt::format("no replication factor is given; the keyspace has {} replicas",
                                 settings.get_total_factor()));
  return {};
}

// `current` has the settings that an ALTER KEYSPACE replaces, and is otherwise null.
Result<ReplicationSettings> parse_replication(const OptionValue& value,
                                              const NameMap<uint32_t>& node_counts,
                                              const ReplicationSettings* current,
                                              Warnings& warnings) {
  const auto* entries = std::get_if<NameMap<std::string>>(&value);
  if (entries == nullptr) {
    return make_error(ErrorCode::syntax_error, "keyspace option replication needs a map");
  }
  ReplicationSettings settings;
  ASSIGN_OR_RETURN(settings.strategy, parse_strategy(*entries));
  if (entries->size() == 1)
    RETURN_IF_ERROR(set_default_factors(settings, node_counts, current, warnings));
  for (const auto& [key, text] : *entries) {
    if (key == "class") continue;
    const auto factor = parse_option_number<uint16_t>(text);
    if (!factor) return make_replication_error("'{}' is '{}', not a number of replicas", key, text);
    RETURN_IF_ERROR(set_factor(settings, key, *factor, node_counts));
  }
  std::erase_if(settings.datacenter_factors, [](const auto& entry) { return entry.second == 0; });
  const uint32_t total_factor = settings.get_total_factor();
  if (total_factor == 0 || total_factor > kMaxTotalReplicationFactor) {
    return make_replication_error("the total replication factor is {}; it must be 1 to {}",
                                  total_factor, kMaxTotalReplicationFactor);
  }
  return settings;
}

void warn_of_missing_nodes(const ReplicationSettings& settings,
                           const NameMap<uint32_t>& node_counts, Warnings& warnings) {
  const auto check_factor = [&](uint32_t factor, uint32_t node_count, std::string_view scope) {
    if (factor <= node_count) return;
    warnings.push_back(fmt::format("replication factor {} exceeds the number of nodes in {}, {}",
                                   factor, scope, node_count));
  };
  uint32_t total_node_count = 0;
  for (const auto& [datacenter, node_count] : node_counts) {
    total_node_count += node_count;
    if (settings.strategy == ReplicationStrategy::network_topology) {
      check_factor(settings.get_datacenter_factor(datacenter), node_count, datacenter);
    }
  }
  check_factor(settings.replication_factor, total_node_count, "the cluster");
}

Result<std::optional<ReplicationSettings>> parse_keyspace_options(
    const NameMap<OptionValue>& options, const NameMap<uint32_t>& node_counts,
    const ReplicationSettings* current, Warnings& warnings) {
  std::optional<ReplicationSettings> settings;
  for (const auto& [name, value] : options) {
    if (name == "replication") {
      ASSIGN_OR_RETURN(settings, parse_replication(value, node_counts, current, warnings));
      warn_of_missing_nodes(*settings, node_counts, warnings);
      // Without factors, a copy of the current ones would undo a concurrent change.
      if (current != nullptr && std::get<NameMap<std::string>>(value).size() == 1) settings.reset();
    } else if (name == "durable_writes") {
      if (value == OptionValue("true")) continue;
      warnings.emplace_back("durable_writes has no effect: widecore syncs every write to its log");
    } else if (name == "tablets") {
      warnings.emplace_back("tablets has no effect: widecore places data on a token ring");
    } else {
      return make_error(ErrorCode::syntax_error, "unknown keyspace option '{}'", name);
    }
  }
  return settings;
}

// The metadata log holds `compression` options from before they were checked, so it accepts any.
Result<> check_table_options(const NameMap<OptionValue>& options, Warnings& warnings) {
  std::vector<std::string> names;
  for (const auto& [name, value] : options) {
    const auto* entries = std::get_if<NameMap<std::string>>(&value);
    if (name == kTombstoneGcOption && entries && entries->contains(kIgnoreEstimatedFloorKey)) {
      continue;
    }
    if (is_option_without_effect(name)) names.push_back(name);
    if (name != kCompressionOption || entries == nullptr) continue;
    ASSIGN_OR_RETURN(const CompressionOption option, parse_compression_option(*entries));
    for (const std::string& key : option.ignored_keys)
      names.push_back(fmt::format("{}.{}", name, key));
  }
  if (names.empty()) return {};
  warnings.push_back(
      fmt::format("these table options have no effect in widecore: {}", fmt::join(names, ", ")));
  return {};
}

template <typename Change>
SchemaEvent make_event(QualifiedName target) {
  using enum SchemaEvent::Change;
  using enum SchemaEvent::Target;
  return {kIsOneOf<Change, CreateKeyspace, CreateTable, CreateType, CreateAlias> ? created
          : kIsOneOf<Change, DropKeyspace, DropTable, DropType, DropAlias>       ? dropped
                                                                                 : updated,
          kIsOneOf<Change, CreateKeyspace, AlterKeyspace, DropKeyspace> ? keyspace
          : kIsOneOf<Change, CreateType, AlterType, DropType>           ? type
                                                                        : table,
          std::move(target.keyspace), std::move(target.name)};
}

}  // namespace

Result<SchemaPlan> plan_schema_statement(SchemaStatement statement,
                                         std::string_view current_keyspace,
                                         const NameMap<uint32_t>& node_counts,
                                         const Schema& schema) {
  const QualifiedName target = get_statement_target(statement, current_keyspace);
  if (target.keyspace.empty()) {
    return make_error(
        ErrorCode::invalid_argument,
        "no keyspace has been specified for {0}: USE a keyspace, or write keyspace.{0}",
        target.name);
  }
  SchemaPlan plan{.change = std::move(statement.change)};
  Warnings& warnings = plan.result.warnings;
  const KeyspaceSchema* altered = std::holds_alternative<AlterKeyspace>(plan.change)
                                      ? schema.find_keyspace(target.keyspace)
                                      : nullptr;
  ASSIGN_OR_RETURN(
      const auto replication,
      parse_keyspace_options(statement.keyspace_options, node_counts,
                             altered != nullptr ? &altered->replication : nullptr, warnings));
  if (std::holds_alternative<CreateKeyspace>(plan.change) && !replication) {
    return make_replication_error("CREATE KEYSPACE needs this option");
  }
  Result<> option_status;
  const SchemaEvent event = std::visit(
      [&]<typename Change>(Change& change) {
        if constexpr (requires { change.target; }) change.target = target;
        if constexpr (requires { change.options; })
          option_status = check_table_options(change.options, warnings);
        if constexpr (requires { change.replication; }) {
          if (replication) change.replication = *replication;
        }
        return make_event<Change>(target);
      },
      plan.change);
  RETURN_IF_ERROR(std::move(option_status));
  if (!std::holds_alternative<TruncateTable>(plan.change)) plan.result.event = event;
  if (statement.is_conditional) {
    plan.ignored_error = event.change == SchemaEvent::Change::created ? ErrorCode::already_exists
                                                                      : ErrorCode::not_found;
  }
  if (const size_t size = serialize(plan.change).size(); size > kMaxSchemaChangeSize) {
    return make_error(ErrorCode::invalid_argument,
                      "a schema change of {} bytes exceeds the limit of {}", size,
                      kMaxSchemaChangeSize);
  }
  return plan;
}

Result<SchemaStatementResult> complete_schema_plan(SchemaPlan plan, Result<void> outcome) {
  if (outcome) return std::move(plan.result);
  Error& error = outcome.error();
  if (error.code == plan.ignored_error) return SchemaStatementResult{};
  // The protocol's AlreadyExists error can name only a keyspace or a table.
  const bool is_existing_type =
      error.code == ErrorCode::already_exists && std::holds_alternative<CreateType>(plan.change);
  if (error.code == ErrorCode::not_found || is_existing_type)
    error.code = ErrorCode::invalid_argument;
  return std::unexpected(std::move(error));
}

QualifiedName get_statement_target(const SchemaStatement& statement,
                                   std::string_view current_keyspace) {
  QualifiedName target = std::visit(
      [](const auto& change) {
        if constexpr (requires { change.target; }) {
          return change.target;
        } else if constexpr (requires { change.keyspace; }) {
          return QualifiedName{.keyspace = change.keyspace};
        } else {
          return QualifiedName();
        }
      },
      statement.change);
  if (target.keyspace.empty()) target.keyspace = current_keyspace;
  return target;
}

NameMap<std::string> format_replication_option(const ReplicationSettings& settings) {
  const bool is_simple = settings.strategy == ReplicationStrategy::simple;
  NameMap<std::string> entries;
  for (const auto& [datacenter, factor] : settings.datacenter_factors) {
    entries[datacenter] = std::to_string(factor);
  }
  if (is_simple) entries["replication_factor"] = std::to_string(settings.replication_factor);
  entries["class"] =
      fmt::format("{}{}", kStrategyPackage, is_simple ? kSimpleStrategy : kNetworkTopologyStrategy);
  return entries;
}

}  // namespace widecore::cql
