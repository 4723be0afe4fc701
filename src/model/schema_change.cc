#include "model/schema_change.h"

#include <algorithm>

#include "base/checksum.h"
#include "model/alias.h"
#include "model/features.h"
#include "model/legacy_keys.h"
#include "model/table_definition.h"
#include "model/table_options.h"

namespace widecore {
namespace {

constexpr size_t kMaxObjectNameSize = 192;

Result<void> validate_object_name(std::string_view kind, std::string_view name) {
  const auto is_allowed = [](char character) {
    const char lower_case = static_cast<char>(character | 0x20);
    return (lower_case >= 'a' && lower_case <= 'z') || (character >= '0' && character <= '9') ||
           character == '_';
  };
  if (!name.empty() && name.size() <= kMaxObjectNameSize && std::ranges::all_of(name, is_allowed)) {
    return {};
  }
  return make_error(ErrorCode::invalid_argument,
                    "{} name \"{}\" must have 1 to {} letters, digits and underscores", kind, name,
                    kMaxObjectNameSize);
}

bool uses_type(const CqlType& type, std::string_view type_name) {
  return (type.kind == TypeKind::user_type && type.name == type_name) ||
         std::ranges::any_of(type.parameters,
                             [&](const CqlType& nested) { return uses_type(nested, type_name); });
}

bool uses_type(std::span<const ColumnSchema> columns, std::string_view type_name) {
  return std::ranges::any_of(
      columns, [&](const ColumnSchema& column) { return uses_type(column.type, type_name); });
}

Result<void> check_new_field_name(const CqlType& type, std::string_view name) {
  if (!type.find_field(name)) return validate_identifier(name);
  return make_error(ErrorCode::invalid_argument, "type {}.{} already has a field {}", type.keyspace,
                    type.name, name);
}

// `keyspace` must not yet have the new field, which therefore cannot refer to itself.
Result<void> add_field(const KeyspaceSchema& keyspace, CqlType& type,
                       const ColumnDefinition& field) {
  RETURN_IF_ERROR(check_new_field_name(type, field.name));
  ASSIGN_OR_RETURN(CqlType field_type, resolve_type(keyspace, field.type));
  if (field_type.kind == TypeKind::counter) {
    return make_error(ErrorCode::invalid_argument, "field {} of a user type cannot be a counter",
                      field.name);
  }
  if (uses_type(field_type, type.name)) {
    return make_error(ErrorCode::invalid_argument, "field {} would make type {}.{} contain itself",
                      field.name, type.keyspace, type.name);
  }
  type.field_names.push_back(field.name);
  type.parameters.push_back(std::move(field_type));
  return {};
}

Result<void> rename_field(CqlType& type, const Rename& rename) {
  const std::optional<size_t> index = type.find_field(rename.old_name);
  if (!index) {
    return make_error(ErrorCode::invalid_argument, "type {}.{} has no field {}", type.keyspace,
                      type.name, rename.old_name);
  }
  RETURN_IF_ERROR(check_new_field_name(type, rename.new_name));
  type.field_names[*index] = rename.new_name;
  return {};
}

std::unexpected<Error> make_unmeasured_error(const TableSchema& table) {
  return make_error(ErrorCode::unavailable,
                    "an alias has added table {}.{}, and a quorum of each range has yet to report "
                    "the greatest timestamp of its earlier tables; try again later",
                    table.keyspace, table.name);
}

// Returns the max_missed_timestamp of `table` after `change`.
Result<Timestamp> compute_missed_timestamp(const TableSchema& table, const FloorChange& change) {
  const Timestamp timestamp = table.max_missed_timestamp;
  if (const auto raise = change.raised_missed_timestamps.find(table.table_id);
      raise != change.raised_missed_timestamps.end()) {
    if (timestamp == kUnmeasuredTimestamp) return make_unmeasured_error(table);
    return std::max(timestamp, raise->second);
  }
  if (timestamp == kUnmeasuredTimestamp) return timestamp;
  return std::min(timestamp, change.missed_timestamp_limit.value_or(timestamp));
}

// Applies one change to a copy of the schema, whose version is already that of the result.
class SchemaEditor {
 public:
  explicit SchemaEditor(Schema& schema) : schema_(schema) {}

