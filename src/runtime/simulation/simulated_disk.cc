#include "runtime/simulation/simulated_disk.h"

#include <algorithm>
#include <cerrno>

#include "base/assert.h"
#include "runtime/simulation/simulated_filesystem.h"

namespace widecore {
namespace {

void collect_files(const SimulatedInode& directory, const std::string& prefix,
                   std::vector<std::string>& paths) {
  for (const auto& [name, inode] : directory.entries) {
    if (inode->is_directory) {
      collect_files(*inode, prefix + name + "/", paths);
    } else {
      paths.push_back(prefix + name);
    }
  }
}

SimulatedInode& get_inode(const SimulatedFilesystem& filesystem, std::string_view path) {
  const auto inode = filesystem.find_inode(path);
  WIDECORE_ASSERT(inode.has_value(), "path {} does not exist", path);
  return **inode;
}

SimulatedInode& create_durably(SimulatedFilesystem& filesystem, std::string_view path,
                               bool is_directory) {
  if (const auto inode = filesystem.find_inode(path); inode && is_directory) return **inode;
  const SimulatedInode& parent = create_durably(filesystem, get_parent_directory(path), true);
  const auto created = filesystem.create_inode(path, is_directory);
  WIDECORE_ASSERT(created || created.error() == EEXIST, "cannot create {}", path);
  filesystem.sync_directory(parent);
  return get_inode(filesystem, path);
}

}  // namespace

SimulatedDisk::SimulatedDisk(const DiskOptions& options, uint64_t seed)
    : options_(options), random_(seed), filesystem_(std::make_shared<SimulatedFilesystem>()) {
  if (options_.sector_bytes == 0) options_.sector_bytes = random_.draw_bool(0.5) ? 512 : 4096;
}

uint64_t SimulatedDisk::get_used_bytes() const { return filesystem_->get_used_bytes(); }

std::vector<std::string> SimulatedDisk::list_files(std::string_view directory) const {
  std::vector<std::string> paths;
  if (const auto inode = filesystem_->find_inode(directory)) {
    collect_files(**inode, std::string(directory) + (directory.ends_with('/') ? "" : "/"), paths);
  }
  std::ranges::sort(paths);
  return paths;
}

std::optional<std::string> SimulatedDisk::read_file(std::string_view path) const {
  const auto inode = filesystem_->find_inode(path);
  if (!inode || (*inode)->is_directory) return std::nullopt;
  std::string contents((*inode)->data.get_size(), '\0');
  (*inode)->data.read_bytes(0, contents);
  return contents;
}

void SimulatedDisk::write_file(std::string_view path, Bytes contents) {
  SimulatedFileData& data = create_durably(*filesystem_, path, false).data;
  data = {};
  data.write_bytes(0, contents, true);
}

void SimulatedDisk::remove_file(std::string_view path) {
  WIDECORE_ASSERT(filesystem_->remove_entry(path, false).has_value(), "path={}", path);
  filesystem_->sync_directory(get_inode(*filesystem_, get_parent_directory(path)));
}

void SimulatedDisk::corrupt_byte(std::string_view path, uint64_t offset) {
  SimulatedFileData& data = get_inode(*filesystem_, path).data;
  char byte = 0;
  WIDECORE_ASSERT(data.read_bytes(offset, {&byte, 1}) == 1, "path={} offset={} size={}", path,
                  offset, data.get_size());
  byte = static_cast<char>(byte ^ random_.draw_between(1, 255));
  data.write_bytes(offset, {&byte, 1}, true);
}

void SimulatedDisk::make_sector_unreadable(std::string_view path, uint64_t offset) {
  get_inode(*filesystem_, path).data.make_unreadable(offset);
}

SimulatedDisk::Snapshot SimulatedDisk::take_snapshot() {
  return filesystem_->apply_power_loss(random_, options_.sector_bytes);
}

void SimulatedDisk::restore_snapshot(const Snapshot& snapshot) {
  filesystem_ = snapshot->apply_power_loss(random_, options_.sector_bytes);
}

void SimulatedDisk::wipe_contents() { filesystem_ = std::make_shared<SimulatedFilesystem>(); }

void SimulatedDisk::apply_power_loss() {
  filesystem_ = filesystem_->apply_power_loss(random_, options_.sector_bytes);
}

}  // namespace widecore
