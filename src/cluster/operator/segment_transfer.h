#pragma once

// Copies the bytes of streams, which hold the values that rows reference, between two storage services.

#include "cluster/operator/operator_context.h"
#include "common/redo/value_reference.h"

namespace redoguard {

struct SegmentTransfer {
  std::string source_site;
  std::string target_site;
  uint64_t target_revision = 0;  // Of the target's site record.
};

// What `site` stores from `start` on and before each stream's element of `ends`, in ascending ranges that
// each fit one request.
Task<Result<std::vector<StreamRange>>> list_stored_ranges(OperatorContext& context, const std::string& site,
                                                          ValuePosition start,
                                                          std::vector<StreamPosition> ends);

// Skips a range that the source has deleted. No row references it from the source's deletion SCN on.
Task<Result<>> transfer_ranges(OperatorContext& context, const SegmentTransfer& transfer,
                               std::span<const StreamRange> ranges);

}  // namespace redoguard
