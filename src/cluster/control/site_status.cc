#include "cluster/control/site_status.h"

namespace redoguard {

bool SiteStatus::has_page_that_primary_lost() const {
  return (get_role() == SiteRole::kStandby || get_role() == SiteRole::kClosed) &&
         storage.corruptions.has_corruption(CorruptionKind::kNewerPage);
}

std::vector<StreamPosition> SiteStatus::get_tails() const {
  std::vector<StreamPosition> tails;
  tails.reserve(storage.streams.size());
  for (const StreamExtent& stream : storage.streams) tails.push_back(stream.tail);
  return tails;
}

ScnVector SiteStatus::get_durable_vector() const {
  ScnVector durable;
  for (StreamIndex stream = 0; stream < storage.streams.size(); ++stream) {
    durable[stream] = storage.streams[stream].tail.scn;
  }
  return durable;
}

uint64_t SiteStatus::get_retained_redo_size() const {
  uint64_t size = 0;
  for (const StreamExtent& stream : storage.streams)
    size += stream.tail.offset.value - stream.start.offset.value;
  return size;
}

StreamIndex SiteStatus::get_limiting_stream() const {
  const auto get_order = [](const StreamExtent& stream) {
    return std::pair(stream.tail.scn, stream.tail.time);
  };
  return std::ranges::min_element(storage.streams, {}, get_order) - storage.streams.begin();
}

Result<SiteControlState> decode_control_state(const SiteRecord& record) {
  if (record.control_state.empty()) return SiteControlState{};
  Result<SiteControlState> control = decode_site_control_state(record.control_state);
  if (control && control->newest_record && !is_record_valid(*control->newest_record)) {
    return make_error(ErrorCode::kCorruption, "inconsistent site record: revision={}", record.revision);
  }
  return control;
}

Result<SiteStatus> decode_site_status(Result<StorageStatus> storage) {
  if (!storage) return tl::unexpected(storage.error());
  return decode_control_state(storage->view.record).map([&](SiteControlState control) {
    return SiteStatus{std::move(*storage), std::move(control)};
  });
}

const SiteStatus* find_site_status(const SiteStatuses& statuses, const std::string& site) {
  const auto entry = statuses.find(site);
  return entry == statuses.end() ? nullptr : &entry->second;
}

std::vector<std::string> list_unreachable_sites(const std::vector<SiteTopology>& sites,
                                                const SiteStatuses& statuses) {
  std::vector<std::string> names;
  for (const SiteTopology& site : sites) {
    if (!statuses.contains(site.name)) names.push_back(site.name);
  }
  return names;
}

}  // namespace redoguard
