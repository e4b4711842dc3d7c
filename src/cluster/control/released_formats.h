#pragma once

// Readers of the control values that releases up to 0.6 stored, in format versions 1 to 3.

#include "cluster/control/cluster_record.h"

namespace redoguard {

[[nodiscard]] Result<ClusterRecord> decode_released_record(uint32_t format_version, ByteSpan body);
[[nodiscard]] Result<SiteControlState> decode_released_control_state(uint32_t format_version, ByteSpan body);
[[nodiscard]] Result<WriteLease> decode_released_lease(uint32_t format_version, ByteSpan body);

}  // namespace redoguard
