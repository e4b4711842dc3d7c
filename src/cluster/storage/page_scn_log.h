#pragma once

#include "cluster/storage/page_scn_table.h"

namespace redoguard::storage {

// The SCNs of recent page writes, in two reserved files that are filled in turn. Calls must not overlap.
class PageScnLog {
 public:
  struct Content {
    std::vector<PageVersion> previous_file;  // Both in the order of their writes, with duplicates.
    std::vector<PageVersion> current_file;
  };

  PageScnLog(DiskClient& disk, const StorageSettings& settings)
      : disk_(disk), file_size_(settings.page_scn_log_size) {}

  // Creates absent files. Each record is stored twice, and a torn or damaged copy is skipped.
  Task<Content> open_files();
  // Leaves an empty log.
  Task<> replace_files();
  // Durable. Requires get_record_size(versions.size()) <= get_free_size().
  Task<> append_record(DatabaseId database_id, std::vector<PageVersion> versions);
  // Durably empties the previous file and makes it the current one.
  Task<> switch_files(DatabaseId database_id);

  [[nodiscard]] static uint64_t get_record_size(size_t version_count);
  [[nodiscard]] uint64_t get_free_size() const { return file_size_ - std::min(end_offset_, file_size_); }
  // The highest SCN that was ever appended.
  [[nodiscard]] Scn get_max_scn() const { return max_scn_; }

 private:
  struct File {
    uint64_t generation = 0;  // 0 if it has no record.
    uint64_t end_offset = 0;
    std::vector<PageVersion> versions;
  };

  Task<File> read_file(std::string name);

  DiskClient& disk_;
  uint64_t file_size_;
  // The sequence number of the current file's records. Its parity selects the file.
  uint64_t generation_ = 1;
  uint64_t end_offset_ = 0;
  Scn max_scn_;
};

}  // namespace redoguard::storage
