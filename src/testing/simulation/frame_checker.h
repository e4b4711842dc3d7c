#pragma once

#include "testing/simulation/history.h"

namespace redoguard {

// Makes `network` throw Violation for an appended frame whose SCNs would let a cut or an acknowledgement
// separate a record from what it depends on. Clients would see that only after a fault at the right moment.
void check_appended_frames(Network& network);
// Fills history.frame_times from the frames that standbys store.
void record_frame_times(Network& network, History& history);

}  // namespace redoguard
