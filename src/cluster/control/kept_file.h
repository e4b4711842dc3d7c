#pragma once

#include "cluster/control/epoch_history.h"
#include "common/protocol/stream_positions.h"

namespace redoguard {

// The file that lists the commits which the forced promotion to `epoch` has kept among the lost ones, if it
// needs one. If a later forced promotion has abandoned the epoch or shortened its cut, the file of that
// promotion covers them.
[[nodiscard]] inline std::optional<std::string> find_kept_file_name(const ClusterRecord& record,
                                                                    Epoch epoch) {
  const EpochCut* cut = record.configuration.find_cut({epoch.value - 1});
  if (cut == nullptr || !has_partly_kept_range(*cut)) return std::nullopt;
  for (const EpochCut& later_cut : record.configuration.cuts) {
    if (later_cut.epoch >= epoch && get_kept_scn(later_cut) <= get_kept_scn(*cut) &&
        !record.get_epoch({later_cut.epoch.value + 1}).promotion.is_lossless)
      return std::nullopt;
  }
  return make_kept_file_name(record.get_epoch(epoch).promotion.target, epoch);
}

}  // namespace redoguard
