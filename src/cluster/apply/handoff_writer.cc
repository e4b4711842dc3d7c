#include "cluster/apply/handoff_writer.h"

#include <absl/strings/str_join.h>

#include "common/base/checksum.h"

namespace redoguard {

bool HandoffWriter::start_segment(Epoch epoch, const MergePosition& end, Scn written_scn) {
  if (end.scn <= scn_ || missing_part_count_ != 0) return false;
  segment_ = {epoch, std::exchange(scn_, end.scn), end.scn, end.starts, std::min(written_scn, end.scn)};
  missing_part_count_ = settings_.worker_count;
  return true;
}

void HandoffWriter::add_part(HandoffPart part) {
  segment_.previous_scn = std::max(segment_.previous_scn, part.previous_scn);
  parts_.push_back(std::move(part.changes));
  if (--missing_part_count_ != 0) return;
  HandoffSegment segment = std::move(segment_);
  // Allocates once; fresh memory costs more than the copy.
  segment.changes = SharedBytes(absl::StrJoin(std::exchange(parts_, {}), ""));
  segment.checksum = compute_crc32c(segment.changes.get_span());
  if (segment.previous_scn < segment.scn && storage_.get_queued_size() < settings_.handoff_log_size / 4)
    storage_.send_notification(AppendHandoffSegment{token_, std::move(segment)});
}

}  // namespace redoguard
