#pragma once

#include "commands/backup/backup_directory.h"

namespace redoguard::backup {

struct FileDamage {
  uint64_t file_number = 0;
  std::string description;
};

// Verifies the checksums of a set of files, each of them once, in steps of bounded duration.
class FileChecker {
 public:
  FileChecker(const BackupDirectory& directory, FileSizes files)
      : directory_(directory), unchecked_files_(std::move(files)) {}

  // Replaces the set with `files`, all of which are then unchecked.
  void restart_check(FileSizes files);
  // Reads the unchecked files that `required_files` lists, until `deadline` but for at least one block.
  // A damaged or missing file is returned once, and then counts as checked.
  [[nodiscard]] std::optional<FileDamage> find_damage(const FileSizes& required_files,
                                                      TimePoint deadline = TimePoint::max());
  [[nodiscard]] bool has_unchecked_files(const FileSizes& required_files) const {
    return find_unchecked_file(required_files).has_value();
  }

 private:
  [[nodiscard]] std::optional<FileReference> find_unchecked_file(const FileSizes& required_files) const;
  void check_next_block(const FileReference& reference);
  void finish_file(uint64_t file_number);

  const BackupDirectory& directory_;
  FileSizes unchecked_files_;
  std::optional<BlockReader> open_file_;
  size_t next_block_index_ = 0;
};

// Reads the whole file. nullopt if it is intact.
[[nodiscard]] std::optional<std::string> find_file_damage(const BackupDirectory& directory,
                                                          const FileReference& reference);

}  // namespace redoguard::backup
