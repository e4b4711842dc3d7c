#include "commands/backup/backup_directory.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/stat.h>

#include "common/base/checksum.h"
#include "platform/config/files.h"

namespace redoguard::backup {
namespace {

namespace filesystem = std::filesystem;

constexpr uint32_t kBackupFormatVersion = 1;
constexpr std::array<std::string_view, 2> kCatalogNames = {"catalog-0", "catalog-1"};
constexpr std::string_view kLockName = "lock";
constexpr std::string_view kDataPrefix = "blocks-";
constexpr int kWriterLockOffset = 0;
constexpr int kReaderLockOffset = 1;
// Data leaves this much free, so that the catalog can still be replaced.
constexpr uint64_t kReservedSize = 32 * kMebibyte;

struct CatalogPrefix {
  uint32_t checksum;  // Of the rest of the file.
  uint32_t format_version;
};

std::string format_file_name(uint64_t number) { return fmt::format("{}{:010}", kDataPrefix, number); }

std::optional<uint64_t> parse_file_name(const std::string& name) {
  uint64_t number = 0;
  if (!name.starts_with(kDataPrefix) || !absl::SimpleAtoi(name.substr(kDataPrefix.size()), &number) ||
      name != format_file_name(number)) {
    return std::nullopt;
  }
  return number;
}

bool is_temporary_file(const std::string& name) {
  return name.starts_with("catalog-") && name.ends_with(".tmp");
}

Catalog read_catalog(const filesystem::path& path) {
  const PosixFile file(path, O_RDONLY);
  const SharedBytes bytes = file.read_range(0, std::max(file.get_size(), sizeof(CatalogPrefix)));
  const auto prefix = load_unaligned<CatalogPrefix>(bytes.data());
  if (prefix.checksum != compute_crc32c(bytes.get_span().substr(sizeof(prefix.checksum))))
    throw BackupError(ErrorCode::kCorruption, "file={} is damaged: checksum mismatch", path.string());
  if (prefix.format_version != kBackupFormatVersion) {
    throw BackupError(ErrorCode::kInvalidArgument, "file={} has format_version={}; expected {}",
                      path.string(), prefix.format_version, kBackupFormatVersion);
  }
  return get_value(decode_value<Catalog>(bytes.get_span().substr(sizeof(prefix))));
}

}  // namespace

BackupDirectory::BackupDirectory(const filesystem::path& path, Access access) : path_(normalize_path(path)) {
  if (access == Access::kCreate) {
    get_value(create_private_directory(path_));
  } else if (!has_catalog(path_)) {
    throw BackupError(ErrorCode::kNotFound, "directory={} holds no backup: {} and {} are missing",
                      path_.string(), kCatalogNames[0], kCatalogNames[1]);
  }
  if (access == Access::kRead) {
    std::ignore =
        lock_.emplace(path_ / kLockName, O_RDONLY | O_CREAT).lock_byte(kReaderLockOffset, F_RDLCK, true);
    load_catalog();
    return;
  }
  check_file_names();
  if (!lock_.emplace(path_ / kLockName, O_RDWR | O_CREAT).lock_byte(kWriterLockOffset, F_WRLCK, false))
    throw BackupError(ErrorCode::kConflict, "another command is writing to directory={}", path_.string());
  // This fails for a directory of another owner, in which the mode of the files protects them.
  if (!has_catalog(path_)) chmod(path_.c_str(), S_IRWXU);
  discard_changes();
}

filesystem::path BackupDirectory::normalize_path(const filesystem::path& path) {
  return filesystem::weakly_canonical(filesystem::absolute(path) / "-").parent_path();
}

bool BackupDirectory::has_catalog(const filesystem::path& path) {
  return std::ranges::any_of(kCatalogNames,
                             [&](std::string_view name) { return filesystem::exists(path / name); });
}

filesystem::path BackupDirectory::get_file_path(uint64_t number) const {
  return path_ / format_file_name(number);
}

void BackupDirectory::check_file_names() const {
  for (const filesystem::directory_entry& entry : filesystem::directory_iterator(path_)) {
    const std::string name = entry.path().filename();
    if (parse_file_name(name)) {
      if (has_catalog(path_)) continue;
      throw BackupError(ErrorCode::kCorruption,
                        "directory={} has lost both copies of its catalog; use an empty directory",
                        path_.string());
    }
    if (name != kLockName && name != "lost+found" && !is_temporary_file(name) &&
        std::ranges::count(kCatalogNames, name) == 0) {
      throw BackupError(ErrorCode::kConflict,
                        "file={} is not part of a backup; move it, or use an empty directory",
                        entry.path().string());
    }
  }
}

void BackupDirectory::load_catalog() {
  catalog_ = {};
  catalog_damage_.clear();
  if (!has_catalog(path_)) return;
  for (size_t copy = 0; copy < kCatalogNames.size(); ++copy) {
    try {
      Catalog catalog = read_catalog(path_ / kCatalogNames[copy]);
      if (catalog.sequence <= catalog_.sequence) continue;
      catalog_ = std::move(catalog);
      newest_copy_ = copy;
    } catch (const BackupError& error) {
      if (error.get_code() == ErrorCode::kInvalidArgument) throw;
      if (!catalog_damage_.empty())
        throw BackupError(error.get_code(), "{}; {}", catalog_damage_, error.what());
      catalog_damage_ = error.what();
    }
  }
}

BlockReader BackupDirectory::open_file(const FileReference& reference) const {
  return {get_file_path(reference.number), catalog_.backup_id, reference};
}

FileReference BackupDirectory::write_block(uint64_t number, const BlockHeader& header, ByteSpan payload) {
  if (const uint64_t free_size = filesystem::space(path_).available;
      free_size < kReservedSize + payload.size()) {
    throw BackupError(ErrorCode::kDiskFull,
                      "the disk of directory={} is full: free_size={}; free space or use --expire, and run "
                      "the command again",
                      path_.string(), free_size);
  }
  if (!writers_.contains(number) || writers_.at(number).is_full()) {
    number = ++catalog_.last_file_number;
    writers_.try_emplace(number, get_file_path(number), catalog_.backup_id, number);
  }
  return writers_.at(number).append_block(header, payload);
}

void BackupDirectory::commit_changes() {
  for (auto& [number, writer] : writers_) writer.sync_blocks();
  std::erase_if(writers_, [](const auto& entry) { return entry.second.is_full(); });
  PosixFile(catalog_.sequence == 0 ? path_.parent_path() : path_, O_RDONLY).sync_file();
  ++catalog_.sequence;
  Bytes bytes = Bytes(get_object_bytes(CatalogPrefix{0, kBackupFormatVersion})) + encode_value(catalog_);
  store_unaligned(bytes.data(), compute_crc32c(ByteSpan(bytes).substr(sizeof(uint32_t))));
  for (const size_t copy : {1 - newest_copy_, newest_copy_}) {
    const filesystem::path file = path_ / kCatalogNames[copy];
    // An expiry must succeed on a disk that another program has filled. The other copy is valid meanwhile.
    if (filesystem::space(path_).available < bytes.size() && filesystem::exists(file) &&
        filesystem::file_size(file) >= bytes.size()) {
      filesystem::remove(file);
    }
    get_value(write_private_file(file, bytes));
  }
}

void BackupDirectory::discard_changes() {
  const bool had_catalog = catalog_.sequence != 0;
  load_catalog();
  if (had_catalog && catalog_.sequence == 0)
    throw BackupError(ErrorCode::kCorruption, "the catalog of directory={} has disappeared", path_.string());
  delete_unreferenced_data();
}

bool BackupDirectory::delete_unreferenced_data() {
  writers_.clear();
  const PosixFile lock(path_ / kLockName, O_RDWR);
  if (!lock.lock_byte(kReaderLockOffset, F_WRLCK, false)) return false;
  // A killed command may have left a catalog that is readable but not durable.
  PosixFile(path_, O_RDONLY).sync_file();
  const std::map<uint64_t, uint64_t> sizes = list_referenced_files(catalog_);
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

}  // namespace redoguard::backup
