#pragma once

#include "cluster/storage/redo/segment_store.h"

namespace redoguard::storage {

// Releases up to 0.3.0 stored each segment in a file of its own. Moves those among `files` into `segments`.
// The stored `control` must have the current format, which those releases refuse. A file is removed once its
// copy is durable, so this needs the space of one segment, and the next start continues it after a crash.
Task<> migrate_segment_files(DiskClient& disk, SegmentStore& segments, const ControlRecord& control,
                             const std::vector<DiskFile>& files);

}  // namespace redoguard::storage
