#include "commands/backup/backup_readers.h"

namespace redoguard::backup {
namespace {

using Block = BlockReader::Block;

ValuePosition get_end_position(const StreamRange& range) { return {range.stream, range.end}; }

BlockReader& open_cached_file(const BackupDirectory& directory, const FileReference& reference,
                              std::optional<BlockReader>& file) {
  if (!file || !file->covers_reference(reference))
    file = directory.open_file(reference, file ? &*file : nullptr);
  return *file;
}

}  // namespace

bool contains_position(const StreamRange& range, const ValuePosition& position) {
  return range.stream == position.stream && range.start <= position.offset && position.offset < range.end;
}

RangeReader::RangeReader(const BackupDirectory& directory, const std::vector<StreamFile>& files)
    : directory_(directory) {
  select_files(files);
}

void RangeReader::select_files(const std::vector<StreamFile>& files) {
  extents_.clear();
  for (const StreamFile& entry : files) {
    for (const StreamRange& range : entry.ranges) extents_.push_back({range, entry.file});
  }
  std::ranges::sort(extents_, {}, &Extent::range);
}

std::vector<StreamRange> RangeReader::list_ranges() const {
  std::vector<StreamRange> ranges(extents_.size());
  std::ranges::transform(extents_, ranges.begin(), &Extent::range);
  return ranges;
}

SharedBytes RangeReader::read_bytes(const ValuePosition& position) {
  const auto extent = std::ranges::upper_bound(
      extents_, position, {}, [](const Extent& other) { return get_end_position(other.range); });
  if (extent == extents_.end() || !contains_position(extent->range, position)) return {};
  BlockReader& file = open_cached_file(directory_, extent->file, open_files_[position.stream]);
  const auto block = std::ranges::upper_bound(file.get_blocks(), position, {}, [](const Block& other) {
    return get_end_position(other.header.range);
  });
  if (block == file.get_blocks().end() || !contains_position(block->header.range, position)) {
    file.check_completeness();
    throw BackupError(ErrorCode::kCorruption,
                      "a file lacks bytes that the catalog lists: file_number={} thread={} offset={}",
                      extent->file.number, position.stream + 1, position.offset);
  }
  return file.read_payload(*block).get_slice(position.offset.value - block->header.range.start.value,
                                             extent->range.end.value - position.offset.value);
}

SharedBytes RangeReader::read_frames(const ValuePosition& position) {
  SharedBytes frames = read_bytes(position);
  if (!frames.empty()) return frames;
  throw BackupError(ErrorCode::kCorruption, "the backup lacks redo: thread={} offset={}", position.stream + 1,
                    position.offset);
}

ByteSpan PageReader::read_page(PageId page_id) {
  const std::optional<PageLocation> location = find_page(page_id);
  if (!location) return {};
  return location->file.read_payload(location->block)
      .get_span()
      .substr(location->index * kPageSize, kPageSize);
}

Scn PageReader::read_page_scn(PageId page_id) {
  const std::optional<PageLocation> location = find_page(page_id);
  if (!location) return {};
  const std::vector<Scn>& scns = location->block.header.page_scns;
  return scns.empty() ? load_unaligned<PageHeader>(read_page(page_id).data()).scn : scns.at(location->index);
}

std::optional<PageReader::PageLocation> PageReader::find_page(PageId page_id) {
  for (size_t layer = layers_.size(); layer-- > 0;) {
    const auto entry = std::ranges::upper_bound(layers_[layer], page_id, {}, &PageFile::end);
    if (entry == layers_[layer].end()) break;
    BlockReader& file = open_cached_file(directory_, entry->file, open_files_[layer]);
    const auto block = std::ranges::upper_bound(
        file.get_blocks(), page_id, {}, [](const Block& other) { return other.header.get_page_end(); });
    if (block == file.get_blocks().end()) file.check_completeness();
    const std::vector<PageId>& page_ids = block->header.page_ids;
    if (const auto found = std::ranges::lower_bound(page_ids, page_id);
        found != page_ids.end() && *found == page_id)
      return PageLocation{file, *block, static_cast<size_t>(found - page_ids.begin())};
    if (!contains_page(block->header.unchanged_pages, page_id)) break;
  }
  return std::nullopt;
}

}  // namespace redoguard::backup
