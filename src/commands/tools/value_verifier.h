#pragma once

#include <ostream>

#include "platform/io/blocking_client.h"

namespace redoguard {

struct ValueVerification {
  std::vector<std::string> sites;
  Duration timeout{};  // Without progress.
  Scn min_scn;         // Of the rows that are read.
  bool compares_indexes = false;
};

// Has each site verify and repair every value that a row references. Names each damaged or missing copy in
// `output`, and then fails with kCorruption.
[[nodiscard]] Result<> verify_values(BlockingClient& client, const ValueVerification& verification,
                                     std::ostream& output);

}  // namespace redoguard
