#include "cluster/storage/pages/page_scn_table.h"

#include "common/base/checksum.h"

namespace redoguard::storage {
namespace {

constexpr std::array kFileNames{"page-scns", "page-scns-copy"};
constexpr size_t kMaxTableReadCount = 32;  // In flight per call.
constexpr size_t kBlockPageCount = PageScnTable::kBlockPageCount;
constexpr uint64_t kRangeBlockCount = PageScnTable::kRangePageCount / kBlockPageCount;

struct Sector {
  uint32_t checksum;         // CRC32C of the sector's offset in the file, then of the rest of the sector.
  uint32_t next_generation;  // The sector holds the entries of all earlier log files.
  std::array<Scn, PageScnTable::kSectorPageCount> scns;

  [[nodiscard]] uint32_t compute_checksum(uint64_t offset) const {
    return compute_crc32c(get_object_bytes(*this).substr(sizeof(checksum)),
                          compute_crc32c(get_object_bytes(offset)));
  }
};
static_assert(sizeof(Sector) == 512);

// Replaces each kLostPageScn of `scns` whose sector in `bytes` is intact and as new as `range` requires.
// `bytes` begins at `offset` of the file, and is empty if the file is absent. With `zeroes_unlisted`, an
// invalid sector that `range` does not list counts as unwritten.
void decode_sectors(ByteSpan bytes, PageScnManifest::Range range, uint64_t offset, bool zeroes_unlisted,
                    std::span<Scn> scns) {
  for (size_t start = 0; !scns.empty(); start += sizeof(Sector), offset += sizeof(Sector)) {
    const std::span sector_scns = scns.first(PageScnTable::kSectorPageCount);
    scns = scns.subspan(sector_scns.size());
    const bool is_listed = offset / kDiskBlockSize % kRangeBlockCount < range.block_count;
    auto sector = start < bytes.size() ? load_unaligned<Sector>(bytes.data() + start) : Sector{};
    if (sector.checksum != sector.compute_checksum(offset)) {
      if (!zeroes_unlisted) continue;
      sector = {};
    }
    if (is_listed && sector.next_generation <= range.generation) continue;
    for (size_t index = 0; index < sector_scns.size(); ++index) {
      if (sector_scns[index] == kLostPageScn) sector_scns[index] = sector.scns[index];
    }
  }
}

Bytes encode_sectors(std::span<const Scn> scns, uint64_t offset, uint32_t generation) {
  Bytes bytes;
  for (Sector sector{0, generation + 1, {}}; !scns.empty(); scns = scns.subspan(sector.scns.size())) {
    std::ranges::copy(scns.first(sector.scns.size()), sector.scns.begin());
    sector.checksum = sector.compute_checksum(offset + bytes.size());
    bytes.append(get_object_bytes(sector));
  }
  return bytes;
}

uint64_t get_block_index(PageId page_id) { return page_id.value / kBlockPageCount; }

uint64_t get_range_offset(const PageScnManifest::Range& range) {
  return range.range_index * kRangeBlockCount * kDiskBlockSize;
}

bool has_lost_scn(std::span<const Scn> scns) { return std::ranges::find(scns, kLostPageScn) != scns.end(); }

}  // namespace

PageScnTable::PageScnTable(DiskClient& disk, const StorageSettings& settings)
    : disk_(disk),
      manifest_(disk),
      write_finished_(disk.get_loop()),
      cache_slot_count_(std::max<uint64_t>(settings.page_scn_cache_size / kDiskBlockSize, 1)) {}

Task<> PageScnTable::open_file() {
  const std::vector<DiskFile> files = co_await disk_.list_files();
  co_await manifest_.load_manifest(files);
  for (size_t copy_index = 0; copy_index < kFileNames.size(); ++copy_index) {
    const auto file = std::ranges::find(files, kFileNames[copy_index], &DiskFile::name);
    if (file == files.end()) continue;
    file_sizes_[copy_index] = file->size;
    // A killed process leaves writes that are readable but not durable.
    co_await disk_.sync_file(file->name);
  }
}

PageId PageScnTable::get_page_limit() const {
  const PageScnManifest::Range last_range = manifest_.get_last_range();
  return {kBlockPageCount * std::max(std::ranges::max(file_sizes_) / kDiskBlockSize,
                                     last_range.range_index * kRangeBlockCount + last_range.block_count)};
}

Task<> PageScnTable::remove_file(uint64_t generation) {
  file_sizes_ = {};
  change_sequence_ += 2;
  cache_.clear();
  manifest_.remove_ranges();
  for (const std::string name : kFileNames) co_await disk_.remove_file(name);
  co_await manifest_.store_manifest(generation);
}

PageScnTable::Block* PageScnTable::find_cached_block(uint64_t block_index) {
  const auto slot = cache_.find(block_index % cache_slot_count_);
  return slot != cache_.end() && slot->second.block_index == block_index ? slot->second.scns.get() : nullptr;
}

Task<> PageScnTable::decode_blocks(Future<SharedBytes> first_copy, PageScnManifest::Range range,
                                   uint64_t offset, std::span<Scn> scns) {
  // An interrupted migration has written second copies that no manifest lists.
  const bool may_be_migrating = get_merged_generation() == 0;
  SharedBytes bytes = co_await first_copy;
  std::ranges::fill(scns, kLostPageScn);
  decode_sectors(bytes.get_span(), range, offset, !may_be_migrating, scns);
  if (!has_lost_scn(scns)) co_return;
  const std::string name = kFileNames[1];
  bytes = co_await disk_.read_range(name, offset, scns.size() / kBlockPageCount * kDiskBlockSize);
  decode_sectors(bytes.get_span(), range, offset, true, scns);
}

Task<> PageScnTable::read_scns(std::vector<PageVersion>& versions) {
  struct BlockRead {
    PageScnManifest::Range range;
    std::vector<PageVersion*> versions;
  };
  absl::btree_map<uint64_t, BlockRead> uncached_blocks;
  for (PageVersion& version : versions) {
    const uint64_t block_index = get_block_index(version.page_id);
    const Block* block = find_cached_block(block_index);
    version.scn = block != nullptr ? (*block)[version.page_id.value % kBlockPageCount] : Scn{};
    if (block != nullptr || version.page_id >= get_page_limit()) continue;
    BlockRead& read = uncached_blocks[block_index];
    read.range = manifest_.get_range(block_index / kRangeBlockCount);
    read.versions.push_back(&version);
  }
  const std::string name = kFileNames[0];
  const uint64_t initial_sequence = change_sequence_;
  std::deque<Future<SharedBytes>> reads;
  auto next = uncached_blocks.begin();
  for (const auto& entry : uncached_blocks) {
    for (; next != uncached_blocks.end() && reads.size() < kMaxTableReadCount; ++next) {
      reads.push_back(disk_.read_range(name, next->first * kDiskBlockSize, kDiskBlockSize));
    }
    const uint64_t offset = entry.first * kDiskBlockSize;
    Block block{};
    co_await decode_blocks(reads.front(), entry.second.range, offset, block);
    reads.pop_front();
    // A read that overlaps a write or the removal may return invalid sectors.
    for (uint64_t sequence = initial_sequence; !is_unchanged_since(sequence) && has_lost_scn(block);) {
      while (change_sequence_ % 2 != 0) co_await write_finished_.wait_for_notification();
      sequence = change_sequence_;
      const Future<SharedBytes> read = disk_.read_range(name, offset, kDiskBlockSize);
      co_await decode_blocks(read, manifest_.get_range(entry.first / kRangeBlockCount), offset, block);
    }
    for (PageVersion* version : entry.second.versions)
      version->scn = block[version->page_id.value % kBlockPageCount];
    if (is_unchanged_since(initial_sequence)) {
      cache_[entry.first % cache_slot_count_] = {entry.first, std::make_unique<Block>(block)};
    }
  }
}

Task<bool> PageScnTable::write_copy(size_t copy_index, const std::vector<RangeWrite>& writes) {
  const std::string name = kFileNames[copy_index];
  if (const uint64_t end = get_range_offset(writes.back().range) + writes.back().sectors.size();
      end > file_sizes_[copy_index]) {
    const bool is_resized = co_await disk_.resize_file(name, end);
    if (!is_resized) co_return false;
    file_sizes_[copy_index] = end;
  }
  // One write at a time, because redo writes queue behind them.
  for (const RangeWrite& write : writes) {
    const bool is_written = co_await disk_.write_range(name, get_range_offset(write.range), write.sectors);
    if (!is_written) co_return false;
  }
  co_await disk_.sync_file(name);
  co_return true;
}

// All used blocks of a range are written, so that the manifest needs only one generation for them.
Task<bool> PageScnTable::rewrite_ranges(std::vector<RangeWrite> writes, uint64_t generation) {
  for (RangeWrite& write : writes) {
    const PageScnManifest::Range stored_range =
        manifest_.get_range(write.last_block_index / kRangeBlockCount);
    write.range = {
        stored_range.range_index,
        std::max<uint32_t>(stored_range.block_count, write.last_block_index % kRangeBlockCount + 1),
        static_cast<uint32_t>(generation)};
    const uint64_t offset = get_range_offset(write.range);
    write.scns.resize(write.range.block_count * kBlockPageCount);
    const Future<SharedBytes> read =
        disk_.read_range(kFileNames[0], offset, write.range.block_count * kDiskBlockSize);
    co_await decode_blocks(read, stored_range, offset, write.scns);
    for (const PageVersion& version : write.versions)
      write.scns[version.page_id.value % kRangePageCount] = version.scn;
    write.sectors = disk_.gather_bytes(encode_sectors(write.scns, offset, write.range.generation));
  }
  bool is_written = true;
  ++change_sequence_;
  for (size_t copy_index = 0; is_written && copy_index < kFileNames.size(); ++copy_index)
    is_written = co_await write_copy(copy_index, writes);
  ++change_sequence_;
  for (const RangeWrite& write : writes) {
    if (is_written) manifest_.set_range(write.range);
    for (uint64_t index = 0; index < write.range.block_count; ++index) {
      if (Block* block = find_cached_block(write.range.range_index * kRangeBlockCount + index))
        std::copy_n(&write.scns[index * kBlockPageCount], kBlockPageCount, block->begin());
    }
  }
  write_finished_.notify_all();
  co_return is_written;
}

Task<bool> PageScnTable::write_scns(const std::vector<PageVersion>& ascending_versions, uint64_t generation) {
  std::vector<RangeWrite> writes;
  for (std::span<const PageVersion> versions = ascending_versions; !versions.empty();) {
    const PageId range_end{round_up(versions.front().page_id.value + 1, kRangePageCount)};
    const std::span range_versions(versions.begin(),
                                   std::ranges::lower_bound(versions, range_end, {}, &PageVersion::page_id));
    writes.push_back({get_block_index(range_versions.back().page_id), range_versions});
    versions = versions.subspan(range_versions.size());
  }
  return rewrite_ranges(std::move(writes), generation);
}

// Releases up to 0.5.0 wrote one copy and no manifest.
Task<bool> PageScnTable::migrate_ranges(uint64_t generation) {
  if (file_sizes_[0] == 0) co_return true;
  const std::string name = kFileNames[0];
  const std::vector<DiskRange> data_ranges = co_await disk_.list_data_ranges(name, 0, file_sizes_[0]);
  // In descending order, so that each range is written once.
  for (auto data = data_ranges.rbegin(); data != data_ranges.rend(); ++data) {
    for (uint64_t end = round_up(data->end, kDiskBlockSize); end > data->start; end -= kDiskBlockSize) {
      const uint64_t block_index = end / kDiskBlockSize - 1;
      if (block_index % kRangeBlockCount < manifest_.get_range(block_index / kRangeBlockCount).block_count)
        continue;
      Task<bool> rewrite = rewrite_ranges({RangeWrite{block_index}}, generation);
      const bool is_written = co_await rewrite;
      if (!is_written) co_return false;
    }
  }
  co_return true;
}

Task<bool> PageScnTable::finish_merge(uint64_t generation) {
  if (get_merged_generation() == 0) {
    const bool is_migrated = co_await migrate_ranges(generation);
    if (!is_migrated) co_return false;
  }
  co_return co_await manifest_.store_manifest(generation);
}

}  // namespace redoguard::storage