  Result<void> apply_change(const CreateKeyspace& change) {
    RETURN_IF_ERROR(check_is_user_keyspace(change.keyspace));
    RETURN_IF_ERROR(validate_object_name("keyspace", change.keyspace));
    auto keyspace = std::make_shared<KeyspaceSchema>(change.keyspace, change.replication);
    if (schema_.keyspaces.emplace(change.keyspace, std::move(keyspace)).second) return {};
    return make_error(ErrorCode::already_exists, "keyspace {} already exists", change.keyspace);
  }

  Result<void> apply_change(const AlterKeyspace& change) {
    RETURN_IF_ERROR(open_keyspace(change.keyspace, ErrorCode::not_found));
    if (change.replication) keyspace_->replication = *change.replication;
    return {};
  }

  Result<void> apply_change(const DropKeyspace& change) {
    RETURN_IF_ERROR(open_keyspace(change.keyspace, ErrorCode::not_found));
    schema_.keyspaces.erase(change.keyspace);
    remove_grants(open_roles(), change.keyspace, {});
    return {};
  }

  Result<void> apply_change(const CreateTable& change) {
    RETURN_IF_ERROR(open_keyspace(change.target.keyspace, ErrorCode::invalid_argument));
    RETURN_IF_ERROR(check_table_name_is_free("table", change.target.name));
    RETURN_IF_ERROR(check_option_support(change.options));
    ASSIGN_OR_RETURN(TableSchema table, define_table(*keyspace_, change));
    if (is_counter_table(table) && !is_feature_enabled(schema_, Feature::counters)) {
      return make_error(ErrorCode::invalid_argument,
                        "counters need all nodes to run release 0.4.0 or later");
    }
    table.table_id = schema_.next_table_id++;
    table.uuid = schema_.version;
    if (is_feature_enabled(schema_, Feature::legacy_key_migration)) {
      table.legacy_key_stage = LegacyKeyStage::absent;
    }
    store_table(std::move(table));
    return {};
  }

  Result<void> apply_change(const AlterTable& change) {
    ASSIGN_OR_RETURN(TableSchema table, open_table(change.target));
    RETURN_IF_ERROR(check_option_support(change.options));
    ASSIGN_OR_RETURN(table, alter_table(*keyspace_, std::move(table), change));
    store_table(std::move(table));
    mark_outdated_columns(change);
    return {};
  }

  Result<void> apply_change(const DropTable& change) {
    RETURN_IF_ERROR(open_table(change.target));
    RETURN_IF_ERROR(check_has_no_alias("drop", change.target.name));
    keyspace_->tables.erase(change.target.name);
    remove_grants(open_roles(), change.target.keyspace, change.target.name);
    return {};
  }

  Result<void> apply_change(const TruncateTable& change) {
    ASSIGN_OR_RETURN(TableSchema table, open_table(change.target));
    RETURN_IF_ERROR(check_has_no_alias("truncate", change.target.name));
    table.table_id = schema_.next_table_id++;
    table.max_missed_timestamp = kMissingTimestamp;
    store_table(std::move(table));
    return {};
  }

  Result<void> apply_change(const SetLegacyKeyStage& change) {
    ASSIGN_OR_RETURN(TableSchema table, open_table(change.target));
    if (table.legacy_key_stage == change.new_stage) return {};
    if (table.table_id != change.table_id || table.legacy_key_stage != change.old_stage) {
      return make_error(ErrorCode::conflict, "table {}.{} was truncated or has another key stage",
                        table.keyspace, table.name);
    }
    table.legacy_key_stage = change.new_stage;
    store_table(std::move(table));
    return {};
  }

