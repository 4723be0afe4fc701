#pragma once

#include <array>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/random.h"
#include "runtime/core/backend.h"

namespace widecore {

// A file's current contents, and what it may revert to on power loss. Pages are immutable and
// shared, and zero pages are not stored, so copies and pre-written files are cheap.
class SimulatedFileData {
 public:
  uint64_t get_size() const { return size_; }
  // Returns the number of bytes before the end of the file.
  size_t read_bytes(uint64_t offset, std::span<char> destination) const;
  void write_bytes(uint64_t offset, Bytes bytes, bool is_durable);
  // Reads that include the byte at `offset` fail until it is written again.
  void make_unreadable(uint64_t offset) { unreadable_offsets_.insert(offset); }
  bool is_readable(uint64_t offset, size_t size) const {
    return unreadable_offsets_.lower_bound(offset) ==
           unreadable_offsets_.lower_bound(offset + size);
  }
  void set_size(uint64_t size);
  void sync_data();
  // The current unsynced pages stay unsynced until they are written again, as on Linux.
  void fail_sync();
  // Gives each unsynced sector one of the values that it had since its last sync.
  SimulatedFileData apply_power_loss(Random& random, size_t sector_bytes) const;

 private:
  static constexpr size_t kPageBytes = 4096;
  using Page = std::shared_ptr<const std::array<char, kPageBytes>>;
  struct UnsyncedPage {
    std::vector<Page> older_versions;  // The first is the durable one.
    bool has_failed_sync = false;
  };

  static Page modify_page(const Page& page, size_t offset, Bytes bytes);
  void replace_page_unsynced(size_t index, Page page);

  std::vector<Page> pages_;  // Never shrinks; bytes beyond `size_` are zero.
  std::map<size_t, UnsyncedPage> unsynced_pages_;
  std::set<uint64_t> unreadable_offsets_;
  uint64_t size_ = 0;
  uint64_t durable_size_ = 0;
};

struct SimulatedInode {
  using Entries = std::map<std::string, std::shared_ptr<SimulatedInode>, std::less<>>;

  bool is_directory = false;
  SimulatedFileData data;
  Entries entries;
  Entries durable_entries;
  bool was_linked = false;  // It stays set after the removal of the link.
};

// A directory tree whose changes are durable only after a sync of their directory.
class SimulatedFilesystem {
 public:
  using InodePointer = std::shared_ptr<SimulatedInode>;

  SystemResult<InodePointer> find_inode(std::string_view path) const;
  SystemResult<InodePointer> create_inode(std::string_view path, bool is_directory);
  SystemResult<> remove_entry(std::string_view path, bool is_directory);
  // Renames, or with `keeps_old_entry` creates a hard link.
  SystemResult<> move_entry(std::string_view old_path, std::string_view new_path,
                            bool keeps_old_entry);
  void sync_directory(const SimulatedInode& directory);
  uint64_t get_used_bytes() const;

  // Returns a copy that keeps a random subset of what was not synced.
  std::shared_ptr<SimulatedFilesystem> apply_power_loss(Random& random, size_t sector_bytes) const;

 private:
  struct EntryChange {
    InodePointer directory;
    std::string name;
    InodePointer inode;  // Null removes the entry.
  };
  // Changes that reach the disk together or not at all.
  using Transaction = std::vector<EntryChange>;

  // Returns the directory and name of `path`, and the inode if the entry exists.
  SystemResult<EntryChange> find_entry(std::string_view path) const;
  void apply_transaction(Transaction transaction);

  InodePointer root_ = std::make_shared<SimulatedInode>(true);
  std::vector<Transaction> unsynced_transactions_;
};

}  // namespace widecore
