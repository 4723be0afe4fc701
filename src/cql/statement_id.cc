#include "cql/statement_id.h"

#include <absl/strings/ascii.h>
#include <openssl/md5.h>

#include <algorithm>
#include <set>

#include "base/checksum.h"
#include "cql/parser/lexer.h"

namespace widecore::cql {
namespace {

using ObjectKind = TypeHistory::ObjectKind;

constexpr size_t kTextDigestSize = MD5_DIGEST_LENGTH / 2;
// The Node.js driver has at most this many requests in flight on a connection.
constexpr size_t kMaxUnpreparedIdCount = 2048;

std::string compute_digest(Bytes prefix, Bytes suffix) {
  MD5_CTX context;
  MD5_Init(&context);
  MD5_Update(&context, prefix.data(), prefix.size());
  MD5_Update(&context, suffix.data(), suffix.size());
  std::string digest(MD5_DIGEST_LENGTH, '\0');
  MD5_Final(reinterpret_cast<uint8_t*>(digest.data()), &context);
  return digest;
}

// Returns a superset of the columns from which the types of markers and of results derive, except
// those of SELECT *.
std::set<std::string> list_column_names(std::string_view text) {
  std::set<std::string> names;
  for (const Lexeme& lexeme : split_lexemes(text).value_or(std::vector<Lexeme>())) {
    if (lexeme.kind == LexemeKind::word || lexeme.kind == LexemeKind::quoted_name) {
      names.insert(decode_lexeme(lexeme));
    }
  }
  if (names.contains("token")) names.emplace(ObjectHistory::kUnnamedColumn);
  return names;
}

// A cast can give a marker a user type that no column has.
void collect_user_types(const CqlType& type, std::set<TypeHistory::Key>& keys) {
  if (type.kind == TypeKind::user_type) {
    keys.emplace(ObjectKind::user_type, type.keyspace, type.name);
    return;
  }
  for (const CqlType& parameter : type.parameters) collect_user_types(parameter, keys);
}

// The result is empty if all versions are 0.
ByteBuffer encode_type_versions(const StatementPlan& plan, std::string_view text,
                                const TypeHistory& history) {
  std::set<TypeHistory::Key> keys;
  for (const auto& table : plan.tables) {
    keys.emplace(ObjectKind::table, table->keyspace, table->name);
  }
  for (const BindMarker& marker : plan.markers) collect_user_types(marker.type, keys);
  for (const CqlType& type : plan.hinted_types) collect_user_types(type, keys);
  ByteBuffer output;
  std::optional<std::set<std::string>> names;
  for (const TypeHistory::Key& key : keys) {
    const ObjectHistory* object = history.find_object(key);
    if (object == nullptr) continue;
    if (object->generation != 0) serialize_into(output, std::tie(key, object->generation));
    if (!names) names = list_column_names(text);
    for (const auto& [name, column] : object->columns) {
      if (column.current_index == 0) continue;
      if (std::get<ObjectKind>(key) == ObjectKind::user_type || names->contains(name)) {
        serialize_into(output, std::tie(key, name, column.current_index));
      }
    }
  }
  return output;
}

}  // namespace

StatementIdKind select_statement_id_kind(std::string_view driver_name) {
  const std::string name = absl::AsciiStrToLower(std::string(driver_name));
  if (name.contains("gocql")) return StatementIdKind::exact;
  return name.contains("node.js") ? StatementIdKind::pinned : StatementIdKind::stable;
}

void record_unprepared_id(Session& session, Bytes id) {
  std::vector<std::string>& ids = session.unprepared_ids;
  if (session.statement_id_kind != StatementIdKind::pinned || id.size() != MD5_DIGEST_LENGTH ||
      std::ranges::find(ids, id) != ids.end()) {
    return;
  }
  if (ids.size() == kMaxUnpreparedIdCount) ids.erase(ids.begin());
  ids.emplace_back(id);
}

Result<> validate_prepared_id(const Session& session, Bytes new_id) {
  for (const std::string& id : session.unprepared_ids) {
    if (id != new_id && id.starts_with(new_id.substr(0, kTextDigestSize))) {
      return make_invalid_error(
          "a column of this statement has changed its type since the statement was prepared, and "
          "this driver cannot replace the statement's id; create a new client");
    }
  }
  return {};
}

std::string compute_statement_id(StatementIdKind kind, const StatementPlan& plan,
                                 std::string_view text, std::string_view session_keyspace,
                                 const Schema& schema) {
  // A qualified statement keeps its id if the client prepares it again after a USE.
  std::string id = compute_digest(plan.uses_session_keyspace ? session_keyspace : "", text);
  ByteBuffer suffix;
  if (kind == StatementIdKind::exact) {
    protocol::append_prepared_result(suffix, describe_plan(plan, id));
  } else if (schema.type_history != nullptr) {
    suffix = encode_type_versions(plan, text, *schema.type_history);
  }
  if (suffix.empty()) return id;
  const size_t prefix_size = kind == StatementIdKind::pinned ? kTextDigestSize : 0;
  return id.substr(0, prefix_size) + compute_digest(id, suffix).substr(prefix_size);
}

uint64_t compute_marker_digest(const StatementPlan& plan, const Schema& schema) {
  std::set<TypeHistory::Key> keys;
  for (const BindMarker& marker : plan.markers) collect_user_types(marker.type, keys);
  ByteBuffer changed_types;
  for (const TypeHistory::Key& key : keys) {
    if (schema.type_history != nullptr && schema.type_history->find_object(key) == nullptr)
      continue;
    const auto& [kind, keyspace, name] = key;
    serialize_into(changed_types, schema.find_keyspace(keyspace)->user_types.at(name));
  }
  if (changed_types.empty()) return 0;
  // A type can return to an earlier form, which the client has replaced meanwhile.
  for (const auto& table : plan.tables) serialize_into(changed_types, table->version);
  return compute_hash(changed_types) | 1;
}

}  // namespace widecore::cql
