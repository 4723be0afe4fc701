#include "cql/statement_cache.h"

#include <openssl/md5.h>

namespace widecore::cql {
namespace {

// `id` has MD5_DIGEST_LENGTH bytes.
std::pair<uint64_t, uint64_t> make_key(Bytes id) {
  return {load_little_endian<uint64_t>(id.data()), load_little_endian<uint64_t>(id.data() + 8)};
}

size_t get_cached_bytes(const PreparedStatement& statement) {
  return statement.plan->estimated_bytes + statement.plan->implied_bytes + statement.text.size();
}

}  // namespace

StatementCache::StatementCache(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {
  index_.reserve(capacity_bytes / (2 * sizeof(StatementPlan)));
}

const StatementPointer* StatementCache::find_statement(Bytes id) {
  if (id.size() != MD5_DIGEST_LENGTH) return nullptr;
  const auto entry = index_.find(make_key(id));
  if (entry == index_.end()) return nullptr;
  entries_.splice(entries_.begin(), entries_, entry->second);
  return &entry->second->statement;
}

Result<> StatementCache::insert_statement(Bytes id, StatementPointer statement) {
  const size_t size = get_cached_bytes(*statement);
  const size_t limit =
      std::min(capacity_bytes_ / 8 + statement->plan->implied_bytes + statement->text.size(),
               capacity_bytes_);
  if (size > limit) {
    return make_invalid_error("the prepared statement needs {} bytes; the limit is {}", size,
                              limit);
  }
  std::weak_ptr<void> reservation;
  if (find_statement(id) != nullptr) reservation = entries_.front().reservation;
  erase_statement(id);
  evict_statements(size);
  used_bytes_ += size;
  entries_.emplace_front(make_key(id), std::move(statement), std::move(reservation));
  index_.emplace(make_key(id), entries_.begin());
  return {};
}

void StatementCache::erase_statement(Bytes id) { erase_key(make_key(id)); }

std::shared_ptr<void> StatementCache::reserve_statement(Bytes id) {
  if (find_statement(id) == nullptr) return nullptr;
  std::shared_ptr<void> reservation = entries_.front().reservation.lock();
  if (reservation == nullptr) {
    reservation = std::make_shared<std::monostate>();
    entries_.front().reservation = reservation;
  }
  return reservation;
}

void StatementCache::evict_statements(size_t needed_bytes) {
  size_t skipped_count = 0;
  while (used_bytes_ + needed_bytes > capacity_bytes_) {
    if (entries_.back().reservation.expired() || skipped_count >= entries_.size()) {
      erase_key(entries_.back().key);
    } else {
      entries_.splice(entries_.begin(), entries_, std::prev(entries_.end()));
      ++skipped_count;
    }
  }
}

void StatementCache::erase_key(Key key) {
  const auto node = index_.extract(key);
  if (node.empty()) return;
  used_bytes_ -= get_cached_bytes(*node.mapped()->statement);
  entries_.erase(node.mapped());
}

}  // namespace widecore::cql
