#include "cluster/storage/pages/page_files.h"

#include <absl/strings/numbers.h>

#include "cluster/storage/files/record_file.h"
#include "common/base/serialization.h"

namespace redoguard::storage {
namespace {

constexpr const char* kDoubleWriteFileName = "double-write";
constexpr uint32_t kCopiesFormatVersion = 2;
constexpr std::string_view kDataFilePrefix = "data-";
constexpr size_t kMaxReadCount = 32;  // In flight per request.
constexpr size_t kMaxReadPageCount = 64;
constexpr uint64_t kGrowthDivisor = 32;
// A request occupies a disk about as long as this many bytes do.
constexpr uint64_t kRequestCost = 48 * kKibibyte;
constexpr Duration kMinPacingDelay = 100us;

// The double-write file is an envelope with one entry per page. A torn page differs from its new version only
// in the lines that the write changed, so the other lines need no copy. An entry without lines is a page that
// becomes all zero.
struct CopyEntry {
  PageId page_id;
  LineMask mask;
  Bytes lines;
};

std::string get_data_file_name(uint64_t index) { return fmt::format("{}{:06}", kDataFilePrefix, index); }

uint64_t get_max_copies_size(uint64_t page_count) {
  const uint64_t entry_size = sizeof(PageId) + sizeof(LineMask) + sizeof(uint32_t) + kPageSize;
  return round_up(sizeof(EnvelopeHeader) + sizeof(uint32_t) + page_count * entry_size, kDiskBlockSize);
}

std::vector<CopyEntry> parse_copies(const SharedBytes& file) {
  const Result<Envelope> envelope = parse_envelope(file.get_span(), kCopiesFormatVersion);
  if (!envelope) return {};
  return decode_value<std::vector<CopyEntry>>(envelope->body).value_or(std::vector<CopyEntry>());
}

}  // namespace

Task<PageBatch> PageFiles::recover_files(uint64_t data_file_size) {
  file_page_count_ = data_file_size / kPageSize;
  uint64_t stored_copies_size = 0;
  const std::vector<DiskFile> files = co_await disk_.list_files();
  for (const DiskFile& file : files) {
    uint64_t index = 0;
    if (file.name == kDoubleWriteFileName) {
      stored_copies_size = file.size;
    } else if (file.name.starts_with(kDataFilePrefix) &&
               absl::SimpleAtoi(file.name.substr(kDataFilePrefix.size()), &index) &&
               file.name == get_data_file_name(index)) {
      file_sizes_[index] = file.size;
    } else {
      continue;
    }
    // A killed process leaves writes that are readable but not durable.
    co_await disk_.sync_file(file.name);
  }
  const std::string name = kDoubleWriteFileName;
  const uint64_t size =
      std::max(stored_copies_size, get_max_copies_size(settings_.page_batch_size / kPageSize));
  const bool is_allocated = co_await disk_.allocate_file(name, size);
  if (!is_allocated) disk_.terminate_process(fmt::format("disk full: cannot allocate file={}", name));
  const SharedBytes copies = co_await disk_.read_range(name, 0, round_up(size, kDiskBlockSize));
  PageBatch batch = co_await restore_pages(copies);
  // Otherwise another torn write could complete an outdated batch.
  if (batch.empty()) co_await clear_copies();
  co_return batch;
}

Task<PageBatch> PageFiles::restore_pages(SharedBytes copies) {
  const std::vector<CopyEntry> entries = parse_copies(copies);
  std::vector<PageId> page_ids(entries.size());
  std::ranges::transform(entries, page_ids.begin(), &CopyEntry::page_id);
  const Bytes stored_pages = co_await read_pages(page_ids);
  PageBatch batch;
  for (size_t index = 0; index < entries.size(); ++index) {
    Bytes page = stored_pages.substr(index * kPageSize, kPageSize);
    ByteSpan lines = entries[index].lines;
    if (lines.empty()) page.assign(kPageSize, '\0');
    entries[index].mask.visit_offsets(
        [&](size_t offset) { lines.remove_prefix(lines.copy(&page[offset], LineMask::kLineSize)); });
    // If another line is corrupt or outdated, the checksum does not match, and the next read reports it.
    batch[page_ids[index]] = SharedBytes(std::move(page));
  }
  co_return batch;
}

Task<> PageFiles::clear_copies() {
  const std::string name = kDoubleWriteFileName;
  const SharedBytes zeros = disk_.gather_bytes(Bytes(kDiskBlockSize, '\0'));
  co_await disk_.write_durably(name, 0, zeros);
}

Task<> PageFiles::remove_files() {
  co_await clear_copies();
  while (!file_sizes_.empty()) {
    const std::string name = get_data_file_name(file_sizes_.begin()->first);
    file_sizes_.erase(file_sizes_.begin());
    co_await disk_.remove_file(name);
  }
}

PageId PageFiles::get_page_limit() const {
  if (file_sizes_.empty()) return {};
  const auto [index, size] = *file_sizes_.rbegin();
  return {index * file_page_count_ + size / kPageSize};
}

Task<std::vector<PageRange>> PageFiles::list_data_ranges(PageRange range) const {
  std::vector<PageRange> ranges;
  while (range.start < range.end) {
    const uint64_t index = get_file_index(range.start);
    const uint64_t first_page = index * file_page_count_;
    const PageId end = std::min(range.end, PageId{first_page + file_page_count_});
    const std::string name = get_data_file_name(index);
    const std::vector<DiskRange> data_ranges = co_await disk_.list_data_ranges(
        name, get_file_offset(range.start), (end.value - range.start.value) * kPageSize);
    for (const DiskRange& data : data_ranges) {
      append_page_range(ranges, {{first_page + data.start / kPageSize},
                                 {first_page + round_up(data.end, kPageSize) / kPageSize}});
    }
    range.start = end;
  }
  co_return ranges;
}

Task<Bytes> PageFiles::read_pages(const std::vector<PageId>& page_ids) {
  Bytes pages;
  pages.reserve(page_ids.size() * kPageSize);
  std::deque<std::pair<size_t, Future<SharedBytes>>> reads;
  for (size_t index = 0; index < page_ids.size() || !reads.empty();) {
    if (index == page_ids.size() || reads.size() == kMaxReadCount) {
      const auto read = std::move(reads.front());
      reads.pop_front();
      const SharedBytes bytes = co_await read.second;
      pages.resize(read.first * kPageSize);
      pages += bytes.get_span();
      continue;
    }
    const PageId first = page_ids[index];
    size_t count = 1;
    while (index + count < page_ids.size() && count < kMaxReadPageCount &&
           page_ids[index + count].value == first.value + count &&
           get_file_index(page_ids[index + count]) == get_file_index(first)) {
      ++count;
    }
    const auto file = file_sizes_.find(get_file_index(first));
    if (file != file_sizes_.end() && get_file_offset(first) < file->second) {
      reads.emplace_back(index, disk_.read_range(get_data_file_name(file->first), get_file_offset(first),
                                                 count * kPageSize));
    }
    index += count;
  }
  // Pages beyond the files are zero.
  pages.resize(page_ids.size() * kPageSize);
  co_return pages;
}

void PageFiles::add_write(std::vector<FileWrite>& writes, const std::string& file_name, uint64_t offset,
                          ByteSpan bytes, bool is_hole) const {
  if (writes.empty() || writes.back().offset + writes.back().size != offset ||
      writes.back().is_hole != is_hole ||
      (!is_hole && writes.back().size >= settings_.page_write_quantum_size) ||
      writes.back().file_name != file_name) {
    writes.push_back({.file_name = file_name, .offset = offset, .is_hole = is_hole});
  }
  writes.back().size += bytes.size();
  writes.back().parts.push_back(bytes);
}

Task<bool> PageFiles::write_paced(const std::vector<FileWrite>& writes, Duration duration) {
  uint64_t total_cost = 0;
  for (const FileWrite& write : writes) total_cost += kRequestCost + write.size;
  TimePoint next_write_time = disk_.get_loop().get_time();
  std::deque<Future<bool>> completions;
  const uint64_t max_in_flight_size = settings_.max_page_write_size * (duration == Duration::zero() ? 4 : 1);
  uint64_t in_flight_size = 0;
  bool is_written = true;
  for (size_t submitted_count = 0, finished_count = 0; finished_count < writes.size();) {
    if (submitted_count < writes.size() && in_flight_size < max_in_flight_size &&
        completions.size() < settings_.max_page_write_count) {
      const FileWrite& write = writes[submitted_count++];
      if (next_write_time > disk_.get_loop().get_time() + kMinPacingDelay)
        co_await sleep_until(disk_.get_loop(), next_write_time);
      next_write_time += duration * (kRequestCost + write.size) / total_cost;
      in_flight_size += write.size;
      completions.push_back(
          write.is_hole ? disk_.deallocate_range(write.file_name, write.offset, write.size)
                        : disk_.write_range(write.file_name, write.offset, disk_.gather_bytes(write.parts)));
      continue;
    }
    const Future<bool> completion = completions.front();
    const bool has_succeeded = co_await completion;
    is_written = is_written && has_succeeded;
    completions.pop_front();
    in_flight_size -= writes[finished_count++].size;
  }
  if (!is_written) co_return false;
  co_await sync_files(writes);
  co_return true;
}

// Concurrent flushes share one commit of the file system's journal and one flush of the device.
Task<> PageFiles::sync_files(const std::vector<FileWrite>& writes) {
  std::deque<Future<bool>> flushes;
  for (size_t index = 0; index < writes.size() || !flushes.empty();) {
    if (index == writes.size() || flushes.size() == settings_.max_page_write_count) {
      const Future<bool> flush = flushes.front();
      flushes.pop_front();
      co_await flush;
      continue;
    }
    if (index == 0 || writes[index].file_name != writes[index - 1].file_name)
      flushes.push_back(disk_.sync_file(writes[index].file_name));
    ++index;
  }
}

Task<> PageFiles::write_copies(const PageBatch& batch, const ChangedLines& lines, DatabaseId database_id) {
  std::vector<CopyEntry> entries;
  for (const auto& [page_id, mask] : lines) {
    CopyEntry& entry = entries.emplace_back(CopyEntry{page_id, mask});
    const char* page = batch.at(page_id).data();
    mask.visit_offsets([&](size_t offset) { entry.lines.append(page + offset, LineMask::kLineSize); });
  }
  const Bytes copies = seal_envelope(database_id, 0, encode_value(entries), kCopiesFormatVersion);
  const std::string name = kDoubleWriteFileName;
  std::vector<FileWrite> writes;
  for (size_t offset = 0; offset < copies.size(); offset += kPageSize)
    add_write(writes, name, offset, ByteSpan(copies).substr(offset, kPageSize));
  const bool is_written = co_await write_paced(writes, Duration::zero());
  if (!is_written) disk_.terminate_process(fmt::format("write to reserved space failed: file={}", name));
}

Task<bool> PageFiles::write_pages(const PageBatch& batch, Duration duration) {
  std::vector<FileWrite> writes;
  for (auto entry = batch.begin(); entry != batch.end();) {
    const uint64_t index = get_file_index(entry->first);
    const std::string name = get_data_file_name(index);
    for (; entry != batch.end() && get_file_index(entry->first) == index; ++entry) {
      const ByteSpan page = entry->second.get_span();
      add_write(writes, name, get_file_offset(entry->first), page, is_zero_page(page));
    }
    const uint64_t end = writes.back().offset + writes.back().size;
    if (file_sizes_.contains(index) && file_sizes_[index] >= end) continue;
    // Each resize costs a flush of the file's metadata, so a larger file grows in larger steps.
    const uint64_t size = std::min(round_up(end + end / kGrowthDivisor, settings_.data_file_growth_size),
                                   file_page_count_ * kPageSize);
    const bool is_resized = co_await disk_.resize_file(name, size);
    if (!is_resized) co_return false;
    file_sizes_[index] = size;
  }
  co_return co_await write_paced(writes, duration);
}

}  // namespace redoguard::storage
