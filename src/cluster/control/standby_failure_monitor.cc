#include "cluster/control/standby_failure_monitor.h"

#include "cluster/control/role_rules.h"

namespace redoguard {
namespace {

// find_better_standby replaces an unlisted standby that was chosen after a failover.
std::vector<std::string> list_alternative_standbys(const ClusterRecord& record) {
  if (record.configuration.protection_mode == ProtectionMode::kMaximumPerformance ||
      (record.allows_unlisted_standby && !has_listed_standby(record)))
    return {};
  std::vector<std::string> sites = list_listed_standbys(record);
  std::erase(sites, record.configuration.synchronous_site);
  return sites;
}

}  // namespace

StandbyFailureMonitor::StandbyFailureMonitor(RoleContext& context, std::function<void()> on_lead)
    : context_(context),
      on_lead_(std::move(on_lead)),
      log_(context.loop, {context.identity.site, context.identity.instance, Service::kLog}),
      timer_(context.loop.create_timer([this] { request_sample(); })) {}

void StandbyFailureMonitor::observe_step(const RoleInputs& inputs) {
  const ClusterConfiguration& configuration = inputs.record.configuration;
  step_time_ = context_.loop.get_time();
  standby_site_ = configuration.synchronous_site;
  if (std::exchange(protection_term_, configuration.protection_term) != configuration.protection_term)
    comparisons_.clear();
  const std::vector<std::string> sites = list_alternative_standbys(inputs.record);
  std::erase_if(comparisons_, [&](const auto& entry) { return std::ranges::count(sites, entry.first) == 0; });
  // An unlisted standby may be distant. Unless it fails, it gives way to a listed one only once that is
  // stable.
  const Duration min_flush_lead =
      has_listed_standby(inputs.record) ? StandbyComparison::kMinLead : failure_timing::kDowngradeTimeout;
  for (const std::string& site : sites) comparisons_.try_emplace(site, min_flush_lead);
  if (!std::exchange(is_sampling_, true)) request_sample();
}

void StandbyFailureMonitor::request_sample() {
  is_sampling_ =
      !comparisons_.empty() && context_.loop.get_time() - step_time_ < context_.settings.storage_timeout;
  if (!is_sampling_) return;
  log_.send_request(GetWriterStatus{}, context_.settings.storage_timeout,
                    [this](const Result<WriterStatus>& writer) {
                      timer_->start_after(StandbyComparison::kSampleInterval);
                      if (writer) process_sample(*writer);
                    });
}

void StandbyFailureMonitor::process_sample(const WriterStatus& writer) {
  const auto standby = std::ranges::find(writer.links, standby_site_, &StandbyLinkStatus::site);
  if (writer.configuration_version < protection_term_ || standby == writer.links.end()) return;
  sample_time_ = context_.loop.get_time();
  for (const StandbyLinkStatus& link : writer.links) {
    const auto entry = comparisons_.find(link.site);
    if (entry == comparisons_.end()) continue;
    StandbyComparison& comparison = entry->second;
    const bool was_ahead = comparison.is_other_site_ahead();
    comparison.add_sample(*standby, link, sample_time_);
    if (comparison.is_other_site_ahead() && !was_ahead) on_lead_();
  }
}

std::optional<std::string> StandbyFailureMonitor::find_replacement(const RoleInputs& inputs) const {
  if (context_.loop.get_time() - sample_time_ > StandbyComparison::kMinLead) return std::nullopt;
  // A standby with a full or damaged disk may keep answering.
  const SiteStatus* standby = find_site_status(inputs.statuses, standby_site_);
  const bool is_unusable = standby != nullptr && !check_storage_writable(standby_site_, *standby);
  for (const std::string& site : list_alternative_standbys(inputs.record)) {
    const StandbyComparison& comparison = comparisons_.at(site);
    if ((is_unusable ? comparison.is_other_site_healthy() : comparison.is_other_site_ahead()) &&
        check_standby_candidate(inputs.record, site, inputs.statuses)) {
      return site;
    }
  }
  return std::nullopt;
}

}  // namespace redoguard
