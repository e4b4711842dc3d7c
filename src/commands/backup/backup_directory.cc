#include "commands/backup/backup_directory.h"

#include <random>

#include "common/base/checksum.h"
#include "platform/config/command.h"
#include "platform/object_store/s3_settings.h"

namespace redoguard::backup {
namespace {

constexpr uint32_t kBackupFormatVersion = 1;
constexpr uint32_t kEncryptedBackupFormatVersion = 2;
// Added to either if the cluster version precedes the catalog. The first one is not stored, so that the
// releases that support only that version can read the backup.
constexpr uint32_t kClusterVersionFormatOffset = 2;
constexpr ByteSpan kCatalogContext = "catalog";
// More files than a writer creates between two commits.
constexpr uint64_t kWriterFileNumberGap = 1'000'000;

// The numbers of the files that are written after an upgrade start at this multiple of its cluster version.
constexpr uint64_t kVersionFileNumberFactor = 1'000'000'000'000;

struct CatalogPrefix {
  uint32_t checksum;  // Of the rest of the file.
  uint32_t format_version;
};

std::shared_ptr<const Cipher> load_configured_cipher() {
  const std::string file = read_environment_variable(kKeyFileVariable);
  return file.empty() ? nullptr : std::make_shared<Cipher>(get_value(Cipher::load_key(file)));
}

}  // namespace

BackupDirectory::BackupDirectory(const std::filesystem::path& path, Access access)
    : BackupDirectory(normalize_location(path), make_file_store(path), access, load_configured_cipher()) {}

BackupDirectory::BackupDirectory(std::filesystem::path path, std::unique_ptr<FileStore> store, Access access,
                                 std::shared_ptr<const Cipher> cipher)
    : path_(std::move(path)), store_(std::move(store)), cipher_(std::move(cipher)) {
  if (access != Access::kCreate && !store_->has_catalog()) {
    throw BackupError(ErrorCode::kNotFound, "directory={} holds no backup: {} and {} are missing",
                      path_.string(), kCatalogNames[0], kCatalogNames[1]);
  }
  const bool is_only_writer = store_->acquire_access(access);
  load_catalog();
  if (access == Access::kRead) return;
  if (!is_only_writer && catalog_.sequence != 0) {
    catalog_.last_file_number += kWriterFileNumberGap;
    // The store would accept equal catalogs from two commands that start together.
    catalog_.sequence += std::random_device()();
    commit_changes();
  }
  delete_unreferenced_data();
}

bool BackupDirectory::has_catalog(const std::filesystem::path& path) {
  return make_file_store(path)->has_catalog();
}

std::pair<Catalog, ClusterVersion> BackupDirectory::read_catalog(size_t copy) const {
  const std::string name = path_ / kCatalogNames[copy];
  const SharedBytes bytes = store_->read_catalog(copy);
  if (bytes.size() < sizeof(CatalogPrefix))
    throw BackupError(ErrorCode::kCorruption, "file={} is truncated", name);
  const auto prefix = load_unaligned<CatalogPrefix>(bytes.data());
  if (prefix.checksum != compute_crc32c(bytes.get_span().substr(sizeof(prefix.checksum))))
    throw BackupError(ErrorCode::kCorruption, "file={} is damaged: checksum mismatch", name);
  constexpr uint32_t kMaxFormatVersion = kEncryptedBackupFormatVersion + kClusterVersionFormatOffset;
  if (prefix.format_version < kBackupFormatVersion || prefix.format_version > kMaxFormatVersion) {
    throw BackupError(ErrorCode::kInvalidArgument, "file={} has format_version={}; expected {} to {}", name,
                      prefix.format_version, kBackupFormatVersion, kMaxFormatVersion);
  }
  const bool has_cluster_version = prefix.format_version > kEncryptedBackupFormatVersion;
  const bool is_encrypted = prefix.format_version - (has_cluster_version ? kClusterVersionFormatOffset : 0) ==
                            kEncryptedBackupFormatVersion;
  // Anybody could have written an unencrypted catalog in place of an encrypted one.
  if (is_encrypted != (cipher_ != nullptr)) {
    throw BackupError(
        ErrorCode::kInvalidArgument, "directory={} is {} --key-file or {}", path_.string(),
        is_encrypted ? "encrypted; give its key with" : "not encrypted; use another directory, or omit",
        kKeyFileVariable);
  }
  const ByteSpan body = bytes.get_span().substr(sizeof(prefix));
  const std::optional<Bytes> plaintext =
      cipher_ ? cipher_->decrypt_message(body, kCatalogContext) : Bytes(body);
  if (!plaintext)
    throw BackupError(ErrorCode::kInvalidArgument,
                      "cannot decrypt file={}: the key is wrong, or the file was modified", name);
  if (!has_cluster_version)
    return {get_value(decode_value<Catalog>(*plaintext, {}, kFirstClusterVersion)), kFirstClusterVersion};
  ClusterVersion version = kNoClusterVersion;
  Decoder(*plaintext).read_value(version);
  if (const ClusterVersion newest = get_process_versions().get_range().newest;
      version < kFirstClusterVersion || version > newest) {
    throw BackupError(ErrorCode::kInvalidArgument,
                      "file={} has cluster version {}, and this release supports up to {}", name, version,
                      newest);
  }
  return {get_value(decode_value<Catalog>(ByteSpan(*plaintext).substr(sizeof(version)), {}, version)),
          version};
}

void BackupDirectory::load_catalog() {
  catalog_ = {};
  catalog_damage_.clear();
  if (!store_->has_catalog()) return;
  for (size_t copy = 0; copy < kCatalogNames.size(); ++copy) {
    try {
      auto [catalog, cluster_version] = read_catalog(copy);
      if (catalog.sequence <= catalog_.sequence) continue;
      catalog_ = std::move(catalog);
      cluster_version_ = cluster_version;
      newest_copy_ = copy;
    } catch (const BackupError& error) {
      if (error.get_code() == ErrorCode::kInvalidArgument) throw;
      if (!catalog_damage_.empty())
        throw BackupError(error.get_code(), "{}; {}", catalog_damage_, error.what());
      catalog_damage_ = error.what();
    }
  }
}

void BackupDirectory::raise_cluster_version(ClusterVersion version) {
  if (version <= cluster_version_) return;
  const uint64_t first_number = version * kVersionFileNumberFactor;
  const auto precedes_upgrade = [&](const BaseBackup& base) {
    const FileSizes files = list_base_files(base);
    return base.is_copied && (files.empty() || files.rbegin()->first < first_number);
  };
  if (std::ranges::none_of(catalog_.series, [&](const Series& series) {
        return std::ranges::any_of(series.bases, precedes_upgrade);
      })) {
    cluster_version_ = version;
  } else if (catalog_.last_file_number < first_number) {
    // A sum keeps the distance from the numbers of a previous writer.
    catalog_.last_file_number += first_number;
  }
}

BlockReader BackupDirectory::open_file(const FileReference& reference, BlockReader* previous) const {
  return {*store_, catalog_.backup_id, reference, cipher_, previous};
}

void BackupDirectory::check_file_size(const FileReference& reference) const {
  backup::check_file_size(*store_->open_file(reference), reference);
}

WallTime BackupDirectory::get_modification_time(uint64_t file_number) const {
  return store_->get_modification_time(file_number);
}

FileReference BackupDirectory::write_block(uint64_t number, const BlockHeader& header, ByteSpan payload) {
  store_->check_free_space(payload.size());
  if (!writers_.contains(number) || writers_.at(number).is_full()) {
    number = ++catalog_.last_file_number;
    writers_.try_emplace(number, store_->create_file(number), catalog_.backup_id, number, cipher_);
  }
  // The previous release can read the catalog, but must not restore what was written after the finalization.
  const ClusterVersion version = get_active_version();
  return writers_.at(number).append_block(header, payload,
                                          version > cluster_version_ ? version : kFirstClusterVersion);
}

void BackupDirectory::commit_changes() {
  for (auto& [number, writer] : writers_) writer.sync_blocks();
  std::erase_if(writers_, [](const auto& entry) { return entry.second.is_full(); });
  ++catalog_.sequence;
  Bytes body = encode_value(catalog_, cluster_version_);
  CatalogPrefix prefix{0, cipher_ ? kEncryptedBackupFormatVersion : kBackupFormatVersion};
  if (cluster_version_ != kFirstClusterVersion) {
    body.insert(0, encode_value(cluster_version_));
    prefix.format_version += kClusterVersionFormatOffset;
  }
  Bytes bytes =
      Bytes(get_object_bytes(prefix)) + (cipher_ ? cipher_->encrypt_message(body, kCatalogContext) : body);
  store_unaligned(bytes.data(), compute_crc32c(ByteSpan(bytes).substr(sizeof(uint32_t))));
  store_->write_catalogs(bytes, newest_copy_);
}

void BackupDirectory::discard_changes() {
  const bool had_catalog = catalog_.sequence != 0;
  const uint64_t last_file_number = catalog_.last_file_number;
  load_catalog();
  if (had_catalog && catalog_.sequence == 0)
    throw BackupError(ErrorCode::kCorruption, "the catalog of directory={} has disappeared", path_.string());
  // An upload of a discarded file may still take effect, so its number is not used again.
  catalog_.last_file_number = std::max(catalog_.last_file_number, last_file_number);
  delete_unreferenced_data();
}

bool BackupDirectory::delete_unreferenced_data() {
  writers_.clear();
  return store_->delete_other_data(list_referenced_files(catalog_), catalog_.last_file_number);
}

}  // namespace redoguard::backup
