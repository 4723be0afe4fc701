#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <string>

#include "cql/prepared_statement.h"

namespace widecore::cql {

// The prepared statements of one core. Beyond its capacity it evicts the least recently used.
class StatementCache {
 public:
  explicit StatementCache(size_t capacity_bytes);

  // Returns nullptr if `id` is unknown.
  const StatementPointer* find_statement(Bytes id);
  // Replaces a statement with the same id.
  // Errors: invalid_argument: the statement exceeds an eighth of the capacity.
  Result<> insert_statement(Bytes id, StatementPointer statement);
  void erase_statement(Bytes id);
  // While the result exists, statements without such a reservation are evicted first. Returns
  // nullptr if `id` is unknown.
  std::shared_ptr<void> reserve_statement(Bytes id);

  size_t get_statement_count() const { return entries_.size(); }

 private:
  using Key = std::pair<uint64_t, uint64_t>;
  struct Entry {
    Key key;
    StatementPointer statement;
    std::weak_ptr<void> reservation;
  };

  void evict_statements(size_t needed_bytes);
  void erase_key(Key key);

  const size_t capacity_bytes_;
  size_t used_bytes_ = 0;
  std::list<Entry> entries_;  // The most recently used first.
  absl::flat_hash_map<Key, std::list<Entry>::iterator> index_;
};

}  // namespace widecore::cql
