#pragma once

#include "cluster/apply/redo_merger.h"
#include "common/protocol/value_messages.h"
#include "platform/io/blocking_client.h"

namespace redoguard {

inline constexpr Duration kToolRequestTimeout = 60s;

struct SiteStorageStatus {
  std::string site;
  Result<StorageStatus> storage;
};

// Asks the storage services of all sites at the same time.
[[nodiscard]] std::vector<SiteStorageStatus> fetch_storage_statuses(BlockingClient& client,
                                                                    const std::vector<SiteTopology>& sites);

// A site or a backup.
struct RedoSource {
  std::string name;  // For messages, such as "site=a".
  StorageStatus status;
  // The next frames from a boundary, in FrameLayout::kWithoutValues.
  std::function<std::future<Result<FrameRange>>(StreamIndex, RedoOffset)> read_frames;
  std::function<std::optional<Page>(PageId)> read_page;
  std::function<Result<StreamBytes>(ReadValues)> read_values;
  // Only a site has these.
  std::function<Result<StorageStatus>()> fetch_status;
  std::function<Result<StreamBytes>(const StreamRange&)> read_segment;
};

// The site retains what `scope` selects in `status` while the result or a copy of it exists. If it gives up
// that hold, reads of the lost data fail with kSnapshotTooOld. `client` must outlive the result.
[[nodiscard]] Result<RedoSource> open_site_redo(BlockingClient& client, const std::string& site,
                                                HoldScope scope = HoldScope::kRetainedRedo,
                                                std::string_view reader_name = "redo-reader");

// Repeats `read_values` while it fails with kUnavailable, because the site with an intact copy may be
// starting. The first failure sets `deadline`, so all reads that share it wait a few seconds in total.
[[nodiscard]] Result<StreamBytes> retry_value_read(const std::function<Result<StreamBytes>()>& read_values,
                                                   std::optional<TimePoint>& deadline);

// The threads of a running site end at different SCNs. Updates `source.status` until all have reached the
// highest of those, or for a short time, and returns that SCN.
[[nodiscard]] Result<Scn> wait_for_late_threads(RedoSource& source);

// A record without its dependencies, such as the frame of its values, could not be applied on this site.
[[nodiscard]] bool is_void_on_site(const MergedRecord& record, const StorageStatus& status);

// Returns false to stop reading.
using RecordVisitor = std::function<Result<bool>(const MergedRecord&)>;
// Receives a range of damaged frames, after which the reading continues. `end.scn` is an upper bound.
using DamageVisitor =
    std::function<void(StreamIndex, const StreamPosition& start, const StreamPosition& end)>;

// Visits in SCN order the records of `source` from each range's start to at least its tail. Without
// `damage_visitor`, a damaged frame is an error.
[[nodiscard]] Result<> read_merged_redo(const RedoSource& source, std::vector<StreamExtent> ranges,
                                        const RecordVisitor& visitor,
                                        const DamageVisitor& damage_visitor = {});

}  // namespace redoguard
