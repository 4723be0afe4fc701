#include "model/schema.h"

#include <algorithm>

#include "model/alias.h"

namespace widecore {
namespace {

// User types are expanded in place, so a few definitions could describe a huge type.
constexpr int kMaxTypeDepth = 32;
constexpr int kMaxTypeNodeCount = 1024;
constexpr size_t kMaxVectorDimension = 65535;

Result<CqlType> resolve_vector_type(const CqlType& type) {
  using enum TypeKind;
  const TypeKind kind = type.parameters.size() == 1 ? type.parameters[0].kind : vector;
  const size_t dimension = type.get_dimension();
  if ((kind != float32 && kind != float64 && kind != int32 && kind != bigint) || dimension == 0 ||
      dimension > kMaxVectorDimension) {
    return make_error(ErrorCode::invalid_argument,
                      "{:.200} is not supported: a vector has 1 to {} elements of type float, "
                      "double, int or bigint",
                      format_type(type), kMaxVectorDimension);
  }
  return make_vector_type({kind}, dimension);
}

class TypeResolver {
 public:
  explicit TypeResolver(const KeyspaceSchema& keyspace) : keyspace_(keyspace) {}

  Result<CqlType> resolve_nested_type(const CqlType& type, bool is_inside_frozen, int depth) {
    if (depth > kMaxTypeDepth || ++node_count_ > kMaxTypeNodeCount) {
      return make_error(ErrorCode::invalid_argument,
                        "a type exceeds the limit of {} nesting levels or of {} nested types",
                        kMaxTypeDepth, kMaxTypeNodeCount);
    }
    if (type.kind == TypeKind::counter && depth > 1) {
      return make_error(ErrorCode::invalid_argument, "counters cannot be nested in another type");
    }
    if (type.is_native()) return CqlType{type.kind};
    if (type.kind == TypeKind::vector) return resolve_vector_type(type);
    ASSIGN_OR_RETURN(const CqlType* definition, find_definition(type));
    CqlType resolved{
        .kind = type.kind,
        .is_frozen = is_inside_frozen || type.is_frozen || type.kind == TypeKind::tuple,
        .keyspace = definition->keyspace,
        .name = definition->name,
        .field_names = definition->field_names};
    for (const CqlType& parameter : definition->parameters) {
      ASSIGN_OR_RETURN(CqlType nested,
                       resolve_nested_type(parameter, resolved.is_frozen, depth + 1));
      if (nested.is_multi_cell() && (type.is_collection() || !nested.is_collection())) {
        return make_error(ErrorCode::invalid_argument, "{} must be frozen inside {}",
                          format_type(nested), format_type(type));
      }
      resolved.parameters.push_back(std::move(nested));
    }
    if ((type.kind == TypeKind::set || type.kind == TypeKind::map) &&
        resolved.parameters[0].contains_kind(TypeKind::duration)) {
      return make_error(ErrorCode::invalid_argument,
                        "a duration has no order, so it cannot be in the elements or keys of {}",
                        format_type(type));
    }
    return resolved;
  }

 private:
  Result<const CqlType*> find_definition(const CqlType& type) const {
    if (type.kind != TypeKind::user_type) return &type;
    if (!type.keyspace.empty() && type.keyspace != keyspace_.name) {
      return make_error(ErrorCode::invalid_argument, "keyspace {} cannot use type {}.{}",
                        keyspace_.name, type.keyspace, type.name);
    }
    const auto definition = keyspace_.user_types.find(type.name);
    if (definition == keyspace_.user_types.end()) {
      return make_error(ErrorCode::invalid_argument, "unknown type {}.{}", keyspace_.name,
                        type.name);
    }
    return &definition->second;
  }

