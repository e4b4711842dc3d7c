#include "commands/backup/commit_search.h"

#include "commands/changes/redo_reader.h"

namespace redoguard::backup {

bool may_have_later_commits(const Config& config, const std::string& site, const SiteStatus& initial_status,
                            Scn start_scn, std::string_view reader_name) {
  const Scn end_scn = initial_status.get_durable_vector().get_maximum();
  if (end_scn <= start_scn) return false;
  const auto client = get_value(BlockingClient::create_client(config));
  const Result<RedoSource> source = open_site_redo(*client, site, HoldScope::kCheckpoint, reader_name);
  if (!source) return true;
  const StorageStatus& status = source->status;
  if (status.view.storage_start_id != initial_status.storage.view.storage_start_id ||
      status.view.record.revision != initial_status.storage.view.record.revision ||
      status.checkpoint.scn > start_scn)
    return true;
  std::vector<StreamExtent> ranges = status.streams;
  for (StreamIndex stream = 0; stream < ranges.size(); ++stream)
    ranges[stream].start = status.checkpoint.starts[stream];
  bool has_record = false;
  const Result<> outcome = read_merged_redo(*source, ranges, [&](const MergedRecord& record) -> Result<bool> {
    has_record = record.scn > start_scn && record.scn <= end_scn;
    return record.scn <= start_scn;
  });
  return !outcome || has_record;
}

}  // namespace redoguard::backup
