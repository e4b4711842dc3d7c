#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "common/redo/value_reference.h"

namespace redoguard {

// In descending order of priority in a report.
enum class CorruptionKind : uint8_t {
  // Apply has stopped at a page that is newer than the version that the primary changed. The primary's disk
  // has lost a write, and this site holds the only correct page.
  kNewerPage,
  kOutdatedPage,            // Apply has stopped at a valid page that is older than its next change requires.
  kInvalidFrame,            // It is retained, and no other site could repair it.
  kIncompletePageScnIndex,  // The SCNs of unknown pages are lost, so every page reads as invalid.
  kLostPageScn,             // The page cannot be checked for a lost write.
  kLostPageWrite,           // The page is valid, but not the version that was written last.
  kSkippedChange,           // The page was invalid when redo changed it.
  kInvalidPage,
  kUnlistedPages,  // More pages were invalid than storage can list.
  kApplyFailure,   // Of another cause. Only the applier reports it; see SiteStatus::add_apply_failure.
  kLostSegments,   // The slot table is outdated, so values may be absent. Since cluster version 7.
};

// Begins the message of kLostPageWrite. The simulator searches the log for false reports.
inline constexpr std::string_view kLostPageWriteMessage = "the disk lost a page write";

struct Corruption {
  CorruptionKind kind{};
  std::string message;  // For the operator; no decision depends on it.
  PageId page_id;       // From kLostPageScn to kInvalidPage.
  // For kInvalidFrame: begins at that frame. Further invalid frames may start within the range.
  StreamRange frames;
  Scn record_scn;  // For kNewerPage and kOutdatedPage: the record at which apply has stopped.
};

// Corruptions of one site, in the order of CorruptionKind.
struct CorruptionList {
  std::vector<Corruption> entries;

  [[nodiscard]] bool is_empty() const { return entries.empty(); }
  // The message of the first entry; empty if there is none.
  [[nodiscard]] std::string get_description() const { return is_empty() ? "" : entries.front().message; }
  [[nodiscard]] const Corruption* find_corruption(CorruptionKind kind) const {
    const auto entry = std::ranges::find(entries, kind, &Corruption::kind);
    return entry == entries.end() ? nullptr : &*entry;
  }
  [[nodiscard]] bool has_corruption(CorruptionKind kind) const { return find_corruption(kind) != nullptr; }
  // Does nothing if an entry has the same kind.
  void add_corruption(Corruption corruption) {
    if (has_corruption(corruption.kind)) return;
    const auto position = std::ranges::lower_bound(entries, corruption.kind, {}, &Corruption::kind);
    entries.insert(position, std::move(corruption));
  }
};

}  // namespace redoguard
