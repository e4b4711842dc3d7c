#include "commands/tools/recovered_pages.h"

#include "query/collector/reference_scan.h"

namespace redoguard {

RecoveredPages::RecoveredPages(BlockingClient& client, std::string site, const RedoSource& source, Scn scn)
    : client_(client),
      site_(std::move(site)),
      database_id_(source.status.view.record.configuration.database_id),
      scn_(scn) {
  const Checkpoint& checkpoint = source.status.checkpoint;
  std::vector<StreamExtent> ranges = source.status.streams;
  for (StreamIndex stream = 0; stream < ranges.size(); ++stream)
    ranges[stream].start = checkpoint.starts[stream];
  const auto add_changes = [&](MergedRecord record) -> Result<bool> {
    if (record.scn > scn) return false;
    if (is_void_on_site(record, source.status) || record.scn <= checkpoint.scn) return true;
    for (ByteSpan changes = take_record(record.bytes).changes; !changes.empty();) {
      const PageChange change = take_page_change(changes);
      changes_.emplace(change.header.page_id, LoggedChange{record.scn, change.header, Bytes(change.ranges)});
    }
    return true;
  };
  const auto check_damage = [&](StreamIndex stream, const StreamPosition& start, const StreamPosition& end) {
    if (start.scn < scn && end.scn > checkpoint.scn) {
      throw TreeError(ErrorCode::kCorruption,
                      fmt::format("the redo after the checkpoint is damaged: thread={} offset={}", stream + 1,
                                  start.offset));
    }
  };
  if (const Result<> result = read_merged_redo(source, ranges, add_changes, check_damage); !result)
    throw TreeError(result.error().code, result.error().message);
}

std::vector<SnapshotPagePointer> RecoveredPages::fetch_pages(std::span<const PageId> page_ids) const {
  const PageImages images = get_value_or_throw(
      client_.send_request({site_, {}, Service::kPageStorage}, ReadPages{{page_ids.begin(), page_ids.end()}},
                           kToolRequestTimeout));
  std::vector<SnapshotPagePointer> pages;
  for (const PageId page_id : page_ids) {
    const ByteSpan image = images.pages.get_span().substr(pages.size() * kPageSize, kPageSize);
    pages.push_back(recover_page(page_id, image));
  }
  return pages;
}

std::map<PageId, SnapshotPagePointer> RecoveredPages::fetch_diverged_pages() const {
  constexpr size_t kBatchPageCount = 512;
  std::map<PageId, SnapshotPagePointer> diverged_pages;
  for (auto next = changes_.begin(); next != changes_.end();) {
    std::vector<PageId> page_ids;
    for (; next != changes_.end() && page_ids.size() < kBatchPageCount;
         next = changes_.upper_bound(next->first))
      page_ids.push_back(next->first);
    const std::vector<SnapshotPagePointer> pages = fetch_pages(page_ids);
    for (size_t index = 0; index < pages.size(); ++index) {
      const Scn last_scn = std::prev(changes_.upper_bound(page_ids[index]))->second.scn;
      if (pages[index] && pages[index]->page.header.scn < last_scn)
        diverged_pages[page_ids[index]] = pages[index];
    }
  }
  return diverged_pages;
}

SnapshotPagePointer RecoveredPages::recover_page(PageId page_id, ByteSpan image) const {
  auto page = load_unaligned<Page>(image.data());
  bool is_valid = validate_page(image, database_id_, page_id).has_value();
  for (auto [entry, end] = changes_.equal_range(page_id); entry != end; ++entry) {
    const auto& [scn, header, ranges] = entry->second;
    // Only this version has the commit that the primary lost.
    if (is_valid && header.is_format == 0 && header.previous_scn < page.header.scn && page.header.scn < scn)
      break;
    is_valid = (is_valid || header.is_format != 0) &&
               apply_page_change(page, {header, ranges}, scn) != ChangeOutcome::kScnMismatch;
  }
  if (!is_valid) return nullptr;
  if (page.header.scn > scn_) {
    throw TreeError(ErrorCode::kUnavailable,
                    fmt::format("the site still writes pages: page_id={} page_scn={} scn={}", page_id,
                                page.header.scn, scn_));
  }
  return std::make_shared<SnapshotPage>(SnapshotPage{page});
}

}  // namespace redoguard
