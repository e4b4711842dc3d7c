#pragma once

// A B+tree node: NodeHeader, sorted slots, free space, and a heap of entries that grows down from the end of
// the page. An entry is EntryHeader, key and value. Fence keys are entries without a slot. The value of an
// inner entry is a child's PageId, and the first inner entry has an empty key.
//
// The last slots of a leaf can be a second sorted run, the recent slots. An insert there logs a few slots
// instead of half of all. An index always counts entries in key order, whichever run has their slots.
//
// The head of a bucket is a leaf with one more entry without a slot, whose key is the PageId of its root
// directory. A row page of a bucket has the format of a leaf without fences, and its own type.

#include <optional>
#include <vector>

#include "query/tree/page_layout.h"

namespace redoguard {

struct RecentSlots {
  uint16_t count;
  std::array<uint16_t, 7> indexes;  // Of their entries, ascending.
};

struct NodeHeader {
  PageType type;
  uint8_t level;                // 0 is a leaf.
  uint16_t directory_offset;    // 0 unless it is the head of a bucket.
  uint16_t lower_fence_offset;  // 0 if there is no lower bound.
  uint16_t upper_fence_offset;  // 0 if there is no upper bound.
  uint64_t tree_stamp;
  uint16_t entry_count;
  uint16_t heap_size;
  uint8_t prefix_size;  // All keys start with this many bytes of `prefix`.
  char prefix[27];
  RecentSlots recent_slots;
};

struct EntryHeader {
  uint16_t key_size;
  uint16_t value_size;
};

// The 6 key bytes after the prefix, big-endian and zero-padded, above the 16-bit offset of the entry.
using Slot = uint64_t;
static_assert(sizeof(NodeHeader) == 64 && offsetof(NodeHeader, tree_stamp) == kTreeStampOffset);

struct Entry {
  ByteSpan key;
  ByteSpan value;

  [[nodiscard]] size_t get_heap_size() const { return sizeof(EntryHeader) + key.size() + value.size(); }
  [[nodiscard]] size_t get_total_size() const { return get_heap_size() + sizeof(Slot); }
};

// Like `first.compare(second)`. For short keys, memcmp's masked loads wait for recent stores and for the next
// cache line.
[[nodiscard]] inline int compare_keys(ByteSpan first, ByteSpan second) {
  constexpr size_t kWordSize = sizeof(uint64_t);
  const size_t size = std::min(first.size(), second.size());
  if (size > 4 * kWordSize) return first.compare(second);
  size_t offset = 0;
  for (; offset + kWordSize <= size; offset += kWordSize) {
    const auto first_word = load_unaligned<uint64_t>(first.data() + offset);
    const auto second_word = load_unaligned<uint64_t>(second.data() + offset);
    if (first_word != second_word)
      return __builtin_bswap64(first_word) < __builtin_bswap64(second_word) ? -1 : 1;
  }
  for (; offset < size; ++offset) {
    if (first[offset] != second[offset])
      return static_cast<uint8_t>(first[offset]) - static_cast<uint8_t>(second[offset]);
  }
  return static_cast<int>(first.size() > size) - static_cast<int>(second.size() > size);
}

// A node in decoded form. It borrows its bytes. The node holds the keys with lower_fence <= key <
// upper_fence.
struct NodeContent {
  uint64_t tree_stamp = 0;
  uint8_t level = 0;
  ByteSpan lower_fence;
  std::optional<ByteSpan> upper_fence;
  std::vector<Entry> entries;
  PageId directory_id;  // Page 0 unless it is the head of a bucket.
  PageType type = PageType::kNode;

