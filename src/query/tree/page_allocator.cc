#include "query/tree/page_allocator.h"

#include <vector>

#include "query/tree/sliced_state.h"

namespace redoguard {
namespace {

// A stack of page identifiers inside a page: count, trunk, entries. When it is full, the pushed page becomes
// the new trunk and receives a copy of the stack. So a pop reads another page only once per kCapacity
// entries.
class PageStack {
 public:
  static constexpr size_t kCapacity = 500;
  static constexpr size_t kSize = 16 + kCapacity * sizeof(PageId);

  PageStack(PageAccess& pages, PageId page_id, const Page& page, size_t offset)
      : pages_(pages), page_id_(page_id), page_(page), offset_(offset) {}

  [[nodiscard]] bool is_empty() const { return get_count() == 0 && get_trunk() == PageId{}; }
  [[nodiscard]] bool is_full() const { return get_count() == kCapacity; }
  [[nodiscard]] static bool is_trunk(const Page& page) {
    return load_field<std::array<uint64_t, 2>>(page, 0) == std::array<uint64_t, 2>{} &&
           load_field<uint16_t>(page, kTrunkStackOffset) == kCapacity;
  }

  void push_page(PageId pushed) {
    if (!is_full()) {
      write_field(pages_, page_id_, get_entry_offset(get_count()), pushed);
      write_field(pages_, page_id_, offset_, static_cast<uint16_t>(get_count() + 1));
    } else if (pages_.format_page(pushed) != nullptr) {
      pages_.write_bytes(pushed, kTrunkStackOffset, {page_.body + offset_, kSize});
      write_field(pages_, page_id_, offset_, std::array<uint64_t, 2>{0, pushed.value});
    }
  }

  // The stack is not empty.
  std::optional<PageId> pop_page() {
    if (const size_t count = get_count(); count != 0) {
      write_field(pages_, page_id_, offset_, static_cast<uint16_t>(count - 1));
      return load_field<PageId>(page_, get_entry_offset(count - 1));
    }
    const PageId trunk_id = get_trunk();
    const Page* trunk = pages_.read_page(trunk_id);
    if (trunk == nullptr) return std::nullopt;
    pages_.write_bytes(page_id_, offset_, {trunk->body + kTrunkStackOffset, kSize});
    return trunk_id;
  }

  // The result includes the trunks, which are also appended to `trunk_ids`. It ends with the first trunk that
  // `skip_control` skips.
  [[nodiscard]] std::vector<PageId> list_pages(std::vector<PageId>* trunk_ids = nullptr,
                                               RunControl* skip_control = nullptr) const {
    std::vector<PageId> page_ids;
    for (std::optional<PageStack> stack = *this;;) {
      for (size_t index = 0; index < stack->get_count(); ++index) {
        page_ids.push_back(load_field<PageId>(stack->page_, stack->get_entry_offset(index)));
      }
      const PageId trunk_id = stack->get_trunk();
      if (trunk_id == PageId{}) return page_ids;
      if (skip_control != nullptr && skip_control->should_skip_optional_page(trunk_id)) {
        page_ids.push_back(trunk_id);
        return page_ids;
      }
      const Page* trunk = pages_.read_page(trunk_id);
      if (trunk == nullptr) return page_ids;
      page_ids.push_back(trunk_id);
      if (trunk_ids != nullptr) trunk_ids->push_back(trunk_id);
      stack.emplace(pages_, trunk_id, *trunk, kTrunkStackOffset);
    }
  }

 private:
  static constexpr size_t kTrunkStackOffset = 16;

  [[nodiscard]] size_t get_count() const { return load_field<uint16_t>(page_, offset_); }
  [[nodiscard]] PageId get_trunk() const { return load_field<PageId>(page_, offset_ + 8); }
  [[nodiscard]] size_t get_entry_offset(size_t index) const { return offset_ + 16 + index * sizeof(PageId); }

