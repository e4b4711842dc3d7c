#pragma once

// Writes the bytes of streams, which hold the values that rows reference, to a storage service.

#include "cluster/operator/operator_context.h"
#include "common/redo/value_reference.h"

namespace redoguard {

using SegmentSink = std::function<Future<Result<EmptyResponse>>(ValuePosition, SharedBytes)>;

// Writes to the storage of `site`, whose role is kEmpty.
[[nodiscard]] SegmentSink make_site_segment_sink(OperatorContext& context, std::string site,
                                                 uint64_t record_revision);

[[nodiscard]] uint64_t get_total_size(std::span<const StreamRange> ranges);

}  // namespace redoguard