  // The bytes of a page body that the node occupies without garbage.
  [[nodiscard]] size_t get_size() const;
};

// A position in key order: at `key`, or just before it.
struct SearchKey {
  ByteSpan key;
  bool is_before = false;
};

struct SearchResult {
  size_t index = 0;  // Of the first key that is not less than the search key; in an inner node, of the child.
  bool is_found = false;
  bool is_within_fences = false;
};

// A binary search for the first slot that is not less than `head`. Several searches can advance in turn, so
// that their cache misses overlap.
struct SlotSearch {
  [[nodiscard]] bool is_finished() const { return count == 0; }
  [[nodiscard]] const char* get_next_slot() const { return slots + (index + (count - 1) / 2) * sizeof(Slot); }
  // Without a branch on the comparison, which would be mispredicted half of the time.
  void compare_next_slot() {
    index += (count + 1) / 2 & -static_cast<size_t>(load_unaligned<Slot>(get_next_slot()) < head);
    count /= 2;
  }
  void compare_all_slots() {
    SlotSearch search = *this;  // Unlike the members, a local copy cannot alias the slots.
    while (!search.is_finished()) search.compare_next_slot();
    *this = search;
  }

  const char* slots;
  Slot head;
  size_t index;  // The result is between `index` and `index + count`.
  size_t count;
};

// Keys that a leaf covers, as far as its header and slots tell. It reads no entry, which would miss the
// cache.
struct SlotRange {
  [[nodiscard]] bool contains_key(ByteSpan key) const;

  Slot min_head = 1;  // Both bounds are inclusive.
  Slot max_head = 0;
  uint8_t prefix_size = 0;
  std::array<char, sizeof(NodeHeader::prefix)> prefix{};
};

class Node {
 public:
  explicit Node(const Page& page) : page_(&page) {}

  [[nodiscard]] const Page& get_page() const { return *page_; }
  [[nodiscard]] uint8_t get_level() const { return load_field<uint8_t>(*page_, offsetof(NodeHeader, level)); }
  [[nodiscard]] size_t get_entry_count() const { return load_size(offsetof(NodeHeader, entry_count)); }
  [[nodiscard]] size_t get_entry_offset(size_t index) const { return load_size(find_slot_offset(index)); }
  // Replaces `offsets` with get_entry_offset of every index.
  void list_entry_offsets(std::vector<uint16_t>& offsets) const;
  [[nodiscard]] Entry load_entry(size_t offset) const {
    const auto header = load_field<EntryHeader>(*page_, offset);
    const char* key = page_->body + offset + sizeof(header);
    return {{key, header.key_size}, {key + header.key_size, header.value_size}};
  }
  [[nodiscard]] Entry get_entry(size_t index) const { return load_entry(get_entry_offset(index)); }
  [[nodiscard]] PageId get_child(size_t index) const {
    return load_unaligned<PageId>(get_entry(index).value.data());
  }
  [[nodiscard]] bool is_row_page() const { return load_field<PageType>(*page_, 0) == PageType::kRows; }
  [[nodiscard]] bool is_bucket_head() const { return load_size(offsetof(NodeHeader, directory_offset)) != 0; }
  // Page 0 unless is_bucket_head.
  [[nodiscard]] PageId get_directory_id() const;
  [[nodiscard]] ByteSpan get_lower_fence() const;
  [[nodiscard]] std::optional<ByteSpan> get_upper_fence() const;
  // The contiguous space between the slots and the heap.
  [[nodiscard]] size_t get_free_size() const {
    return get_heap_offset() - get_slot_offset(get_entry_count());
  }
  [[nodiscard]] NodeContent get_content_without_entries() const;
  [[nodiscard]] NodeContent get_content() const;
  // Equals get_content().get_size().
  [[nodiscard]] size_t get_content_size() const;
  [[nodiscard]] bool are_entries_in_bounds() const;
  [[nodiscard]] SearchResult search_key(const SearchKey& search) const;
  // Only for a leaf.
  [[nodiscard]] SlotRange get_slot_range() const;
  // Starts the cache misses of a search for any key.
  void prefetch_slots() const;
  void prefetch_heap() const;

  // The steps of a search that only yields hints. The last two methods need the finished search.
  [[nodiscard]] SlotSearch start_search(ByteSpan key) const;
  void prefetch_entries(const SlotSearch& search, bool is_insert) const;
  [[nodiscard]] PageId select_child(ByteSpan key, const SlotSearch& search) const;