  const KeyspaceSchema& keyspace_;
  int node_count_ = 0;
};

using Change = SchemaEvent::Change;
using Target = SchemaEvent::Target;

template <typename T, typename IsEqual>
void diff_objects(std::vector<SchemaEvent>& events, Target target, const std::string& keyspace,
                  const NameMap<T>& old_objects, const NameMap<T>& new_objects, IsEqual is_equal) {
  auto old_entry = old_objects.begin();
  auto new_entry = new_objects.begin();
  while (old_entry != old_objects.end() || new_entry != new_objects.end()) {
    const int order = old_entry == old_objects.end()   ? 1
                      : new_entry == new_objects.end() ? -1
                                                       : old_entry->first.compare(new_entry->first);
    if (order < 0) {
      events.push_back({Change::dropped, target, keyspace, old_entry->first});
    } else if (order > 0) {
      events.push_back({Change::created, target, keyspace, new_entry->first});
    } else if (!is_equal(old_entry->second, new_entry->second)) {
      events.push_back({Change::updated, target, keyspace, new_entry->first});
    }
    if (order <= 0) ++old_entry;
    if (order >= 0) ++new_entry;
  }
}

// TRUNCATE changes a table's version, but nothing that a client sees.
bool has_equal_definition(const std::shared_ptr<const TableSchema>& left,
                          const std::shared_ptr<const TableSchema>& right) {
  return left == right || left->version == right->version ||
         std::tie(left->uuid, left->columns, left->options) ==
             std::tie(right->uuid, right->columns, right->options);
}

}  // namespace

const ColumnSchema* TableSchema::find_column(std::string_view column_name) const {
  const auto column = std::ranges::find(columns, column_name, &ColumnSchema::name);
  return column == columns.end() ? nullptr : &*column;
}

const Role* Schema::find_role(std::string_view name) const {
  const auto entry = roles->find(name);
  return entry == roles->end() ? nullptr : &entry->second;
}

const KeyspaceSchema* Schema::find_keyspace(std::string_view keyspace) const {
  const auto entry = keyspaces.find(keyspace);
  return entry == keyspaces.end() ? nullptr : entry->second.get();
}

std::shared_ptr<const TableSchema> Schema::find_table(std::string_view keyspace,
                                                      std::string_view table) const {
  const KeyspaceSchema* keyspace_schema = find_keyspace(keyspace);
  if (keyspace_schema == nullptr) return nullptr;
  const auto entry = keyspace_schema->tables.find(table);
  return entry == keyspace_schema->tables.end() ? nullptr : entry->second;
}

std::shared_ptr<const TableSchema> KeyspaceSchema::find_table_or_alias(
    std::string_view object_name) const {
  if (const auto table = tables.find(object_name); table != tables.end()) return table->second;
  const auto alias = aliases.find(object_name);
  return alias == aliases.end() ? nullptr : alias->second;
}

std::shared_ptr<const TableSchema> Schema::find_table_or_alias(std::string_view keyspace,
                                                               std::string_view name) const {
  const KeyspaceSchema* keyspace_schema = find_keyspace(keyspace);
  return keyspace_schema == nullptr ? nullptr : keyspace_schema->find_table_or_alias(name);
}

bool is_system_keyspace(std::string_view keyspace) {
  return keyspace == "system" || keyspace == "system_schema" || keyspace == "system_virtual_schema";
}

Result<CqlType> resolve_type(const KeyspaceSchema& keyspace, const CqlType& type) {
  return TypeResolver(keyspace).resolve_nested_type(type, false, 1);
}

std::vector<SchemaEvent> diff_schemas(const Schema& old_schema, const Schema& new_schema) {
  std::vector<SchemaEvent> events;
  if (old_schema.version == new_schema.version) return events;
  for (const auto& [name, keyspace] : old_schema.keyspaces) {
    if (!new_schema.keyspaces.contains(name)) {
      events.push_back({Change::dropped, Target::keyspace, name});
    }
  }
  const KeyspaceSchema empty_keyspace;
  for (const auto& [name, keyspace] : new_schema.keyspaces) {
    const KeyspaceSchema* old_keyspace = old_schema.find_keyspace(name);
    if (old_keyspace == nullptr) {
      events.push_back({Change::created, Target::keyspace, name});
      old_keyspace = &empty_keyspace;
    } else if (old_keyspace->replication != keyspace->replication) {
      events.push_back({Change::updated, Target::keyspace, name});
    }
    diff_objects(events, Target::type, name, old_keyspace->user_types, keyspace->user_types,
                 std::equal_to());
    const auto diff_tables = [&](const auto& old_tables, const auto& new_tables) {
      diff_objects(events, Target::table, name, old_tables, new_tables, has_equal_definition);
    };
    if (old_keyspace->aliases.empty() && keyspace->aliases.empty()) {
      diff_tables(old_keyspace->tables, keyspace->tables);
    } else {
      diff_tables(list_tables_and_aliases(*old_keyspace), list_tables_and_aliases(*keyspace));
    }
  }
  std::erase_if(events, [](const SchemaEvent& event) {
    return event.target == Target::table && event.name == kBatchLogTableName;
  });
  return events;
}

}  // namespace widecore
