#pragma once

#include "commands/backup/file_checker.h"
#include "commands/backup/page_scn_checker.h"

namespace redoguard::backup {

struct BaseDefect {
  std::string description;
  bool is_page_mismatch = false;  // Otherwise a file is damaged or missing.
};

// Verifies the restores that start from one base backup, which are those up to the next one: first the
// checksums of its pages, values and redo, and then that the redo continues the SCN of each page.
class BaseChecker {
 public:
  // Requires that the base backup is restorable.
  BaseChecker(const BackupDirectory& directory, const Series& series, size_t base_index);

  // Continues until `deadline`. Must not be called again after it has returned a defect.
  [[nodiscard]] std::optional<BaseDefect> find_defect(TimePoint deadline);
  [[nodiscard]] bool is_verified() const { return is_verified_; }

 private:
  const Series series_;  // Has only that base backup and its redo.
  const FileSizes files_;
  FileChecker file_checker_;
  PageScnChecker page_checker_;
  bool is_verified_ = false;
};

}  // namespace redoguard::backup
