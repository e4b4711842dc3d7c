#include "cluster/operator/segment_transfer.h"

#include "common/protocol/value_messages.h"

namespace redoguard {

SegmentSink make_site_segment_sink(OperatorContext& context, std::string site, uint64_t record_revision) {
  return [&context, site = std::move(site), record_revision](ValuePosition position, SharedBytes bytes) {
    const WriteSegment request{record_revision, position, std::move(bytes)};
    return context.clients.send_request(site, {}, Service::kPageStorage, request,
                                        context.settings.request_timeout);
  };
}

uint64_t get_total_size(std::span<const StreamRange> ranges) {
  uint64_t size = 0;
  for (const StreamRange& range : ranges) size += range.end.value - range.start.value;
  return size;
}

}  // namespace redoguard
