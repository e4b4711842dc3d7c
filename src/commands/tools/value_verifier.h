#pragma once

#include <ostream>

#include "commands/tools/verification_progress.h"
#include "platform/io/blocking_client.h"

namespace redoguard {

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
};

// Has each site verify and repair every value that a row references. Names each damaged or missing copy in
// `output`, and then fails with kCorruption.
[[nodiscard]] Result<> verify_values(BlockingClient& client, ValueVerification verification,
                                     std::ostream& output);

}  // namespace redoguard
