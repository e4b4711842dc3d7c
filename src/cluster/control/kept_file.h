#pragma once

#include "cluster/control/epoch_history.h"

namespace redoguard {

// The file that lists the commits which the forced promotion to `epoch` has kept among the lost ones, if it
// needs one. An abandoned epoch has the cut of its successor, whose file covers it.
[[nodiscard]] inline std::optional<std::string> find_kept_file_name(const ClusterRecord& record,
                                                                    Epoch epoch) {
  const EpochCut* cut = record.configuration.find_cut({epoch.value - 1});
  const EpochCut* next_cut = record.configuration.find_cut(epoch);
  if (cut == nullptr || !has_partly_kept_range(*cut) || (next_cut != nullptr && next_cut->kept == cut->kept))
    return std::nullopt;
  return make_kept_file_name(record.get_epoch(epoch).promotion.target, epoch);
}

}  // namespace redoguard
