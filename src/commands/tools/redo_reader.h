#pragma once

#include "cluster/apply/redo_merger.h"
#include "common/protocol/storage_messages.h"
#include "platform/io/blocking_client.h"

namespace redoguard {

inline constexpr Duration kToolRequestTimeout = 60s;

struct SiteExtent {
  std::string site;
  Result<StorageStatus> storage;
};

// Asks the storage services of all sites at the same time.
[[nodiscard]] std::vector<SiteExtent> get_site_statuses(BlockingClient& client,
                                                        const std::vector<SiteTopology>& sites);

// Returns false to stop reading.
using RecordVisitor = std::function<Result<bool>(const MergedRecord&)>;
// Receives the position of a damaged frame, at which the reading of that stream ends.
using DamageVisitor = std::function<void(StreamIndex, const StreamPosition&)>;

// Visits in SCN order the records of `site` from each range's start to at least its tail. Without
// `damage_visitor`, a damaged frame is an error.
[[nodiscard]] Result<> read_merged_redo(BlockingClient& client, const std::string& site,
                                        const ClusterConfiguration& configuration,
                                        std::vector<StreamExtent> ranges, const RecordVisitor& visitor,
                                        const DamageVisitor& damage_visitor = {});

}  // namespace redoguard
