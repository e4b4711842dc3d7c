#include "common/redo/page.h"

#include "common/base/checksum.h"

namespace redoguard {
namespace {

uint32_t compute_page_checksum(ByteSpan bytes) { return compute_crc32c(bytes.substr(sizeof(uint32_t))); }

}  // namespace

void seal_page(Page& page, DatabaseId database_id, PageId page_id) {
  page.header.format_version = kPageFormatVersion;
  page.header.database_id = database_id;
  page.header.page_id = page_id;
  page.header.checksum = compute_page_checksum(get_object_bytes(page));
}

Result<> validate_page(ByteSpan bytes, DatabaseId database_id, PageId page_id) {
  static constexpr Page kZeroPage{};
  if (bytes == get_object_bytes(kZeroPage)) return {};
  if (bytes.size() != kPageSize || load_unaligned<uint32_t>(bytes.data()) != compute_page_checksum(bytes)) {
    return make_error(ErrorCode::kCorruption, "page checksum mismatch: page_id={}", page_id);
  }
  const auto header = load_unaligned<PageHeader>(bytes.data());
  if (header.format_version != kPageFormatVersion || header.database_id != database_id ||
      header.page_id != page_id) {
    return make_error(ErrorCode::kCorruption,
                      "foreign page: page_id={} stored_page_id={} database_id={} stored_database_id={} "
                      "stored_format_version={}",
                      page_id, header.page_id, database_id, header.database_id, header.format_version);
  }
  return {};
}

}  // namespace redoguard
