#include "model/compression_option.h"

#include <algorithm>
#include <cctype>

namespace widecore {
namespace {

constexpr std::string_view kClassPackage = "org.apache.cassandra.io.compress.";

// Each other codec maps to the one with a similar speed.
constexpr std::pair<std::string_view, Compression> kClasses[] = {
    {"", Compression::none},
    {"NoopCompressor", Compression::none},
    {"LZ4Compressor", Compression::lz4},
    {"LZ4WithDictsCompressor", Compression::lz4},
    {"SnappyCompressor", Compression::lz4},
    {"ZstdCompressor", Compression::zstd},
    {"ZstdWithDictsCompressor", Compression::zstd},
    {"DeflateCompressor", Compression::zstd},
};

bool equals_ignoring_case(std::string_view text, std::string_view lower_case) {
  return std::ranges::equal(text, lower_case, {},
                            [](unsigned char character) { return std::tolower(character); });
}

Result<Compression> parse_class(std::string_view name) {
  const std::string_view short_name =
      name.substr(name.starts_with(kClassPackage) ? kClassPackage.size() : 0);
  for (const auto& [class_name, compression] : kClasses) {
    if (class_name == short_name) return compression;
  }
  return make_error(ErrorCode::invalid_configuration,
                    "compression class '{}' must be 'LZ4Compressor' or 'ZstdCompressor'", name);
}

}  // namespace

Result<CompressionOption> parse_compression_option(const NameMap<std::string>& entries) {
  CompressionOption option;
  bool is_enabled = !entries.empty();
  for (const auto& [key, value] : entries) {
    if (key == "class" || key == "sstable_compression") {
      ASSIGN_OR_RETURN(option.compression, parse_class(value));
    } else if (key == "enabled") {
      is_enabled = equals_ignoring_case(value, "true");
      if (!is_enabled && !equals_ignoring_case(value, "false")) {
        return make_error(ErrorCode::invalid_configuration,
                          "compression has enabled='{}'; expected true or false", value);
      }
    } else {
      option.ignored_keys.push_back(key);
    }
  }
  if (!is_enabled) option.compression = Compression::none;
  return option;
}

Compression get_compression(const TableOptions& options) {
  const NameMap<std::string>* entries = find_compression_entries(options);
  return entries ? parse_compression_option(*entries)->compression : Compression::automatic;
}

NameMap<std::string> get_default_compression_entries() { return {{"enabled", "true"}}; }

const NameMap<std::string>* find_compression_entries(const TableOptions& options) {
  const auto stored = options.ignored_options.find(kCompressionOption);
  if (stored == options.ignored_options.end()) return nullptr;
  const auto& entries = std::get<NameMap<std::string>>(stored->second);
  return parse_compression_option(entries) && entries != get_default_compression_entries()
             ? &entries
             : nullptr;
}

}  // namespace widecore
