#include "commands/tools/stored_data.h"

#include <thread>

#include "common/protocol/storage_messages.h"

namespace redoguard {
namespace {

constexpr size_t kReadPageCount = 512;
constexpr uint64_t kRedoReadSize = 16 * kMebibyte;
constexpr Duration kRepairTimeout = 4s;
constexpr Duration kRepairRetryInterval = 250ms;

}  // namespace

Result<std::vector<size_t>> mark_damaged_pages(BlockingClient& client, const std::string& site,
                                               const std::vector<PageId>& page_ids,
                                               std::vector<PageDigest>& digests, Duration timeout) {
  const Result<StorageStatus> status = client.send_request({site}, GetStorageStatus{}, timeout);
  if (!status) return tl::unexpected(status.error());
  std::vector<size_t> hole_indexes;
  for (size_t index = 0; index < page_ids.size();) {
    const std::span batch =
        std::span(page_ids).subspan(index, std::min(kReadPageCount, page_ids.size() - index));
    const ReadPages request{
        .page_ids = {batch.begin(), batch.end()}, .omits_unused_pages = true, .unchanged_scn = kMaxScn};
    const Result<PageImages> stored =
        client.send_request({site, {}, Service::kPageStorage}, request, timeout);
    if (!stored) return tl::unexpected(stored.error());
    size_t valid_count = 0;
    for (const PageId page_id : batch) {
      PageDigest& digest = digests[index++];
      digest.is_damaged = digest.is_damaged || std::ranges::binary_search(stored->page_ids, page_id);
      const Scn scn =
          contains_page(stored->unchanged_pages, page_id) ? stored->unchanged_scns.at(valid_count++) : Scn{};
      if (digest.is_damaged || scn >= digest.scn || digest.scn > status->checkpoint.scn) continue;
      digest.is_damaged = true;
      digest.scn = scn;
      if (scn == Scn{}) hole_indexes.push_back(index - 1);
    }
  }
  return hole_indexes;
}

Result<StreamBytes> retry_value_read(const std::function<Result<StreamBytes>()>& read_values,
                                     std::optional<TimePoint>& deadline) {
  for (;; std::this_thread::sleep_for(kRepairRetryInterval)) {
    Result<StreamBytes> values = read_values();
    if (values || values.error().code != ErrorCode::kUnavailable) return values;
    const TimePoint now = std::chrono::steady_clock::now();
    if (!deadline) deadline = now + kRepairTimeout;
    if (now >= *deadline) return values;
  }
}

Result<> verify_recovery_redo(BlockingClient& client, const std::string& site, Duration timeout) {
  Result<StorageStatus> status = client.send_request({site}, GetStorageStatus{}, timeout);
  if (!status) return tl::unexpected(status.error());
  const std::vector<StreamExtent> extents = status->streams;
  for (StreamIndex stream = 0; stream < extents.size(); ++stream) {
    for (RedoOffset offset = status->checkpoint.starts[stream].offset;
         offset < extents[stream].tail.offset;) {
      const auto verified = client.send_request({site}, VerifyFrames{stream, offset, kRedoReadSize}, timeout);
      if (verified && verified->size == 0) break;
      if (verified) {
        offset.value += verified->size;
        continue;
      }
      // The checkpoint may have passed the frame, which can then be recycled.
      status = client.send_request({site}, GetStorageStatus{}, timeout);
      if (!status || status->streams.size() != extents.size() ||
          status->checkpoint.starts[stream].offset <= offset)
        return make_error(verified.error().code, "cannot verify the redo of site {}: {}", site,
                          verified.error().message);
      offset = status->checkpoint.starts[stream].offset;
    }
  }
  return {};
}

}  // namespace redoguard
