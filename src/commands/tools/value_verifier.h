#pragma once

#include <ostream>

#include "commands/tools/verification_progress.h"
#include "common/protocol/hold_client.h"
#include "platform/io/blocking_client.h"
#include "query/tree/snapshot_page_access.h"

namespace redoguard {

struct RecoveredSnapshot {
  Scn scn;
  PageFetcher fetch_pages;
};

struct ValueVerification {
  std::vector<std::string> sites;
  Duration timeout{};  // Without progress.
  Scn min_scn;         // Of the rows that are read.
  // Also compares the indexes and the value counters with the rows, and scans the tables whose counters are
  // 0.
  bool is_complete = false;
  ProgressFile progress_file;
  // Ascending. Unless it is empty, only the values that overlap one are verified. Excludes `is_complete`.
  std::vector<StreamRange> ranges;
  std::string_view reader_name = kVerificationReaderName;  // Of its holds.
  // Only with one site. Reads its pages while it has no applier, and throws TreeError.
  std::function<RecoveredSnapshot()> recover_snapshot;
};

// Has each site verify and repair every value that a row references. Names each damaged or missing copy in
// `output`, and then fails with kCorruption. Returns the highest SCN at which it has read rows.
[[nodiscard]] Result<Scn> verify_values(BlockingClient& client, ValueVerification verification,
                                        std::ostream& output);

}  // namespace redoguard
