#include "commands/tools/stored_data.h"

#include "commands/changes/blocking_hold.h"
#include "common/protocol/checkpoint_messages.h"

namespace redoguard {
namespace {

constexpr size_t kReadPageCount = 128;
constexpr uint64_t kRedoReadSize = 2 * kMebibyte;

}  // namespace

Result<std::vector<size_t>> mark_damaged_pages(BlockingClient& client, const std::string& site,
                                               const std::vector<PageId>& page_ids,
                                               std::vector<PageDigest>& digests, Duration timeout) {
  const Result<StorageStatus> status = client.send_request({site}, GetStorageStatus{}, timeout);
  if (!status) return tl::unexpected(status.error());
  std::vector<std::pair<std::span<const PageId>, std::future<Result<PageImages>>>> reads;
  for (size_t start = 0; start < page_ids.size(); start += kReadPageCount) {
    const std::span batch =
        std::span(page_ids).subspan(start, std::min(kReadPageCount, page_ids.size() - start));
    const BackgroundRead<ReadPages> request{
        {.page_ids = {batch.begin(), batch.end()}, .omits_unused_pages = true, .unchanged_scn = kMaxScn}};
    reads.emplace_back(batch, client.start_request({site, {}, Service::kPageStorage}, request, timeout));
  }
  std::vector<size_t> hole_indexes;
  for (size_t index = 0; auto& [batch, response] : reads) {
    const Result<PageImages> stored = response.get();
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

Result<> verify_recovery_redo(BlockingClient& client, const std::string& site, Duration timeout) {
  BlockingHold hold(client, site);
  const Result<StorageStatus> status =
      hold.acquire_hold(kVerificationReaderName, HoldScope::kCheckpoint, timeout);
  if (!status) return tl::unexpected(status.error());
  for (StreamIndex stream = 0; stream < status->streams.size(); ++stream) {
    for (RedoOffset offset = status->checkpoint.starts[stream].offset;
         offset < status->streams[stream].tail.offset;) {
      const Result<VerifiedFrames> verified = hold.check_response(client.send_request(
          {site}, BackgroundRead<VerifyFrames>{{stream, offset, kRedoReadSize}}, timeout));
      if (!verified) {
        return make_error(verified.error().code, "cannot verify the redo of site {}: {}", site,
                          verified.error().message);
      }
      if (verified->size == 0) break;
      offset.value += verified->size;
    }
  }
  return {};
}

}  // namespace redoguard
