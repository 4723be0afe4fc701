#include "backup/cluster/backup_format.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace widecore::backup {
namespace {

constexpr size_t kMaxNameSize = 200;

}  // namespace

storage::TokenSpan SegmentId::get_span() const {
  // The start of the segment after the last one wraps to kMinToken.
  const auto get_start = [this](uint64_t segment_index) {
    return static_cast<uint64_t>(kMinToken) +
           static_cast<uint64_t>((static_cast<__uint128_t>(segment_index) << 64) / count);
  };
  return {static_cast<Token>(get_start(index)),
          static_cast<Token>(get_start(uint64_t{index} + 1) - 1)};
}

BackupTotals SegmentIndex::get_totals() const {
  BackupTotals totals{.partition_count = partition_count};
  for (const DataObject& object : objects) totals.byte_count += object.size;
  return totals;
}

Result<> validate_backup_name(std::string_view name) {
  const auto is_allowed = [](char byte) {
    return absl::ascii_isalnum(byte) || byte == '-' || byte == '_';
  };
  if (!name.empty() && name.size() <= kMaxNameSize && std::ranges::all_of(name, is_allowed))
    return {};
  return make_error(
      ErrorCode::invalid_argument,
      "backup name '{:.200}' must have 1 to {} letters, digits, dashes and underscores", name,
      kMaxNameSize);
}

std::string get_plan_name(std::string_view name) { return fmt::format("{}/plan", name); }
std::string get_identity_name(std::string_view name) { return fmt::format("{}/id", name); }
std::string get_schema_script_name(std::string_view name) {
  return fmt::format("{}/schema.cql", name);
}
std::string get_manifest_name(std::string_view name) { return fmt::format("{}/manifest", name); }

std::string get_index_name(std::string_view name, const SegmentId& segment) {
  return fmt::format("{}/table{}/{}/index", name, segment.table_id, segment.index);
}

std::string get_data_object_name(std::string_view name, const SegmentIndex& index,
                                 size_t object_index) {
  return fmt::format("{}/table{}/{}/{:016x}-{}.data", name, index.segment.table_id,
                     index.segment.index, index.attempt_id, object_index);
}

}  // namespace widecore::backup
