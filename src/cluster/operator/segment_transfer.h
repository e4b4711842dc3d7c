#pragma once

// Copies the bytes of streams, which hold the values that rows reference, from a storage service.

#include "cluster/operator/operator_context.h"
#include "common/redo/value_reference.h"

namespace redoguard {

using SegmentSink = std::function<Future<Result<EmptyResponse>>(ValuePosition, SharedBytes)>;

// Writes to the storage of `site`, whose role is kEmpty.
[[nodiscard]] SegmentSink make_site_segment_sink(OperatorContext& context, std::string site,
                                                 uint64_t record_revision);

[[nodiscard]] uint64_t get_total_size(std::span<const StreamRange> ranges);
// Removes the first elements of `ranges`, about `max_size` bytes, and returns them.
std::span<const StreamRange> take_ranges(std::span<const StreamRange>& ranges, uint64_t max_size);

// What `site` stores from `start` on and before each stream's element of `ends`, in ascending ranges that
// each fit one request.
Task<Result<std::vector<StreamRange>>> list_stored_ranges(OperatorContext& context, const std::string& site,
                                                          ValuePosition start,
                                                          std::vector<StreamPosition> ends);

// Skips a range that the source has deleted. No row references it from the source's deletion SCN on.
Task<Result<>> transfer_ranges(OperatorContext& context, const std::string& source_site,
                               std::span<const StreamRange> ranges, const SegmentSink& sink);

}  // namespace redoguard
