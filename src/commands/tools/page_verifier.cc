#include "commands/tools/page_verifier.h"

#include <absl/strings/str_join.h>

#include <thread>

#include "commands/tools/current_record.h"
#include "commands/tools/value_verifier.h"
#include "common/protocol/applier_messages.h"

namespace redoguard {
namespace {

constexpr uint64_t kMaxChunkPageCount = 4096;
constexpr uint64_t kMinChunkPageCount = 128;
constexpr uint64_t kMaxReportedPageCount = 100;
constexpr Duration kRetryInterval = 100ms;

class PageVerifier {
 public:
  PageVerifier(BlockingClient& client, Duration timeout, std::ostream& output)
      : client_(client), timeout_(timeout), output_(output) {}

  Result<> select_sites(const std::vector<SiteTopology>& sites) {
    const std::vector<SiteExtent> statuses = get_site_statuses(client_, sites);
    const std::optional<ClusterRecord> record = find_current_record(statuses);
    for (const auto& [site, status] : statuses) {
      std::string reason;
      if (!status) {
        reason = status.error().message;
      } else if (status->view.record.role < SiteRole::kStandby) {
        reason = "it is neither a primary nor a standby";
      } else if (record && !decode_site_status(status).value_or(SiteStatus{}).is_in_epoch_of(*record)) {
        reason = fmt::format("it is not in epoch {} of site {}", record->configuration.epoch,
                             record->configuration.primary_site);
      } else if (status->view.members.empty()) {
        reason = "no instance runs";
      } else {
        sites_.push_back({site});
        continue;
      }
      output_ << fmt::format("skipping site {}: {}\n", site, reason);
      skipped_sites_.push_back(site);
    }
    if (sites_.empty()) return make_error(ErrorCode::kUnavailable, "no site can be verified");
    return {};
  }

  Result<> compare_pages() {
    uint64_t chunk_page_count = kMaxChunkPageCount;
    auto deadline = std::chrono::steady_clock::now() + timeout_;
    Result<> result = select_scn(false);
    while (!result || next_page_id_.value == 0 || next_page_id_ < page_limit_) {
      if (result) result = compare_chunk(chunk_page_count);
      const auto now = std::chrono::steady_clock::now();
      if (result) {
        deadline = now + timeout_;
        continue;
      }
      if (now >= deadline) return result;
      const bool has_expired = result.error().code == ErrorCode::kSnapshotTooOld;
      if (has_expired) chunk_page_count = std::max(chunk_page_count / 2, kMinChunkPageCount);
      if (!has_expired) std::this_thread::sleep_for(kRetryInterval);
      result = select_scn(has_expired);
    }
    return report_result();
  }

 private:
  // The oldest published SCN needs no waiting. The newest needs the fewest old versions.
  Result<> select_scn(bool selects_newest) {
    std::vector<Scn> published_scns;
    for (Address& applier : sites_) {
      const auto storage = client_.send_request({applier.site}, GetStorageStatus{}, timeout_);
      if (!storage) return tl::unexpected(storage.error());
      applier = {applier.site, storage->view.applier.instance, Service::kApplier};
      const auto status = client_.send_request(applier, GetApplierStatus{}, timeout_);
      if (!status) return tl::unexpected(status.error());
      if (!status->failure.empty()) {
        return make_error(ErrorCode::kCorruption, "site {} has stopped applying redo: {}", applier.site,
                          status->failure);
      }
      published_scns.push_back(status->progress.published_scn);
    }
    scn_ = selects_newest ? std::ranges::max(published_scns) : std::ranges::min(published_scns);
    return {};
  }

  Result<> compare_chunk(uint64_t page_count) {
    std::vector<std::future<Result<PageDigests>>> responses;
    responses.reserve(sites_.size());
    for (const Address& applier : sites_) {
      responses.push_back(client_.start_request(
          applier, GetPageDigests{scn_, next_page_id_, static_cast<uint32_t>(page_count)}, timeout_));
    }
    std::vector<PageDigests> chunks;
    for (size_t index = 0; index < sites_.size(); ++index) {
      Result<PageDigests> chunk = responses[index].get();
      if (chunk && chunk->digests.size() != page_count) {
        chunk = make_error(ErrorCode::kCorruption, "digest_count={} page_count={}", chunk->digests.size(),
                           page_count);
      }
      if (!chunk) {
        return make_error(chunk.error().code, "cannot read pages of site {} at SCN {}: {}",
                          sites_[index].site, scn_, chunk.error().message);
      }
      chunks.push_back(std::move(*chunk));
    }
    if (next_page_id_.value == 0) {
      if (Result<> result = find_page_limit(chunks); !result) return result;
      first_scn_ = scn_;
    }
    for (size_t index = 0; index < page_count; ++index, ++next_page_id_.value) compare_page(chunks, index);
    return {};
  }

