#include "backup/cluster/object_store.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "backup/cluster/s3_store.h"
#include "security/secrets.h"

namespace widecore::backup {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kFileScheme = "file://";

std::unexpected<Error> make_file_error(std::string_view action, const fs::path& path,
                                       int code = errno) {
  return make_error(code == ENOENT ? ErrorCode::not_found : ErrorCode::io_error, "cannot {} {}: {}",
                    action, path.native(), std::generic_category().message(code));
}

class OpenFile {
 public:
  OpenFile(const fs::path& path, int flags)
      : descriptor_(open(path.c_str(), flags | O_CLOEXEC, 0640)) {}
  OpenFile(const OpenFile&) = delete;
  OpenFile& operator=(const OpenFile&) = delete;
  ~OpenFile() {
    if (is_open()) close(descriptor_);
  }

  bool is_open() const { return descriptor_ >= 0; }
  int get_descriptor() const { return descriptor_; }

 private:
  const int descriptor_;
};

Result<> sync_directory(const fs::path& path) {
  const OpenFile directory(path, O_RDONLY | O_DIRECTORY);
  if (directory.is_open() && fsync(directory.get_descriptor()) == 0) return {};
  return make_file_error("sync", path);
}

Result<> create_durable_directories(const fs::path& path) {
  if (struct stat status{}; stat(path.c_str(), &status) == 0) return {};
  if (errno != ENOENT) return make_file_error("open", path);
  RETURN_IF_ERROR(create_durable_directories(path.parent_path()));
  if (mkdir(path.c_str(), 0750) != 0 && errno != EEXIST) return make_file_error("create", path);
  return sync_directory(path.parent_path());
}

Result<> write_durable_file(const fs::path& path, Bytes content) {
  const OpenFile file(path, O_WRONLY | O_CREAT | O_EXCL);
  if (!file.is_open()) return make_file_error("create", path);
  while (!content.empty()) {
    const ssize_t size = write(file.get_descriptor(), content.data(), content.size());
    if (size < 0 && errno != EINTR) return make_file_error("write", path);
    content.remove_prefix(std::max<ssize_t>(size, 0));
  }
  if (fsync(file.get_descriptor()) != 0) return make_file_error("sync", path);
  // The cached pages would count against the memory limit of a container.
  posix_fadvise(file.get_descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  return {};
}

// It bypasses the runtime's files, so that a stalled network filesystem delays no other request.
class DirectoryStore final : public ObjectStore {
 public:
  explicit DirectoryStore(fs::path directory) : directory_(std::move(directory)) {}

  Result<> put_object(const std::string& name, Bytes content) override {
    const fs::path path = directory_ / name;
    RETURN_IF_ERROR(create_durable_directories(path.parent_path()));
    const fs::path temporary_path = fmt::format(
        "{}.{}.tmp", path.native(), format_hex(security::generate_random_bytes(sizeof(uint64_t))));
    Result<> status = write_durable_file(temporary_path, content);
    if (status && rename(temporary_path.c_str(), path.c_str()) != 0) {
      status = make_file_error("rename", temporary_path);
    }
    if (status) return sync_directory(path.parent_path());
    unlink(temporary_path.c_str());
    return status;
  }

  Result<ByteBuffer> get_object(const std::string& name, size_t max_size) override {
    const fs::path path = directory_ / name;
    const OpenFile file(path, O_RDONLY);
    struct stat status{};
    if (!file.is_open() || fstat(file.get_descriptor(), &status) != 0) {
      return make_file_error("open", path);
    }
    if (std::cmp_greater(status.st_size, max_size)) {
      return make_error(ErrorCode::corruption, "{} has {} bytes, expected at most {}",
                        path.native(), status.st_size, max_size);
    }
    ByteBuffer content;
    content.resize(status.st_size);
    for (size_t offset = 0; offset < content.size();) {
      const ssize_t size =
          read(file.get_descriptor(), content.data() + offset, content.size() - offset);
      if (size < 0 && errno != EINTR) return make_file_error("read", path);
      if (size == 0) content.resize(offset);
      offset += std::max<ssize_t>(size, 0);
    }
    posix_fadvise(file.get_descriptor(), 0, 0, POSIX_FADV_DONTNEED);
    return content;
  }

  Result<DirectoryListing> list_directory(const std::string& directory) override {
    const fs::path path = directory.empty() ? directory_ : directory_ / directory;
    DirectoryListing listing;
    std::error_code error;
    for (fs::directory_iterator entry(path, error); !error && entry != fs::directory_iterator();
         entry.increment(error)) {
      if (std::error_code entry_error; entry->is_directory(entry_error)) {
        listing.directories.push_back(entry->path().filename());
      } else if (const uint64_t size = entry->file_size(entry_error); !entry_error) {
        listing.object_sizes[entry->path().filename()] = size;
      }
    }
    if (error && (directory.empty() || error.value() != ENOENT)) {
      return make_file_error("list", path, error.value());
    }
    return listing;
  }

 private:
  const fs::path directory_;
};

}  // namespace

Result<std::unique_ptr<ObjectStore>> open_object_store(std::string_view url,
                                                       const std::string& s3_config_file) {
  if (url.starts_with(kS3Scheme)) {
    ASSIGN_OR_RETURN(S3Location location, parse_s3_location(url.substr(kS3Scheme.size())));
    ASSIGN_OR_RETURN(S3Config config, load_s3_config(s3_config_file));
    return open_s3_store(std::move(config), std::move(location));
  }
  if (url.starts_with(kFileScheme) && url.substr(kFileScheme.size()).starts_with('/') &&
      !url.contains('\0')) {
    return std::make_unique<DirectoryStore>(url.substr(kFileScheme.size()));
  }
  return make_error(ErrorCode::invalid_argument,
                    "location '{:.200}' must be s3://BUCKET[/PREFIX] or file:///DIRECTORY", url);
}

}  // namespace widecore::backup
