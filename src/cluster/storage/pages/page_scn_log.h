#pragma once

#include "cluster/storage/pages/page_scn_table.h"

namespace redoguard::storage {

// Identifies the records that a PageScnLog holds at one time.
struct PageScnLogPosition {
  uint64_t generation = 0;  // Of the current file. 0 in a control record of a release up to 0.5.0.
  // These cover the records of a file that have entries; 0 if there are none.
  uint64_t previous_file_checksum = 0;
  uint64_t current_file_checksum = 0;
};

// The SCNs of recent page writes, in two reserved files that are filled in turn. Calls must not overlap.
class PageScnLog {
 public:
  struct Content {
    std::vector<PageVersion> previous_file;  // Both in the order of their writes, with duplicates.
    std::vector<PageVersion> current_file;
    bool is_complete = true;
  };

  PageScnLog(DiskClient& disk, const StorageSettings& settings)
      : disk_(disk), file_size_(settings.page_scn_log_size) {}

  // Creates absent files. Each record is stored twice, and a torn or corrupt copy is skipped.
  // The result omits the files up to `merged_generation`. It is complete if it has all later records up to
  // `required_position`.
  Task<Content> open_files(PageScnLogPosition required_position, uint64_t merged_generation);
  // Leaves an empty log of a later generation.
  Task<> replace_files();
  // Durable. Requires get_record_size(versions.size()) <= get_free_size().
  Task<> append_record(DatabaseId database_id, std::vector<PageVersion> versions);
  // Durably empties the previous file and makes it the current one.
  Task<> switch_files(DatabaseId database_id);

  [[nodiscard]] static uint64_t get_record_size(size_t version_count);
  [[nodiscard]] uint64_t get_free_size() const { return file_size_ - std::min(end_offset_, file_size_); }
  // Covers only durable records.
  [[nodiscard]] const PageScnLogPosition& get_position() const { return position_; }
  // The highest SCN that was ever appended.
  [[nodiscard]] Scn get_max_scn() const { return max_scn_; }
  // Whether an SCN with kRewoundPageFlag was ever appended.
  [[nodiscard]] bool has_rewound_pages() const { return has_rewound_pages_; }

 private:
  struct File {
    uint64_t generation = 0;  // 0 if it has no record.
    uint64_t end_offset = 0;
    std::vector<PageVersion> versions;
    std::vector<uint64_t> prefix_checksums{0};
    SharedBytes single_copy;  // The last record, unless it has two intact copies.
  };

  Task<File> read_file(std::string name);
  void raise_max_scn(Scn stored_scn);

  DiskClient& disk_;
  uint64_t file_size_;
  // The generation is the sequence number of the current file's records. Its parity selects the file.
  PageScnLogPosition position_;
  uint64_t end_offset_ = 0;
  Scn max_scn_;
  bool has_rewound_pages_ = false;
};

}  // namespace redoguard::storage
