#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "model/compression.h"
#include "model/schema.h"

// The table option `compression`, in the spellings of Cassandra and ScyllaDB.
namespace widecore {

inline constexpr std::string_view kCompressionOption = "compression";

struct CompressionOption {
  Compression compression = Compression::automatic;
  // The entries that are accepted but change nothing, such as chunk_length_in_kb.
  std::vector<std::string> ignored_keys;
};

// Errors: invalid_configuration: an unknown class, or `enabled` is no boolean.
Result<CompressionOption> parse_compression_option(const NameMap<std::string>& entries);

// Earlier versions stored any entries, so an invalid option counts as absent.
Compression get_compression(const TableOptions& options);

// The entries that mean the default. Drivers export a null option as `{}`, which means "disabled".
NameMap<std::string> get_default_compression_entries();
// Returns null if the table has no valid option, or the default entries.
const NameMap<std::string>* find_compression_entries(const TableOptions& options);

}  // namespace widecore
