#pragma once

#include "commands/backup/block_file.h"

namespace redoguard::backup {

// The catalog and the data files. Changes take effect together, in commit_changes.
class BackupDirectory {
 public:
  // `path` may be an s3:// URL. The backup is encrypted if kKeyFileVariable names a file.
  BackupDirectory(const std::filesystem::path& path, Access access);
  // `cipher` may be null.
  BackupDirectory(std::filesystem::path path, std::unique_ptr<FileStore> store, Access access,
                  std::shared_ptr<const Cipher> cipher);

  [[nodiscard]] static bool has_catalog(const std::filesystem::path& path);

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] std::string get_location_identity() const { return store_->get_location_identity(); }
  [[nodiscard]] Catalog& get_catalog() { return catalog_; }
  [[nodiscard]] const Catalog& get_catalog() const { return catalog_; }
  // A release must support it to read the backup.
  [[nodiscard]] ClusterVersion get_cluster_version() const { return cluster_version_; }
  // Takes effect only once no base backup from before the first call with `version` remains, because those
  // are the way back to the previous release.
  void raise_cluster_version(ClusterVersion version);
  // Describes a copy of the catalog that could not be read; empty if there is none.
  [[nodiscard]] const std::string& get_catalog_damage() const { return catalog_damage_; }
  // See BlockReader for `previous`.
  [[nodiscard]] BlockReader open_file(const FileReference& reference, BlockReader* previous = nullptr) const;
  // Throws BackupError if the file is missing or too short.
  void check_file_size(const FileReference& reference) const;
  // WallTime::max() if the file is missing.
  [[nodiscard]] WallTime get_modification_time(uint64_t file_number) const;

  // Appends to the last file of `entries` if that is still open, and otherwise adds an entry with a new file.
  template <typename Entry>
  Entry& append_block(std::vector<Entry>& entries, const BlockHeader& header, ByteSpan payload) {
    const uint64_t number = entries.empty() ? 0 : entries.back().file.number;
    const FileReference reference = write_block(number, header, payload);
    if (reference.number != number) entries.emplace_back();
    entries.back().file = reference;
    return entries.back();
  }
  void commit_changes();
  // Returns to the stored catalog.
  void discard_changes();
  // Requires that all changes are committed. Closes the open files. Returns false, and deletes nothing, while
  // another command reads the directory.
  bool delete_unreferenced_data();

 private:
  [[nodiscard]] std::pair<Catalog, ClusterVersion> read_catalog(size_t copy) const;
  void load_catalog();
  FileReference write_block(uint64_t number, const BlockHeader& header, ByteSpan payload);

  std::filesystem::path path_;
  std::unique_ptr<FileStore> store_;
  std::shared_ptr<const Cipher> cipher_;
  Catalog catalog_;
  ClusterVersion cluster_version_ = kFirstClusterVersion;
  std::string catalog_damage_;
  size_t newest_copy_ = 0;                   // The copy of the catalog that was loaded.
  std::map<uint64_t, BlockWriter> writers_;  // By file number.
};

}  // namespace redoguard::backup
