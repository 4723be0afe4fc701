#include "cql/statement_id.h"

#include <absl/strings/ascii.h>
#include <openssl/md5.h>

#include <algorithm>
#include <set>

#include "base/checksum.h"
#include "cql/parser/lexer.h"
#include "cql/parser/parser.h"

namespace widecore::cql {
namespace {

using ObjectKind = TypeHistory::ObjectKind;

constexpr size_t kTextDigestSize = MD5_DIGEST_LENGTH / 2;
// The Node.js driver has at most this many requests in flight on a connection.
constexpr size_t kMaxUnpreparedIdCount = 2048;
constexpr size_t kMaxAlternativeIdCount = 1024;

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

void erase_user_types(const CqlType& type, std::set<TypeHistory::Key>& keys) {
  if (type.kind == TypeKind::user_type)
    keys.erase({ObjectKind::user_type, type.keyspace, type.name});
  for (const CqlType& parameter : type.parameters) erase_user_types(parameter, keys);
}

// The version of a column covers its user types. Earlier releases ignore hints, so a hint for such
// a type must not change the id.
std::set<TypeHistory::Key> list_hint_only_types(const StatementPlan& plan, std::string_view text) {
  std::set<TypeHistory::Key> keys;
  for (const CqlType& type : plan.hinted_types) collect_user_types(type, keys);
  if (keys.empty()) return keys;
  const std::set<std::string> names = list_column_names(text);
  for (const auto& table : std::set(plan.tables.begin(), plan.tables.end())) {
    for (const ColumnSchema& column : table->columns) {
      if (names.contains(column.name)) erase_user_types(column.type, keys);
    }
  }
  return keys;
}

// The statement does not depend on the type of a name of list_column_names() that the result lacks.
std::set<std::string> list_used_column_names(const StatementPlan& plan, std::string_view text) {
  std::set<std::string> names = {std::string(ObjectHistory::kUnnamedColumn)};
  // list_hint_only_types() relies on the version of any word that is the name of a column.
  if (!plan.hinted_types.empty() || !parse_statement(text, &names)) return list_column_names(text);
  return names;
}

bool covers_field_names(StatementIdKind kind) {
  return kind == StatementIdKind::named || kind == StatementIdKind::unchecked;
}

// Returns nullptr if the user type `key` has never changed.
const TypeVersion* find_current_version(const TypeHistory& history, const TypeHistory::Key& key) {
  const ObjectHistory* object = history.find_object(key);
  if (object == nullptr) return nullptr;
  const auto column = object->columns.find(ObjectHistory::kUnnamedColumn);
  if (column == object->columns.end()) return nullptr;
  return &column->second.versions[column->second.current_index];
}

std::set<TypeHistory::Key> list_marker_user_types(const StatementPlan& plan) {
  std::set<TypeHistory::Key> keys;
  for (const BindMarker& marker : plan.markers) collect_user_types(marker.type, keys);
  return keys;
}

uint32_t count_marker_renames(const StatementPlan& plan, const TypeHistory& history) {
  uint32_t rename_count = 0;
  for (const TypeHistory::Key& key : list_marker_user_types(plan)) {
    if (const TypeVersion* version = find_current_version(history, key)) {
      rename_count += version->rename_count;
    }
  }
  return rename_count;
}

void assign_earlier_field_names(CqlType& type, const TypeHistory& history) {
  for (CqlType& parameter : type.parameters) assign_earlier_field_names(parameter, history);
  if (type.kind != TypeKind::user_type) return;
  const TypeVersion* version =
      find_current_version(history, {ObjectKind::user_type, type.keyspace, type.name});
  if (version == nullptr || version->rename_count == 0) return;
  for (const auto& [field, index] : version->field_indexes) {
    const auto& [path, name] = field;
    if (path.empty() && name != version->latest_type.field_names[index]) {
      type.field_names[index] = name;
    }
  }
}

// One version of each type that a statement uses.
struct VersionCombination {
  std::string encoding;  // Empty if all versions are 0.
  bool has_current_types = true;
};

// Extends each of `combinations` by each version of `column`, the current one first, and keeps at
// most `max_count` results. Unless the statement uses the column, its versions are equivalent.
void combine_versions(std::vector<VersionCombination>& combinations, const TypeHistory::Key& key,
                      const std::string& name, const ColumnHistory& column, bool is_used,
                      size_t max_count) {
  const std::vector<VersionCombination> prefixes = std::exchange(combinations, {});
  const std::vector<TypeVersion>& versions = column.versions;
  const uint32_t first_index =
      is_used ? column.current_index : column.unused_name_index.value_or(column.current_index);
  for (size_t offset = 0; offset < versions.size(); ++offset) {
    const auto index = static_cast<uint32_t>((first_index + offset) % versions.size());
    ByteBuffer suffix = index == 0 ? ByteBuffer() : serialize(std::tie(key, name, index));
    if (const uint64_t nonce = versions[index].recovery_nonce; nonce != 0 && is_used) {
      serialize_into(suffix, std::tie(key, name, nonce));
    }
    const bool is_current_type =
        !is_used || versions[index].latest_type == versions[column.current_index].latest_type;
    for (const VersionCombination& prefix : prefixes) {
      combinations.push_back({prefix.encoding + std::string(suffix.view()),
                              prefix.has_current_types && is_current_type});
      if (combinations.size() == max_count) return;
    }
  }
}

// Like combine_versions(), for `rename_count` and each lower count.
void combine_rename_counts(std::vector<VersionCombination>& combinations, uint32_t rename_count,
                           size_t max_count) {
  const std::vector<VersionCombination> prefixes = std::exchange(combinations, {});
  for (uint32_t offset = 0; offset <= rename_count; ++offset) {
    const ByteBuffer suffix =
        offset == rename_count ? ByteBuffer() : serialize(rename_count - offset);
    for (const VersionCombination& prefix : prefixes) {
      combinations.push_back(
          {prefix.encoding + std::string(suffix.view()), prefix.has_current_types && offset == 0});
      if (combinations.size() == max_count) return;
    }
  }
}

// The current versions come first.
std::vector<VersionCombination> list_version_combinations(StatementIdKind kind,
                                                          const StatementPlan& plan,
                                                          std::string_view text,
                                                          const TypeHistory& history,
                                                          size_t max_count) {
  std::set<TypeHistory::Key> keys = list_hint_only_types(plan, text);
  for (const auto& table : plan.tables) {
    keys.emplace(ObjectKind::table, table->keyspace, table->name);
  }
  keys.merge(list_marker_user_types(plan));
  std::vector<VersionCombination> combinations(1);
  std::optional<std::set<std::string>> names;
  std::optional<std::set<std::string>> used_names;
  for (const TypeHistory::Key& key : keys) {
    const ObjectHistory* object = history.find_object(key);
    if (object == nullptr) continue;
    if (object->generation != 0) {
      const ByteBuffer suffix = serialize(std::tie(key, object->generation));
      for (VersionCombination& combination : combinations) combination.encoding += suffix.view();
    }
    if (!names) names = list_column_names(text);
    for (const auto& [name, column] : object->columns) {
      if (std::get<ObjectKind>(key) == ObjectKind::user_type) {
        combine_versions(combinations, key, name, column, /*is_used=*/true, max_count);
      } else if (names->contains(name)) {
        if (!used_names) used_names = list_used_column_names(plan, text);
        combine_versions(combinations, key, name, column, used_names->contains(name), max_count);
      }
    }
  }
  if (covers_field_names(kind)) {
    combine_rename_counts(combinations, count_marker_renames(plan, history), max_count);
  }
  return combinations;
}

// A qualified statement keeps its id if the client prepares it again after a USE.
std::string compute_text_id(const StatementPlan& plan, std::string_view text,
                            std::string_view session_keyspace) {
  return compute_digest(plan.uses_session_keyspace ? session_keyspace : "", text);
}

std::string derive_id(StatementIdKind kind, const std::string& text_id, Bytes suffix) {
  if (suffix.empty()) return text_id;
  const size_t prefix_size = kind == StatementIdKind::pinned ? kTextDigestSize : 0;
  return text_id.substr(0, prefix_size) + compute_digest(text_id, suffix).substr(prefix_size);
}

}  // namespace

StatementIdKind select_statement_id_kind(std::string_view driver_name) {
  const std::string name = absl::AsciiStrToLower(std::string(driver_name));
  if (name.contains("gocql")) return StatementIdKind::exact;
  if (name.contains("python")) {
    return name.contains("scylla") ? StatementIdKind::named : StatementIdKind::unchecked;
  }
  return name.contains("node.js") ? StatementIdKind::pinned : StatementIdKind::stable;
}

bool has_id_of_kind(const PreparedStatement& statement, StatementIdKind kind) {
  // Such a client may still have a stable id, from a node of an older version.
  if (kind == StatementIdKind::exact) return statement.id_kind == StatementIdKind::exact;
  return statement.earlier_marker_types.empty() || !covers_field_names(kind) ||
         covers_field_names(statement.id_kind);
}

void record_unprepared_id(Session& session, Bytes id) {
  std::vector<std::string>& ids = session.unprepared_ids;
  if (session.statement_id_kind == StatementIdKind::exact || id.size() != MD5_DIGEST_LENGTH) return;
  std::erase(ids, id);
  if (ids.size() == kMaxUnpreparedIdCount) ids.erase(ids.begin());
  ids.emplace_back(id);
}

Result<> validate_prepared_id(const Session& session, Bytes new_id) {
  if (session.statement_id_kind != StatementIdKind::pinned) return {};
  for (const std::string& id : session.unprepared_ids) {
    // An earlier version gave this driver the `stable` id, which has the same second half.
    if (id != new_id && (id.starts_with(new_id.substr(0, kTextDigestSize)) ||
                         id.ends_with(new_id.substr(kTextDigestSize)))) {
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
  const std::string text_id = compute_text_id(plan, text, session_keyspace);
  ByteBuffer suffix;
  if (kind == StatementIdKind::exact) {
    protocol::append_prepared_result(suffix, describe_plan(plan, text_id));
  } else if (schema.type_history != nullptr) {
    suffix.append(list_version_combinations(kind, plan, text, *schema.type_history, 1)[0].encoding);
  }
  return derive_id(kind, text_id, suffix);
}

std::vector<AlternativeId> list_alternative_ids(const PreparedStatement& statement,
                                                std::string_view text,
                                                std::string_view session_keyspace,
                                                const Schema& schema) {
  if (statement.id_kind == StatementIdKind::exact || schema.type_history == nullptr) return {};
  const std::string text_id = compute_text_id(*statement.plan, text, session_keyspace);
  std::vector<AlternativeId> alternatives;
  for (const auto& [encoding, has_current_types] :
       list_version_combinations(statement.id_kind, *statement.plan, text, *schema.type_history,
                                 kMaxAlternativeIdCount)) {
    alternatives.push_back({derive_id(statement.id_kind, text_id, encoding), has_current_types});
  }
  // The schema may have changed during the compilation.
  if (alternatives[0].id != statement.id) return {};
  alternatives.erase(alternatives.begin());
  return alternatives;
}

std::string select_prepared_id(Session& session, Bytes current_id,
                               std::span<const AlternativeId> alternatives) {
  std::set<Bytes> valid_ids = {current_id};
  std::set<Bytes> superseded_ids;
  for (const auto& [id, is_equivalent] : alternatives) {
    (is_equivalent ? valid_ids : superseded_ids).insert(id);
  }
  std::string selected_id(current_id);
  for (const std::string& id : session.unprepared_ids) {
    if (valid_ids.contains(id)) selected_id = id;
  }
  // This response ends the client's attempt with a superseded id, which must not affect a later
  // one.
  if (session.statement_id_kind != StatementIdKind::pinned) {
    std::erase_if(session.unprepared_ids, [&](Bytes id) { return superseded_ids.contains(id); });
  }
  if (session.statement_id_kind != StatementIdKind::unchecked) return selected_id;
  if (session.superseding_ids.size() > kMaxAlternativeIdCount) session.superseding_ids.clear();
  for (const Bytes id : superseded_ids) session.superseding_ids[std::string(id)] = selected_id;
  for (const Bytes id : valid_ids) session.superseding_ids.erase(std::string(id));
  return selected_id;
}

uint64_t compute_marker_digest(const StatementPlan& plan, const Schema& schema) {
  ByteBuffer changed_types;
  for (const TypeHistory::Key& key : list_marker_user_types(plan)) {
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

std::vector<CqlType> list_earlier_marker_types(const StatementPlan& plan, const Schema& schema) {
  if (schema.type_history == nullptr || count_marker_renames(plan, *schema.type_history) == 0) {
    return {};
  }
  std::vector<CqlType> types;
  for (const BindMarker& marker : plan.markers) {
    assign_earlier_field_names(types.emplace_back(marker.type), *schema.type_history);
  }
  return types;
}

}  // namespace widecore::cql
