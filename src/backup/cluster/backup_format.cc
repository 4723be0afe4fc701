#include "backup/cluster/backup_format.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>

#include "base/assert.h"

namespace widecore::backup {
namespace {

constexpr size_t kMaxNameSize = 200;

}  // namespace

std::vector<SegmentAttempt> list_latest_attempts(uint32_t segment_count) {
  std::vector<SegmentAttempt> attempts(segment_count);
  for (uint32_t index = 0; index < segment_count; ++index) attempts[index].index = index;
  return attempts;
}

std::vector<SegmentAttempt> BackupManifest::list_segments(TableId table_id) const {
  if (segments.empty()) return list_latest_attempts(plan.segment_counts.at(table_id));
  return segments.at(table_id);
}

storage::TokenSpan SegmentId::get_span() const {
  WIDECORE_ASSERT(index < count, "segment {} of {} has no token span", index, count);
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

std::string get_backup_directory(std::string_view name, uint64_t backup_id) {
  return fmt::format("{}/{:016x}", name, backup_id);
}

std::optional<uint64_t> parse_backup_id(std::string_view text) {
  uint64_t backup_id = 0;
  if (!absl::SimpleHexAtoi(std::string(text), &backup_id) ||
      fmt::format("{:016x}", backup_id) != text) {
    return std::nullopt;
  }
  return backup_id;
}

bool is_valid_backup_directory(std::string_view directory) {
  const size_t separator = directory.find('/');
  return validate_backup_name(directory.substr(0, separator)) &&
         (separator == std::string_view::npos || parse_backup_id(directory.substr(separator + 1)));
}

std::string get_plan_name(std::string_view directory) { return fmt::format("{}/plan", directory); }
std::string get_identity_name(std::string_view directory) {
  return fmt::format("{}/id", directory);
}
std::string get_schema_script_name(std::string_view directory) {
  return fmt::format("{}/schema.cql", directory);
}
std::string get_manifest_name(std::string_view directory) {
  return fmt::format("{}/manifest", directory);
}

std::string get_segment_directory(std::string_view directory, const SegmentId& segment) {
  return fmt::format("{}/table{}/{}/", directory, segment.table_id, segment.index);
}

std::string get_index_name(std::string_view directory, const SegmentId& segment,
                           uint64_t attempt_id) {
  return get_segment_directory(directory, segment) +
         (attempt_id == 0 ? "index" : fmt::format("{:016x}.index", attempt_id));
}

std::string get_data_object_name(std::string_view directory, const SegmentIndex& index,
                                 size_t object_index) {
  return fmt::format("{}{:016x}-{}.data", get_segment_directory(directory, index.segment),
                     index.attempt_id, object_index);
}

}  // namespace widecore::backup
