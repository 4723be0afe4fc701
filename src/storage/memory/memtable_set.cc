#include "storage/memory/memtable_set.h"

namespace widecore::storage {

MemtableSet::Pin::Pin(MemtableSet& set)
    : set_(set), first_number_(set.oldest_number_ + set.flushed_count_) {
  ++set.generations_[set.flushed_count_].pin_count;
}

MemtableSet::Pin::~Pin() {
  const size_t index = first_number_ - set_.oldest_number_;
  if (--set_.generations_[index].pin_count == 0 && index < set_.flushed_count_) {
    set_.freeing_possible_.notify_all();
  }
}

PartitionVersions MemtableSet::Pin::collect_versions(const PartitionKey& key) const {
  PartitionVersions versions;
  for (size_t index = first_number_ - set_.oldest_number_; index < set_.generations_.size();
       ++index) {
    set_.generations_[index].memtable.collect_versions(key, versions);
  }
  return versions;
}

std::optional<PartitionKey> MemtableSet::Pin::find_next_key(const PartitionKey& key) const {
  std::optional<PartitionKey> least_key;
  for (size_t index = first_number_ - set_.oldest_number_; index < set_.generations_.size();
       ++index) {
    const std::optional<PartitionKey> next = set_.generations_[index].memtable.find_next_key(key);
    if (next && (!least_key || *next < *least_key)) least_key = next;
  }
  return least_key;
}

MemtableSet::MemtableSet(size_t capacity_bytes, LogSequence flushed_sequence)
    : capacity_bytes_(capacity_bytes),
      active_(&generations_.emplace_back()),
      sealed_sequence_(flushed_sequence),
      flushed_sequence_(flushed_sequence) {
  active_->last_sequence = flushed_sequence;
  spawn(SchedulingClass::flush, free_flushed_memtables());
}

void MemtableSet::apply_record(LogSequence sequence, const Mutation* mutation) {
  if (mutation != nullptr) active_->memtable.apply_mutation(*mutation);
  active_->last_sequence = sequence;
  if (active_->memtable.get_memory_bytes() >= capacity_bytes_ / 2) seal_active();
}

void MemtableSet::seal_active() {
  if (active_->last_sequence == sealed_sequence_) return;
  sealed_sequence_ = active_->last_sequence;
  sealed_bytes_ += active_->memtable.get_memory_bytes();
  active_ = &generations_.emplace_back();
  active_->last_sequence = sealed_sequence_;
  state_change_.notify_all();
}

void MemtableSet::prefetch_unflushed(const PartitionKey& key) const {
  for (size_t index = flushed_count_; index < generations_.size(); ++index) {
    generations_[index].memtable.prefetch_leaf(key);
  }
}

Timestamp MemtableSet::find_min_timestamp(const PartitionKey& key) const {
  Timestamp timestamp = kMaxTimestamp;
  for (size_t index = flushed_count_; index < generations_.size(); ++index) {
    timestamp = std::min(timestamp, generations_[index].memtable.find_min_timestamp(key));
  }
  return timestamp;
}

Timestamp MemtableSet::find_max_timestamp(TableId table_id) const {
  Timestamp timestamp = kMissingTimestamp;
  for (size_t index = flushed_count_; index < generations_.size(); ++index) {
    timestamp = std::max(timestamp, generations_[index].memtable.find_max_timestamp(table_id));
  }
  return timestamp;
}

FrozenVersions MemtableSet::freeze_versions(const PartitionKey& key) {
  FrozenVersions versions;
  for (size_t index = flushed_count_; index < generations_.size(); ++index) {
    generations_[index].memtable.freeze_versions(key, frozen_bytes_, versions);
  }
  return versions;
}

const MemtableSet::Generation* MemtableSet::find_flush_candidate() const {
  const Generation* generation = &generations_[flushed_count_];
  return generation == active_ ? nullptr : generation;
}

void MemtableSet::mark_flushed() {
  flushed_sequence_ = generations_[flushed_count_++].last_sequence;
  freeing_possible_.notify_all();
  state_change_.notify_all();
}

Task<> MemtableSet::free_flushed_memtables() {
  while (true) {
    while (flushed_count_ == 0 || generations_.front().pin_count != 0) {
      co_await freeing_possible_.wait();
    }
    Memtable& memtable = generations_.front().memtable;
    for (bool has_memory = true; has_memory;) {
      sealed_bytes_ -= memtable.get_memory_bytes();
      has_memory = memtable.free_some_memory();
      sealed_bytes_ += memtable.get_memory_bytes();
      if (!should_yield()) continue;
      state_change_.notify_all();
      co_await yield_now();
    }
    generations_.pop_front();
    ++oldest_number_;
    --flushed_count_;
    state_change_.notify_all();
  }
}

}  // namespace widecore::storage
