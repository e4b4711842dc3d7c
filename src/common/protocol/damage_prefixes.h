#pragma once

#include <string_view>

namespace redoguard {

// The beginning of StorageStatus::damage for pages that cannot be checked for a lost write.
inline constexpr std::string_view kLostPageScnDamage = "the disk lost page SCNs";
// The same for a page that is older than its next change requires.
inline constexpr std::string_view kPageMismatchDamage =
    "page SCN mismatch (lost page write or redo of another history)";

}  // namespace redoguard
