#include "runtime/simulation/simulated_filesystem.h"

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <set>

namespace widecore {
namespace {

constexpr std::array<char, 4096> kZeroPage{};

// The probability that one unsynced change survives: none, all, or an independent choice for each.
double draw_survival_probability(Random& random) {
  constexpr std::array kProbabilities = {0.0, 1.0, 0.5, 0.9};
  return kProbabilities[random.draw_below(kProbabilities.size())];
}

void set_entry(SimulatedInode::Entries& entries, const std::string& name,
               std::shared_ptr<SimulatedInode> inode) {
  if (inode) {
    entries[name] = std::move(inode);
  } else {
    entries.erase(name);
  }
}

uint64_t sum_file_sizes(const SimulatedInode& inode, std::set<const SimulatedInode*>& visited) {
  if (!visited.insert(&inode).second) return 0;
  uint64_t sum = inode.data.get_size();
  for (const auto& [name, child] : inode.entries) sum += sum_file_sizes(*child, visited);
  return sum;
}

}  // namespace

size_t SimulatedFileData::read_bytes(uint64_t offset, std::span<char> destination) const {
  const size_t total = offset >= size_ ? 0 : std::min(destination.size(), size_ - offset);
  for (size_t done = 0; done < total;) {
    const size_t page_offset = (offset + done) % kPageBytes;
    const size_t count = std::min(total - done, kPageBytes - page_offset);
    const Page& page = pages_[(offset + done) / kPageBytes];
    std::memcpy(destination.data() + done, (page ? *page : kZeroPage).data() + page_offset, count);
    done += count;
  }
  return total;
}

SimulatedFileData::Page SimulatedFileData::modify_page(const Page& page, size_t offset,
                                                       Bytes bytes) {
  const std::array<char, kPageBytes>& contents = page ? *page : kZeroPage;
  if (std::memcmp(contents.data() + offset, bytes.data(), bytes.size()) == 0) return page;
  auto modified = std::make_shared<std::array<char, kPageBytes>>(contents);
  std::memcpy(modified->data() + offset, bytes.data(), bytes.size());
  return modified;
}

void SimulatedFileData::replace_page_unsynced(size_t index, Page page) {
  if (const auto unsynced = unsynced_pages_.find(index); unsynced != unsynced_pages_.end()) {
    unsynced->second.has_failed_sync = false;
  }
  if (page == pages_[index]) return;
  unsynced_pages_[index].older_versions.push_back(std::exchange(pages_[index], std::move(page)));
}

void SimulatedFileData::write_bytes(uint64_t offset, Bytes bytes, bool is_durable) {
  const uint64_t end = offset + bytes.size();
  if (end > size_) set_size(end);
  unreadable_offsets_.erase(unreadable_offsets_.lower_bound(offset),
                            unreadable_offsets_.lower_bound(end));
  if (is_durable) durable_size_ = std::clamp(durable_size_, end, size_);
  while (!bytes.empty()) {
    const size_t index = offset / kPageBytes;
    const size_t page_offset = offset % kPageBytes;
    const Bytes part = bytes.substr(0, kPageBytes - page_offset);
    Page page = modify_page(pages_[index], page_offset, part);
    if (!is_durable) {
      replace_page_unsynced(index, std::move(page));
    } else {
      pages_[index] = std::move(page);
      if (const auto unsynced = unsynced_pages_.find(index); unsynced != unsynced_pages_.end()) {
        for (Page& version : unsynced->second.older_versions) {
          version = modify_page(version, page_offset, part);
        }
      }
    }
    offset += part.size();
    bytes.remove_prefix(part.size());
  }
}

void SimulatedFileData::set_size(uint64_t size) {
  for (uint64_t offset = size; offset < size_;
       offset = align_down(offset, kPageBytes) + kPageBytes) {
    const size_t index = offset / kPageBytes;
    const size_t kept = offset % kPageBytes;
    const Bytes zeros(kZeroPage.data(), kPageBytes - kept);
    replace_page_unsynced(index, kept == 0 ? nullptr : modify_page(pages_[index], kept, zeros));
  }
  pages_.resize(std::max(pages_.size(), align_up(size, kPageBytes) / kPageBytes));
  size_ = size;
}

void SimulatedFileData::sync_data() {
  std::erase_if(unsynced_pages_, [](const auto& entry) { return !entry.second.has_failed_sync; });
  durable_size_ = size_;
}

void SimulatedFileData::fail_sync() {
  for (auto& [index, page] : unsynced_pages_) page.has_failed_sync = true;
}

SimulatedFileData SimulatedFileData::apply_power_loss(Random& random, size_t sector_bytes) const {
  const double survival_probability = draw_survival_probability(random);
  SimulatedFileData result;
  result.pages_ = pages_;
  result.unreadable_offsets_ = unreadable_offsets_;
  for (const auto& [index, unsynced] : unsynced_pages_) {
    for (size_t offset = 0; offset < kPageBytes; offset += sector_bytes) {
      if (random.draw_bool(survival_probability)) continue;
      const size_t version_count = survival_probability == 0 ? 1 : unsynced.older_versions.size();
      const Page& version = unsynced.older_versions[random.draw_below(version_count)];
      result.pages_[index] =
          modify_page(result.pages_[index], offset,
                      {(version ? *version : kZeroPage).data() + offset, sector_bytes});
    }
  }
  uint64_t size = random.draw_bool(survival_probability) ? size_ : durable_size_;
  if (size < size_ && survival_probability > 0) {
    size = std::max(size, align_down(random.draw_between(size, size_), sector_bytes));
  }
  result.size_ = result.pages_.size() * kPageBytes;
  result.set_size(size);
  result.sync_data();
  return result;
}

SystemResult<SimulatedFilesystem::EntryChange> SimulatedFilesystem::find_entry(
    std::string_view path) const {
  EntryChange entry{.inode = root_};
  while (!path.empty()) {
    const std::string_view name = path.substr(0, path.find('/'));
    path.remove_prefix(std::min(path.size(), name.size() + 1));
    if (name.empty() || name == ".") continue;
    if (!entry.inode) return std::unexpected(ENOENT);
    if (!entry.inode->is_directory) return std::unexpected(ENOTDIR);
    entry.directory = std::move(entry.inode);
    entry.name = name;
    const auto child = entry.directory->entries.find(name);
    entry.inode = child == entry.directory->entries.end() ? nullptr : child->second;
  }
  return entry;
}

SystemResult<SimulatedFilesystem::InodePointer> SimulatedFilesystem::find_inode(
    std::string_view path) const {
  ASSIGN_OR_RETURN(EntryChange entry, find_entry(path));
  if (!entry.inode) return std::unexpected(ENOENT);
  return std::move(entry.inode);
}

void SimulatedFilesystem::apply_transaction(Transaction transaction) {
  for (const EntryChange& change : transaction) {
    set_entry(change.directory->entries, change.name, change.inode);
  }
  unsynced_transactions_.push_back(std::move(transaction));
}

SystemResult<SimulatedFilesystem::InodePointer> SimulatedFilesystem::create_inode(
    std::string_view path, bool is_directory) {
  ASSIGN_OR_RETURN(EntryChange entry, find_entry(path));
  if (entry.inode) return std::unexpected(EEXIST);
  entry.inode = std::make_shared<SimulatedInode>(is_directory);
  apply_transaction({entry});
  return entry.inode;
}

SystemResult<> SimulatedFilesystem::remove_entry(std::string_view path, bool is_directory) {
  ASSIGN_OR_RETURN(EntryChange entry, find_entry(path));
  if (!entry.inode) return std::unexpected(ENOENT);
  if (!entry.directory) return std::unexpected(EBUSY);
  if (entry.inode->is_directory != is_directory) {
    return std::unexpected(is_directory ? ENOTDIR : EISDIR);
  }
  if (!entry.inode->entries.empty()) return std::unexpected(ENOTEMPTY);
  entry.inode = nullptr;
  apply_transaction({entry});
  return {};
}

SystemResult<> SimulatedFilesystem::move_entry(std::string_view old_path, std::string_view new_path,
                                               bool keeps_old_entry) {
  ASSIGN_OR_RETURN(EntryChange source, find_entry(old_path));
  ASSIGN_OR_RETURN(EntryChange target, find_entry(new_path));
  if (!source.inode) return std::unexpected(ENOENT);
  if (!source.directory || !target.directory) return std::unexpected(EBUSY);
  if (target.inode && keeps_old_entry) return std::unexpected(EEXIST);
  if (target.inode == source.inode) return {};
  if (target.inode && !target.inode->entries.empty()) return std::unexpected(ENOTEMPTY);
  target.inode = std::exchange(source.inode, nullptr);
  apply_transaction(keeps_old_entry ? Transaction{target} : Transaction{source, target});
  return {};
}

void SimulatedFilesystem::sync_directory(const SimulatedInode& directory) {
  const auto is_in_directory = [&](const EntryChange& change) {
    return change.directory.get() == &directory;
  };
  // A rename between directories depends on earlier changes of both, so it commits everything.
  const bool commits_all =
      std::ranges::any_of(unsynced_transactions_, [&](const Transaction& transaction) {
        return is_in_directory(transaction.front()) != is_in_directory(transaction.back());
      });
  std::erase_if(unsynced_transactions_, [&](const Transaction& transaction) {
    if (!commits_all && !is_in_directory(transaction.front())) return false;
    for (const EntryChange& change : transaction) {
      set_entry(change.directory->durable_entries, change.name, change.inode);
    }
    return true;
  });
}

uint64_t SimulatedFilesystem::get_used_bytes() const {
  std::set<const SimulatedInode*> visited;
  return sum_file_sizes(*root_, visited);
}

std::shared_ptr<SimulatedFilesystem> SimulatedFilesystem::apply_power_loss(
    Random& random, size_t sector_bytes) const {
  std::map<const SimulatedInode*, InodePointer> copies;  // Only searched, never iterated.
  const std::function<InodePointer(const InodePointer&)> copy_inode =
      [&](const InodePointer& inode) -> InodePointer {
    if (!inode) return nullptr;
    InodePointer& copy = copies[inode.get()];
    if (copy) return copy;
    copy = std::make_shared<SimulatedInode>(inode->is_directory,
                                            inode->data.apply_power_loss(random, sector_bytes));
    copy->was_linked = inode->was_linked;
    for (const auto& [name, child] : inode->durable_entries)
      copy->entries[name] = copy_inode(child);
    copy->durable_entries = copy->entries;
    return copy;
  };
  auto result = std::make_shared<SimulatedFilesystem>();
  result->root_ = copy_inode(root_);
  const double survival_probability = draw_survival_probability(random);
  for (const Transaction& transaction : unsynced_transactions_) {
    if (!random.draw_bool(survival_probability)) continue;
    for (const EntryChange& change : transaction) {
      const InodePointer directory = copy_inode(change.directory);
      set_entry(directory->entries, change.name, copy_inode(change.inode));
      directory->durable_entries = directory->entries;
    }
  }
  return result;
}

}  // namespace widecore