 protected:
  static constexpr size_t get_slot_offset(size_t index) { return sizeof(NodeHeader) + index * sizeof(Slot); }
  [[nodiscard]] size_t load_size(size_t offset) const { return load_field<uint16_t>(*page_, offset); }
  [[nodiscard]] size_t get_recent_count() const { return load_size(offsetof(NodeHeader, recent_slots)); }
  [[nodiscard]] RecentSlots get_recent_slots() const {
    return load_field<RecentSlots>(*page_, offsetof(NodeHeader, recent_slots));
  }
  // The offset of the slot of the entry with this index.
  [[nodiscard]] size_t find_slot_offset(size_t index) const {
    return get_slot_offset(get_recent_count() == 0 ? index : find_slot_position(index));
  }
  [[nodiscard]] size_t get_heap_offset() const {
    return kPageBodySize - load_size(offsetof(NodeHeader, heap_size));
  }
  [[nodiscard]] size_t get_first_key_index() const { return get_level() == 0 ? 0 : 1; }
  [[nodiscard]] ByteSpan get_prefix() const {
    return {page_->body + offsetof(NodeHeader, prefix),
            load_field<uint8_t>(*page_, offsetof(NodeHeader, prefix_size))};
  }

 private:
  [[nodiscard]] size_t find_slot_position(size_t index) const;
  [[nodiscard]] Slot get_head(size_t position) const;
  [[nodiscard]] bool has_head(size_t position, Slot head) const { return get_head(position) == head; }
  // These search one sorted run of slots, and return a position in it. The first reads no entry.
  [[nodiscard]] size_t find_first_slot(size_t begin, size_t end, Slot head) const;
  [[nodiscard]] SearchResult search_run(size_t begin, size_t end, ByteSpan key, Slot head) const;
  [[nodiscard]] SearchResult find_lower_bound(ByteSpan key) const;

  const Page* page_;
};

// Changes a node that is open for writing, with as few logged bytes as possible.
class NodeEditor : public Node {
 public:
  NodeEditor(PageAccess& pages, PageId page_id, const Page& page)
      : Node(page), pages_(&pages), page_id_(page_id) {}

  [[nodiscard]] PageId get_page_id() const { return page_id_; }
  // Needs get_free_size() >= entry.get_total_size().
  void insert_entry(size_t index, const Entry& entry);
  // Whether append_entries allows `key` after `last_key`, which is the greatest key of the leaf by then.
  [[nodiscard]] bool can_append_key(ByteSpan last_key, ByteSpan key) const;
  // Like insert_entry at the end for each of `entries`, with one write of each range.
  void append_entries(std::span<const Entry> entries);
  void erase_entry(size_t index);
  // `indexes` ascend strictly, and are not empty.
  void erase_entries(std::span<const uint16_t> indexes);
  // Returns false, and changes nothing, if a longer value does not fit.
  [[nodiscard]] bool replace_value(size_t index, ByteSpan value);
  // Overwrites a part of a value, which starts at `old_bytes` in this page.
  void write_differences(const char* old_bytes, ByteSpan bytes);
  // Returns false, and changes nothing, if the fence does not fit.
  [[nodiscard]] bool replace_upper_fence(ByteSpan fence);
  void remove_directory_id();
  // `content` must fit, and may borrow from this node.
  void write_content(const NodeContent& content);

 private:
  // Writes `entry` below the heap and returns its offset. The caller updates the header.
  size_t write_entry(const Entry& entry);
  // Returns false if the slot should rather join the main run.
  bool insert_recent_slot(size_t index, Slot slot);
  // Replaces `erased_count` slots at `index` with `inserted_slots`, and leaves all slots in one run.
  void splice_slots(size_t index, size_t erased_count, ByteSpan inserted_slots);
  void write_sizes(size_t entry_count, size_t heap_offset);
  void replace_prefix(ByteSpan prefix);

  PageAccess* pages_;
  PageId page_id_;
};

[[nodiscard]] size_t get_common_prefix_size(ByteSpan first, ByteSpan second);
// The shortest key with lower_key < key <= upper_key.
[[nodiscard]] Bytes make_separator(ByteSpan lower_key, ByteSpan upper_key);
// Whether `page` is a leaf or a row page, of any tree.
[[nodiscard]] bool is_page_with_rows(const Page& page);

}  // namespace redoguard
