#include "testing/simulation/redo_tracker.h"

#include "common/redo/record_compression.h"

namespace redoguard {
namespace {

// `append` is an AppendFrames request.
std::vector<std::pair<Scn, RedoRecord>> list_records(const Message& append) {
  std::vector<std::pair<Scn, RedoRecord>> result;
  for (ByteSpan frames = append.payload.get_span(); !frames.empty();) {
    const Frame frame = take_frame(frames);
    const SharedBytes frame_records = extract_records(frame, append.payload).value();
    for (ByteSpan records = frame_records.get_span(); !records.empty();) {
      const RecordHeader header = take_record(records).header;
      result.emplace_back(header.scn, RedoRecord{frame.header.epoch, header.dependencies});
    }
  }
  return result;
}

}  // namespace

RedoTracker::RedoTracker(Scheduler& scheduler, Network& network, const EpochTracker& epoch_tracker,
                         History& history)
    : scheduler_(scheduler), epoch_tracker_(epoch_tracker), history_(history) {
  network.add_exchange_observer(AppendFrames::kType, std::bind_front(&RedoTracker::record_append, this));
  for (const uint16_t type : {GetStorageStatus::kType, UpdateSiteRecord::kType, BeginCopy::kType})
    network.add_exchange_observer(type, std::bind_front(&RedoTracker::record_status, this));
  network.add_exchange_observer(JoinSite::kType, [this](const Network::Exchange& exchange) {
    member_cuts_[exchange.client] =
        decode_value<MembershipResponse>(exchange.response.header).value().view.record.configuration.cuts;
  });
  network.add_observer([this](const Host& source, const Host& destination, const Message& message) {
    // A DurableVector lets another instance acknowledge a commit whose writer never gets the response.
    if (message.type == AppendFrames::kType && source.instance != InstanceId{}) {
      for (auto& entry : list_records(message)) history_.records.insert(std::move(entry));
    }
    if (message.type != ViewChanged::kType) return;
    member_cuts_[destination] =
        decode_value<ViewChanged>(message.header).value().view.record.configuration.cuts;
  });
}

void RedoTracker::record_export(const std::string& site, const ExportRequest& request) {
  std::vector<EpochCut> other_cuts = site_cuts_[site];
  std::erase_if(other_cuts, [&](const EpochCut& cut) {
    return request.is_limit_adopted || (request.limit && cut.epoch == request.limit->epoch);
  });
  history_.removed_tails.push_back({.site = site,
                                    .time = scheduler_.get_time(),
                                    .kept = request.limit ? request.limit->kept : ScnVector{},
                                    .other_cuts = std::move(other_cuts)});
}

void RedoTracker::record_append(const Network::Exchange& exchange) {
  for (auto& [scn, record] : list_records(exchange.request)) {
    record.copies = std::move(history_.records[scn].copies);
    // A site that has followed a cut gets the void records from the promoted site, which exports them.
    if (!is_record_void(exchange.server.site, record))
      record.copies.push_back({exchange.server.site, exchange.request_time, scheduler_.get_time()});
    history_.records[scn] = std::move(record);
  }
}

// A command reads the status before it exports or erases, so it sees every seed that it replaces or finishes.
void RedoTracker::record_status(const Network::Exchange& exchange) {
  if (exchange.client.site != kOperatorSite) return;
  const SiteStatus status = decode_site_status(decode_value<StorageStatus>(exchange.response.header)).value();
  site_cuts_[exchange.server.site] = status.get_configuration().cuts;
  if (!status.control.copy || status.control.copy->is_rewind) return;
  ObservedSeed& seed = history_.seeds.emplace_back(
      ObservedSeed{exchange.server.site, exchange.request_time, {}, status.get_configuration().cuts});
  for (const uint64_t epoch_id : status.control.epoch_ids)
    seed.epoch_indexes.push_back(epoch_tracker_.find_epoch_index(epoch_id));
}

bool RedoTracker::is_record_void(const std::string& site, const RedoRecord& record) const {
  return std::ranges::any_of(member_cuts_, [&](const auto& entry) {
    return entry.first.site == site && record.is_voided_by(entry.second);
  });
}

}  // namespace redoguard
