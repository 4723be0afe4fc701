#include "server/yaml_settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <yaml-cpp/yaml.h>

#include <algorithm>
#include <ranges>

#include "server/setting_values.h"

namespace widecore::server {
namespace {

// yaml-cpp does not end a comment at a carriage return, and accepts an unterminated quotation if
// the input ends with a line break. Either would hide the remaining settings.
std::string normalize_line_breaks(const std::string& yaml) {
  if (yaml.contains('\0')) return yaml;  // UTF-16 or UTF-32, which yaml-cpp decodes.
  std::string normalized = absl::StrReplaceAll(yaml, {{"\r\n", "\n"}, {"\r", "\n"}});
  absl::StripTrailingAsciiWhitespace(&normalized);
  return normalized;
}

Result<> check_lines(std::string_view yaml) {
  size_t line_number = 0;
  for (const auto range : std::views::split(yaml, '\n')) {
    ++line_number;
    const std::string_view line(range);
    if (line.substr(0, line.find_first_of("#\"'")).contains(":\u00a0")) {
      return make_error(ErrorCode::invalid_configuration,
                        "line {} has a no-break space (U+00A0) after the colon; use a plain space",
                        line_number);
    }
    if (!line.starts_with('%') || line.starts_with("%YAML ")) continue;
    return make_error(ErrorCode::invalid_configuration,
                      "line {} is an unsupported YAML directive; a comment starts with '#'",
                      line_number);
  }
  return {};
}

Result<YAML::Node> load_only_document(const std::string& yaml) {
  std::vector<YAML::Node> documents;
  try {
    documents = YAML::LoadAll(yaml);
  } catch (const YAML::Exception& exception) {
    return make_error(ErrorCode::invalid_configuration, "invalid YAML at line {}: {}",
                      exception.mark.line + 1, exception.msg);
  }
  const auto has_content = [](const YAML::Node& document) { return !document.IsNull(); };
  const auto first = std::ranges::find_if(documents, has_content);
  if (first == documents.end()) return YAML::Node();
  if (!first->IsMap()) {
    return make_error(ErrorCode::invalid_configuration,
                      "line {}: expected lines of the form 'name: value'", first->Mark().line + 1);
  }
  if (const auto second = std::find_if(first + 1, documents.end(), has_content);
      second != documents.end()) {
    return make_error(ErrorCode::invalid_configuration,
                      "a second YAML document starts at line {}; all settings must be in one "
                      "document, with equal indentation and no '---' or '...' between them",
                      second->Mark().line + 1);
  }
  return *first;
}

// A tag such as !env or !include asks for a substitution that would not take place.
Result<> check_has_no_custom_tag(const std::string& name, const YAML::Node& value) {
  const std::string& tag = value.Tag();
  if (tag.size() <= 1 || tag.starts_with("tag:yaml.org,2002:")) return {};
  return make_error(ErrorCode::invalid_configuration,
                    "setting '{}' has the unsupported YAML tag {}", name, tag);
}

Result<YamlSetting> convert_entry(const std::string& name, const YAML::Node& value) {
  RETURN_IF_ERROR(check_has_no_custom_tag(name, value));
  if (value.IsScalar() || value.IsNull()) return YamlSetting{name, value.Scalar()};
  const auto is_scalar = [](const YAML::Node& element) { return element.IsScalar(); };
  if (!value.IsSequence() || !std::all_of(value.begin(), value.end(), is_scalar)) {
    return make_error(ErrorCode::invalid_configuration,
                      "setting '{}' must be a scalar or a list of scalars", name);
  }
  std::vector<std::string> elements;
  for (const YAML::Node& element : value) {
    RETURN_IF_ERROR(check_has_no_custom_tag(name, element));
    elements.push_back(element.Scalar());
  }
  return YamlSetting{name, format_value(elements), true};
}

}  // namespace

Result<std::vector<YamlSetting>> parse_yaml_settings(std::string yaml) {
  yaml = normalize_line_breaks(yaml);
  RETURN_IF_ERROR(check_lines(yaml));
  ASSIGN_OR_RETURN(const YAML::Node root, load_only_document(yaml));
  std::vector<YamlSetting> settings;
  for (const auto& entry : root) {
    const std::string name = entry.first.Scalar();
    if (std::ranges::count(settings, name, &YamlSetting::name) != 0) {
      return make_error(ErrorCode::invalid_configuration,
                        "setting '{}' appears twice, the second time at line {}", name,
                        entry.first.Mark().line + 1);
    }
    ASSIGN_OR_RETURN(settings.emplace_back(), convert_entry(name, entry.second));
  }
  return settings;
}

}  // namespace widecore::server
