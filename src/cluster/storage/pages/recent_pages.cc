#include "cluster/storage/pages/recent_pages.h"

namespace redoguard::storage {

void RecentPages::add_pages(const PageImages& images) {
  if (images.page_ids.empty()) return;
  reads_.push_back({images.page_ids, images.pages});
  size_ += images.pages.size();
  for (size_t index = 0; index < images.page_ids.size(); ++index)
    pages_[images.page_ids[index]] = images.pages.data() + index * kPageSize;
  while (size_ > max_size_) drop_oldest_read();
}

void RecentPages::drop_oldest_read() {
  const Read& read = reads_.front();
  for (size_t index = 0; index < read.page_ids.size(); ++index) {
    const auto entry = pages_.find(read.page_ids[index]);
    if (entry != pages_.end() && entry->second == read.pages.data() + index * kPageSize) pages_.erase(entry);
  }
  size_ -= read.pages.size();
  reads_.pop_front();
}

Result<WritePages> RecentPages::complete_pages(WritePageLines request) const {
  WritePages& write = request.write;
  const size_t page_count = write.page_ids.size();
  if (request.base_scns.size() != page_count || write.changed_lines.size() != page_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "base_count={} or line_mask_count={} does not match page_count={}",
                      request.base_scns.size(), write.changed_lines.size(), page_count);
  }
  Bytes pages;
  pages.reserve(page_count * kPageSize);
  size_t payload_size = 0;
  const auto take_bytes = [&](size_t size) {
    const size_t start = std::exchange(payload_size, payload_size + size);
    return write.pages.get_span().substr(std::min(start, write.pages.size()), size);
  };
  for (size_t index = 0; index < page_count; ++index) {
    const std::optional<Scn>& base_scn = request.base_scns[index];
    if (!base_scn) {
      pages += take_bytes(kPageSize);
      continue;
    }
    const auto base = pages_.find(write.page_ids[index]);
    if (base == pages_.end() || load_unaligned<PageHeader>(base->second).scn != *base_scn) {
      return make_error(ErrorCode::kNotFound, "the page version was not read recently: page_id={} scn={}",
                        write.page_ids[index], *base_scn);
    }
    pages.append(base->second, kPageSize);
    char* page = &pages[pages.size() - kPageSize];
    write.changed_lines[index].visit_offsets(
        [&](size_t offset) { take_bytes(LineMask::kLineSize).copy(page + offset, LineMask::kLineSize); });
  }
  if (payload_size != write.pages.size()) {
    return make_error(ErrorCode::kInvalidArgument, "payload_size={} does not match expected_size={}",
                      write.pages.size(), payload_size);
  }
  write.pages = SharedBytes(std::move(pages));
  return std::move(write);
}

}  // namespace redoguard::storage
