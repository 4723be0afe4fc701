#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace widecore::cql {

// Returns the offset from UTC of a local time, which counts seconds from 1970-01-01 00:00. `name`
// is a zone of the system's tz database, such as "Europe/Paris", or a common abbreviation;
// otherwise the result is nullopt. A skipped or repeated local time has the offset from before the
// transition, unless an abbreviation names the other. A core reads the file of a zone once.
std::optional<int64_t> find_zone_offset_seconds(std::string_view name, int64_t local_seconds);

}  // namespace widecore::cql
