#pragma once

#include "common/redo/record_parts.h"
#include "testing/simulation/history.h"

namespace redoguard {

// Makes `network` throw Violation for an appended frame whose SCNs would let a cut or an acknowledgement
// separate a record from what it depends on. Clients would see that only after a fault at the right moment.
void check_appended_frames(Network& network);
using PartMarkerObserver = std::function<void(const Host& source, const PartMarker&)>;
// Calls `observer` for each marker in each AppendFrames request.
void observe_part_markers(Network& network, PartMarkerObserver observer);
// Makes `network` throw Violation if a rollback part releases the redo of a transaction that commits.
void check_rollback_parts(Network& network);
// Fills history.frame_times from the frames that standbys store.
void record_frame_times(Network& network, History& history);

}  // namespace redoguard
