#include "cluster/control/early_shipping_rules.h"

#include "common/base/mutation.h"
#include "common/protocol/early_shipping_messages.h"

namespace redoguard {
namespace {

// A standby asks for early shipping only after it has stored this, so every disk with such frames shows it.
bool has_stored_barrier(const ClusterRecord& record, const std::string& site, const SiteStatus& status) {
  const ClusterConfiguration& configuration = record.configuration;
  if (site != configuration.synchronous_site || status.is_empty() || !status.is_in_epoch_of(record))
    return false;
  return (configuration.requires_standby() &&
          status.control.verified_term == configuration.protection_term) ||
         is_mutation_enabled(Mutation::kCopyTailsInEveryMode);
}

}  // namespace

bool may_hold_unflushed_frames(const ClusterRecord& record, const std::string& site, const SiteStatus& status,
                               const SiteStatus& primary) {
  const auto is_within_limit = [](const StreamExtent& standby_stream, const StreamExtent& primary_stream) {
    return standby_stream.start.offset <= primary_stream.tail.offset &&
           standby_stream.tail.offset.value <= primary_stream.tail.offset.value + kMaxEarlyShippingSize;
  };
  return has_stored_barrier(record, site, status) && !primary.is_empty() && primary.is_in_epoch_of(record) &&
         std::ranges::equal(status.storage.streams, primary.storage.streams, is_within_limit);
}

// A copied record may follow an acknowledged commit that is not copied yet, unless it is below the watermark
// or belongs to a durable vector that the site holds completely.
ScnVector get_consistent_vector(const ClusterRecord& record, const std::string& site,
                                const SiteStatuses& statuses) {
  const SiteStatus& status = statuses.at(site);
  const ScnVector durable = status.get_durable_vector();
  const std::optional<TailCopy>& copy = status.control.tail_copy;
  if (!copy || copy->target.is_covered_by(durable) || is_mutation_enabled(Mutation::kKeepPartialTailCopy))
    return durable;
  ScnVector consistent = ScnVector::make_uniform(status.get_watermark(), record.configuration.stream_count);
  consistent.merge_from(copy->start);
  for (const auto& [other, other_status] : statuses) {
    if (has_stored_barrier(record, other, other_status) &&
        other_status.get_durable_vector().is_covered_by(durable))
      consistent.merge_from(other_status.get_durable_vector());
  }
  return consistent;
}

}  // namespace redoguard
