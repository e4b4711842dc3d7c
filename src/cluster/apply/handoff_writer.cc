#include "cluster/apply/handoff_writer.h"

#include <absl/strings/str_join.h>

#include "common/base/checksum.h"

namespace redoguard {

bool HandoffWriter::start_segment(Epoch epoch, const MergePosition& end, Scn written_scn, PageId page_limit,
                                  const PartRetention& part_retention) {
  if (end.scn <= scn_ || missing_part_count_ != 0) return false;
  segment_ = {epoch,      std::exchange(scn_, end.scn),   end.scn,
              end.starts, std::min(written_scn, end.scn), page_limit};
  segment_.retained_transactions = part_retention.list_transactions(end.scn);
  missing_part_count_ = settings_.worker_count;
  return true;
}

void HandoffWriter::add_part(HandoffPart part) {
  segment_.previous_scn = std::max(segment_.previous_scn, part.previous_scn);
  parts_.push_back(std::move(part.changes));
  if (--missing_part_count_ != 0) return;
  const std::vector<Bytes> parts = std::exchange(parts_, {});
  if (segment_.previous_scn >= segment_.scn || storage_.get_queued_size() >= settings_.handoff_log_size / 4)
    return;
  // Allocates once; fresh memory costs more than the copy.
  const SharedBytes changes(absl::StrJoin(parts, ""));
  storage_.send_notification(
      AppendHandoffSegment{token_, segment_, compute_crc32c(changes.get_span()), changes});
}

}  // namespace redoguard
