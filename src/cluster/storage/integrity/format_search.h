#pragma once

#include "cluster/storage/control_record.h"
#include "cluster/storage/pages/page_files.h"
#include "cluster/storage/redo/frame_reader.h"

namespace redoguard::storage {

// Reads the redo after the checkpoint, up to `max_scn` and the checkpoint's page_scn_limit. Returns the
// sealed version that a format made, for each of the ascending `page_ids` that has one. The search of a
// stream ends at its first unreadable frame. `control` may change meanwhile.
Task<PageBatch> find_formatted_pages(const ControlRecord& control, std::deque<FrameReader>& readers,
                                     Scn max_scn, std::vector<PageId> page_ids);

}  // namespace redoguard::storage
