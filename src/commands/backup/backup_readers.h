#pragma once

#include "commands/backup/backup_directory.h"

namespace redoguard::backup {

[[nodiscard]] bool contains_position(const StreamRange& range, const ValuePosition& position);

// Reads bytes of the streams from files whose ranges are disjoint.
class RangeReader {
 public:
  RangeReader(const BackupDirectory& directory, const std::vector<StreamFile>& files);

  // Replaces the files. Of one that has grown, only the new block headers are read.
  void select_files(const std::vector<StreamFile>& files);
  // Ascending.
  [[nodiscard]] std::vector<StreamRange> list_ranges() const;
  // The bytes from `position` to the end of its block or range; empty if no range has it. Redo from a frame
  // boundary consists of whole frames.
  [[nodiscard]] SharedBytes read_bytes(const ValuePosition& position);
  // Like read_bytes, but throws BackupError if no range has `position`.
  [[nodiscard]] SharedBytes read_frames(const ValuePosition& position);

 private:
  struct Extent {
    StreamRange range;
    FileReference file;
  };

  const BackupDirectory& directory_;
  std::vector<Extent> extents_;
  std::array<std::optional<BlockReader>, kMaxStreamCount> open_files_;
};

// Reads the pages of a base backup through its layers. Ascending page identifiers are the fastest.
class PageReader {
 public:
  PageReader(const BackupDirectory& directory, const BaseBackup& base)
      : directory_(directory), layers_(base.page_layers), open_files_(layers_.size()) {}

  // Empty for a page that is all zero. Valid until the next call.
  [[nodiscard]] ByteSpan read_page(PageId page_id);
  // 0 for a page that is all zero. Reads only block headers, unless a release up to 0.6.0 wrote the page.
  [[nodiscard]] Scn read_page_scn(PageId page_id);

 private:
  struct PageLocation {
    BlockReader& file;
    const BlockReader::Block& block;
    size_t index;
  };

  [[nodiscard]] std::optional<PageLocation> find_page(PageId page_id);

  const BackupDirectory& directory_;
  const std::vector<PageLayer>& layers_;
  std::vector<std::optional<BlockReader>> open_files_;  // Per layer.
};

}  // namespace redoguard::backup