  Result<void> apply_change(const CreateAlias& change) {
    RETURN_IF_ERROR(check_alias_support());
    RETURN_IF_ERROR(open_keyspace(change.target.keyspace, ErrorCode::invalid_argument));
    RETURN_IF_ERROR(check_table_name_is_free("alias", change.target.name));
    return store_alias(change.target.name, change.tables, /*old_alias=*/nullptr);
  }

  Result<void> apply_change(const AlterAlias& change) {
    ASSIGN_OR_RETURN(const auto old_alias, open_alias(change.target));
    return store_alias(change.target.name, change.tables, old_alias.get());
  }

  Result<void> apply_change(const DropAlias& change) {
    ASSIGN_OR_RETURN(const auto old_alias, open_alias(change.target));
    if (old_alias->max_missed_timestamp == kUnmeasuredTimestamp) {
      return make_unmeasured_error(*keyspace_->tables.at(old_alias->target_tables[0]));
    }
    for (const std::string& name : old_alias->target_tables) {
      record_alias_change(name, AliasRole::removed);
    }
    keyspace_->aliases.erase(change.target.name);
    remove_grants(open_roles(), change.target.keyspace, change.target.name);
    return {};
  }

  Result<void> apply_change(const SetMissedTimestamp& change) {
    ASSIGN_OR_RETURN(const auto alias, open_alias(change.target));
    if (alias->alias_change_count > change.change_count) {
      return make_error(ErrorCode::conflict, "alias {}.{} has changed since schema change {}",
                        alias->keyspace, alias->name, change.change_count);
    }
    for (const std::string& name : alias->target_tables) {
      TableSchema table = *keyspace_->tables.at(name);
      if (table.max_missed_timestamp != kUnmeasuredTimestamp) continue;
      table.max_missed_timestamp = change.max_missed_timestamp;
      store_table(std::move(table));
    }
    return {};
  }

  Result<void> apply_change(const CreateType& change) {
    RETURN_IF_ERROR(open_keyspace(change.target.keyspace, ErrorCode::invalid_argument));
    RETURN_IF_ERROR(check_is_absent(keyspace_->user_types, "type", change.target.name));
    RETURN_IF_ERROR(validate_identifier(change.target.name));
    CqlType type{
        .kind = TypeKind::user_type, .keyspace = keyspace_->name, .name = change.target.name};
    for (const ColumnDefinition& field : change.fields) {
      RETURN_IF_ERROR(add_field(*keyspace_, type, field));
    }
    return store_type(std::move(type));
  }

  Result<void> apply_change(const AlterType& change) {
    ASSIGN_OR_RETURN(CqlType type, open_type(change.target));
    for (const ColumnDefinition& field : change.added_fields) {
      if (change.is_conditional && type.find_field(field.name)) continue;
      RETURN_IF_ERROR(check_not_in_partition_key(type.name));
      RETURN_IF_ERROR(add_field(*keyspace_, type, field));
    }
    for (const Rename& rename : change.renamed_fields) {
      if (change.is_conditional && !type.find_field(rename.old_name)) continue;
      RETURN_IF_ERROR(rename_field(type, rename));
    }
    return store_type(std::move(type));
  }

  Result<void> apply_change(const DropType& change) {
    RETURN_IF_ERROR(open_type(change.target));
    keyspace_->user_types.erase(change.target.name);
    const auto make_usage_error = [&](std::string_view kind, std::string_view name) {
      return make_error(ErrorCode::invalid_argument, "cannot drop type {}.{}: {} {} uses it",
                        keyspace_->name, change.target.name, kind, name);
    };
    for (const auto& [name, type] : keyspace_->user_types) {
      if (uses_type(type, change.target.name)) return make_usage_error("type", name);
    }
    for (const auto& [name, table] : keyspace_->tables) {
      if (uses_type(table->columns, change.target.name)) return make_usage_error("table", name);
    }
    return {};
  }

