#include "testing/simulation/epoch_tracker.h"

#include "cluster/control/site_status.h"

namespace redoguard {

std::optional<SiteRecord> find_site_record(const Message& message) {
  if (message.type == UpdateSiteRecord::kType)
    return decode_value<UpdateSiteRecord>(message.header).value().record;
  if (message.type == BeginCopy::kType) return decode_value<BeginCopy>(message.header).value().record;
  return std::nullopt;
}

EpochTracker::EpochTracker(Network& network) {
  network.add_observer([this](const Host&, const Host& destination, const Message& message) {
    if (message.type == AppendFrames::kType && !message.payload.empty()) {
      observe_frame(destination.site, load_unaligned<FrameHeader>(message.payload.data()));
    } else if (const auto record = find_site_record(message);
               record && destination.instance == InstanceId{}) {
      observe_site_record(destination.site, *record);
    }
  });
}

size_t EpochTracker::find_epoch_index(uint64_t epoch_id) const {
  const auto get_id = [](const OpenedEpoch& epoch) { return epoch.epoch_ids.back(); };
  return std::ranges::find(epochs_, epoch_id, get_id) - epochs_.begin();
}

size_t EpochTracker::find_epoch_index(const std::string& site, const CommitPoint& point) const {
  const auto get_distance = [&](const OpenedEpoch& epoch) {
    const uint64_t distance =
        std::max(point.scn, epoch.first_scn).value - std::min(point.scn, epoch.last_scn).value;
    return std::pair(distance, epoch.number != point.epoch);
  };
  const size_t issuer_index = std::ranges::min_element(epochs_, {}, get_distance) - epochs_.begin();
  const size_t reader_index = find_reader_index(site, point);
  if (reader_index == epochs_.size()) return issuer_index;
  // The merge passes the SCNs of void records, whose commits may survive in another fork.
  const std::vector<uint64_t>& epoch_ids = epochs_[reader_index].epoch_ids;
  const auto issuer_id = std::ranges::find(epoch_ids, epochs_[issuer_index].epoch_ids.back());
  if (issuer_id == epoch_ids.end()) return issuer_index;
  for (auto id = std::next(issuer_id); id != epoch_ids.end(); ++id) {
    if (last_kept_scns_.contains(*id) && last_kept_scns_.at(*id) < point.scn) return find_epoch_index(*id);
  }
  return issuer_index;
}

size_t EpochTracker::find_reader_index(const std::string& site, const CommitPoint& point) const {
  const auto adopted = adopted_epoch_ids_.find({site, point.epoch});
  return adopted == adopted_epoch_ids_.end() ? epochs_.size() : find_epoch_index(adopted->second);
}

Scn EpochTracker::find_last_kept_scn(const std::string& site, const CommitPoint& point) const {
  const size_t reader_index = find_reader_index(site, point);
  if (reader_index == epochs_.size()) return kMaxScn;
  for (const EpochCut& cut : epochs_[reader_index].cuts) {
    if (cut.get_last_scn() < point.scn) continue;
    const Scn kept_scn = cut.kept.get_maximum();
    return kept_scn < point.scn && kept_scn == cut.kept.get_minimum(cut.ends.size()) ? kept_scn : kMaxScn;
  }
  return kMaxScn;
}

void EpochTracker::check_scn_ranges() const {
  for (const OpenedEpoch& later : epochs_) {
    for (const OpenedEpoch& earlier : std::span(epochs_.data(), &later)) {
      if (later.first_scn > earlier.last_scn) continue;
      const bool is_overlapping = later.last_scn >= earlier.first_scn;
      if (!is_overlapping && earlier.forced_epoch_id != 0 &&
          std::ranges::count(later.epoch_ids, earlier.forced_epoch_id) == 0)
        continue;
      throw Violation("{}: site={} epoch={} scns={}..{} earlier_site={} earlier_epoch={} earlier_scns={}..{}",
                      is_overlapping ? "SCNs issued twice" : "SCNs below an earlier epoch", later.site,
                      later.number, later.first_scn, later.last_scn, earlier.site, earlier.number,
                      earlier.first_scn, earlier.last_scn);
    }
  }
}

void EpochTracker::observe_site_record(const std::string& site, const SiteRecord& record) {
  const SiteControlState control = decode_control_state(record).value();
  const std::vector<uint64_t>& epoch_ids = control.epoch_ids;
  if (epoch_ids.empty() || !control.newest_record) return;
  adopted_epoch_ids_[{site, record.configuration.epoch}] = epoch_ids.back();
  // A request for an ancestor is outdated, and storage refuses it.
  if (const auto current = primary_indexes_.find(site); current != primary_indexes_.end()) {
    if (std::ranges::count(epochs_[current->second].epoch_ids, epoch_ids.back()) != 0) return;
    primary_indexes_.erase(current);
  }
  if (record.role != SiteRole::kPrimary) return;
  for (auto id = epoch_ids.begin(); id != epoch_ids.end(); ++id) {
    if (find_epoch_index(*id) == epochs_.size()) epochs_.push_back({{epoch_ids.begin(), id + 1}});
  }
  OpenedEpoch& epoch = epochs_[primary_indexes_[site] = find_epoch_index(epoch_ids.back())];
  epoch.number = record.configuration.epoch;
  epoch.site = site;
  epoch.cuts = record.configuration.cuts;
  for (const EpochRecord& ancestor : control.newest_record->history) {
    if (!ancestor.promotion.is_lossless) epoch.forced_epoch_id = ancestor.promotion.id;
  }
  for (const EpochCut& cut : control.newest_record->configuration.cuts) {
    const Promotion& promotion = control.newest_record->get_epoch({cut.epoch.value + 1}).promotion;
    if (!promotion.is_lossless)
      last_kept_scns_.try_emplace(promotion.id, cut.kept.get_minimum(cut.ends.size()));
  }
}

void EpochTracker::observe_frame(const std::string& site, const FrameHeader& header) {
  const auto current = primary_indexes_.find(site);
  if (current == primary_indexes_.end() || epochs_[current->second].number != header.epoch) return;
  OpenedEpoch& epoch = epochs_[written_indexes_[site] = current->second];
  epoch.first_scn = std::min(epoch.first_scn, header.last_scn);
  epoch.last_scn = std::max(epoch.last_scn, header.last_scn);
}

}  // namespace redoguard
