#pragma once

#include "query/collector/reference_scan.h"

namespace redoguard {

// Throws Violation unless `read_values` returns every value that the rows of `run` reference, and the
// counters equal those references. A failed request throws TreeError.
void check_values(const std::string& site, const RunContext& run,
                  const std::function<Result<StreamBytes>(ReadValues)>& read_values);

}  // namespace redoguard