  Result<void> apply_change(const FloorChange& change) {
    auto floors = std::make_shared<TimestampFloors>(*schema_.timestamp_floors);
    floors->apply_change(change, schema_);
    schema_.timestamp_floors = std::move(floors);
    // open_keyspace() replaces the entries.
    const auto old_keyspaces = schema_.keyspaces;
    for (const auto& [keyspace_name, keyspace] : old_keyspaces) {
      keyspace_ = nullptr;
      for (const auto& [name, old_table] : keyspace->tables) {
        ASSIGN_OR_RETURN(const Timestamp timestamp, compute_missed_timestamp(*old_table, change));
        if (timestamp == old_table->max_missed_timestamp) continue;
        if (keyspace_ == nullptr)
          RETURN_IF_ERROR(open_keyspace(keyspace_name, ErrorCode::internal));
        TableSchema table = *old_table;
        table.max_missed_timestamp = timestamp;
        table.alias_change_count = schema_.change_count;
        store_table(std::move(table));
      }
      RETURN_IF_ERROR(finish_change());
    }
    return {};
  }

  Result<void> apply_change(const RoleChange& change) {
    const Grant& grant = change.grant;
    if (!grant.table.empty()) {
      if (!schema_.find_table_or_alias(grant.keyspace, grant.table)) {
        RETURN_IF_ERROR(open_table({grant.keyspace, grant.table}));
      }
    } else if (!grant.keyspace.empty()) {
      RETURN_IF_ERROR(open_keyspace(grant.keyspace, ErrorCode::not_found));
    }
    return apply_role_change(open_roles(), change, schema_.change_count);
  }

  Result<void> apply_change(const ServiceLevelChange& change) {
    if (!is_feature_enabled(schema_, Feature::service_levels)) {
      return make_error(ErrorCode::invalid_argument, "service levels need an upgrade of all nodes");
    }
    return apply_service_level_change(schema_.service_levels, open_roles(), change);
  }

  Result<void> apply_change(const RestoreClaimChange& change) {
    if (!is_feature_enabled(schema_, Feature::restore_claims)) {
      return make_error(ErrorCode::invalid_argument, "a restore needs an upgrade of all nodes");
    }
    ASSIGN_OR_RETURN(RestoreClaims claims, apply_claim_change(schema_, change));
    schema_.restore_claims = std::make_shared<RestoreClaims>(std::move(claims));
    return {};
  }

  // A new hold is a change of every batch log, so that their replicas refuse to confirm an older
  // schema.
  Result<void> apply_change(const BackupHoldChange& change) {
    if (!is_feature_enabled(schema_, Feature::backup_holds)) {
      return make_error(ErrorCode::invalid_argument, "a backup needs an upgrade of all nodes");
    }
    ASSIGN_OR_RETURN(const bool is_added,
                     apply_backup_hold_change(schema_.backup_holds, change, schema_.change_count));
    if (!is_added) return {};
    // open_keyspace() replaces the entries.
    const auto old_keyspaces = schema_.keyspaces;
    for (const auto& [name, keyspace] : old_keyspaces) {
      const auto log = keyspace->tables.find(kBatchLogTableName);
      if (log == keyspace->tables.end()) continue;
      RETURN_IF_ERROR(open_keyspace(name, ErrorCode::internal));
      store_table(*log->second);
    }
    return {};
  }

  // Call after apply_change() has succeeded.
  Result<void> finish_change() { return keyspace_ ? refresh_aliases(*keyspace_) : Result<>(); }

 private:
  // What a change of an alias makes of one of the tables that it names before or afterwards.
  enum class AliasRole : uint8_t { read, added, still_written, removed };

  // Replaces the shared roles with a copy that may be changed.
  RoleMap& open_roles() {
    auto roles = std::make_shared<RoleMap>(*schema_.roles);
    schema_.roles = roles;
    return *roles;
  }

  static Result<void> check_is_user_keyspace(std::string_view name) {
    if (!is_system_keyspace(name)) return {};
    return make_error(ErrorCode::unauthorized, "keyspace {} cannot be modified", name);
  }

