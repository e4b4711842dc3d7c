#include "commands/exports/lost_commit_search.h"

#include <absl/container/btree_map.h>

#include "commands/changes/change_decoder.h"
#include "commands/exports/stored_pages.h"
#include "common/protocol/stream_positions.h"
#include "query/collector/reference_scan.h"

namespace redoguard {
namespace {

// The methods throw TreeError.
class LostCommitSearch {
 public:
  LostCommitSearch(BlockingClient& client, std::string site, std::string primary_site,
                   std::optional<EpochCut> limit)
      : client_(client),
        site_(std::move(site)),
        primary_site_(std::move(primary_site)),
        limit_(std::move(limit)) {}

  // The primary's redo comes last, because it may change an outdated page during the comparison.
  std::string run_search() {
    const std::vector<StreamExtent> site_extents = scan_site_redo();
    if (description_.empty()) compare_stored_pages();
    if (description_.empty()) scan_primary_redo(site_extents);
    if (description_.empty()) check_first_changes();
    return description_;
  }

 private:
  // The page has no version between the two SCNs.
  struct Transition {
    Scn previous_scn;
    Scn scn;
  };
  struct PageHistory {
    Transition first_transition;
    Scn site_scn;  // Of the last change in the site's redo.
  };

  void report_loss(PageId page_id, Scn site_scn, Scn primary_scn) {
    description_ = fmt::format("the primary has an outdated page: page_id={} page_scn={} primary_page_scn={}",
                               page_id, site_scn, primary_scn);
  }

  void check_transition(PageId page_id, const Transition& transition, Scn site_scn) {
    if (transition.previous_scn < site_scn && site_scn < transition.scn)
      report_loss(page_id, site_scn, transition.previous_scn);
  }

  bool add_record(MergedRecord record, bool is_on_site) {
    for (ByteSpan changes = take_record(record.bytes).changes; !changes.empty();) {
      const PageChangeHeader header = take_page_change(changes).header;
      // A format needs no earlier version.
      const Transition transition{header.is_format != 0 ? record.scn : header.previous_scn, record.scn};
      PageHistory& history = histories_.try_emplace(header.page_id, PageHistory{transition}).first->second;
      check_transition(header.page_id, transition, history.site_scn);
      if (is_on_site) history.site_scn = record.scn;
    }
    return description_.empty();
  }

  std::vector<StreamExtent> scan_site_redo() {
    const RedoSource source = get_value_or_throw(open_site_redo(client_, site_));
    const auto visit_record = [&](const MergedRecord& record) -> Result<bool> {
      return record.is_void || (limit_ && is_outside_cut(record, *limit_)) || add_record(record, true);
    };
    scan_redo(source, select_ranges(source.status, kMaxScn), visit_record);
    return source.status.streams;
  }

  void scan_primary_redo(const std::vector<StreamExtent>& site_extents) {
    const RedoSource source = get_value_or_throw(open_site_redo(client_, primary_site_));
    std::vector<StreamExtent> ranges = source.status.streams;
    for (StreamIndex stream = 0; stream < std::min(ranges.size(), site_extents.size()); ++stream) {
      StreamPosition start = site_extents[stream].tail;
      if (limit_ && limit_->ends[stream].offset < start.offset) start = limit_->ends[stream];
      if (start.offset > ranges[stream].start.offset) ranges[stream].start = start;
    }
    scan_redo(source, std::move(ranges), [&](const MergedRecord& record) -> Result<bool> {
      return record.is_void || add_record(record, false);
    });
  }

  // Each finding holds without the other records, and a seed must be able to replace unreadable redo.
  static void scan_redo(const RedoSource& source, std::vector<StreamExtent> ranges,
                        const RecordVisitor& visitor) {
    const Result<> outcome = read_merged_redo(source, std::move(ranges), visitor, [](const auto&...) {});
    if (outcome) return;
    const auto& [code, message] = outcome.error();
    if (code != ErrorCode::kNotFound && code != ErrorCode::kCorruption &&
        code != ErrorCode::kInvalidArgument && code != ErrorCode::kSnapshotTooOld)
      throw TreeError(code, message);
  }

  // 0 for a page that is unreadable or not of the common history.
  [[nodiscard]] std::vector<Scn> read_site_scns(std::span<const PageId> page_ids) const {
    std::vector<Scn> scns = read_page_scns(client_, site_, page_ids);
    if (limit_)
      std::ranges::replace_if(
          scns, [kept_scn = get_kept_scn(*limit_)](Scn scn) { return scn > kept_scn; }, Scn{});
    return scns;
  }

  void compare_stored_pages() {
    const Scn checkpoint_scn =
        get_value_or_throw(client_.send_request({primary_site_}, GetStorageStatus{}, kToolRequestTimeout))
            .checkpoint.scn;
    visit_stored_page_ids(client_, site_, list_changed_pages(), [&](std::span<const PageId> page_ids) {
      const std::vector<Scn> site_scns = read_site_scns(page_ids);
      const std::vector<Scn> primary_scns = read_page_scns(client_, primary_site_, page_ids);
      for (size_t index = 0; index < page_ids.size(); ++index) {
        // A hole is an unused page, and the check of the source reports a damaged one.
        if (primary_scns[index] == Scn{}) continue;
        const auto history = histories_.find(page_ids[index]);
        for (const Scn site_scn :
             {site_scns[index], history == histories_.end() ? Scn{} : history->second.site_scn}) {
          if (primary_scns[index] < site_scn && site_scn <= checkpoint_scn)
            report_loss(page_ids[index], site_scn, primary_scns[index]);
        }
      }
      return description_.empty();
    });
  }

  void check_first_changes() {
    const std::vector<PageId> page_ids = list_changed_pages();
    const std::vector<Scn> site_scns = read_site_scns(page_ids);
    for (size_t index = 0; const auto& [page_id, history] : histories_)
      check_transition(page_id, history.first_transition, site_scns[index++]);
  }

  [[nodiscard]] std::vector<PageId> list_changed_pages() const {
    std::vector<PageId> page_ids;
    page_ids.reserve(histories_.size());
    for (const auto& [page_id, history] : histories_) page_ids.push_back(page_id);
    return page_ids;
  }

  BlockingClient& client_;
  const std::string site_;
  const std::string primary_site_;
  const std::optional<EpochCut> limit_;
  absl::btree_map<PageId, PageHistory> histories_;  // Of the pages that the scanned redo changes.
  std::string description_;
};

}  // namespace

Result<std::string> find_lost_commit(BlockingClient& client, const std::string& site,
                                     const std::string& primary_site,
                                     const std::optional<EpochCut>& limit) try {
  return LostCommitSearch(client, site, primary_site, limit).run_search();
} catch (const TreeError& error) {
  return make_error(error.get_code(), "cannot compare site {} with the primary: {}", site, error.what());
}

}  // namespace redoguard
