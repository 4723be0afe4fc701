#pragma once

#include "backup/progress_counter.h"
#include "backup/table_selection.h"
#include "server/admin/admin_command.h"

// What the snapshot and restore commands share.
namespace widecore::server {

inline const AdminParameter& get_keyspace_parameter() {
  static const AdminParameter parameter{"keyspace", "Only the tables of this keyspace"};
  return parameter;
}

inline const AdminParameter& get_table_parameter() {
  static const AdminParameter parameter{"table", "Only these tables: KEYSPACE.TABLE[,...]"};
  return parameter;
}

inline std::optional<std::string> find_argument(const AdminCall& call, const std::string& name) {
  const auto argument = call.arguments.find(name);
  return argument == call.arguments.end() ? std::nullopt : std::optional(argument->second);
}

inline backup::TableSelection get_table_selection(const AdminCall& call) {
  return {find_argument(call, "keyspace"), find_argument(call, "table")};
}

inline backup::ProgressListener make_progress_listener(const AdminCall& call) {
  return [&call](uint64_t byte_count) { call.report_progress(format_byte_count(byte_count)); };
}

}  // namespace widecore::server