  // Replaces the keyspace with a copy, which keyspace_ may modify.
  Result<void> open_keyspace(std::string_view name, ErrorCode code_if_absent) {
    RETURN_IF_ERROR(check_is_user_keyspace(name));
    const auto entry = schema_.keyspaces.find(name);
    if (entry == schema_.keyspaces.end()) {
      return make_error(code_if_absent, "keyspace {} does not exist", name);
    }
    keyspace_ = std::make_shared<KeyspaceSchema>(*entry->second);
    entry->second = keyspace_;
    return {};
  }

  Result<TableSchema> open_table(const QualifiedName& target) {
    RETURN_IF_ERROR(open_keyspace(target.keyspace, ErrorCode::not_found));
    if (const auto table = schema_.find_table(target.keyspace, target.name)) return *table;
    if (const auto alias = keyspace_->find_table_or_alias(target.name)) {
      return make_error(ErrorCode::invalid_argument,
                        "{}.{} is an alias for table {}; name a table, or use ALTER ALIAS or DROP "
                        "ALIAS",
                        target.keyspace, target.name, alias->target_tables[0]);
    }
    return make_error(ErrorCode::not_found, "table {}.{} does not exist", target.keyspace,
                      target.name);
  }

  Result<std::shared_ptr<const TableSchema>> open_alias(const QualifiedName& target) {
    RETURN_IF_ERROR(check_alias_support());
    RETURN_IF_ERROR(open_keyspace(target.keyspace, ErrorCode::not_found));
    auto alias = keyspace_->find_table_or_alias(target.name);
    if (alias == nullptr) {
      return make_error(ErrorCode::not_found, "alias {}.{} does not exist", target.keyspace,
                        target.name);
    }
    if (alias->is_alias()) return alias;
    return make_error(ErrorCode::invalid_argument, "{}.{} is a table, not an alias",
                      target.keyspace, target.name);
  }

  Result<void> check_alias_support() const {
    if (is_feature_enabled(schema_, Feature::aliases)) return {};
    return make_error(ErrorCode::invalid_argument, "aliases need an upgrade of all nodes");
  }

  Result<void> check_table_name_is_free(std::string_view kind, std::string_view name) const {
    RETURN_IF_ERROR(check_is_absent(keyspace_->tables, "table", name));
    RETURN_IF_ERROR(check_is_absent(keyspace_->aliases, "alias", name));
    return validate_object_name(kind, name);
  }

  Result<void> check_has_no_alias(std::string_view action, std::string_view table_name) const {
    const TableSchema* alias = find_alias_of_table(*keyspace_, table_name);
    if (alias == nullptr) return {};
    return make_error(
        ErrorCode::invalid_argument,
        "cannot {} table {}.{}: alias {} writes it; first remove it with ALTER ALIAS, "
        "or drop the alias",
        action, keyspace_->name, table_name, alias->name);
  }

  // Returns the claim of a table that a restore has given, or is giving, to the ALSO WRITE clause
  // of an alias, or nullptr.
  const RestoreClaim* find_alias_claim(const std::string& table_name) const {
    const auto entry = schema_.restore_claims->find(keyspace_->tables.at(table_name)->table_id);
    if (entry == schema_.restore_claims->end()) return nullptr;
    return entry->second.writing_alias.empty() ? nullptr : &entry->second;
  }

  // Call after `change` is stored, and before the aliases are refreshed.
  void mark_outdated_columns(const AlterTable& change) {
    const TableSchema* alias = find_alias_of_table(*keyspace_, change.target.name);
    if (change.dropped_columns.empty() || alias == nullptr ||
        alias->target_tables[0] != change.target.name ||
        !is_feature_enabled(schema_, Feature::outdated_alias_columns)) {
      return;
    }
    for (const std::string& name : std::span(alias->target_tables).subspan(1)) {
      const auto& old_table = keyspace_->tables.at(name);
      TableSchema table = *old_table;
      for (const std::string& column_name : change.dropped_columns) {
        if (alias->find_column(column_name) == nullptr) continue;
        table.outdated_column_ids.insert(table.find_column(column_name)->id);
      }
      if (table.outdated_column_ids != old_table->outdated_column_ids)
        store_table(std::move(table));
    }
  }

