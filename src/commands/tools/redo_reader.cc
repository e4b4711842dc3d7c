#include "commands/tools/redo_reader.h"

namespace redoguard {
namespace {

constexpr Duration kStatusTimeout = 2s;
constexpr uint64_t kReadSize = 4 * kMebibyte;

}  // namespace

std::vector<SiteExtent> get_site_statuses(BlockingClient& client, const std::vector<SiteTopology>& sites) {
  std::vector<std::future<Result<StorageStatus>>> responses;
  responses.reserve(sites.size());
  for (const SiteTopology& site : sites) {
    responses.push_back(client.start_request({site.name}, GetStorageStatus{}, kStatusTimeout));
  }
  std::vector<SiteExtent> statuses;
  statuses.reserve(sites.size());
  for (size_t index = 0; index < sites.size(); ++index) {
    statuses.push_back({sites[index].name, responses[index].get()});
  }
  return statuses;
}

Result<> read_merged_redo(BlockingClient& client, const std::string& site,
                          const ClusterConfiguration& configuration, const std::vector<ThreadExtent>& ranges,
                          const RecordVisitor& visitor) {
  std::vector<ThreadPosition> starts;
  starts.reserve(ranges.size());
  for (const ThreadExtent& range : ranges) starts.push_back(range.start);
  RedoMerger merger(configuration, starts, {});
  // Each thread is read one range ahead, so that the merge overlaps the round trips.
  std::vector<std::future<Result<FrameRange>>> reads(ranges.size());
  const auto start_read = [&](ThreadIndex thread, RedoOffset offset) {
    if (offset >= ranges[thread].tail.offset) return;
    reads[thread] = client.start_request({site}, ReadFrames{thread, offset, kReadSize}, kToolRequestTimeout);
  };
  for (ThreadIndex thread = 0; thread < ranges.size(); ++thread) start_read(thread, starts[thread].offset);
  while (true) {
    // Merging only the thread that holds back the watermark bounds the memory.
    std::optional<ThreadIndex> next_thread;
    for (ThreadIndex thread = 0; thread < ranges.size(); ++thread) {
      if (merger.get_queue_end(thread).offset >= ranges[thread].tail.offset) {
        merger.finish_thread(thread);
      } else if (!next_thread || merger.get_queue_end(thread).scn < merger.get_queue_end(*next_thread).scn) {
        next_thread = thread;
      }
    }
    while (const std::optional<MergedRecord> record = merger.take_next_record()) {
      const Result<bool> continues = visitor(*record);
      if (!continues) return tl::unexpected(continues.error());
      if (!*continues) return {};
    }
    if (!next_thread) return {};

    const Result<FrameRange> range = reads[*next_thread].get();
    if (!range) return tl::unexpected(range.error());
    if (range->frames.empty()) {
      return make_error(ErrorCode::kConflict, "the thread was truncated: site={} thread={}", site,
                        *next_thread + 1);
    }
    start_read(*next_thread, {merger.get_queue_end(*next_thread).offset.value + range->frames.size()});
    if (Result<> result = merger.add_frames(*next_thread, range->frames); !result) return result;
  }
}

}  // namespace redoguard
