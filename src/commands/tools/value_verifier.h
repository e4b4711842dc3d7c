#pragma once

#include <ostream>

#include "platform/io/blocking_client.h"

namespace redoguard {

// Has each of `sites`, which are open in one epoch, check every value that a row references, and reports to
// `output`. Storage repairs what it can. Then compares each index with its table. Fails if a value stays
// damaged or is missing, if an index differs, or if no value can be checked for `timeout`.
[[nodiscard]] Result<> verify_values(BlockingClient& client, const std::vector<std::string>& sites,
                                     Duration timeout, std::ostream& output);

}  // namespace redoguard
