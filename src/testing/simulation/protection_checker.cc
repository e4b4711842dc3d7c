#include "testing/simulation/protection_checker.h"

#include "common/protocol/storage_messages.h"
#include "common/redo/record_compression.h"
#include "testing/simulation/history.h"

namespace redoguard {

ProtectionChecker::ProtectionChecker(Environment& environment, SimulatedCluster& cluster) {
  environment.get_network().add_observer(std::bind_front(&ProtectionChecker::observe_message, this));
  for (const std::string& site : cluster.list_sites())
    cluster.get_disk(site).set_write_observer(
        [this, site](ByteSpan data) { observe_disk_write(site, data); });
}

void ProtectionChecker::check_revealed_scn(const Host& host, Scn scn) const {
  if (is_enabled_ && unprotected_scns_.contains(scn))
    throw Violation("revealed a commit with one copy: host={} scn={}", host.get_name(), scn);
}

void ProtectionChecker::observe_message(const Host& source, const Host& destination, const Message& message) {
  if (message.type == UpdateSiteRecord::kType) {
    const ClusterConfiguration& configuration = configurations_[destination.site] =
        decode_value<UpdateSiteRecord>(message.header).value().record.configuration;
    if (configuration.requires_standby() || configuration.primary_site != destination.site) return;
    exempt_primary_sites_.insert(destination.site);
    frames_.clear();
    unprotected_scns_.clear();
  } else if (message.type == SetSiteVerification::kType) {
    const ClusterConfiguration& configuration = configurations_[destination.site];
    const SiteVerification verification = decode_value<SetSiteVerification>(message.header)->verification;
    // The standby can verify a term that the primary has already ended.
    const ClusterConfiguration& primary = configurations_[configuration.primary_site];
    if (primary.version > configuration.version && !primary.requires_standby()) return;
    if (configuration.requires_standby() && configuration.synchronous_site == destination.site &&
        verification.protection_term == configuration.protection_term) {
      exempt_primary_sites_.erase(configuration.primary_site);
    }
  } else if (message.type == AppendFrames::kType && source.instance != InstanceId{} &&
             !exempt_primary_sites_.contains(source.site)) {
    for (ByteSpan frames = message.payload.get_span(); !frames.empty();) {
      const Frame frame = take_frame(frames);
      const SharedBytes stored_records = extract_records(frame, message.payload).value();
      for (ByteSpan records = stored_records.get_span(); !records.empty();) {
        const Scn scn = take_record(records).header.scn;
        frames_[std::string(get_object_bytes(frame.header))].record_scns.push_back(scn);
        unprotected_scns_.insert(scn);
      }
    }
  }
}

void ProtectionChecker::observe_disk_write(const std::string& site, ByteSpan data) {
  for (; !frames_.empty() && data.size() >= kFrameAlignment; data.remove_prefix(kFrameAlignment)) {
    const auto frame = frames_.find(absl::string_view(data.data(), sizeof(FrameHeader)));
    if (frame == frames_.end()) continue;
    frame->second.sites.insert(site);
    if (frame->second.sites.size() < 2) continue;
    for (const Scn scn : frame->second.record_scns) unprotected_scns_.erase(scn);
    frames_.erase(frame);
  }
}

}  // namespace redoguard
