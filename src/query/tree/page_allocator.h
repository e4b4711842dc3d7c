#pragma once

// Extents per stream, and pages per (tree, stream). Every function does nothing if a page is missing.

#include <optional>

#include "common/redo/page_range.h"
#include "query/tree/page_layout.h"

namespace redoguard {

[[nodiscard]] constexpr PageId get_guard_page(StreamIndex stream) { return {stream * kExtentPageCount}; }

class PageAllocator;

// Takes an extent for a new tree and formats its allocation pages. The caller formats the root.
[[nodiscard]] std::optional<TreeId> allocate_tree(const RunContext& run);
// Returns every extent of `tree` to its home stream.
void free_tree(const RunContext& run, const TreeId& tree);
// The pages that `tree` has ever used, without its allocation pages.
[[nodiscard]] uint64_t count_tree_pages(const RunContext& run, const TreeId& tree);
// `tree` must have existed. False if a page is missing.
[[nodiscard]] bool is_tree_dropped(const RunContext& run, const TreeId& tree);
// Moves up to kMaxFreedSpareCount spare extents of `stream` to its free extents, whose pages the sites
// delete. It waits for a sliced transaction that has taken any, because that one locks the same pages.
inline constexpr size_t kMaxFreedSpareCount = 128;
void free_spare_extents(const RunContext& run, StreamIndex stream);

// These require that no page is missing. An unused page is formatted before its next use, so each site may
// delete it at its own time. The unused pages of the extents that belong to no tree, ascending.
[[nodiscard]] std::vector<PageRange> list_free_extent_pages(const RunContext& run);
// The same without the spare extents, to which a sliced transaction may be writing.
[[nodiscard]] std::vector<PageRange> list_deletable_pages(const RunContext& run);
// The first pages of the spare extents of `stream`.
[[nodiscard]] std::vector<PageId> list_spare_extents(const RunContext& run, StreamIndex stream);
// The unused pages in the extents of `tree`, in no order.
[[nodiscard]] std::vector<PageId> list_unused_tree_pages(const RunContext& run, const TreeId& tree);
// Whether `page_id`, in an extent that a tree owns, is unused and left from an earlier owner.
[[nodiscard]] bool is_page_of_earlier_tree(const RunContext& run, PageId page_id);

// Returns a node that is open for writing to its home stream. Clears its type, so that an outdated hint
// cannot lead to its old content.
void free_node(const RunContext& run, const TreeId& tree, PageId page_id);
// Calls `release_page`, possibly at the end of the transaction, with the state that manages `page_id`.
void defer_page_release(const RunContext& run, const TreeId& tree, PageId page_id,
                        void (*release_page)(const RunContext&, PageAllocator&, PageId));

// The allocation state of one tree in one stream. It manages only pages whose home is that stream.
class PageAllocator {
 public:
  // The overflow page that takes the next value, and how many of its bytes are in use. Page 0 is none.
  struct PackingPosition {
    PageId page_id;
    uint16_t used_size = 0;
  };

  // Opens the allocation page for writing. Empty if it or `tree` is missing.
  [[nodiscard]] static std::optional<PageAllocator> open_state(const RunContext& run, const TreeId& tree,
                                                               StreamIndex stream);

  // The caller formats the page next.
  [[nodiscard]] std::optional<PageId> allocate_page(bool is_node = false);
  void free_page(PageId page_id);
  // The pages of the newest extent that have been allocated.
  [[nodiscard]] PageRange get_recent_pages() const;
  [[nodiscard]] PackingPosition get_packing_position() const;
  void set_packing_position(const PackingPosition& position);

 private:
  PageAllocator(const RunContext& run, PageId page_id, const Page& page)
      : run_(&run), page_id_(page_id), page_(&page) {}

  [[nodiscard]] std::optional<PageId> take_next_page();

  const RunContext* run_;
  PageId page_id_;
  const Page* page_;
};

}  // namespace redoguard
