#include "commands/backup/local_file_store.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "commands/backup/posix_file.h"
#include "common/files/directory_lock.h"
#include "platform/config/files.h"

namespace redoguard::backup {
namespace {

namespace filesystem = std::filesystem;

// Data leaves this much free, so that the catalog can still be replaced.
constexpr uint64_t kReservedSize = 32 * kMebibyte;

bool is_temporary_file(const std::string& name) {
  return name.starts_with("catalog-") && name.ends_with(".tmp");
}

class LocalFile final : public InputFile, public OutputFile {
 public:
  LocalFile(filesystem::path path, int flags) : file_(std::move(path), flags) {}

  [[nodiscard]] std::string get_name() const override { return file_.get_path(); }
  [[nodiscard]] uint64_t get_size() const override { return file_.get_size(); }
  SharedBytes read_range(uint64_t offset, uint64_t size) override { return file_.read_range(offset, size); }
  void append_bytes(ByteSpan bytes) override {
    file_.write_range(written_size_, bytes);
    written_size_ += bytes.size();
  }
  void sync_file() override { file_.sync_file(); }

 private:
  PosixFile file_;
  uint64_t written_size_ = 0;
};

class LocalFileStore final : public FileStore {
 public:
  explicit LocalFileStore(filesystem::path path) : path_(std::move(path)) {}

  bool has_catalog() override {
    return std::ranges::any_of(kCatalogNames,
                               [&](std::string_view name) { return filesystem::exists(path_ / name); });
  }

  bool acquire_access(Access access) override {
    if (access == Access::kRead) {
      lock_ = get_value(DirectoryLock::acquire_lock(path_, DirectoryLock::Mode::kRead, Duration::max()));
      return true;
    }
    if (access == Access::kCreate) get_value(create_private_directory(path_));
    check_file_names();
    Result<DirectoryLock> lock = DirectoryLock::acquire_lock(path_, DirectoryLock::Mode::kWrite, 0s);
    if (!lock && lock.error().code == ErrorCode::kConflict)
      throw BackupError(ErrorCode::kConflict, "another command is writing to directory={}", path_.string());
    lock_ = get_value(std::move(lock));
    // This fails for a directory of another owner, in which the mode of the files protects them.
    if (!has_catalog()) chmod(path_.c_str(), S_IRWXU);
    return true;
  }

  // Unlike the path, it differs between machines and survives a rename.
  std::string get_location_identity() override {
    struct statx status {};
    if (statx(AT_FDCWD, path_.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) return path_;
    if ((status.stx_mask & STATX_BTIME) == 0) status.stx_btime = {};
    return fmt::format("{} {}.{}", status.stx_ino, status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
  }

  SharedBytes read_catalog(size_t copy) override {
    const PosixFile file(path_ / kCatalogNames[copy], O_RDONLY);
    return file.read_range(0, file.get_size());
  }

  void write_catalogs(ByteSpan content, size_t newest_copy) override {
    PosixFile(has_catalog() ? path_ : path_.parent_path(), O_RDONLY).sync_file();
    for (const size_t copy : {1 - newest_copy, newest_copy}) {
      const filesystem::path file = path_ / kCatalogNames[copy];
      // An expiry must succeed on a disk that another program has filled. The other copy is valid meanwhile.
      if (filesystem::space(path_).available < content.size() && filesystem::exists(file) &&
          filesystem::file_size(file) >= content.size()) {
        filesystem::remove(file);
      }
      get_value(write_private_file(file, content));
    }
  }

  std::unique_ptr<InputFile> open_file(const FileReference& reference) override {
    return std::make_unique<LocalFile>(path_ / format_file_name(reference.number), O_RDONLY);
  }

  std::unique_ptr<OutputFile> create_file(uint64_t number) override {
    return std::make_unique<LocalFile>(path_ / format_file_name(number), O_WRONLY | O_CREAT | O_TRUNC);
  }

  void check_free_space(uint64_t size) override {
    if (const uint64_t free_size = filesystem::space(path_).available; free_size < kReservedSize + size) {
      throw BackupError(ErrorCode::kDiskFull,
                        "the disk of directory={} is full: free_size={}; free space or use --expire, and run "
                        "the command again",
                        path_.string(), free_size);
    }
  }

  WallTime get_modification_time(uint64_t number) override {
    std::error_code error;
    const filesystem::file_time_type time =
        filesystem::last_write_time(path_ / format_file_name(number), error);
    return error ? WallTime::max()
                 : std::chrono::floor<WallTime::duration>(std::chrono::file_clock::to_sys(time));
  }

  bool delete_other_data(const FileSizes& sizes, uint64_t /*last_number*/) override {
    Result<DirectoryLock> result = DirectoryLock::acquire_lock(path_, DirectoryLock::Mode::kDelete, 0s);
    if (!result && result.error().code == ErrorCode::kConflict) return false;
    const DirectoryLock lock = get_value(std::move(result));
    // A killed command may have left a catalog that is readable but not durable.
    PosixFile(path_, O_RDONLY).sync_file();
    for (const filesystem::directory_entry& entry : filesystem::directory_iterator(path_)) {
      const std::string name = entry.path().filename();
      const std::optional<uint64_t> number = parse_file_name(name);
      if (number ? !sizes.contains(*number) : is_temporary_file(name)) {
        filesystem::remove(entry);
      } else if (number && entry.file_size() > sizes.at(*number)) {
        filesystem::resize_file(entry, sizes.at(*number));
      }
    }
    return true;
  }

 private:
  void check_file_names() {
    for (const filesystem::directory_entry& entry : filesystem::directory_iterator(path_)) {
      const std::string name = entry.path().filename();
      if (parse_file_name(name)) {
        if (has_catalog()) continue;
        throw BackupError(ErrorCode::kCorruption,
                          "directory={} has lost both copies of its catalog; use an empty directory",
                          path_.string());
      }
      if (name != kLockFileName && name != "lost+found" && !is_temporary_file(name) &&
          std::ranges::count(kCatalogNames, name) == 0) {
        throw BackupError(ErrorCode::kConflict,
                          "file={} is not part of a backup; move it, or use an empty directory",
                          entry.path().string());
      }
    }
  }

  filesystem::path path_;
  DirectoryLock lock_;
};

}  // namespace

std::unique_ptr<FileStore> make_local_file_store(std::filesystem::path directory) {
  return std::make_unique<LocalFileStore>(std::move(directory));
}

}  // namespace redoguard::backup
