#include "server/alias_switch.h"

#include "cluster/cluster_service.h"
#include "model/alias.h"
#include "rpc/rpc_service.h"
#include "runtime/cross_core.h"
#include "server/node.h"
#include "storage/lsm/lsm_tree.h"
#include "storage/store.h"

namespace widecore::server {
namespace {

// A step takes as long as a compaction of the table, so it is abandoned only if its node fails.
constexpr Duration kStepTimeout = 48h;

struct PreparationStep {
  enum class Kind : uint8_t { compaction, warm_up };

  static constexpr rpc::Verb kVerb{235, rpc::Lane::bulk, SchedulingClass::scan};
  using Response = uint64_t;  // The number of loaded keys.

  Kind kind = Kind::compaction;
  TableId read_table_id;
  TableId table_id;
  WIDECORE_FIELDS(kind, read_table_id, table_id)
};

Task<Result<uint64_t>> run_step_on_core(Node& node, PreparationStep step) {
  storage::Store& store = *node.get_services().store;
  if (step.kind == PreparationStep::Kind::warm_up) {
    co_return co_await run_in_class(SchedulingClass::scan,
                                    store.warm_table(step.read_table_id, step.table_id));
  }
  CO_RETURN_IF_ERROR(co_await store.flush_memtables());
  CO_RETURN_IF_ERROR(co_await store.get_tree().compact_table(step.table_id));
  co_return 0;
}

Task<Result<uint64_t>> run_local_step(Node& node, PreparationStep step) {
  uint64_t key_count = 0;
  for (const Result<uint64_t>& core_count :
       co_await run_on_all_cores([&] { return run_step_on_core(node, step); })) {
    CO_RETURN_IF_ERROR(core_count);
    key_count += *core_count;
  }
  co_return key_count;
}

Task<Result<uint64_t>> run_step_on_node(AdminCall& call, const cluster::NodeInfo& peer,
                                        PreparationStep step) {
  CoreServices& services = call.node.get_services();
  if (!services.cluster->is_node_up(peer.id)) {
    co_return make_error(ErrorCode::unavailable, "it is down");
  }
  const bool is_local = peer.id == services.cluster->get_metadata()->get_local_node_id();
  Result<uint64_t> key_count =
      co_await (is_local ? run_local_step(call.node, step)
                         : services.rpc->call(peer.get_endpoint(), step,
                                              get_monotonic_time() + kStepTimeout));
  if (key_count) {
    call.report_progress(
        fmt::format("{} has {} the table", format_ip_address(peer.address.ip),
                    step.kind == PreparationStep::Kind::compaction ? "compacted" : "warmed"));
  }
  co_return key_count;
}

// Returns the step for the table that `arguments` name.
Result<PreparationStep> select_next_table(const Schema& schema, const AdminArguments& arguments) {
  const std::string& text = arguments.at("table");
  const size_t separator = text.find('.');
  if (separator == std::string::npos) {
    return make_error(ErrorCode::invalid_argument, "expected KEYSPACE.TABLE, not '{}'", text);
  }
  const auto table =
      schema.find_table_or_alias(text.substr(0, separator), text.substr(separator + 1));
  if (table == nullptr) return make_error(ErrorCode::not_found, "table {} does not exist", text);
  if (table->is_alias()) {
    return make_error(ErrorCode::invalid_argument,
                      "{} is an alias; name the table that it will read after the switch", text);
  }
  const TableSchema* alias =
      find_alias_of_table(*schema.find_keyspace(table->keyspace), table->name);
  if (alias == nullptr || alias->table_id == table->table_id) {
    return make_error(ErrorCode::invalid_argument,
                      "table {} is not in the ALSO WRITE clause of an alias", text);
  }
  return PreparationStep{.read_table_id = alias->table_id, .table_id = table->table_id};
}

// The warm-up comes last on all nodes, because loaded keys age in the cache until they are read.
Task<Result<Json>> prepare_switch(AdminCall& call) {
  const MonotonicTime start_time = get_monotonic_time();
  cluster::ClusterService& cluster = *call.node.get_services().cluster;
  CO_RETURN_IF_ERROR(co_await cluster.catch_up_with_voters());
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): it is held across an await.
  const auto metadata = cluster.get_metadata();
  CO_ASSIGN_OR_RETURN(PreparationStep step,
                      select_next_table(metadata->get_schema(), call.arguments));
  std::vector<const cluster::NodeInfo*> nodes;
  for (const cluster::NodeInfo& node : metadata->get_nodes()) {
    if (node.is_participant()) nodes.push_back(&node);
  }
  uint64_t key_count = 0;
  Json missing_nodes = Json::array();
  for (const auto kind : {PreparationStep::Kind::compaction, PreparationStep::Kind::warm_up}) {
    if (kind == PreparationStep::Kind::compaction && call.arguments.contains("skip_compaction")) {
      continue;
    }
    step.kind = kind;
    std::vector<Task<Result<uint64_t>>> tasks;
    tasks.reserve(nodes.size());
    for (const cluster::NodeInfo* node : nodes)
      tasks.push_back(run_step_on_node(call, *node, step));
    const std::vector<Result<uint64_t>> results = co_await when_all(std::move(tasks));
    std::vector<const cluster::NodeInfo*> remaining_nodes;
    for (size_t index = 0; index < nodes.size(); ++index) {
      if (results[index]) {
        key_count += *results[index];
        remaining_nodes.push_back(nodes[index]);
        continue;
      }
      const Error& error = results[index].error();
      const std::string address = format_ip_address(nodes[index]->address.ip);
      if (error.code != ErrorCode::unavailable && error.code != ErrorCode::connection_failed) {
        co_return make_error(error.code, "node {}: {}", address, error.message);
      }
      missing_nodes.push_back({{"node", address}, {"error", error.message}});
    }
    nodes = std::move(remaining_nodes);
  }
  co_return Json{{"duration_s", to_seconds(get_monotonic_time() - start_time)},
                 {"node_count", nodes.size()},
                 {"loaded_key_count", key_count},
                 {"missing_nodes", std::move(missing_nodes)}};
}

std::string format_preparation(const Json& result) {
  std::vector<std::vector<std::string>> omissions;
  for (const Json& node : result.at("missing_nodes")) {
    omissions.push_back({"Not prepared:", node.at("node"), node.at("error")});
  }
  return fmt::format("Completed in {:.1f} s on {} nodes, which loaded {} keys into their caches.\n",
                     result.at("duration_s").get<double>(), result.at("node_count").get<uint64_t>(),
                     result.at("loaded_key_count").get<uint64_t>()) +
         format_table(omissions);
}

// The cache ranks partitions by their past reads, so it would keep the old table's for a long time.
void release_unread_tables(storage::Store& store, const Schema& old_schema, const Schema& schema) {
  if (&old_schema == &schema) return;
  for (const auto& [keyspace_name, keyspace] : old_schema.keyspaces) {
    for (const auto& [name, old_alias] : keyspace->aliases) {
      const auto alias = schema.find_table_or_alias(keyspace_name, name);
      if (alias == nullptr || alias->table_id == old_alias->table_id) continue;
      spawn(SchedulingClass::scan, store.reset_read_counts(old_alias->table_id));
    }
  }
}

}  // namespace

AdminCommand make_prepare_switch_command() {
  return {.name = "prepare-switch",
          .description = "Compact and warm the table that an alias will read next, on all nodes",
          .parameters = {{"table", "KEYSPACE.TABLE, which is in an ALSO WRITE clause",
                          AdminParameter::Kind::required},
                         {"skip_compaction", "Only warm the caches, as before a rollback",
                          AdminParameter::Kind::flag}},
          .execute = prepare_switch,
          .format_result = format_preparation};
}

Task<> start_alias_switch_service(Node& node) {
  node.get_services().rpc->register_call_handler<PreparationStep>(
      [&node](rpc::Endpoint, PreparationStep step) { return run_local_step(node, step); });
  co_await run_on_all_cores([&node] {
    CoreServices& services = node.get_services();
    services.cluster->add_metadata_listener([&services](const auto& previous, const auto& current) {
      release_unread_tables(*services.store, previous.get_schema(), current.get_schema());
    });
  });
}

}  // namespace widecore::server
