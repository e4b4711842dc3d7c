#include "query/tree/node.h"

#include "common/base/check.h"
#include "common/base/prefetch.h"

namespace redoguard {
namespace {

constexpr size_t kHeadSize = 6;
constexpr Slot kOffsetMask = 0xFFFF;
// An insert that moves no more slots than this is as cheap as a recent slot.
constexpr size_t kMaxMovedSlotCount = 8;
// Equal bytes between two changes are logged too, unless a second byte range would be shorter.
constexpr size_t kMaxLoggedGapSize = 8;
// The header and the slots of a full node with short entries. Reading the count first would cost a miss.
constexpr size_t kPrefetchedNodeSize = 2304;
constexpr size_t kPrefetchedEntrySize = 24;
constexpr size_t kPrefetchedFreeSize = 65;

// `prefix` must be followed by readable bytes, as in a NodeHeader. Most comparisons then need no call.
inline bool has_prefix(ByteSpan key, ByteSpan prefix) {
  if (key.size() < sizeof(uint64_t) || prefix.size() >= sizeof(uint64_t)) return key.starts_with(prefix);
  const uint64_t bits = load_unaligned<uint64_t>(key.data()) ^ load_unaligned<uint64_t>(prefix.data());
  return (bits & ((uint64_t{1} << 8 * prefix.size()) - 1)) == 0;
}

inline Slot make_slot(ByteSpan key, size_t prefix_size, size_t entry_offset) {
  if (key.size() >= sizeof(Slot) && key.size() > prefix_size) {
    const size_t offset = std::min(prefix_size, key.size() - sizeof(Slot));
    const Slot word = __builtin_bswap64(load_unaligned<Slot>(key.data() + offset));
    return (word << 8 * (prefix_size - offset) & ~kOffsetMask) | entry_offset;
  }
  const size_t size = std::min(key.size() - std::min(key.size(), prefix_size), kHeadSize);
  Slot slot = entry_offset;
  for (size_t index = 0; index < size; ++index) {
    slot |= Slot{static_cast<uint8_t>(key[prefix_size + index])} << (56 - 8 * index);
  }
  return slot;
}

// Like a prefetch, but the processor never drops a load, as it did many prefetches of the entries of a batch.
// Later instructions run meanwhile, so the misses of a short loop still overlap.
void preload_byte(const char& byte) { asm volatile("" : : "r"(byte)); }

// A prefix longer than this would only be shortened again by later inserts: the heads already reach the end.
ByteSpan choose_prefix(ByteSpan first_key, ByteSpan last_key) {
  const size_t key_size = std::max({first_key.size(), last_key.size(), kHeadSize});
  return first_key.substr(0, std::min({get_common_prefix_size(first_key, last_key), key_size - kHeadSize,
                                       sizeof(NodeHeader::prefix)}));
}

// The first offset from `offset` on at which the bytes differ, or the size of `bytes`.
size_t find_difference(const char* old_bytes, ByteSpan bytes, size_t offset) {
  while (offset < bytes.size() && bytes.size() >= sizeof(uint64_t)) {
    const size_t word_offset = std::min(offset, bytes.size() - sizeof(uint64_t));
    const uint64_t bits = (load_unaligned<uint64_t>(old_bytes + word_offset) ^
                           load_unaligned<uint64_t>(bytes.data() + word_offset)) >>
                          8 * (offset - word_offset);
    if (bits != 0) return offset + std::countr_zero(bits) / 8;
    offset = word_offset + sizeof(uint64_t);
  }
  while (offset < bytes.size() && bytes[offset] == old_bytes[offset]) ++offset;
  return offset;
}

size_t count_recent_before(const RecentSlots& recent, size_t index) {
  size_t count = 0;
  while (count < recent.count && recent.indexes[count] < index) ++count;
  return count;
}

void encode_entry(char* destination, const Entry& entry) {
  store_unaligned(destination, EntryHeader{static_cast<uint16_t>(entry.key.size()),
                                           static_cast<uint16_t>(entry.value.size())});
  char* key = destination + sizeof(EntryHeader);
  entry.value.copy(key + entry.key.copy(key, entry.key.size()), entry.value.size());
}

}  // namespace

size_t get_common_prefix_size(ByteSpan first, ByteSpan second) {
  return std::ranges::mismatch(first, second).in1 - first.begin();
}

Bytes make_separator(ByteSpan lower_key, ByteSpan upper_key) {
  return Bytes(upper_key.substr(0, get_common_prefix_size(lower_key, upper_key) + 1));
}

bool is_page_with_rows(const Page& page) {
  const Node node(page);
  return node.is_row_page() || (load_field<PageType>(page, 0) == PageType::kNode && node.get_level() == 0);
}

size_t NodeContent::get_size() const {
  size_t size = sizeof(NodeHeader);
  if (directory_id != PageId{}) size += Entry{get_object_bytes(directory_id)}.get_heap_size();
  if (!lower_fence.empty()) size += Entry{lower_fence}.get_heap_size();
  if (upper_fence) size += Entry{*upper_fence}.get_heap_size();
  for (const Entry& entry : entries) size += entry.get_total_size();
  return size;
}

PageId Node::get_directory_id() const {
  const size_t offset = load_size(offsetof(NodeHeader, directory_offset));
  return offset == 0 ? PageId{} : load_field<PageId>(*page_, offset + sizeof(EntryHeader));
}

ByteSpan Node::get_lower_fence() const {
  const size_t offset = load_size(offsetof(NodeHeader, lower_fence_offset));
  return offset == 0 ? ByteSpan{} : load_entry(offset).key;
}

std::optional<ByteSpan> Node::get_upper_fence() const {
  const size_t offset = load_size(offsetof(NodeHeader, upper_fence_offset));
  return offset == 0 ? std::nullopt : std::optional(load_entry(offset).key);
}

NodeContent Node::get_content_without_entries() const {
  return {load_field<uint64_t>(*page_, kTreeStampOffset),
          get_level(),
          get_lower_fence(),
          get_upper_fence(),
          {},
          get_directory_id(),
          is_row_page() ? PageType::kRows : PageType::kNode};
}

size_t Node::get_content_size() const {
  size_t size = get_content_without_entries().get_size();
  for (size_t position = 0; position < get_entry_count(); ++position)
    size += load_entry(load_size(get_slot_offset(position))).get_total_size();
  return size;
}

NodeContent Node::get_content() const {
  NodeContent content = get_content_without_entries();
  content.entries.resize(get_entry_count());
  for (size_t index = 0; index < content.entries.size(); ++index) content.entries[index] = get_entry(index);
  return content;
}

void Node::list_entry_offsets(std::vector<uint16_t>& offsets) const {
  const RecentSlots recent = get_recent_slots();
  offsets.resize(get_entry_count());
  size_t index = 0;
  for (size_t earlier_count = 0; earlier_count <= recent.count; ++earlier_count) {
    const size_t end = earlier_count < recent.count ? recent.indexes[earlier_count] : offsets.size();
    for (; index < end; ++index) offsets[index] = load_size(get_slot_offset(index - earlier_count));
    if (index < offsets.size())
      offsets[index++] = load_size(get_slot_offset(offsets.size() - recent.count + earlier_count));
  }
}

bool Node::are_entries_in_bounds() const {
  if (get_slot_offset(get_entry_count()) > kPageBodySize || get_recent_count() > RecentSlots().indexes.size())
    return false;
  for (size_t index = 0; index < get_entry_count(); ++index) {
    if (find_slot_position(index) >= get_entry_count()) return false;
    const size_t offset = get_entry_offset(index);
    if (offset + sizeof(EntryHeader) > kPageBodySize ||
        offset + load_entry(offset).get_heap_size() > kPageBodySize) {
      return false;
    }
  }
  return true;
}

size_t Node::find_slot_position(size_t index) const {
  constexpr size_t kIndexesOffset = offsetof(NodeHeader, recent_slots) + offsetof(RecentSlots, indexes);
  const size_t recent_count = get_recent_count();
  for (size_t earlier_count = 0; earlier_count < recent_count; ++earlier_count) {
    const size_t recent_index = load_size(kIndexesOffset + earlier_count * sizeof(uint16_t));
    if (recent_index == index) return get_entry_count() - recent_count + earlier_count;
    if (recent_index > index) return index - earlier_count;
  }
  return index - recent_count;
}

Slot Node::get_head(size_t position) const {
  return load_field<Slot>(*page_, get_slot_offset(position)) & ~kOffsetMask;
}

inline size_t Node::find_first_slot(size_t begin, size_t end, Slot head) const {
  SlotSearch search{page_->body + get_slot_offset(0), head, begin, end - begin};
  search.compare_all_slots();
  return search.index;
}

SearchResult Node::search_run(size_t begin, size_t end, ByteSpan key, Slot head) const {
  if (end <= begin) return {begin};
  begin = find_first_slot(begin, end, head);
  if (begin == end || !has_head(begin, head)) return {begin};
  // No entry has the offset kOffsetMask. Most heads are unique.
  end = begin + 1 < end && has_head(begin + 1, head) ? find_first_slot(begin, end, head | kOffsetMask)
                                                     : begin + 1;
  while (begin < end) {
    const size_t middle = (begin + end) / 2;
    const int order = compare_keys(load_entry(load_size(get_slot_offset(middle))).key, key);
    if (order == 0) return {middle, true};
    begin = order < 0 ? middle + 1 : begin;
    end = order < 0 ? end : middle;
  }
  return {begin};
}

SearchResult Node::find_lower_bound(ByteSpan key) const {
  const size_t count = get_entry_count();
  const ByteSpan prefix = get_prefix();
  if (!has_prefix(key, prefix)) return {key < prefix ? get_first_key_index() : count};
  const Slot head = make_slot(key, prefix.size(), 0);
  const size_t main_count = count - get_recent_count();
  const SearchResult main = search_run(get_first_key_index(), main_count, key, head);
  if (main_count == count) return main;
  const SearchResult recent = search_run(main_count, count, key, head);
  return {main.index + recent.index - main_count, main.is_found || recent.is_found};
}

bool SlotRange::contains_key(ByteSpan key) const {
  const Slot head = make_slot(key, prefix_size, 0);
  return head >= min_head && head <= max_head && has_prefix(key, {prefix.data(), prefix_size});
}

SlotRange Node::get_slot_range() const {
  const size_t count = get_entry_count() - get_recent_count();
  SlotRange range;
  if (count == 0) return range;
  // A key with the head of the first or last slot may be beyond a fence.
  const bool has_lower_fence = load_size(offsetof(NodeHeader, lower_fence_offset)) != 0;
  const bool has_upper_fence = load_size(offsetof(NodeHeader, upper_fence_offset)) != 0;
  range.min_head = has_lower_fence ? get_head(0) + 1 : 0;
  range.max_head = has_upper_fence ? std::max<Slot>(get_head(count - 1), 1) - 1 : ~Slot{0};
  range.prefix_size = get_prefix().size();
  std::memcpy(range.prefix.data(), get_prefix().data(), range.prefix.size());
  return range;
}

void Node::prefetch_slots() const {
  prefetch_bytes({page_->body, kPrefetchedNodeSize});
  // An insert first copies the free bytes below the heap for its undo. The page need not be a node.
  prefetch_address(page_->body + (get_heap_offset() - 1) % kPageBodySize);
}

void Node::prefetch_heap() const {
  prefetch_bytes(ByteSpan(page_->body, kPageBodySize).substr(get_heap_offset()));
}

SlotSearch Node::start_search(ByteSpan key) const {
  const size_t begin = get_first_key_index();
  return {page_->body + get_slot_offset(0), make_slot(key, get_prefix().size(), 0), begin,
          get_entry_count() - get_recent_count() - begin};
}

void Node::prefetch_entries(const SlotSearch& search, bool is_insert) const {
  // An insert compares no entry unless the key exists, or is after the last one.
  const size_t position = search.index - get_first_key_index();
  if (position == get_entry_count()) {
    preload_byte(page_->body[load_size(offsetof(NodeHeader, upper_fence_offset))]);
  } else if (!is_insert || has_head(position, search.head)) {
    const size_t offset = load_size(get_slot_offset(position));
    preload_byte(page_->body[offset]);
    preload_byte(page_->body[std::min(offset + kPrefetchedEntrySize, kPageBodySize - 1)]);
  }
  if (!is_insert || get_free_size() == 0) return;
  preload_byte(page_->body[get_slot_offset(get_entry_count() - get_recent_count())]);
  preload_byte(page_->body[get_slot_offset(get_entry_count())]);
  preload_byte(page_->body[get_heap_offset() - 1]);
  preload_byte(page_->body[get_heap_offset() - std::min(get_free_size(), kPrefetchedFreeSize)]);
}

PageId Node::select_child(ByteSpan key, const SlotSearch& search) const {
  const bool is_decided = has_prefix(key, get_prefix()) &&
                          (search.index == get_entry_count() || !has_head(search.index, search.head));
  return get_child(is_decided ? search.index - 1 : search_key({key}).index);
}

SearchResult Node::search_key(const SearchKey& search) const {
  SearchResult result = find_lower_bound(search.key);
  const bool is_at_entry = result.is_found && !search.is_before;
  // An entry on either side of the position proves that side, so the fences are rarely read.
  result.is_within_fences = true;
  if (!is_at_entry && result.index == get_first_key_index()) {
    result.is_within_fences = compare_keys(get_lower_fence(), search.key) < (search.is_before ? 0 : 1);
  }
  if (result.index == get_entry_count()) {
    const std::optional<ByteSpan> fence = get_upper_fence();
    result.is_within_fences &= !fence || compare_keys(search.key, *fence) < (search.is_before ? 1 : 0);
  }
  if (get_level() != 0 && !is_at_entry) --result.index;
  return result;
}

void NodeEditor::insert_entry(size_t index, const Entry& entry) {
  REDOGUARD_CHECK(entry.get_total_size() <= get_free_size());
  const size_t count = get_entry_count();
  if (count == get_first_key_index()) {
    replace_prefix(choose_prefix(entry.key, entry.key));
  } else if (!has_prefix(entry.key, get_prefix())) {
    replace_prefix(entry.key.substr(0, get_common_prefix_size(entry.key, get_prefix())));
  }
  const size_t offset = write_entry(entry);
  const Slot slot = make_slot(entry.key, get_prefix().size(), offset);
  if (!insert_recent_slot(index, slot)) splice_slots(index, 0, get_object_bytes(slot));
  write_sizes(count + 1, offset);
}

bool NodeEditor::can_append_key(ByteSpan last_key, ByteSpan key) const {
  if (get_recent_count() != 0 || key <= last_key || !key.starts_with(get_prefix())) return false;
  const std::optional<ByteSpan> fence = get_upper_fence();
  return !fence || key < *fence;
}

void NodeEditor::append_entries(std::span<const Entry> entries) {
  char body[kPageBodySize];
  const size_t first_slot_offset = get_slot_offset(get_entry_count());
  size_t slot_offset = first_slot_offset;
  size_t heap_offset = get_heap_offset();
  for (const Entry& entry : entries) {
    REDOGUARD_CHECK(slot_offset + entry.get_total_size() <= heap_offset);
    heap_offset -= entry.get_heap_size();
    encode_entry(body + heap_offset, entry);
    store_unaligned(body + slot_offset, make_slot(entry.key, get_prefix().size(), heap_offset));
    slot_offset += sizeof(Slot);
  }
  pages_->write_bytes(page_id_, heap_offset, {body + heap_offset, body + get_heap_offset()});
  pages_->write_bytes(page_id_, first_slot_offset, {body + first_slot_offset, body + slot_offset});
  write_sizes(get_entry_count() + entries.size(), heap_offset);
}

void NodeEditor::erase_entry(size_t index) {
  splice_slots(index, 1, {});
  write_sizes(get_entry_count() - 1, get_heap_offset());
}

void NodeEditor::erase_entries(std::span<const uint16_t> indexes) {
  const RecentSlots recent = get_recent_slots();
  const size_t count = get_entry_count();
  const size_t first_index = recent.count == 0 ? indexes[0] : std::min(indexes[0], recent.indexes[0]);
  char slots[kPageBodySize];
  char* end = slots;
  auto next_erased = indexes.begin();
  for (size_t index = first_index; index < count; ++index) {
    if (next_erased != indexes.end() && *next_erased == index) {
      ++next_erased;
    } else {
      end = std::copy_n(get_page().body + find_slot_offset(index), sizeof(Slot), end);
    }
  }
  if (end != slots) pages_->write_bytes(page_id_, get_slot_offset(first_index), {slots, end});
  if (recent.count != 0) write_field(*pages_, page_id_, offsetof(NodeHeader, recent_slots), uint16_t{0});
  write_sizes(count - indexes.size(), get_heap_offset());
}

bool NodeEditor::insert_recent_slot(size_t index, Slot slot) {
  RecentSlots recent = get_recent_slots();
  if (get_level() != 0 || recent.count == recent.indexes.size() ||
      (recent.count == 0 && get_entry_count() - index <= kMaxMovedSlotCount)) {
    return false;
  }
  const size_t earlier_count = count_recent_before(recent, index);
  const size_t moved_size = (recent.count - earlier_count) * sizeof(Slot);
  const size_t offset = get_slot_offset(get_entry_count()) - moved_size;
  std::array<Slot, RecentSlots().indexes.size()> slots{slot};
  std::memcpy(slots.data() + 1, get_page().body + offset, moved_size);
  pages_->write_bytes(page_id_, offset, get_object_bytes(slots).substr(0, sizeof(Slot) + moved_size));
  for (size_t position = recent.count++; position > earlier_count; --position)
    recent.indexes[position] = recent.indexes[position - 1] + 1;
  recent.indexes[earlier_count] = index;
  pages_->write_bytes(page_id_, offsetof(NodeHeader, recent_slots),
                      get_object_bytes(recent).substr(0, (1 + recent.count) * sizeof(uint16_t)));
  return true;
}

void NodeEditor::splice_slots(size_t index, size_t erased_count, ByteSpan inserted_slots) {
  const RecentSlots recent = get_recent_slots();
  const size_t count = get_entry_count();
  const size_t first_index = recent.count == 0 ? index : std::min<size_t>(index, recent.indexes[0]);
  char slots[kPageBodySize];
  char* end = slots;
  const auto append_slots = [&](size_t begin_index, size_t end_index) {
    const char* body = get_page().body;
    if (recent.count == 0) {
      end = std::copy(body + get_slot_offset(begin_index), body + get_slot_offset(end_index), end);
      return;
    }
    for (; begin_index < end_index; ++begin_index)
      end = std::copy_n(body + find_slot_offset(begin_index), sizeof(Slot), end);
  };
  append_slots(first_index, index);
  end += inserted_slots.copy(end, inserted_slots.size());
  append_slots(index + erased_count, count);
  if (end != slots) pages_->write_bytes(page_id_, get_slot_offset(first_index), {slots, end});
  if (recent.count != 0) write_field(*pages_, page_id_, offsetof(NodeHeader, recent_slots), uint16_t{0});
}

bool NodeEditor::replace_value(size_t index, ByteSpan value) {
  const Entry old_entry = get_entry(index);
  const Entry new_entry{old_entry.key, value};
  if (value.size() <= old_entry.value.size()) {
    if (value.size() < old_entry.value.size()) {
      write_field(*pages_, page_id_, get_entry_offset(index) + offsetof(EntryHeader, value_size),
                  static_cast<uint16_t>(value.size()));
    }
    write_differences(old_entry.value.data(), value);
    return true;
  }
  if (new_entry.get_heap_size() > get_free_size()) return false;
  const size_t offset = write_entry(new_entry);
  write_field(*pages_, page_id_, find_slot_offset(index), static_cast<uint16_t>(offset));
  write_sizes(get_entry_count(), offset);
  return true;
}

bool NodeEditor::replace_upper_fence(ByteSpan fence) {
  if (Entry{fence}.get_heap_size() > get_free_size()) return false;
  const size_t offset = write_entry({fence});
  write_field(*pages_, page_id_, offsetof(NodeHeader, upper_fence_offset), static_cast<uint16_t>(offset));
  write_sizes(get_entry_count(), offset);
  return true;
}

void NodeEditor::remove_directory_id() {
  write_field(*pages_, page_id_, offsetof(NodeHeader, directory_offset), uint16_t{0});
}

void NodeEditor::write_content(const NodeContent& content) {
  REDOGUARD_CHECK(content.get_size() <= kPageBodySize, "node_size={}", content.get_size());
  const size_t count = content.entries.size();
  NodeHeader header{.type = content.type, .level = content.level, .tree_stamp = content.tree_stamp};
  if (const size_t first_index = content.level == 0 ? 0 : 1; first_index < count) {
    const ByteSpan prefix = choose_prefix(content.entries[first_index].key, content.entries.back().key);
    header.prefix_size = prefix.copy(header.prefix, prefix.size());
  }

  char body[kPageBodySize];
  size_t heap_offset = kPageBodySize;
  const auto append_entry = [&](const Entry& entry) {
    heap_offset -= entry.get_heap_size();
    encode_entry(body + heap_offset, entry);
    return static_cast<uint16_t>(heap_offset);
  };
  if (content.directory_id != PageId{})
    header.directory_offset = append_entry({get_object_bytes(content.directory_id)});
  if (!content.lower_fence.empty()) header.lower_fence_offset = append_entry({content.lower_fence});
  if (content.upper_fence) header.upper_fence_offset = append_entry({*content.upper_fence});
  // Descending order keeps these entries from looking like a run of ascending inserts.
  for (size_t index = count; index-- > 0;) {
    const Entry& entry = content.entries[index];
    store_unaligned(body + get_slot_offset(index),
                    make_slot(entry.key, header.prefix_size, append_entry(entry)));
  }
  header.entry_count = count;
  header.heap_size = kPageBodySize - heap_offset;
  store_unaligned(body, header);
  pages_->write_bytes(page_id_, 0, {body, get_slot_offset(count)});
  if (header.heap_size != 0)
    pages_->write_bytes(page_id_, heap_offset, {body + heap_offset, header.heap_size});
}

size_t NodeEditor::write_entry(const Entry& entry) {
  char encoded[kPageBodySize];
  encode_entry(encoded, entry);
  const size_t offset = get_heap_offset() - entry.get_heap_size();
  pages_->write_bytes(page_id_, offset, {encoded, entry.get_heap_size()});
  return offset;
}

void NodeEditor::write_sizes(size_t entry_count, size_t heap_offset) {
  const std::array sizes{static_cast<uint16_t>(entry_count),
                         static_cast<uint16_t>(kPageBodySize - heap_offset)};
  write_field(*pages_, page_id_, offsetof(NodeHeader, entry_count), sizes);
}

void NodeEditor::write_differences(const char* old_bytes, ByteSpan bytes) {
  for (size_t begin = find_difference(old_bytes, bytes, 0); begin < bytes.size();) {
    size_t end = begin;
    size_t next = begin;
    while (next < bytes.size() && next - end < kMaxLoggedGapSize) {
      end = next + 1;
      next = find_difference(old_bytes, bytes, end);
    }
    pages_->write_bytes(page_id_, old_bytes + begin - get_page().body, {bytes.data() + begin, end - begin});
    begin = next;
  }
}

void NodeEditor::replace_prefix(ByteSpan prefix) {
  if (prefix == get_prefix()) return;
  char body[kPageBodySize];
  std::memcpy(body, get_page().body, sizeof(NodeHeader));
  body[offsetof(NodeHeader, prefix_size)] = static_cast<char>(prefix.size());
  std::ranges::copy(prefix, body + offsetof(NodeHeader, prefix));
  store_unaligned(body + offsetof(NodeHeader, recent_slots), RecentSlots{});
  for (size_t index = 0; index < get_entry_count(); ++index) {
    store_unaligned(body + get_slot_offset(index),
                    make_slot(get_entry(index).key, prefix.size(), get_entry_offset(index)));
  }
  const size_t begin = offsetof(NodeHeader, prefix_size);
  pages_->write_bytes(page_id_, begin, {body + begin, get_slot_offset(get_entry_count()) - begin});
}

}  // namespace redoguard
