#pragma once

#include <array>

#include "model/token.h"
#include "storage/sstable/token_span.h"

namespace widecore::storage {

// The partitions that Store::import_partition() added last.
//
// A read merges the SSTables from its start with the memtables at its end. A mutation from repair
// omits what the replica has, so with SSTables from before an import it could show a part of a
// write. A read that overlaps an import of one of its partitions is therefore repeated.
class RecentImports {
 public:
  void record_import(const PartitionKey& key) {
    imports_[import_count_++ % imports_.size()] = {key.table_id, key.token};
  }
  uint64_t get_import_count() const { return import_count_; }

  // `import_count` is an earlier result of get_import_count().
  bool may_have_import_since(uint64_t import_count, TableId table_id, TokenSpan span) const {
    if (import_count_ - import_count > imports_.size()) return true;
    for (; import_count < import_count_; ++import_count) {
      const auto [imported_table_id, token] = imports_[import_count % imports_.size()];
      if (imported_table_id == table_id && span.first <= token && token <= span.last) return true;
    }
    return false;
  }

 private:
  std::array<std::pair<TableId, Token>, 256> imports_{};
  uint64_t import_count_ = 0;
};

}  // namespace widecore::storage
