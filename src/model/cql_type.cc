#include "model/cql_type.h"

#include <algorithm>
#include <charconv>

#include "model/cql_text.h"

namespace widecore {
namespace {

struct TypeName {
  std::string_view name;
  TypeKind kind;
};

// The first entry of a kind is its canonical name.
constexpr TypeName kTypeNames[] = {
    {"ascii", TypeKind::ascii},       {"bigint", TypeKind::bigint},
    {"blob", TypeKind::blob},         {"boolean", TypeKind::boolean},
    {"counter", TypeKind::counter},   {"date", TypeKind::date},
    {"decimal", TypeKind::decimal},   {"double", TypeKind::float64},
    {"duration", TypeKind::duration}, {"float", TypeKind::float32},
    {"inet", TypeKind::inet},         {"int", TypeKind::int32},
    {"smallint", TypeKind::smallint}, {"text", TypeKind::text},
    {"time", TypeKind::time},         {"timestamp", TypeKind::timestamp},
    {"timeuuid", TypeKind::timeuuid}, {"tinyint", TypeKind::tinyint},
    {"uuid", TypeKind::uuid},         {"varchar", TypeKind::text},
    {"varint", TypeKind::varint},     {"list", TypeKind::list},
    {"map", TypeKind::map},           {"set", TypeKind::set},
    {"tuple", TypeKind::tuple},       {"vector", TypeKind::vector},
};

std::string format_unfrozen_type(const CqlType& type) {
  if (type.kind == TypeKind::user_type) {
    return find_native_type(type.name) ? '"' + type.name + '"' : format_identifier(type.name);
  }
  std::string text(std::ranges::find(kTypeNames, type.kind, &TypeName::kind)->name);
  if (type.is_native()) return text;
  for (const CqlType& parameter : type.parameters) {
    text += &parameter == type.parameters.data() ? "<" : ", ";
    text += format_type(parameter);
  }
  if (type.kind == TypeKind::vector) text += ", " + type.name;
  return text + '>';
}

}  // namespace

bool CqlType::contains_kind(TypeKind nested_kind) const {
  return kind == nested_kind || std::ranges::any_of(parameters, [&](const CqlType& parameter) {
           return parameter.contains_kind(nested_kind);
         });
}

std::optional<size_t> CqlType::find_field(std::string_view field_name) const {
  const auto field = std::ranges::find(field_names, field_name);
  if (field == field_names.end()) return std::nullopt;
  return field - field_names.begin();
}

size_t CqlType::get_dimension() const {
  size_t dimension = 0;
  std::from_chars(name.data(), name.data() + name.size(), dimension);
  return dimension;
}

CqlType make_list_type(CqlType element, bool is_frozen) {
  return {TypeKind::list, is_frozen, {std::move(element)}};
}

CqlType make_set_type(CqlType element, bool is_frozen) {
  return {TypeKind::set, is_frozen, {std::move(element)}};
}

CqlType make_map_type(CqlType key, CqlType value, bool is_frozen) {
  return {TypeKind::map, is_frozen, {std::move(key), std::move(value)}};
}

CqlType make_tuple_type(std::vector<CqlType> fields) {
  return {TypeKind::tuple, true, std::move(fields)};
}

CqlType make_vector_type(CqlType element, size_t dimension) {
  return {.kind = TypeKind::vector,
          .parameters = {std::move(element)},
          .name = std::to_string(dimension)};
}

std::optional<TypeKind> find_native_type(std::string_view name) {
  const auto* entry = std::ranges::find(kTypeNames, name, &TypeName::name);
  if (entry == std::end(kTypeNames) || entry->kind >= TypeKind::list) return std::nullopt;
  return entry->kind;
}

std::string format_type(const CqlType& type) {
  const std::string text = format_unfrozen_type(type);
  return type.is_frozen ? "frozen<" + text + '>' : text;
}

}  // namespace widecore
