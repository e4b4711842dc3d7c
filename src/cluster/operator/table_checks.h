#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "common/base/result.h"
#include "common/protocol/hold_client.h"
#include "common/redo/page_range.h"
#include "common/redo/value_reference.h"

namespace redoguard {

// The checks that need the tables of a site. They may block the loop.
struct TableChecks {
  // Has the site verify and repair each value that a row references and that overlaps one of the ascending
  // ranges, or every one if there are no ranges. Returns the highest SCN at which it has read rows. Without
  // it, only frames are verified.
  std::function<Result<Scn>(const std::string& site, const std::vector<StreamRange>&)> check_values;
  // Returns an SCN at which all these pages are unused, or nothing if one is in use. Without it, all count as
  // used.
  std::function<Result<std::optional<Scn>>(const std::string& site, const std::vector<PageId>&)>
      find_unused_scn;
  // Returns the size of the granules that rows of the site reference. Without it, that counts as 0.
  std::function<Result<uint64_t>(const std::string& site)> measure_values;
  std::string_view reader_name = kVerificationReaderName;  // Of their holds.
};

}  // namespace redoguard
