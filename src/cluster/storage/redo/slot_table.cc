#include "cluster/storage/redo/slot_table.h"

#include "common/base/checksum.h"

namespace redoguard::storage {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr uint64_t kGrowthSize = 4 * kDiskBlockSize;
constexpr uint64_t kMaxWriteBlockCount = 256;
constexpr size_t kSlotTableCopyCount = 2;

std::string get_slot_table_file_name(size_t copy) { return fmt::format("slots-{}", copy); }

uint32_t compute_entry_checksum(ByteSpan entry) { return compute_crc32c(entry.substr(sizeof(uint32_t))); }

}  // namespace

std::optional<SlotTable::Entry> SlotTable::parse_entry(ByteSpan file, SlotIndex index) const {
  const auto entry = load_unaligned<Entry>(&file[index * sizeof(Entry)]);
  if (entry.index != index || entry.checksum != compute_entry_checksum(get_object_bytes(entry))) {
    return std::nullopt;
  }
  if (entry.format_version != kFormatVersion || entry.stream >= kMaxStreamCount) {
    disk_.terminate_process(
        fmt::format("unsupported slot table entry: slot={} format_version={} supported_version={}", index,
                    entry.format_version, kFormatVersion));
  }
  return entry;
}

Task<bool> SlotTable::allocate_files(uint64_t size) {
  for (size_t copy = 0; copy < kSlotTableCopyCount; ++copy) {
    const std::string name = get_slot_table_file_name(copy);
    const bool is_allocated = co_await disk_.allocate_file(name, size);
    if (!is_allocated) co_return false;
  }
  file_size_ = std::max(file_size_, size);
  co_return true;
}

Task<> SlotTable::load_table(const std::vector<DiskFile>& files, SlotIndex expected_count) {
  uint64_t size = round_up((expected_count + 1) * sizeof(Entry), kGrowthSize);
  for (const DiskFile& file : files) {
    if (file.name == get_slot_table_file_name(0) || file.name == get_slot_table_file_name(1)) {
      size = std::max(size, round_up(file.size, kGrowthSize));
      // A killed process leaves writes that are readable but not durable.
      co_await disk_.sync_file(file.name);
    }
  }
  std::array<Bytes, kSlotTableCopyCount> copies;
  for (size_t copy = 0; copy < kSlotTableCopyCount; ++copy) {
    const std::string name = get_slot_table_file_name(copy);
    const SharedBytes bytes = co_await disk_.read_range(name, 0, size);
    copies[copy] = bytes.get_span();
    copies[copy].resize(size);
  }
  for (SlotIndex index = 0; index < size / sizeof(Entry); ++index) {
    const std::optional<Entry> first = parse_entry(copies[0], index);
    const std::optional<Entry> second = parse_entry(copies[1], index);
    if (!first && !second) {
      if (index >= expected_count) continue;
      disk_.terminate_process(fmt::format("both copies are damaged or missing: files={},{} slot={}",
                                          get_slot_table_file_name(0), get_slot_table_file_name(1), index));
    }
    // A crash can keep a new entry and lose an earlier one of the same flush.
    while (entries_.size() < index) {
      entries_.emplace_back();
      set_slot(entries_.size() - 1, {SlotState::kDiscarded});
    }
    entries_.push_back(first && (!second || first->sequence >= second->sequence) ? *first : *second);
    add_to_sum(index, entries_.back().sequence);
    if (!first || !second || first->checksum != second->checksum)
      changed_blocks_.insert(index / kEntriesPerBlock);
  }
  const bool is_allocated =
      co_await allocate_files(std::max(round_up(entries_.size() * sizeof(Entry), kGrowthSize), kGrowthSize));
  if (!is_allocated) disk_.terminate_process("disk full: cannot allocate the slot table");
  co_await flush_changes();
}

void SlotTable::add_to_sum(SlotIndex index, uint64_t change_count) {
  const size_t group = index / kEntriesPerBlock % kMaxGroupCount;
  if (group >= sums_.size()) sums_.resize(group + 1);
  sums_[group] += change_count;
}

bool SlotTable::is_outdated(const std::vector<uint64_t>& expected_sums) const {
  return expected_sums.size() > sums_.size() ||
         !std::equal(expected_sums.begin(), expected_sums.end(), sums_.begin(), std::less_equal());
}

Slot SlotTable::get_slot(SlotIndex index) const {
  const Entry& entry = entries_[index];
  return {static_cast<SlotState>(entry.state), entry.stream, entry.start};
}

Task<std::optional<SlotIndex>> SlotTable::add_slot() {
  while (entries_.size() == file_size_ / sizeof(Entry)) {
    const bool is_allocated = co_await allocate_files(file_size_ + kGrowthSize);
    if (!is_allocated) co_return std::nullopt;
  }
  const SlotIndex index = entries_.size();
  entries_.emplace_back();
  set_slot(index, {});
  co_return index;
}

void SlotTable::set_slot(SlotIndex index, const Slot& slot) {
  Entry& entry = entries_[index];
  entry = {0,
           kFormatVersion,
           entry.sequence + 1,
           slot.start,
           index,
           static_cast<uint16_t>(slot.stream),
           static_cast<uint16_t>(slot.state)};
  entry.checksum = compute_entry_checksum(get_object_bytes(entry));
  changed_blocks_.insert(index / kEntriesPerBlock);
  add_to_sum(index, 1);
}

Task<> SlotTable::flush_changes() {
  while (is_flushing_) co_await flush_finished_.wait_for_notification();
  is_flushing_ = true;
  const SlotIndex slot_count = entries_.size();
  std::vector<uint64_t> sums = sums_;
  std::vector<std::pair<uint64_t, SharedBytes>> writes;
  const ByteSpan table(reinterpret_cast<const char*>(entries_.data()), entries_.size() * sizeof(Entry));
  while (!changed_blocks_.empty()) {
    const uint64_t first_block = *changed_blocks_.begin();
    uint64_t block_count = 0;
    while (block_count < kMaxWriteBlockCount && changed_blocks_.erase(first_block + block_count) != 0)
      ++block_count;
    const uint64_t offset = first_block * kDiskBlockSize;
    writes.emplace_back(offset, disk_.gather_bytes(table.substr(offset, block_count * kDiskBlockSize)));
  }
  for (size_t copy = 0; copy < kSlotTableCopyCount && !writes.empty(); ++copy) {
    const std::string name = get_slot_table_file_name(copy);
    std::vector<Future<bool>> completions;
    completions.reserve(writes.size());
    for (const auto& [offset, data] : writes) completions.push_back(disk_.write_durably(name, offset, data));
    for (const Future<bool>& completion : completions) co_await completion;
  }
  durable_slot_count_ = slot_count;
  durable_sums_ = std::move(sums);
  is_flushing_ = false;
  flush_finished_.notify_all();
}

}  // namespace redoguard::storage
