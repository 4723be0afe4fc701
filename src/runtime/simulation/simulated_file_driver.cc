#include "runtime/simulation/simulated_file_driver.h"

#include <cerrno>
#include <cstdlib>
#include <cstring>

#include "base/assert.h"

namespace widecore {

class SimulatedFileDriver::Handle final : public FileHandle {
 public:
  Handle(SimulatedFileDriver& driver, std::shared_ptr<SimulatedInode> inode, bool is_writable)
      : driver_(driver), inode_(std::move(inode)), is_writable_(is_writable) {
    alignment = driver.disk_.options_.sector_bytes;
    size_bytes = inode_->data.get_size();
    has_other_links = inode_->was_linked;
    ++driver_.disk_.open_file_count_;
  }
  ~Handle() override { --driver_.disk_.open_file_count_; }

  Task<SystemResult<size_t>> execute_request(DiskRequest request) override {
    WIDECORE_ASSERT(is_writable_ || request.operation == DiskOperation::read ||
                        request.operation == DiskOperation::sync,
                    "the file is open read-only");
    return driver_.execute_request(inode_->data, request);
  }

  SystemResult<> truncate_to(uint64_t size) override {
    if (!is_writable_) return std::unexpected(EINVAL);
    driver_.occupy_device(inode_->data.get_size() - std::min(size, inode_->data.get_size()));
    inode_->data.set_size(size);
    return {};
  }

