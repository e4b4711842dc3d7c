#include "commands/exports/recovered_pages.h"

#include "cluster/control/site_status.h"
#include "commands/exports/stored_pages.h"
#include "query/collector/reference_scan.h"

namespace redoguard {
namespace {

bool is_copy_inconsistent(const StorageStatus& storage) {
  const SiteStatus status = get_value_or_throw(decode_site_status(storage));
  return status.control.copy || storage.checkpoint.page_scn_limit > status.get_watermark();
}

}  // namespace

RecoveredPages::RecoveredPages(BlockingClient& client, std::string site, const RedoSource& source, Scn scn)
    : client_(client),
      site_(std::move(site)),
      database_id_(source.status.view.record.configuration.database_id),
      scn_(scn),
      has_copied_pages_(is_copy_inconsistent(source.status)) {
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
  std::map<PageId, SnapshotPagePointer> diverged_pages;
  visit_pages(list_changed_pages(), [&](PageId page_id, const SnapshotPagePointer& version) {
    if (version->page.header.scn < std::prev(changes_.upper_bound(page_id))->second.scn)
      diverged_pages[page_id] = version;
  });
  return diverged_pages;
}

void RecoveredPages::visit_all_pages(const PageVisitor& visitor) const {
  visit_stored_page_ids(client_, site_, list_changed_pages(), [&](std::span<const PageId> page_ids) {
    visit_pages(page_ids, visitor);
    return true;
  });
}

std::vector<PageId> RecoveredPages::list_changed_pages() const {
  std::vector<PageId> page_ids;
  for (auto entry = changes_.begin(); entry != changes_.end(); entry = changes_.upper_bound(entry->first))
    page_ids.push_back(entry->first);
  return page_ids;
}

void RecoveredPages::visit_pages(std::span<const PageId> page_ids, const PageVisitor& visitor) const {
  constexpr size_t kBatchPageCount = 512;
  while (!page_ids.empty()) {
    for (const SnapshotPagePointer& version :
         fetch_pages(page_ids.first(std::min(kBatchPageCount, page_ids.size())))) {
      if (version) visitor(page_ids.front(), version);
      page_ids = page_ids.subspan(1);
    }
  }
}

SnapshotPagePointer RecoveredPages::recover_page(PageId page_id, ByteSpan image) const {
  auto page = load_unaligned<Page>(image.data());
  bool is_valid = validate_page(image, database_id_, page_id).has_value();
  for (auto [entry, end] = changes_.equal_range(page_id); entry != end; ++entry) {
    const auto& [scn, header, ranges] = entry->second;
    // Only this version has the commit that the primary lost.
    if (is_valid && header.is_format == 0 && header.previous_scn < page.header.scn && page.header.scn < scn)
      break;
    if (has_copied_pages_ && header.is_format == 0 && page.header.scn != header.previous_scn) continue;
    is_valid = (is_valid || header.is_format != 0) &&
               apply_page_change(page, {header, ranges}, scn) != ChangeOutcome::kScnMismatch;
  }
  if (!is_valid) return nullptr;
  if (page.header.scn > scn_ && !has_copied_pages_) {
    throw TreeError(ErrorCode::kUnavailable,
                    fmt::format("the site still writes pages: page_id={} page_scn={} scn={}", page_id,
                                page.header.scn, scn_));
  }
  return std::make_shared<SnapshotPage>(SnapshotPage{page});
}

}  // namespace redoguard
