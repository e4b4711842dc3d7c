#include "cluster/storage/page_scn_table.h"

#include "common/base/checksum.h"

namespace redoguard::storage {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr const char* kFileName = "page-scns";
constexpr size_t kMaxReadCount = 32;  // In flight per call.
constexpr size_t kBlockPageCount = PageScnTable::kBlockPageCount;

struct Sector {
  uint32_t checksum;  // CRC32C of the sector's offset in the file, then of the rest of the sector.
  uint32_t format_version;
  std::array<Scn, PageScnTable::kSectorPageCount> scns;

  [[nodiscard]] uint32_t compute_checksum(uint64_t offset) const {
    return compute_crc32c(get_object_bytes(*this).substr(sizeof(checksum)),
                          compute_crc32c(get_object_bytes(offset)));
  }
};
static_assert(sizeof(Sector) == 512);

// `bytes` begins at `offset` of the file, and is empty if the file is absent.
void decode_sectors(ByteSpan bytes, uint64_t offset, std::span<Scn> scns) {
  for (size_t index = 0; index < bytes.size() / sizeof(Sector); ++index) {
    const auto sector = load_unaligned<Sector>(bytes.data() + index * sizeof(Sector));
    if (sector.format_version == kFormatVersion &&
        sector.checksum == sector.compute_checksum(offset + index * sizeof(Sector))) {
      std::ranges::copy(sector.scns, &scns[index * sector.scns.size()]);
    }
  }
}

Bytes encode_sectors(std::span<const Scn> scns, uint64_t offset) {
  Bytes bytes;
  for (Sector sector{0, kFormatVersion, {}}; !scns.empty(); scns = scns.subspan(sector.scns.size())) {
    std::ranges::copy(scns.first(sector.scns.size()), sector.scns.begin());
    sector.checksum = sector.compute_checksum(offset + bytes.size());
    bytes.append(get_object_bytes(sector));
  }
  return bytes;
}

uint64_t get_block_index(PageId page_id) { return page_id.value / kBlockPageCount; }

}  // namespace

PageScnTable::PageScnTable(DiskClient& disk, const StorageSettings& settings)
    : disk_(disk), cache_slot_count_(std::max<uint64_t>(settings.page_scn_cache_size / kDiskBlockSize, 1)) {}

Task<> PageScnTable::open_file() {
  const std::vector<DiskFile> files = co_await disk_.list_files();
  const auto file = std::ranges::find(files, kFileName, &DiskFile::name);
  if (file == files.end()) co_return;
  file_size_ = file->size;
  // A killed process leaves writes that are readable but not durable.
  co_await disk_.sync_file(file->name);
}

Task<> PageScnTable::remove_file() {
  const std::string name = kFileName;
  file_size_ = 0;
  change_sequence_ += 2;
  cache_.clear();
  co_await disk_.remove_file(name);
}

PageScnTable::Block* PageScnTable::find_cached_block(uint64_t block_index) {
  const auto slot = cache_.find(block_index % cache_slot_count_);
  return slot != cache_.end() && slot->second.block_index == block_index ? slot->second.scns.get() : nullptr;
}

Task<> PageScnTable::read_scns(std::vector<PageVersion>& versions) {
  absl::btree_map<uint64_t, std::vector<PageVersion*>> uncached_blocks;
  for (PageVersion& version : versions) {
    const uint64_t block_index = get_block_index(version.page_id);
    const Block* block = find_cached_block(block_index);
    version.scn = block != nullptr ? (*block)[version.page_id.value % kBlockPageCount] : Scn{};
    if (block == nullptr && block_index * kDiskBlockSize < file_size_) {
      uncached_blocks[block_index].push_back(&version);
    }
  }
  const std::string name = kFileName;
  const uint64_t initial_sequence = change_sequence_;
  std::deque<Future<SharedBytes>> reads;
  auto next = uncached_blocks.begin();
  for (const auto& entry : uncached_blocks) {
    for (; next != uncached_blocks.end() && reads.size() < kMaxReadCount; ++next) {
      reads.push_back(disk_.read_range(name, next->first * kDiskBlockSize, kDiskBlockSize));
    }
    const Future<SharedBytes> read = reads.front();
    reads.pop_front();
    const SharedBytes bytes = co_await read;
    Block block{};
    decode_sectors(bytes.get_span(), entry.first * kDiskBlockSize, block);
    for (PageVersion* version : entry.second) version->scn = block[version->page_id.value % kBlockPageCount];
    if (change_sequence_ == initial_sequence && initial_sequence % 2 == 0) {
      cache_[entry.first % cache_slot_count_] = {entry.first, std::make_unique<Block>(block)};
    }
  }
}

Task<bool> PageScnTable::write_scns(const std::vector<PageVersion>& ascending_versions) {
  const std::string name = kFileName;
  const uint64_t first_block_index = get_block_index(ascending_versions.front().page_id);
  const uint64_t block_count = get_block_index(ascending_versions.back().page_id) + 1 - first_block_index;
  const uint64_t offset = first_block_index * kDiskBlockSize;
  const uint64_t end = offset + block_count * kDiskBlockSize;
  if (end > file_size_) {
    const bool is_resized = co_await disk_.resize_file(name, end);
    if (!is_resized) co_return false;
    file_size_ = end;
  }
  const SharedBytes stored = co_await disk_.read_range(name, offset, end - offset);
  std::vector<Scn> scns(block_count * kBlockPageCount);
  decode_sectors(stored.get_span(), offset, scns);
  bool has_changed = false;
  for (const PageVersion& version : ascending_versions) {
    Scn& scn = scns[version.page_id.value - first_block_index * kBlockPageCount];
    has_changed |= std::exchange(scn, version.scn) != version.scn;
  }
  bool is_written = true;
  ++change_sequence_;
  if (has_changed) {
    const SharedBytes bytes = disk_.gather_bytes(encode_sectors(scns, offset));
    is_written = co_await disk_.write_range(name, offset, bytes);
    // Also after a partial write, which a repeated call may find complete.
    co_await disk_.sync_file(name);
  }
  ++change_sequence_;
  for (uint64_t index = 0; index < block_count; ++index) {
    if (Block* block = find_cached_block(first_block_index + index)) {
      std::copy_n(&scns[index * kBlockPageCount], kBlockPageCount, block->begin());
    }
  }
  co_return is_written;
}

}  // namespace redoguard::storage
