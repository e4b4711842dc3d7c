#include "cluster/writer/part_pacer.h"

#include <algorithm>

namespace redoguard {

void PartPacer::record_part(Scn scn, TimePoint now) {
  unprotected_parts_.push_back({scn, now});
  unpublished_parts_.push_back({scn, now});
  last_part_time_ = now;
}

bool PartPacer::may_append_part(const StreamProgress& progress, TimePoint now) {
  const auto [protected_scn, published_scn, credit_size] = progress;
  for (; !unprotected_parts_.empty() && unprotected_parts_.front().scn <= protected_scn;
       unprotected_parts_.pop_front()) {
    const Duration latency = now - unprotected_parts_.front().time;
    min_latency_ = std::min(min_latency_, latency);
    const bool was_delayed = latency - min_latency_ > kMaxQueueingDelay;
    window_part_count_ = std::clamp(was_delayed ? window_part_count_ - 1 : window_part_count_ + 1,
                                    kMinWindowPartCount, kMaxWindowPartCount);
  }
  while (!unpublished_parts_.empty() && unpublished_parts_.front().scn <= published_scn)
    unpublished_parts_.pop_front();
  // Only the credit shows the backlog of the standby. Half of it is left to the other transactions.
  max_credit_size_ = std::max(max_credit_size_, credit_size);
  const bool is_apply_behind =
      credit_size < max_credit_size_ / 2 ||
      (!unpublished_parts_.empty() && now - unpublished_parts_.front().time > kMaxApplyDelay);
  return unprotected_parts_.size() < window_part_count_ &&
         (!is_apply_behind || now - last_part_time_ >= kMaxApplyWait);
}

}  // namespace redoguard