 private:
  SimulatedFileDriver& driver_;
  const std::shared_ptr<SimulatedInode> inode_;
  const bool is_writable_;
};

Duration SimulatedFileDriver::draw_latency() {
  return events_.draw_duration(disk_.options_.min_latency, disk_.options_.max_latency);
}

Duration SimulatedFileDriver::occupy_device(uint64_t size_bytes) {
  SimulatedDevice* const device = disk_.options_.device.get();
  if (device == nullptr) return {};
  const std::chrono::duration<double> service_time(1 / device->operations_per_second +
                                                   size_bytes / device->bytes_per_second);
  device->busy_until = std::max(device->busy_until, events_.get_time()) +
                       std::chrono::duration_cast<Duration>(service_time);
  return device->busy_until - events_.get_time();
}

bool SimulatedFileDriver::draw_failure(double probability) {
  return probability > 0 && disk_.random_.draw_bool(probability);
}

bool SimulatedFileDriver::has_space_for(const SimulatedFileData& file, uint64_t new_size) const {
  // Counting the used bytes walks the tree, and the default capacity cannot be reached.
  if (new_size <= file.get_size() ||
      disk_.options_.capacity_bytes >= DiskOptions().capacity_bytes) {
    return true;
  }
  return disk_.get_used_bytes() + (new_size - file.get_size()) <= disk_.options_.capacity_bytes;
}

Task<SystemResult<size_t>> SimulatedFileDriver::execute_request(SimulatedFileData& file,
                                                                DiskRequest request) {
  if (request.operation == DiskOperation::sync) {
    // A sync covers only the writes that completed before it started.
    const bool has_failed = draw_failure(disk_.options_.sync_error_probability);
    has_failed ? file.fail_sync() : file.sync_data();
    co_await sleep_for(occupy_device(0) + draw_latency());
    co_return has_failed ? SystemResult<size_t>(std::unexpect, EIO) : 0;
  }
  PendingWrite write{.file = &file, .request = request};
  if (request.operation == DiskOperation::write ||
      request.operation == DiskOperation::synced_write) {
    pending_writes_.push_back(write);
  }
  const size_t transferred_bytes = request.operation == DiskOperation::allocate ? 0 : request.size;
  co_await sleep_for(occupy_device(transferred_bytes) + draw_latency());
  if (request.operation == DiskOperation::read) {
    if (draw_failure(disk_.options_.read_error_probability) ||
        !file.is_readable(request.offset, request.size)) {
      co_return std::unexpected(EIO);
    }
    co_return file.read_bytes(request.offset, {request.data, request.size});
  }
  if (!has_space_for(file, request.offset + request.size)) co_return std::unexpected(ENOSPC);
  if (disk_.options_.is_copy_on_write &&
      !has_space_for(file, file.get_size() + transferred_bytes)) {
    co_return std::unexpected(ENOSPC);
  }
  if (request.operation != DiskOperation::allocate) co_return complete_write(file, request);
  file.set_size(std::max(file.get_size(), request.size));
  co_return 0;
}

SystemResult<size_t> SimulatedFileDriver::complete_write(SimulatedFileData& file,
                                                         const DiskRequest& request) {
  const Bytes bytes(request.data, request.size);
  const bool is_synced = request.operation == DiskOperation::synced_write;
  events_.trace_bytes(bytes);
  if (draw_failure(disk_.options_.write_error_probability) ||
      (is_synced && draw_failure(disk_.options_.sync_error_probability))) {
    const size_t applied_bytes =
        align_down(disk_.random_.draw_below(bytes.size() + 1), disk_.options_.sector_bytes);
    file.write_bytes(request.offset, bytes.substr(0, applied_bytes), false);
    return std::unexpected(EIO);
  }
  file.write_bytes(request.offset, bytes, is_synced);
  return bytes.size();
}

void SimulatedFileDriver::abandon_pending_writes() {
  while (!pending_writes_.empty()) {
    const PendingWrite& write = pending_writes_.pop_front();
    const DiskRequest& request = write.request;
    if (disk_.random_.draw_bool(0.75) &&
        has_space_for(*write.file, request.offset + request.size)) {
      write.file->write_bytes(request.offset, {request.data, request.size}, false);
    }
  }
}

Task<> SimulatedFileDriver::run_blocking_job(std::string_view /*path*/,
                                             absl::FunctionRef<void()> job) {
  co_await sleep_for(draw_latency() / 2);
  job();
  co_await sleep_for(draw_latency() / 2);
}

SystemResult<std::unique_ptr<FileHandle>> SimulatedFileDriver::open_file(const std::string& path,
                                                                         OpenMode mode) {
  auto inode = disk_.filesystem_->find_inode(path);
  if (!inode && mode == OpenMode::create) inode = disk_.filesystem_->create_inode(path, false);
  if (!inode) return std::unexpected(inode.error());
  if ((*inode)->is_directory) return std::unexpected(EISDIR);
  if (mode == OpenMode::create) (*inode)->data.set_size(0);
  return std::make_unique<Handle>(*this, *inode, mode != OpenMode::read_only);
}

SystemResult<> SimulatedFileDriver::remove_file(const std::string& path) {
  if (machine_.shared_memory_by_path_.erase(path) != 0) return {};
  if (const auto inode = disk_.filesystem_->find_inode(path))
    occupy_device((*inode)->data.get_size());
  return disk_.filesystem_->remove_entry(path, false);
}

SystemResult<> SimulatedFileDriver::rename_file(const std::string& old_path,
                                                const std::string& new_path) {
  const auto replaced_inode = disk_.filesystem_->find_inode(new_path);
  RETURN_IF_ERROR(disk_.filesystem_->move_entry(old_path, new_path, false));
  // No file that is ever replaced has more than two names.
  if (replaced_inode) (*replaced_inode)->was_linked = false;
  return {};
}

SystemResult<> SimulatedFileDriver::link_file(const std::string& old_path,
                                              const std::string& new_path) {
  ASSIGN_OR_RETURN(const auto inode, disk_.filesystem_->find_inode(old_path));
  inode->was_linked = true;
  return disk_.filesystem_->move_entry(old_path, new_path, true);
}

SystemResult<bool> SimulatedFileDriver::check_is_directory(const std::string& path) {
  ASSIGN_OR_RETURN(const auto inode, disk_.filesystem_->find_inode(path));
  return inode->is_directory;
}

SystemResult<> SimulatedFileDriver::create_directory(const std::string& path) {
  RETURN_IF_ERROR(disk_.filesystem_->create_inode(path, true));
  return {};
}

SystemResult<> SimulatedFileDriver::remove_directory(const std::string& path) {
  return disk_.filesystem_->remove_entry(path, true);
}

SystemResult<std::vector<DirectoryEntry>> SimulatedFileDriver::list_directory(
    const std::string& path) {
  ASSIGN_OR_RETURN(const auto directory, disk_.filesystem_->find_inode(path));
  if (!directory->is_directory) return std::unexpected(ENOTDIR);
  std::vector<DirectoryEntry> entries;
  for (const auto& [name, inode] : directory->entries) {
    entries.push_back({name, inode->is_directory, inode->data.get_size()});
  }
  return entries;
}

SystemResult<> SimulatedFileDriver::sync_directory(const std::string& path) {
  ASSIGN_OR_RETURN(const auto directory, disk_.filesystem_->find_inode(path));
  if (draw_failure(disk_.options_.sync_error_probability)) return std::unexpected(EIO);
  disk_.filesystem_->sync_directory(*directory);
  return {};
}

SystemResult<> SimulatedFileDriver::lock_directory(const std::string& path) {
  ASSIGN_OR_RETURN(const auto directory, disk_.filesystem_->find_inode(path));
  if (!locked_directories_.insert(directory.get()).second) return std::unexpected(EWOULDBLOCK);
  return {};
}

SystemResult<DiskSpace> SimulatedFileDriver::get_disk_space(const std::string& path) {
  RETURN_IF_ERROR(disk_.filesystem_->find_inode(path));
  const uint64_t capacity = disk_.options_.capacity_bytes;
  return DiskSpace{capacity, capacity - std::min(capacity, disk_.get_used_bytes())};
}

SystemResult<void*> SimulatedFileDriver::map_shared_memory(const std::string& path,
                                                           size_t size_bytes) {
  std::shared_ptr<void>& memory = machine_.shared_memory_by_path_[path];
  if (!memory) {
    memory.reset(std::aligned_alloc(4_KiB, align_up(size_bytes, 4_KiB)), std::free);
    std::memset(memory.get(), 0, size_bytes);
  }
  return mappings_.emplace_back(memory).get();
}

// A simulated machine has one mount namespace.
DirectoryIdentity SimulatedFileDriver::identify_directory(const std::string& /*path*/) {
  return {};
}

std::string SimulatedFileDriver::describe_location(const std::string& path) {
  return machine_.machine_id_ + " " + path;
}

}  // namespace widecore
