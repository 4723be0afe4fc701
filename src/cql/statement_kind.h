#pragma once

#include <cstdint>

namespace widecore::cql {

// Classifies a statement by what determines its memory and its duration.
enum class StatementKind : uint8_t {
  without_rows,     // A write or USE.
  lookup,           // It returns rows of listed partitions, of a system table or of the schema.
  scan,             // It reads a token range.
  metadata_change,  // It waits for the metadata log.
};

}  // namespace widecore::cql