  PageAccess& pages_;
  PageId page_id_;
  const Page& page_;
  size_t offset_;
};

// The allocation page of a stream.
constexpr size_t kExtentCountOffset = 16;
constexpr size_t kFreeExtentsOffset = 24;

// The allocation page of a tree in a stream.
constexpr size_t kNextPageOffset = 16;  // A multiple of kExtentPageCount: a new extent is needed.
constexpr size_t kPackingPageOffset = 32;
constexpr size_t kPackingSizeOffset = 40;
constexpr size_t kFreePagesOffset = 48;
constexpr size_t kOwnedExtentsOffset = kFreePagesOffset + PageStack::kSize;
static_assert(kOwnedExtentsOffset + PageStack::kSize <= kPageBodySize);

// The spare extents of a stream are in rings of two pages each: one has the entries and how many were added,
// the other how many were taken. Together they hold the extents of the largest transaction.
constexpr size_t kSpareRingCount = 4;
constexpr size_t kSpareCountOffset = 16;
constexpr size_t kSpareExtentsOffset = 24;
constexpr size_t kMaxSpareExtentCount = (kPageBodySize - kSpareExtentsOffset) / sizeof(PageId);

size_t get_spare_offset(uint64_t index) {
  return kSpareExtentsOffset + index % kMaxSpareExtentCount * sizeof(PageId);
}

PageId get_added_spares_page(StreamIndex stream, size_t ring_index) {
  return {get_guard_page(stream).value + kExtentPageCount - 2 * (ring_index + 1)};
}

PageId get_taken_spares_page(StreamIndex stream, size_t ring_index) {
  return {get_added_spares_page(stream, ring_index).value + 1};
}

PageId get_stream_allocation_page(StreamIndex stream) { return {get_guard_page(stream).value + 1}; }

PageId get_tree_allocation_page(const TreeId& tree, StreamIndex stream) {
  return {tree.root.value + 1 + stream};
}

// Returns the first page of an unused extent of the transaction's stream.
std::optional<PageId> take_unused_extent(const RunContext& run) {
  const PageId state_id = get_stream_allocation_page(run.stream);
  const Page* state = run.pages.open_page_for_write(state_id);
  if (state == nullptr) return std::nullopt;
  PageStack free_extents(run.pages, state_id, *state, kFreeExtentsOffset);
  if (!free_extents.is_empty()) return free_extents.pop_page();
  const uint64_t extent_count = load_field<uint64_t>(*state, kExtentCountOffset) + 1;
  write_field(run.pages, state_id, kExtentCountOffset, extent_count);
  return PageId{(extent_count * run.stream_count + run.stream) * kExtentPageCount};
}

// Returns the spare extent with the sequence number `index`, and adds it if it is the next one. Empty if the
// ring is full.
std::optional<PageId> provide_spare_extent(const RunContext& run, size_t ring_index, uint64_t index) {
  const PageId added_id = get_added_spares_page(run.stream, ring_index);
  const Page* added = run.pages.open_page_for_write(added_id);
  const Page* taken = run.pages.read_page(get_taken_spares_page(run.stream, ring_index));
  if (added == nullptr || taken == nullptr) return std::nullopt;
  const size_t offset = get_spare_offset(index);
  if (index < load_field<uint64_t>(*added, kSpareCountOffset)) return load_field<PageId>(*added, offset);
  if (index - load_field<uint64_t>(*taken, kSpareCountOffset) >= kMaxSpareExtentCount) return std::nullopt;
  const std::optional<PageId> extent = take_unused_extent(run);
  if (!extent) return std::nullopt;
  write_field(run.pages, added_id, offset, *extent);
  write_field(run.pages, added_id, kSpareCountOffset, index + 1);
  return extent;
}

// A sliced transaction must not lock the allocation page of its stream, which all inserts need. So a separate
// transaction makes the extent a spare one, and if this one rolls back, the next sliced one takes it.
std::optional<PageId> allocate_extent(const RunContext& run) {
  if (!run.control.is_sliced()) return take_unused_extent(run);
  for (size_t ring_index = 0; ring_index < kSpareRingCount; ++ring_index) {
    const PageId taken_id = get_taken_spares_page(run.stream, ring_index);
    const Page* taken = run.pages.open_page_for_write(taken_id);
    if (taken == nullptr) return std::nullopt;
    const auto index = load_field<uint64_t>(*taken, kSpareCountOffset);
    std::optional<PageId> extent;
    const bool is_committed = run.control.commit_separately(
        [&](const RunContext& current) { extent = provide_spare_extent(current, ring_index, index); });
    if (!is_committed && run.control.is_incomplete()) return std::nullopt;
    if (!is_committed) break;
    if (!extent) continue;
    write_field(run.pages, taken_id, kSpareCountOffset, index + 1);
    return extent;
  }
  provide_sliced_state(run).has_free_extent = true;
  return take_unused_extent(run);
}

// The pages of `extents` and of the streams' free extents, except for trunks.
std::vector<PageRange> list_unused_pages(const RunContext& run, std::vector<PageId> extents) {
  std::vector<PageId> trunk_ids;
  for (StreamIndex stream = 0; stream < run.stream_count; ++stream) {
    const PageId state_id = get_stream_allocation_page(stream);
    const PageStack free_extents(run.pages, state_id, *run.pages.read_page(state_id), kFreeExtentsOffset);
    std::ranges::copy(free_extents.list_pages(&trunk_ids), std::back_inserter(extents));
  }
  std::ranges::sort(extents);
  std::ranges::sort(trunk_ids);
  std::vector<PageRange> ranges;
  for (const PageId extent : extents) {
    const uint64_t trunk_count = std::ranges::binary_search(trunk_ids, extent) ? 1 : 0;
    append_page_range(ranges, {{extent.value + trunk_count}, {extent.value + kExtentPageCount}});
  }
  return ranges;
}

void push_free_extents(const RunContext& run, StreamIndex stream, const std::vector<PageId>& extents) {
  const PageId state_id = get_stream_allocation_page(stream);
  const Page* state = extents.empty() ? nullptr : run.pages.open_page_for_write(state_id);
  if (state == nullptr) return;
  PageStack free_extents(run.pages, state_id, *state, kFreeExtentsOffset);
  for (const PageId extent : extents) free_extents.push_page(extent);
}

// Leaks the extents that only a damaged page lists.
void release_extents(const RunContext& run, const TreeId& tree) {
  // A push may overwrite the first page of an extent, so all lists are read first.
  std::array<std::vector<PageId>, kMaxStreamCount> extents;
  std::vector<PageId>& home_extents = extents[get_home_stream(tree.root, run.stream_count)];
  for (StreamIndex stream = 0; stream < run.stream_count; ++stream) {
    const PageId state_id = get_tree_allocation_page(tree, stream);
    if (run.control.should_skip_optional_page(state_id)) {
      run.pages.format_page(state_id);
    } else if (const Page* state = check_tree_page(run, run.pages.read_page(state_id), state_id,
                                                   PageType::kAllocation, tree)) {
      extents[stream] =
          PageStack(run.pages, state_id, *state, kOwnedExtentsOffset).list_pages(nullptr, &run.control);
    }
  }
  // The extent of the root needs no list.
  if (!run.control.is_incomplete() && std::ranges::count(home_extents, tree.root) == 0)
    home_extents.push_back(tree.root);
  // For is_tree_dropped.
  if (const PageId state_id = get_tree_allocation_page(tree, 0); run.pages.open_page_for_write(state_id))
    write_field(run.pages, state_id, 0, PageType::kUnused);
  for (StreamIndex stream = 0; stream < run.stream_count; ++stream)
    push_free_extents(run, stream, extents[stream]);
}

}  // namespace

std::optional<TreeId> allocate_tree(const RunContext& run) {
  const std::optional<PageId> extent = allocate_extent(run);
  if (!extent) return std::nullopt;
  const TreeId tree{*extent, run.control.generate_random() | 1};
  bool is_complete = true;
  for (StreamIndex stream = 0; stream < run.stream_count; ++stream) {
    const PageId state_id = get_tree_allocation_page(tree, stream);
    const Page* state = format_tree_page(run.pages, state_id, PageType::kAllocation, tree);
    is_complete &= state != nullptr;
    if (state == nullptr || stream != run.stream) continue;
    write_field(run.pages, state_id, kNextPageOffset, get_tree_allocation_page(tree, run.stream_count));
    PageStack(run.pages, state_id, *state, kOwnedExtentsOffset).push_page(*extent);
  }
  return is_complete ? std::optional(tree) : std::nullopt;
}

void free_tree(const RunContext& run, const TreeId& tree) {
  // After all deferred releases of the tree's pages.
  run.control.defer_action(std::nullopt,
                           [tree](const RunContext& current) { release_extents(current, tree); });
}

uint64_t count_tree_pages(const RunContext& run, const TreeId& tree) {
  uint64_t page_count = kExtentPageCount - run.stream_count;
  for (StreamIndex stream = 0; stream < run.stream_count; ++stream) {
    const PageId state_id = get_tree_allocation_page(tree, stream);
    const Page* state =
        check_tree_page(run, run.pages.read_page(state_id), state_id, PageType::kAllocation, tree);
    if (state == nullptr) continue;
    const uint64_t used_count = load_field<PageId>(*state, kNextPageOffset).value % kExtentPageCount;
    for (const PageId extent : PageStack(run.pages, state_id, *state, kOwnedExtentsOffset).list_pages())
      page_count += extent == tree.root ? 0 : kExtentPageCount;
    page_count -= used_count == 0 ? 0 : kExtentPageCount - used_count;
  }
  return page_count;
}

bool is_tree_dropped(const RunContext& run, const TreeId& tree) {
  const PageId state_id = get_tree_allocation_page(tree, 0);
  const Page* state = run.pages.read_page(state_id);
  return state != nullptr && !is_page_of_tree(*state, state_id, PageType::kAllocation, tree);
}

void free_spare_extents(const RunContext& run, StreamIndex stream) {
  if (stream >= run.stream_count)
    throw TreeError(ErrorCode::kCorruption, fmt::format("invalid stream={}", stream));
  std::vector<PageId> extents;
  for (size_t ring_index = 0; ring_index < kSpareRingCount; ++ring_index) {
    const PageId taken_id = get_taken_spares_page(stream, ring_index);
    const Page* taken = run.pages.open_page_for_write(taken_id);
    // The sliced transaction that locks this page may need the others.
    if (taken == nullptr) return;
    const Page* added = run.pages.read_page(get_added_spares_page(stream, ring_index));
    if (added == nullptr) return;
    const auto start = load_field<uint64_t>(*taken, kSpareCountOffset);
    const uint64_t end = std::min(load_field<uint64_t>(*added, kSpareCountOffset),
                                  start + kMaxFreedSpareCount - extents.size());
    for (uint64_t index = start; index < end; ++index)
      extents.push_back(load_field<PageId>(*added, get_spare_offset(index)));
    if (start < end) write_field(run.pages, taken_id, kSpareCountOffset, end);
  }
  push_free_extents(run, stream, extents);
}

std::vector<PageId> list_spare_extents(const RunContext& run, StreamIndex stream) {
  std::vector<PageId> extents;
  for (size_t ring_index = 0; ring_index < kSpareRingCount; ++ring_index) {
    const Page& added = *run.pages.read_page(get_added_spares_page(stream, ring_index));
    const Page& taken = *run.pages.read_page(get_taken_spares_page(stream, ring_index));
    for (auto index = load_field<uint64_t>(taken, kSpareCountOffset);
         index < load_field<uint64_t>(added, kSpareCountOffset); ++index) {
      extents.push_back(load_field<PageId>(added, get_spare_offset(index)));
    }
  }
  return extents;
}

std::vector<PageRange> list_free_extent_pages(const RunContext& run) {
  std::vector<PageId> extents;
  for (StreamIndex stream = 0; stream < run.stream_count; ++stream)
    std::ranges::copy(list_spare_extents(run, stream), std::back_inserter(extents));
  return list_unused_pages(run, std::move(extents));
}

std::vector<PageRange> list_deletable_pages(const RunContext& run) { return list_unused_pages(run, {}); }

std::vector<PageId> list_unused_tree_pages(const RunContext& run, const TreeId& tree) {
  std::vector<PageId> page_ids;
  std::vector<PageId> trunk_ids;
  for (StreamIndex stream = 0; stream < run.stream_count; ++stream) {
    const PageId state_id = get_tree_allocation_page(tree, stream);
    const Page& state =
        *check_tree_page(run, run.pages.read_page(state_id), state_id, PageType::kAllocation, tree);
    for (auto next = load_field<PageId>(state, kNextPageOffset); next.value % kExtentPageCount != 0;
         ++next.value)
      page_ids.push_back(next);
    std::ranges::copy(PageStack(run.pages, state_id, state, kFreePagesOffset).list_pages(&trunk_ids),
                      std::back_inserter(page_ids));
  }
  std::ranges::sort(trunk_ids);
  std::erase_if(page_ids, [&](PageId page_id) { return std::ranges::binary_search(trunk_ids, page_id); });
  return page_ids;
}

bool is_page_of_earlier_tree(const RunContext& run, PageId page_id) {
  // The owner formats an extent's first page, and the second one too if it makes a trunk of the first.
  PageId first_id{page_id.value / kExtentPageCount * kExtentPageCount};
  if (PageStack::is_trunk(*run.pages.read_page(first_id))) ++first_id.value;
  if (page_id <= first_id || first_id < get_guard_page(run.stream_count)) return false;
  // A page that storage has deleted meanwhile reads as zeros, and the stamp of the catalog is 0 too.
  const auto find_stamp = [&](PageId id) -> std::optional<uint64_t> {
    const Page& page = *run.pages.read_page(id);
    if (page.header.scn == Scn{} && load_field<PageType>(page, 0) == PageType::kUnused) return std::nullopt;
    return load_field<uint64_t>(page, kTreeStampOffset);
  };
  return find_stamp(page_id) != find_stamp(first_id);
}

void free_node(const RunContext& run, const TreeId& tree, PageId page_id) {
  write_field(run.pages, page_id, 0, PageType::kUnused);
  defer_page_release(run, tree, page_id, [](const RunContext&, PageAllocator& allocator, PageId node_id) {
    allocator.free_page(node_id);
  });
}

void defer_page_release(const RunContext& run, const TreeId& tree, PageId page_id,
                        void (*release_page)(const RunContext&, PageAllocator&, PageId)) {
  const StreamIndex stream = get_home_stream(page_id, run.stream_count);
  run.control.defer_action(get_tree_allocation_page(tree, stream), [=](const RunContext& current) {
    if (auto allocator = PageAllocator::open_state(current, tree, stream))
      release_page(current, *allocator, page_id);
  });
}

std::optional<PageAllocator> PageAllocator::open_state(const RunContext& run, const TreeId& tree,
                                                       StreamIndex stream) {
  if (tree == kMissingTree) return std::nullopt;
  const PageId page_id = get_tree_allocation_page(tree, stream);
  const Page* page =
      check_tree_page(run, run.pages.open_page_for_write(page_id), page_id, PageType::kAllocation, tree);
  if (page == nullptr) return std::nullopt;
  return PageAllocator(run, page_id, *page);
}

std::optional<PageId> PageAllocator::allocate_page(bool is_node) {
  PageStack free_pages(run_->pages, page_id_, *page_, kFreePagesOffset);
  const bool is_reused = !free_pages.is_empty();
  const std::optional<PageId> page_id = is_reused ? free_pages.pop_page() : take_next_page();
  const SlicedTreeState* state = find_sliced_state(*run_);
  // An outdated hint can lead to a reused page, and any stored version of an inner node can become a hint.
  // Without its type, neither is taken for a node. A hint adds no dependency, so the commit must also change
  // each new leaf; otherwise a later transaction on it would not wait until this one is protected.
  if (page_id && (state == nullptr || !state->has_free_extent))
    run_->changes.report_unused_page(*page_id, is_reused || is_node ? sizeof(PageType) : 0);
  return page_id;
}

std::optional<PageId> PageAllocator::take_next_page() {
  auto allocated = load_field<PageId>(*page_, kNextPageOffset);
  if (allocated.value % kExtentPageCount == 0) {
    const std::optional<PageId> extent = allocate_extent(*run_);
    if (!extent) return std::nullopt;
    PageStack owned_extents(run_->pages, page_id_, *page_, kOwnedExtentsOffset);
    allocated = {extent->value + (owned_extents.is_full() ? 1 : 0)};
    owned_extents.push_page(*extent);
  }
  write_field(run_->pages, page_id_, kNextPageOffset, allocated.value + 1);
  return allocated;
}

void PageAllocator::free_page(PageId page_id) {
  PageStack(run_->pages, page_id_, *page_, kFreePagesOffset).push_page(page_id);
}

PageRange PageAllocator::get_recent_pages() const {
  const auto next = load_field<PageId>(*page_, kNextPageOffset);
  return {{next.value / kExtentPageCount * kExtentPageCount}, next};
}

PageAllocator::PackingPosition PageAllocator::get_packing_position() const {
  return {load_field<PageId>(*page_, kPackingPageOffset), load_field<uint16_t>(*page_, kPackingSizeOffset)};
}

void PageAllocator::set_packing_position(const PackingPosition& position) {
  if (position.page_id != get_packing_position().page_id) {
    write_field(run_->pages, page_id_, kPackingPageOffset, position.page_id);
  }
  write_field(run_->pages, page_id_, kPackingSizeOffset, position.used_size);
}

}  // namespace redoguard
