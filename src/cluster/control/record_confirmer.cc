#include "cluster/control/record_confirmer.h"

namespace redoguard {

RecordConfirmations RecordConfirmer::collect_confirmations(const ClusterRecord& record,
                                                           const SiteStatuses& statuses) {
  const std::vector<SiteTopology>& sites = context_.identity.sites;
  RecordConfirmations confirmations{.is_store_continuous = context_.observer.is_store_continuous()};
  if (check_record_current(record, sites, statuses, confirmations)) return confirmations;

  const TimePoint min_start_time = context_.loop.get_time() - 5 * context_.settings.peer_timeout / 2;
  for (const SiteTopology& site : sites) {
    uint32_t confirmation_count = 0;
    for (uint32_t instance = 1; instance <= site.instance_count; ++instance) {
      const Poll& poll = poll_agent({site.name, {instance}, Service::kAgent});
      if (poll.start_time < min_start_time) {
        confirmations.has_outstanding_answer = true;
      } else if (poll.answer && record.is_in_lineage(poll.answer->id)) {
        ++confirmation_count;
        confirmations.is_store_continuous |= poll.answer->is_store_continuous;
        if (poll.answer->storage_epoch_id == record.get_epoch_id())
          confirmations.sites_in_epoch.push_back(site.name);
      }
    }
    if (confirmation_count == site.instance_count) confirmations.sites.push_back(site.name);
  }
  return confirmations;
}

const RecordConfirmer::Poll& RecordConfirmer::poll_agent(const Address& address) {
  Poll& poll = polls_[address];
  if (std::exchange(poll.is_running, true)) return poll;
  context_.clients.get_client(address).send_request(
      GetKnownRecord{}, context_.settings.peer_timeout,
      [&poll, start_time = context_.loop.get_time()](const Result<KnownRecord>& answer) {
        poll = {false, start_time, answer ? std::optional(*answer) : std::nullopt};
      });
  return poll;
}

}  // namespace redoguard