  // Makes the replicas of the table refuse the requests that were planned with the old alias.
  void record_alias_change(const std::string& table_name, AliasRole role) {
    TableSchema table = *keyspace_->tables.at(table_name);
    table.alias_change_count = schema_.change_count;
    if (role != AliasRole::still_written) table.is_loading = role == AliasRole::added;
    if (role == AliasRole::added) table.max_missed_timestamp = kUnmeasuredTimestamp;
    if (role == AliasRole::removed) table.outdated_column_ids.clear();
    if (role == AliasRole::removed && table.max_missed_timestamp == kUnmeasuredTimestamp) {
      table.max_missed_timestamp = kMissingTimestamp;
    }
    if (role != AliasRole::still_written && find_alias_claim(table_name) != nullptr) {
      auto claims = std::make_shared<RestoreClaims>(*schema_.restore_claims);
      claims->at(table.table_id).writing_alias.clear();
      schema_.restore_claims = std::move(claims);
    }
    store_table(std::move(table));
  }

  // finish_change() then gives the alias the new version of its tables.
  Result<void> store_alias(const std::string& name, std::span<const QualifiedName> tables,
                           const TableSchema* old_alias) {
    std::vector<std::string> names;
    for (const QualifiedName& table : tables) {
      if (!table.keyspace.empty() && table.keyspace != keyspace_->name) {
        return make_error(ErrorCode::invalid_argument,
                          "alias {}.{} cannot name table {:.200}.{:.200} of another keyspace",
                          keyspace_->name, name, table.keyspace, table.name);
      }
      names.push_back(table.name);
    }
    ASSIGN_OR_RETURN(
        TableSchema alias,
        define_alias(*keyspace_, name, old_alias ? old_alias->uuid : schema_.version, names));
    std::span<const std::string> old_names;
    if (old_alias != nullptr) {
      RETURN_IF_ERROR(check_alias_transition(*old_alias, alias));
      old_names = old_alias->target_tables;
      if (const RestoreClaim* claim = find_alias_claim(names[0])) {
        return make_error(ErrorCode::invalid_argument,
                          "alias {}.{} cannot read table {}: backup {} has saved it at other "
                          "moments than table {}, so it may lack writes; load a new table instead",
                          keyspace_->name, name, names[0], claim->backup_name, old_names[0]);
      }
    }
    for (const std::string& table_name : old_names) {
      if (std::ranges::count(names, table_name) != 0) continue;
      record_alias_change(table_name, AliasRole::removed);
    }
    record_alias_change(names[0], AliasRole::read);
    for (const std::string& table_name : std::span(names).subspan(1)) {
      const RestoreClaim* claim = find_alias_claim(table_name);
      const bool is_restored = old_alias == nullptr && claim != nullptr && !claim->is_finished &&
                               claim->writing_alias == name;
      const bool is_added = !is_restored && std::ranges::count(old_names, table_name) == 0;
      record_alias_change(table_name, is_added ? AliasRole::added : AliasRole::still_written);
    }
    if (find_missed_timestamps(*keyspace_, alias).min == kUnmeasuredTimestamp) {
      return make_unmeasured_error(*keyspace_->tables.at(names[0]));
    }
    keyspace_->aliases[name] = std::make_shared<TableSchema>(std::move(alias));
    return {};
  }

  Result<CqlType> open_type(const QualifiedName& target) {
    RETURN_IF_ERROR(open_keyspace(target.keyspace, ErrorCode::not_found));
    const auto entry = keyspace_->user_types.find(target.name);
    if (entry != keyspace_->user_types.end()) return entry->second;
    return make_error(ErrorCode::not_found, "type {}.{} does not exist", target.keyspace,
                      target.name);
  }

  template <typename T>
  Result<void> check_is_absent(const NameMap<T>& objects, std::string_view kind,
                               std::string_view name) const {
    if (!objects.contains(name)) return {};
    return make_error(ErrorCode::already_exists, "{} {}.{} already exists", kind, keyspace_->name,
                      name);
  }

