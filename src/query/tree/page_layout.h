#pragma once

// What all pages of a tree have in common: the type at offset 0 of the body and the tree's stamp at offset 8.

#include "query/tree/tree_id.h"

namespace redoguard {

enum class PageType : uint8_t {
  kUnused = 0,
  kNode = 1,
  kOverflow = 2,
  kAllocation = 3,
  kRows = 4,
  kDirectory = 5
};

inline constexpr size_t kTreeStampOffset = 8;

// What create_tree returns in an incomplete execution.
inline constexpr TreeId kMissingTree{};

template <typename T>
[[nodiscard]] T load_field(const Page& page, size_t offset) {
  return load_unaligned<T>(page.body + offset);
}

template <typename T>
void write_field(PageAccess& pages, PageId page_id, size_t offset, const T& value) {
  pages.write_bytes(page_id, offset, get_object_bytes(value));
}

// The catalog's fixed pages in extent 0 start out all zero, so they are valid without a type.
[[nodiscard]] inline bool is_page_of_tree(const Page& page, PageId page_id, PageType type,
                                          const TreeId& tree) {
  const auto actual_type = load_field<PageType>(page, 0);
  return load_field<uint64_t>(page, kTreeStampOffset) == tree.stamp &&
         (actual_type == type || (actual_type == PageType::kUnused && page_id.value < kExtentPageCount));
}

// Returns the zeroed page with its type and stamp written, or nullptr if it is missing.
inline const Page* format_tree_page(PageAccess& pages, PageId page_id, PageType type, const TreeId& tree) {
  const Page* page = pages.format_page(page_id);
  const std::array<uint64_t, 2> header{static_cast<uint64_t>(type), tree.stamp};
  if (page != nullptr) write_field(pages, page_id, 0, header);
  return page;
}

// Throws kCorruption for an exact page that contradicts the page that refers to it, or kSnapshotTooOld if
// storage has deleted it. In an incomplete execution that may be the effect of a skipped write, so the call
// returns and the caller treats the page as missing.
inline void report_unexpected_page(const RunContext& run, const Page& page, PageId page_id,
                                   const TreeId& tree) {
  if (run.control.is_incomplete()) return;
  if (page.header.scn == Scn{}) {
    throw TreeError(ErrorCode::kSnapshotTooOld,
                    fmt::format("page is absent, as after its tree was dropped: page_id={} tree_root={}",
                                page_id, tree.root));
  }
  throw TreeError(
      ErrorCode::kCorruption,
      fmt::format("page does not match its tree: page_id={} page_scn={} page_type={} page_stamp={} "
                  "tree_root={} tree_stamp={}",
                  page_id, page.header.scn, load_field<uint8_t>(page, 0),
                  load_field<uint64_t>(page, kTreeStampOffset), tree.root, tree.stamp));
}

// Passes on `page` if it is a page of `tree` with this type. Returns nullptr if it is missing.
[[nodiscard]] inline const Page* check_tree_page(const RunContext& run, const Page* page, PageId page_id,
                                                 PageType type, const TreeId& tree) {
  if (page == nullptr || is_page_of_tree(*page, page_id, type, tree)) return page;
  report_unexpected_page(run, *page, page_id, tree);
  return nullptr;
}

}  // namespace redoguard
