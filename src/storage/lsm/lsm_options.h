#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/bytes.h"

namespace widecore::storage {

// Whether a read of tokens whose data was partly lost fails, or returns what remains.
enum class LostSpanPolicy : uint8_t { fail, ignore };

enum class CompactionStrategy : uint8_t {
  // Merges new runs into the base run continually, so that a lookup needs one disk read. Tokens
  // with few lookups are merged less often.
  rolling,
  // Merges only runs of similar size. It writes less, but a lookup reads several runs, which is why
  // it is not the default. Choose it for data that is rarely read: journal/design/compaction.md.
  tiered,
};

struct LsmOptions {
  // Private to one core. It is created if it is missing.
  std::string directory;
  // Memory for the runs that are not yet merged into a base run. Compaction rewrites the data
  // that is read about once for each 1.7 times this many bytes that flushes add to it.
  size_t resident_budget_bytes = 0;
  CompactionStrategy compaction_strategy = CompactionStrategy::rolling;
  // Files grow from this size with the data, so that a core has about 100 of them, up to 256 MiB
  // each.
  uint64_t min_file_size = 4_MiB;
  // Flushes wait while the tokens of a table that have one read role have this many runs. It must
  // be at least 8.
  size_t max_run_count = 48;
  size_t max_open_sstable_count = SIZE_MAX;
  // The tree was opened before, so an empty directory means that its manifest is lost.
  bool was_created = false;
  // If set, a tree whose manifest is lost opens empty, with this checkpoint, instead of failing.
  std::optional<std::string> checkpoint_after_loss;
};

}  // namespace widecore::storage
