#pragma once

#include "commands/backup/block_file.h"

namespace redoguard::backup {

enum class Access : uint8_t {
  kRead,    // Shared with all others. No file is deleted meanwhile.
  kWrite,   // Excludes other writers.
  kCreate,  // Like kWrite, but the directory may be absent or empty.
};

// The catalog and the data files. Changes take effect together, in commit_changes.
class BackupDirectory {
 public:
  BackupDirectory(const std::filesystem::path& path, Access access);

  [[nodiscard]] static std::filesystem::path normalize_path(const std::filesystem::path& path);
  [[nodiscard]] static bool has_catalog(const std::filesystem::path& path);

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] Catalog& get_catalog() { return catalog_; }
  [[nodiscard]] const Catalog& get_catalog() const { return catalog_; }
  // Describes a copy of the catalog that could not be read; empty if there is none.
  [[nodiscard]] const std::string& get_catalog_damage() const { return catalog_damage_; }
  [[nodiscard]] BlockReader open_file(const FileReference& reference) const;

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
  [[nodiscard]] std::filesystem::path get_file_path(uint64_t number) const;
  void check_file_names() const;
  void load_catalog();
  FileReference write_block(uint64_t number, const BlockHeader& header, ByteSpan payload);

  std::filesystem::path path_;
  std::optional<PosixFile> lock_;
  Catalog catalog_;
  std::string catalog_damage_;
  size_t newest_copy_ = 0;                   // The copy of the catalog that was loaded.
  std::map<uint64_t, BlockWriter> writers_;  // By file number.
};

}  // namespace redoguard::backup
