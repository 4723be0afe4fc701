#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace widecore::server {

struct YamlSetting {
  std::string name;
  std::string text;  // The elements of a sequence are separated by commas.
  bool is_sequence = false;
};

// Parses one YAML document that maps distinct names to scalars, nulls or sequences of scalars.
// Errors: invalid_configuration, also for any input that the YAML parser would skip.
Result<std::vector<YamlSetting>> parse_yaml_settings(std::string yaml);

}  // namespace widecore::server
