#pragma once

#include "common/base/bytes.h"
#include "common/base/identifiers.h"
#include "common/base/result.h"

namespace redoguard {

inline constexpr size_t kPageSize = 8192;
inline constexpr uint32_t kPageFormatVersion = 1;
inline constexpr uint64_t kExtentPageCount = 128;

// `checksum`, `format_version`, `database_id` and `page_id` are meaningful only in a sealed page.
struct PageHeader {
  uint32_t checksum;
  uint32_t format_version;
  DatabaseId database_id;
  PageId page_id;
  Scn scn;  // The last record that changed the page.
};

inline constexpr size_t kPageBodySize = kPageSize - sizeof(PageHeader);

// A page that was never changed is all zero. Offsets in redo are relative to `body`.
struct Page {
  PageHeader header;
  char body[kPageBodySize];
};
static_assert(sizeof(PageHeader) == 32 && sizeof(Page) == kPageSize);

// The stream that allocates `page_id`, and whose writer holds its ownership directory entry.
[[nodiscard]] constexpr StreamIndex get_home_stream(PageId page_id, StreamIndex stream_count) {
  return static_cast<StreamIndex>(page_id.value / kExtentPageCount % stream_count);
}

// Fills in the header for a write to a data file.
void seal_page(Page& page, DatabaseId database_id, PageId page_id);
// Accepts a sealed page with these identifiers, or an all-zero page. `bytes` need not be aligned.
[[nodiscard]] Result<> validate_page(ByteSpan bytes, DatabaseId database_id, PageId page_id);

}  // namespace redoguard