  // Every site has applied `scn_` by now, so the limit covers all pages that existed at that SCN.
  Result<> find_page_limit(const std::vector<PageDigests>& chunks) {
    for (size_t index = 0; index < sites_.size(); ++index) {
      const auto storage = client_.send_request({sites_[index].site}, GetStorageStatus{}, timeout_);
      if (!storage) return tl::unexpected(storage.error());
      page_limit_ = std::max({page_limit_, storage->page_limit, chunks[index].page_limit});
    }
    return {};
  }

  void compare_page(const std::vector<PageDigests>& chunks, size_t index) {
    std::optional<PageDigest> reference;
    bool differs = false;
    bool is_replaced = false;
    for (const PageDigests& chunk : chunks) {
      const PageDigest& digest = chunk.digests[index];
      is_replaced = is_replaced || digest.is_replaced;
      if (digest.is_replaced) continue;
      differs = differs || digest.is_damaged || digest != reference.value_or(digest);
      reference = digest;
    }
    if (is_replaced) ++replaced_page_count_;
    if (!is_replaced && reference->scn != Scn{}) ++used_page_count_;
    if (!differs || ++differing_page_count_ > kMaxReportedPageCount) return;
    output_ << fmt::format("page {} differs at SCN {}:", next_page_id_, scn_);
    for (size_t site = 0; site < sites_.size(); ++site) {
      const PageDigest& digest = chunks[site].digests[index];
      output_ << fmt::format(" {}=({})", sites_[site].site,
                             digest.is_damaged ? "damaged"
                             : digest.is_replaced
                                 ? "reused"
                                 : fmt::format("scn={} checksum={:08x}", digest.scn, digest.checksum));
    }
    output_ << '\n';
  }

  Result<> report_result() {
    const std::string names =
        absl::StrJoin(sites_, ", ", [](std::string* text, const Address& applier) { *text += applier.site; });
    if (replaced_page_count_ != 0) {
      output_ << fmt::format("{} pages were allocated during the comparison and skipped\n",
                             replaced_page_count_);
    }
    if (differing_page_count_ != 0) {
      return make_error(ErrorCode::kCorruption, "{} pages differ or are damaged on sites {}",
                        differing_page_count_, names);
    }
    const std::string scns = first_scn_ == scn_
                                 ? fmt::format("at SCN {}", scn_)
                                 : fmt::format("each at one SCN from {} to {}", first_scn_, scn_);
    output_ << fmt::format("{} pages are {} {}, {}\n", used_page_count_,
                           sites_.size() > 1 ? "identical on sites" : "intact on site", names, scns);
    std::vector<std::string> sites(sites_.size());
    std::ranges::transform(sites_, sites.begin(), &Address::site);
    if (Result<> result = verify_values(client_, sites, timeout_, output_); !result || skipped_sites_.empty())
      return result;
    return make_error(ErrorCode::kUnavailable,
                      "not every site was compared: skipped_sites={}; use --sites to compare only some",
                      absl::StrJoin(skipped_sites_, ","));
  }

  BlockingClient& client_;
  const Duration timeout_;
  std::ostream& output_;
  std::vector<Address> sites_;  // Of their appliers.
  std::vector<std::string> skipped_sites_;
  Scn first_scn_;
  Scn scn_;
  PageId next_page_id_;
  PageId page_limit_;
  uint64_t used_page_count_ = 0;
  uint64_t replaced_page_count_ = 0;
  uint64_t differing_page_count_ = 0;
};

}  // namespace

Result<> verify_pages(BlockingClient& client, const std::vector<SiteTopology>& sites, Duration timeout,
                      std::ostream& output) {
  PageVerifier verifier(client, timeout, output);
  return verifier.select_sites(sites).and_then([&] { return verifier.compare_pages(); });
}

}  // namespace redoguard