  // A new field would change the bytes, and so the token, that clients compute for existing keys.
  Result<void> check_not_in_partition_key(std::string_view type_name) const {
    for (const auto& [name, table] : keyspace_->tables) {
      if (!uses_type(table->get_partition_key_columns(), type_name)) continue;
      return make_error(ErrorCode::invalid_argument,
                        "cannot add a field to type {}.{}: it is in the partition key of table {}",
                        keyspace_->name, type_name, name);
    }
    return {};
  }

  void store_table(TableSchema table) {
    table.version = schema_.change_count;
    auto& entry = keyspace_->tables[table.name];
    entry = std::make_shared<TableSchema>(std::move(table));
  }

  // Also updates the expanded copies of `type` in other types and in tables.
  Result<void> store_type(CqlType type) {
    const std::string type_name = type.name;
    keyspace_->user_types[type_name] = std::move(type);
    for (auto& [name, dependent] : keyspace_->user_types) {
      if (!uses_type(dependent, type_name)) continue;
      ASSIGN_OR_RETURN(dependent, resolve_type(*keyspace_, dependent));
    }
    for (const auto& [name, table] : keyspace_->tables) {
      if (!uses_type(table->columns, type_name)) continue;
      ASSIGN_OR_RETURN(TableSchema refreshed, refresh_column_types(*keyspace_, *table));
      store_table(std::move(refreshed));
    }
    return {};
  }

  Result<void> check_option_support(const NameMap<OptionValue>& options) const {
    if (!options.contains(kMaxWriteAgeOption) ||
        is_feature_enabled(schema_, Feature::timestamp_floors)) {
      return {};
    }
    return make_error(ErrorCode::syntax_error, "table option '{}' needs an upgrade of all nodes",
                      kMaxWriteAgeOption);
  }

  Schema& schema_;
  std::shared_ptr<KeyspaceSchema> keyspace_;
};

template <typename T, typename... Candidates>
constexpr bool kIsAnyOf = (std::is_same_v<T, Candidates> || ...);

Uuid derive_next_version(const Uuid& version, const SchemaChange& change) {
  Random random(compute_hash(serialize(change), compute_hash(version.view())));
  return generate_uuid(random);
}

}  // namespace

bool has_user_type(const TableSchema& table, std::string_view type_name) {
  return uses_type(table.columns, type_name);
}

bool has_user_type(const ColumnSchema& column, std::string_view type_name) {
  return uses_type(column.type, type_name);
}

std::optional<QualifiedName> find_change_target(const SchemaChange& change) {
  return std::visit(
      []<typename Change>(const Change& body) -> std::optional<QualifiedName> {
        if constexpr (kIsAnyOf<Change, CreateTable, AlterTable, DropTable, TruncateTable, AlterType,
                               SetLegacyKeyStage, CreateAlias, AlterAlias, DropAlias>) {
          return body.target;
        } else if constexpr (kIsAnyOf<Change, CreateKeyspace, DropKeyspace>) {
          return QualifiedName{.keyspace = body.keyspace};
        } else {
          return std::nullopt;
        }
      },
      change);
}

bool discards_data(const SchemaChange& change) {
  const auto* table = std::get_if<AlterTable>(&change);
  if (table != nullptr) return !table->dropped_columns.empty();
  return std::holds_alternative<DropKeyspace>(change) ||
         std::holds_alternative<DropTable>(change) ||
         std::holds_alternative<TruncateTable>(change) ||
         std::holds_alternative<AlterAlias>(change) || std::holds_alternative<DropAlias>(change);
}

Result<Schema> apply_schema_change(const Schema& schema, const SchemaChange& change) {
  Schema result = schema;
  ++result.change_count;
  result.version = derive_next_version(schema.version, change);
  SchemaEditor editor(result);
  RETURN_IF_ERROR(std::visit(
      [&](const auto& alternative) { return editor.apply_change(alternative); }, change));
  RETURN_IF_ERROR(editor.finish_change());
  return result;
}

}  // namespace widecore
