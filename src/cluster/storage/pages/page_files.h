#pragma once

#include <absl/container/btree_map.h>

#include "cluster/storage/files/disk_client.h"
#include "cluster/storage/storage_settings.h"
#include "common/protocol/line_mask.h"
#include "common/redo/page_range.h"

namespace redoguard::storage {

using PageBatch = absl::btree_map<PageId, SharedBytes>;
using ChangedLines = absl::btree_map<PageId, LineMask>;

// Such a page is stored as a hole.
[[nodiscard]] inline bool is_zero_page(ByteSpan page) {
  static constexpr Page kZeroPage{};
  return page == get_object_bytes(kZeroPage);
}

// The sparse data files and the double-write file. Writing methods must not overlap each other.
class PageFiles {
 public:
  PageFiles(DiskClient& disk, const StorageSettings& settings) : disk_(disk), settings_(settings) {}

  // Returns the pages that the double-write file restores; none if that file is torn.
  Task<PageBatch> recover_files(uint64_t data_file_size);
  Task<> remove_files();
  [[nodiscard]] PageId get_page_limit() const;
  // The other pages of `range` are holes.
  Task<std::vector<PageRange>> list_data_ranges(PageRange range) const;

  // A page that is being written may come back torn.
  Task<Bytes> read_pages(const std::vector<PageId>& page_ids);
  // Replaces the content of the double-write file with `lines` of the pages in `batch`, durably. A page
  // without lines is all zero.
  Task<> write_copies(const PageBatch& batch, const ChangedLines& lines, DatabaseId database_id);
  // Writes in place, durably, and spreads the requests over `duration`. Returns false if the disk is full;
  // pages may then be torn.
  Task<bool> write_pages(const PageBatch& batch, Duration duration);

 private:
  struct FileWrite {
    std::string file_name;
    uint64_t offset = 0;
    uint64_t size = 0;
    std::vector<ByteSpan> parts;
    bool is_hole = false;
  };

  void add_write(std::vector<FileWrite>& writes, const std::string& file_name, uint64_t offset,
                 ByteSpan bytes, bool is_hole = false) const;
  Task<bool> write_paced(const std::vector<FileWrite>& writes, Duration duration);
  Task<> sync_files(const std::vector<FileWrite>& writes);
  Task<PageBatch> restore_pages(SharedBytes copies);
  Task<> clear_copies();
  [[nodiscard]] uint64_t get_file_index(PageId page_id) const { return page_id.value / file_page_count_; }
  [[nodiscard]] uint64_t get_file_offset(PageId page_id) const {
    return page_id.value % file_page_count_ * kPageSize;
  }

  DiskClient& disk_;
  const StorageSettings& settings_;
  uint64_t file_page_count_ = 1;
  absl::btree_map<uint64_t, uint64_t> file_sizes_;  // By file index.
};

}  // namespace redoguard::storage
