#include "query/tree/value_usage.h"

#include <absl/container/flat_hash_map.h>
#include <endian.h>

#include "query/tree/bucket_reader.h"
#include "query/tree/descent.h"
#include "query/tree/page_allocator.h"
#include "query/tree/restructuring.h"
#include "query/tree/sliced_state.h"

namespace redoguard {
namespace {

// A UsageKey in big-endian words, which compare like memcmp. The stream is the first byte.
using EncodedKey = std::array<uint64_t, 3>;
constexpr int kStreamShift = 56;

// Each stream has a direct-mapped cache of recent changes, and a tree to which an evicted slot is added.
struct CacheSlot {
  EncodedKey key;
  int64_t size;  // 0 in an unused slot.
};

// Indexes in the first extent of each stream, whose pages are all zero until they are used.
constexpr uint64_t kDirectoryPageIndex = 32;
constexpr uint64_t kFirstCachePageIndex = 33;
// Transactions that share a page depend on each other, so tables and streams are spread over several.
constexpr uint64_t kCachePageCount = 8;
constexpr size_t kContentOffset = 16;  // Of the TreeId in the directory page, and of the slots.
constexpr size_t kSlotCount = (kPageBodySize - kContentOffset) / sizeof(CacheSlot);

PageId get_directory_page(StreamIndex stream) { return {get_guard_page(stream).value + kDirectoryPageIndex}; }

PageId get_cache_page(StreamIndex stream, uint64_t index) {
  return {get_guard_page(stream).value + kFirstCachePageIndex + index % kCachePageCount};
}

size_t get_slot_offset(uint64_t index) { return kContentOffset + index % kSlotCount * sizeof(CacheSlot); }

EncodedKey encode_key(const UsageKey& key) {
  const ValuePosition& start = key.granule_start;
  return {htobe64(uint64_t{start.stream} << kStreamShift | start.offset.value), htobe64(key.tree_stamp),
          htobe64(key.tree_root.value)};
}

UsageKey decode_key(ByteSpan bytes) {
  const auto words = load_unaligned<EncodedKey>(bytes.data());
  const uint64_t start = be64toh(words[0]);
  return {{static_cast<StreamIndex>(start >> kStreamShift), {start % (uint64_t{1} << kStreamShift)}},
          be64toh(words[1]),
          {be64toh(words[2])}};
}

void add_size(ValueUsage& usage, const UsageKey& key, int64_t size) {
  const auto new_size = usage[key] += size;
  if (new_size == 0) usage.erase(key);
}

template <typename Visitor>
void visit_granules(const TreeId& tree, const ValueReference& reference, int reference_count,
                    const Visitor& visit_granule) {
  const uint64_t end = reference.position.offset.value + reference.size;
  for (ValuePosition position = reference.position; position.offset.value < end;) {
    const StreamRange granule = get_granule(position);
    const auto size = static_cast<int64_t>(std::min(end, granule.end.value) - position.offset.value);
    visit_granule(UsageKey{{granule.stream, granule.start}, tree.stamp, tree.root}, size * reference_count);
    position.offset = granule.end;
  }
}

std::optional<TreeId> find_counter_tree(const RunContext& run, StreamIndex stream) {
  const Page* directory = run.pages.read_page(get_directory_page(stream));
  if (directory == nullptr) return std::nullopt;
  const auto tree = load_field<TreeId>(*directory, kContentOffset);
  return tree == kMissingTree ? std::nullopt : std::optional(tree);
}

std::optional<TreeId> get_or_create_counter_tree(const RunContext& run) {
  if (const std::optional<TreeId> tree = find_counter_tree(run, run.stream)) return tree;
  if (run.pages.open_page_for_write(get_directory_page(run.stream)) == nullptr) return std::nullopt;
  const std::optional<TreeId> tree = allocate_tree(run);
  if (!tree || format_tree_page(run.pages, tree->root, PageType::kNode, *tree) == nullptr)
    return std::nullopt;
  write_field(run.pages, get_directory_page(run.stream), kContentOffset, *tree);
  return tree;
}

int64_t get_counter(const NodeLocation& location) {
  if (location.page == nullptr || !location.position.is_found) return 0;
  return load_unaligned<int64_t>(Node(*location.page).get_entry(location.position.index).value.data());
}

// Changes only the counter in the leaf. Those in the sorted runs of a bucket are further terms of the sum.
void add_to_tree(const RunContext& run, const TreeId& tree, ByteSpan key, int64_t size) {
  const NodeLocation location = find_node(run, tree, {key});
  const Page* page = location.page == nullptr ? nullptr : run.pages.open_page_for_write(location.page_id);
  if (page == nullptr) return;
  NodeEditor leaf(run.pages, location.page_id, *page);
  const int64_t sum = get_counter(location) + size;
  if (location.position.is_found) {
    if (sum != 0 && leaf.replace_value(location.position.index, get_object_bytes(sum))) return;
    leaf.erase_entry(location.position.index);
  }
  if (sum != 0) return insert_with_splits(run, tree, {key, get_object_bytes(sum)}, /*forms_buckets=*/false);
  if (leaf.get_entry_count() == 0) remove_empty_leaf(run, tree, key);
}

void add_to_cache(const RunContext& run, const UsageKey& key, int64_t size) {
  // Stamps are odd.
  const PageId page_id = get_cache_page(run.stream, key.tree_stamp / 2 + key.granule_start.stream);
  const Page* page = run.pages.open_page_for_write(page_id);
  if (page == nullptr) return;
  const uint64_t hash =
      (key.tree_stamp + key.granule_start.offset.value / kMinGranuleSize) * 0x9e3779b97f4a7c15;
  const size_t offset = get_slot_offset(hash >> 32);
  const auto old_slot = load_field<CacheSlot>(*page, offset);
  const CacheSlot slot{encode_key(key), size};
  if (old_slot.key == slot.key) {
    return write_field(run.pages, page_id, offset + offsetof(CacheSlot, size), old_slot.size + size);
  }
  write_field(run.pages, page_id, offset, slot);
  if (old_slot.size == 0) return;
  if (const std::optional<TreeId> tree = get_or_create_counter_tree(run))
    add_to_tree(run, *tree, get_object_bytes(old_slot.key), old_slot.size);
}

// The cache pages stay locked from a sliced run's first deferred change to its commit, so the changes are
// summed and deferred as one action.
ValueUsage& get_deferred_usage(const RunContext& run) {
  std::shared_ptr<ValueUsage>& usage = provide_sliced_state(run).deferred_usage;
  if (usage != nullptr) return *usage;
  usage = std::make_shared<ValueUsage>();
  run.control.defer_action(std::nullopt, [usage](const RunContext& current) {
    provide_sliced_state(current).deferred_usage = nullptr;
    for (const auto& [key, size] : *usage) {
      add_to_cache(current, key, size);
      current.control.count_work(1);
    }
  });
  return *usage;
}

// Release 0.7.0 formed buckets of counters. A key can be there several times, also outside the bounds of its
// page, so this reads every row page instead of searching. Returns their number.
size_t read_bucket_counters(const RunContext& run, const TreeId& tree, const Node& head, ValueUsage& usage) {
  const std::vector<const Page*> pages = read_row_pages(run, tree, head.get_directory_id());
  for (const Page* page : pages) {
    for (const Entry& entry : Node(*page).get_content().entries)
      usage[decode_key(entry.key)] += load_unaligned<int64_t>(entry.value.data());
  }
  return pages.size();
}

// Adds the counters in `tree` of the granules from `start` to `end`, and possibly of others: those in leaves
// to `usage`, and those in sorted runs to `bucket_usage`. If it stops early, it returns the start of the
// first granule that it has not read, and otherwise `end`.
ValuePosition read_tree_counters(const RunContext& run, const TreeId& tree, const ValuePosition& start,
                                 const ValuePosition& end, size_t max_leaf_count, ValueUsage& usage,
                                 ValueUsage& bucket_usage) {
  Bytes search_key(get_object_bytes(encode_key({start})));
  std::optional<ValuePosition> last_granule;
  for (size_t leaf_count = 0;; ++leaf_count) {
    const NodeLocation location = find_node(run, tree, {search_key});
    if (location.page == nullptr) return end;
    const Node leaf(*location.page);
    if (leaf.is_bucket_head()) leaf_count += read_bucket_counters(run, tree, leaf, bucket_usage);
    for (size_t index = location.position.index; index < leaf.get_entry_count(); ++index) {
      const Entry entry = leaf.get_entry(index);
      const UsageKey key = decode_key(entry.key);
      if (key.granule_start >= end) return end;
      if (leaf_count >= max_leaf_count && last_granule && key.granule_start != last_granule)
        return key.granule_start;
      last_granule = key.granule_start;
      usage[key] += load_unaligned<int64_t>(entry.value.data());
    }
    const std::optional<ByteSpan> upper_fence = leaf.get_upper_fence();
    if (!upper_fence) return end;
    search_key = *upper_fence;
  }
}

void read_cached_counters(const RunContext& run, PageId page_id, const ValuePosition& start,
                          UsageWindow& window) {
  const Page* page = run.pages.read_page(page_id);
  for (size_t index = 0; page != nullptr && index < kSlotCount; ++index) {
    const auto slot = load_field<CacheSlot>(*page, get_slot_offset(index));
    if (slot.size == 0) continue;
    const UsageKey key = decode_key(get_object_bytes(slot.key));
    if (key.granule_start >= start && key.granule_start < window.end) window.usage[key] += slot.size;
  }
}

}  // namespace

void count_value_usage(const RunContext& run, const TreeId& tree, const ValueReference& reference,
                       int reference_count_delta) {
  if (run.control.is_sliced())
    return add_value_usage(get_deferred_usage(run), tree, reference, reference_count_delta);
  visit_granules(tree, reference, reference_count_delta,
                 [&](const UsageKey& key, int64_t size) { add_to_cache(run, key, size); });
}

void add_value_usage(ValueUsage& usage, const TreeId& tree, const ValueReference& reference,
                     int reference_count_delta) {
  visit_granules(tree, reference, reference_count_delta,
                 [&](const UsageKey& key, int64_t size) { add_size(usage, key, size); });
}

UsageWindow read_value_usage(const RunContext& run, const ValuePosition& start, size_t max_leaf_count) {
  // The cache pages come first, because their versions expire soonest.
  std::vector<PageId> cache_page_ids;
  for (StreamIndex stream = 0; stream < run.stream_count; ++stream) {
    for (uint64_t index = 0; index < kCachePageCount; ++index)
      cache_page_ids.push_back(get_cache_page(stream, index));
  }
  run.pages.prefetch_pages(cache_page_ids);

  UsageWindow window{.end = kEndOfStreams};
  ValueUsage bucket_usage;
  for (StreamIndex stream = 0; stream < run.stream_count; ++stream) {
    if (const std::optional<TreeId> tree = find_counter_tree(run, stream))
      window.end =
          read_tree_counters(run, *tree, start, window.end, max_leaf_count, window.usage, bucket_usage);
  }
  window.usage.erase(window.usage.lower_bound({window.end}), window.usage.end());

  absl::flat_hash_map<uint64_t, bool> is_dropped_by_stamp;
  const auto is_dropped = [&](const UsageKey& key) {
    const auto [entry, is_new] = is_dropped_by_stamp.try_emplace(key.tree_stamp);
    if (is_new) entry->second = is_tree_dropped(run, key.get_tree());
    return entry->second;
  };
  for (const auto& [key, size] : window.usage) {
    if (size == 0 || is_dropped(key)) window.obsolete_keys.push_back(key);
  }
  for (const auto& [key, size] : bucket_usage) {
    if (key.granule_start >= start && key.granule_start < window.end) window.usage[key] += size;
  }
  for (const PageId page_id : cache_page_ids) read_cached_counters(run, page_id, start, window);
  absl::erase_if(window.usage,
                 [&](const auto& entry) { return entry.second == 0 || is_dropped(entry.first); });
  return window;
}

std::optional<uint64_t> find_counter_tree_stamp(PageId page_id, const Page& page) {
  if (page_id.value % kExtentPageCount != kDirectoryPageIndex || page_id >= get_guard_page(kMaxStreamCount) ||
      load_field<PageType>(page, 0) != PageType::kUnused)
    return std::nullopt;
  return load_field<TreeId>(page, kContentOffset).stamp;
}

void erase_obsolete_counters(const RunContext& run, const UsageKey& key) {
  const Bytes key_bytes(get_object_bytes(encode_key(key)));
  std::vector<std::pair<TreeId, int64_t>> counters;
  int64_t sum = 0;
  for (StreamIndex stream = 0; stream < run.stream_count; ++stream) {
    const std::optional<TreeId> tree = find_counter_tree(run, stream);
    if (!tree) continue;
    const int64_t size = get_counter(find_node(run, *tree, {key_bytes}));
    if (size != 0) counters.emplace_back(*tree, size);
    sum += size;
  }
  if (sum != 0 && !is_tree_dropped(run, key.get_tree())) return;
  for (const auto& [tree, size] : counters) add_to_tree(run, tree, key_bytes, -size);
}

}  // namespace redoguard
