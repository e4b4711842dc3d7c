#include "cluster/apply/version_history.h"

namespace redoguard {
namespace {

// Where an entry has the previous version.
enum class VersionSource : uint32_t { kRanges, kDataFile, kPreviousEntry };

// An entry is EntryHeader, the dependency vector of the previous version, and byte ranges as in redo. A range
// with kZeroRangeFlag in its offset has no bytes: inserts mostly overwrite zeros.
struct EntryHeader {
  HistoryPosition previous_entry;
  Scn previous_scn;
  uint32_t ranges_size;
  VersionSource source;
};

// An image is this header and the page.
struct ImageHeader {
  HistoryPosition previous_image;
  VersionMetadata metadata;
};

constexpr uint16_t kZeroRangeFlag = 0x8000;
constexpr size_t kMaxRangesSize = sizeof(ByteRangeHeader) + kPageBodySize;
constexpr size_t kMaxEntrySize =
    std::max(sizeof(EntryHeader) + sizeof(ScnVector) + kMaxRangesSize, sizeof(ImageHeader) + kPageSize);
constexpr size_t kMinZeroRangeSize = 32;
constexpr size_t kMaxRetiredRingCount = 4;
constexpr Page kZeroPage{};

char* save_range(char* output, const Page& page, uint16_t offset, uint16_t size) {
  const bool is_zero = size >= kMinZeroRangeSize && std::memcmp(page.body + offset, &kZeroPage, size) == 0;
  store_unaligned(output,
                  ByteRangeHeader{is_zero ? static_cast<uint16_t>(offset | kZeroRangeFlag) : offset, size});
  output += sizeof(ByteRangeHeader);
  if (is_zero) return output;
  std::memcpy(output, page.body + offset, size);
  return output + size;
}

}  // namespace

VersionHistory::VersionHistory(size_t size, StreamIndex stream_count)
    : size_(std::max(size, 2 * kMaxEntrySize)),
      ring_(std::make_unique<MappedMemory>(size_)),
      first_position_(size_),
      dependencies_size_(stream_count * sizeof(Scn)),
      end_position_(size_) {}

void VersionHistory::set_pinned_position(std::optional<HistoryPosition> position) {
  pinned_position_ = position;
  const uint64_t needed_position =
      std::min(position.value_or(get_end_position()).value, end_position_ - size_);
  std::erase_if(retired_rings_,
                [&](const RetiredRing& ring) { return ring.end_position <= needed_position; });
}

char* VersionHistory::get_entry(HistoryPosition position) const {
  if (position.value >= get_start_position()) return ring_->data() + position.value % size_;
  for (const RetiredRing& ring : retired_rings_) {
    if (position.value >= ring.start_position && position.value < ring.end_position)
      return ring.memory->data() + position.value % size_;
  }
  return nullptr;
}

char* VersionHistory::start_entry() {
  const uint64_t start_position = get_start_position();
  if (size_ - end_offset_ < kMaxEntrySize) {
    end_position_ += size_ - end_offset_;
    end_offset_ = 0;
  }
  if (pinned_position_ && retired_rings_.size() < kMaxRetiredRingCount &&
      end_position_ + kMaxEntrySize > std::max(pinned_position_->value, first_position_) + size_) {
    retired_rings_.push_back(
        {std::exchange(ring_, std::make_unique<MappedMemory>(size_)), start_position, end_position_});
    first_position_ = end_position_;
  }
  return ring_->data() + end_offset_;
}

HistoryPosition VersionHistory::finish_entry(size_t size) {
  end_offset_ += size;
  return {std::exchange(end_position_, end_position_ + size)};
}

HistoryPosition VersionHistory::save_before_image(const Page* page, const VersionMetadata& metadata,
                                                  const PageChange& change) {
  char* const entry = start_entry();
  std::memcpy(entry + sizeof(EntryHeader), &metadata.dependencies, dependencies_size_);
  char* const ranges_start = entry + sizeof(EntryHeader) + dependencies_size_;
  char* output = ranges_start;
  if (page != nullptr && (change.header.is_format != 0 || change.ranges.size() > kMaxRangesSize)) {
    output = save_range(output, *page, 0, kPageBodySize);
  } else if (page != nullptr) {
    for (ByteSpan ranges = change.ranges; !ranges.empty();) {
      const ByteRange range = take_byte_range(ranges);
      output = save_range(output, *page, range.offset, range.bytes.size());
    }
  }
  store_unaligned(entry, EntryHeader{metadata.history, page != nullptr ? page->header.scn : Scn{},
                                     static_cast<uint32_t>(output - ranges_start),
                                     page != nullptr ? VersionSource::kRanges : VersionSource::kDataFile});
  return finish_entry(output - entry);
}

size_t VersionHistory::get_max_before_image_size(const PageChange& change, StreamIndex stream_count) {
  const size_t ranges_size =
      change.header.is_format != 0 ? kMaxRangesSize : std::min(change.ranges.size(), kMaxRangesSize);
  return sizeof(EntryHeader) + stream_count * sizeof(Scn) + ranges_size + kMaxEntrySize / kChangesPerImage;
}

void VersionHistory::attach_stored_version(HistoryPosition position, const Page& page) {
  if (!is_retained(position)) return;
  auto header = load_unaligned<EntryHeader>(get_entry(position));
  const VersionMetadata metadata{ScnVector::make_uniform(page.header.scn, kMaxStreamCount),
                                 header.previous_entry};
  header.previous_entry = save_before_image(&page, metadata, {{.is_format = 1}});
  header.source = VersionSource::kPreviousEntry;
  if (is_retained(position)) store_unaligned(get_entry(position), header);
}

HistoryPosition VersionHistory::save_image(const Page& page, const VersionMetadata& metadata,
                                           HistoryPosition previous_image) {
  char* const entry = start_entry();
  store_unaligned(entry, ImageHeader{previous_image, metadata});
  store_unaligned(entry + sizeof(ImageHeader), page);
  return finish_entry(sizeof(ImageHeader) + kPageSize);
}

bool VersionHistory::load_image(const ImageChain& images, Scn scn, Page& page,
                                VersionMetadata& metadata) const {
  const char* image = nullptr;
  for (HistoryPosition position = images.newest_image; is_retained(position);) {
    const char* entry = get_entry(position);
    if (load_unaligned<PageHeader>(entry + sizeof(ImageHeader)).scn <= scn) break;
    image = entry;
    position = load_unaligned<ImageHeader>(entry).previous_image;
  }
  if (image == nullptr) return false;
  metadata = load_unaligned<ImageHeader>(image).metadata;
  std::memcpy(static_cast<void*>(&page), image + sizeof(ImageHeader), kPageSize);
  return true;
}

VersionHistory::UndoOutcome VersionHistory::undo_change(Page& page, VersionMetadata& metadata) const {
  if (!is_retained(metadata.history)) return UndoOutcome::kExpired;
  const char* input = get_entry(metadata.history);
  const auto header = load_unaligned<EntryHeader>(input);
  metadata.history = header.previous_entry;
  if (header.source == VersionSource::kPreviousEntry) return undo_change(page, metadata);
  if (header.source == VersionSource::kDataFile) return UndoOutcome::kPreviousVersionIsStored;
  page.header.scn = header.previous_scn;
  std::memcpy(metadata.dependencies.scns.data(), input + sizeof(header), dependencies_size_);
  input += sizeof(header) + dependencies_size_;
  for (const char* const end = input + header.ranges_size; input != end;) {
    const auto range = load_unaligned<ByteRangeHeader>(input);
    input += sizeof(range);
    if ((range.offset & kZeroRangeFlag) != 0) {
      std::memset(page.body + (range.offset ^ kZeroRangeFlag), 0, range.size);
    } else {
      std::memcpy(page.body + range.offset, input, range.size);
      input += range.size;
    }
  }
  return UndoOutcome::kUndone;
}

void VersionHistory::store_chain(PageId page_id, HistoryPosition position) {
  // Removing two for each one added bounds both the containers and the time of one call.
  for (int count = 0; count < 2 && !stored_chain_order_.empty(); ++count) {
    const auto [oldest_page_id, oldest_position] = stored_chain_order_.front();
    if (is_retained(oldest_position) && stored_chain_order_.size() < size_ / sizeof(EntryHeader)) break;
    const auto chain = stored_chains_.find(oldest_page_id);
    if (chain != stored_chains_.end() && chain->second == oldest_position) stored_chains_.erase(chain);
    stored_chain_order_.pop_front();
  }
  if (!is_retained(position)) {
    stored_chains_.erase(page_id);
  } else if (std::exchange(stored_chains_[page_id], position) != position) {
    stored_chain_order_.emplace_back(page_id, position);
  }
}

void VersionHistory::list_stored_chains(HistoryPosition position, std::vector<PageId>& page_ids) const {
  for (const auto& [page_id, chain] : stored_chains_) {
    if (chain >= position) page_ids.push_back(page_id);
  }
}

HistoryPosition VersionHistory::find_chain(PageId page_id) const {
  const auto chain = stored_chains_.find(page_id);
  return chain != stored_chains_.end() ? chain->second : HistoryPosition{};
}

}  // namespace redoguard
