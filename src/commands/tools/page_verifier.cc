#include "commands/tools/page_verifier.h"

#include <absl/strings/str_join.h>

#include <thread>

#include "cluster/control/epoch_history.h"
#include "commands/tools/current_record.h"
#include "commands/tools/page_selection.h"
#include "commands/tools/snapshot_hold.h"
#include "commands/tools/stored_data.h"
#include "commands/tools/unused_pages.h"
#include "commands/tools/value_verifier.h"
#include "common/protocol/applier_messages.h"
#include "query/collector/reference_scan.h"
#include "query/tree/page_allocator.h"

namespace redoguard {
namespace {

constexpr uint64_t kMaxChunkPageCount = 4096;
constexpr uint64_t kMinChunkPageCount = 128;
constexpr uint64_t kMaxReportedPageCount = 100;
constexpr Duration kRetryInterval = 100ms;
constexpr Duration kEpochAdoptionTimeout = 5s;

bool is_absent(const PageDigest& digest) {
  return digest.scn == Scn{} && !digest.is_damaged && !digest.is_replaced;
}

// Only a lost write of a rewind leaves a page with such an SCN.
bool is_scn_void(Scn scn, const std::vector<EpochCut>& cuts) {
  return std::ranges::any_of(cuts, [&](const EpochCut& cut) {
    return scn > cut.kept.get_maximum() && scn.value < cut.get_last_scn().value + kEpochScnGap;
  });
}

// 0 if some site has reused the page or cannot read it, because another may then have deleted it.
Scn get_newest_page_scn(const std::vector<PageDigests>& chunks, size_t index,
                        const std::vector<EpochCut>& cuts) {
  Scn scn;
  for (const PageDigests& chunk : chunks) {
    const PageDigest& digest = chunk.digests[index];
    if (digest.is_damaged || digest.is_replaced) return {};
    if (digest.scn > scn && !is_scn_void(digest.scn, cuts)) scn = digest.scn;
  }
  return scn;
}

bool is_any_site_adopting_epoch(const std::vector<SiteStorageStatus>& statuses) {
  const std::optional<ClusterRecord> record = find_current_record(statuses);
  return record && std::ranges::any_of(statuses, [&](const SiteStorageStatus& entry) {
           const auto& [site, storage] = entry;
           const Result<SiteStatus> status = decode_site_status(storage);
           return status && !status->is_empty() && !status->is_in_epoch_of(*record) &&
                  can_adopt_epoch(*record, site, *status);
         });
}

struct ApplierIdentity {
  FencingToken token;
  uint64_t epoch_id = 0;

  bool operator==(const ApplierIdentity&) const = default;
};

ApplierIdentity identify_applier(const StorageStatus& storage) {
  const std::vector<uint64_t> epoch_ids =
      decode_site_status(storage).value_or(SiteStatus{}).control.epoch_ids;
  return {storage.view.applier.token, epoch_ids.empty() ? 0 : epoch_ids.back()};
}

class PageVerifier {
 public:
  PageVerifier(BlockingClient& client, Duration timeout, std::ostream& output,
               const std::filesystem::path& progress_file)
      : client_(client), timeout_(timeout), output_(output), progress_file_(progress_file) {}

  Result<> select_sites(const std::vector<SiteTopology>& sites) {
    std::vector<SiteStorageStatus> statuses = fetch_storage_statuses(client_, sites);
    // A role command returns once commits succeed, which can be before an asynchronous standby has followed.
    const auto deadline = std::chrono::steady_clock::now() + std::min(timeout_, kEpochAdoptionTimeout);
    while (is_any_site_adopting_epoch(statuses) && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(kRetryInterval);
      statuses = fetch_storage_statuses(client_, sites);
    }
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
        repaired_page_counts_[site] = status->repaired_page_count;
        database_id_ = status->view.record.configuration.database_id;
        cuts_ = status->view.record.configuration.cuts;
        continue;
      }
      skip_site(site, reason);
    }
    if (sites_.empty()) return make_error(ErrorCode::kUnavailable, "no site can be verified");
    return {};
  }

  // Skips each site that stops advancing below the newest commit point, because it would hide all later data.
  Result<> wait_for_lagging_sites() {
    std::vector<Scn> published_scns;
    for (auto deadline = std::chrono::steady_clock::now() + timeout_;;
         std::this_thread::sleep_for(kRetryInterval)) {
      const Result<std::vector<Scn>> scns = fetch_published_scns();
      const auto now = std::chrono::steady_clock::now();
      if (!scns && now >= deadline) return tl::unexpected(scns.error());
      if (!scns) continue;
      published_scns.resize(sites_.size());
      for (size_t index = 0; index < sites_.size(); ++index) {
        const Scn scn = std::max(published_scns[index], (*scns)[index]);
        const Scn previous_scn = std::exchange(published_scns[index], scn);
        if (previous_scn == Scn{}) min_scn_ = std::max(min_scn_, scn);
        if (previous_scn < std::min(scn, min_scn_)) deadline = now + timeout_;
      }
      if (now >= deadline || std::ranges::min(published_scns) >= min_scn_) break;
    }
    for (size_t index = 0; const Address& applier : std::exchange(sites_, {})) {
      if (const Scn scn = published_scns[index++]; scn < min_scn_) {
        skip_site(applier.site,
                  fmt::format("it does not catch up: published_scn={} expected_scn={}", scn, min_scn_));
      } else {
        sites_.push_back(applier);
      }
    }
    if (sites_.empty()) return make_error(ErrorCode::kUnavailable, "no site has a current commit point");
    return {};
  }

  Result<> compare_pages() {
    VerificationProgress& progress = progress_file_.get_progress();
    if (progress_file_.load_progress(database_id_, list_site_names())) {
      output_ << fmt::format("continuing an earlier run: next_page_id={} value_count={}\n",
                             progress.next_page_id, progress.value_count);
    }
    selected_end_ = progress.next_page_id;
    used_page_count_ = progress.used_page_count;
    uint64_t chunk_page_count = kMaxChunkPageCount;
    auto deadline = std::chrono::steady_clock::now() + timeout_;
    Result<> result = select_scn(false);
    while (!result || !first_scn_ || !selection_.is_empty() || selected_end_ < page_limit_) {
      if (result) result = compare_chunk(chunk_page_count);
      snapshot_hold_.reset();
      const auto now = std::chrono::steady_clock::now();
      if (result) {
        deadline = now + timeout_;
        record_progress();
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

  Result<> verify_tables() {
    const std::vector<std::string> sites = list_site_names();
    Result<> result =
        verify_values(client_, {sites, timeout_, min_scn_, true, progress_file_}, output_).map([](Scn) {});
    for (const std::string& site : sites) {
      if (result) result = verify_recovery_redo(client_, site, timeout_);
    }
    if (result) progress_file_.remove_file();
    if (!result || skipped_sites_.empty()) return result;
    return make_error(ErrorCode::kUnavailable,
                      "not every site was compared: skipped_sites={}; use --sites to compare only some",
                      absl::StrJoin(skipped_sites_, ","));
  }

 private:
  [[nodiscard]] std::vector<std::string> list_site_names() const {
    std::vector<std::string> sites(sites_.size());
    std::ranges::transform(sites_, sites.begin(), &Address::site);
    return sites;
  }

  // A repeated command must report each finding again.
  void record_progress() {
    if (!selection_.is_empty() || differing_page_count_ != 0) return;
    VerificationProgress& progress = progress_file_.get_progress();
    progress.first_scn = progress.first_scn.value_or(*first_scn_);
    progress.next_page_id = selected_end_;
    progress.used_page_count = used_page_count_;
    if (progress_file_.is_store_due()) progress_file_.store_progress();
  }

  void skip_site(const std::string& site, const std::string& reason) {
    output_ << fmt::format("skipping site {}: {}\n", site, reason);
    skipped_sites_.push_back(site);
  }

  Result<std::vector<Scn>> fetch_published_scns() {
    std::vector<Scn> published_scns;
    for (Address& applier : sites_) {
      const auto storage = client_.send_request({applier.site}, GetStorageStatus{}, timeout_);
      if (!storage) return tl::unexpected(storage.error());
      appliers_[applier.site] = identify_applier(*storage);
      applier = {applier.site, storage->view.applier.instance, Service::kApplier};
      const auto status = client_.send_request(applier, GetApplierStatus{}, timeout_);
      if (!status) return tl::unexpected(status.error());
      if (!status->failure.empty()) {
        return make_error(ErrorCode::kCorruption, "site {} has stopped applying redo: {}", applier.site,
                          status->failure);
      }
      published_scns.push_back(status->progress.published_scn);
    }
    return published_scns;
  }

  // The oldest published SCN needs no waiting. The newest needs the fewest old versions.
  Result<> select_scn(bool selects_newest) {
    return fetch_published_scns().map([&](const std::vector<Scn>& scns) {
      scn_ = std::max(min_scn_, selects_newest ? std::ranges::max(scns) : std::ranges::min(scns));
      snapshot_hold_.emplace(client_, sites_, scn_, timeout_);
      free_extent_pages_.reset();
      free_tree_pages_.reset();
    });
  }

  // Returns the responses of all sites, from their appliers or their storage.
  template <typename Request>
  Result<std::vector<typename Request::Response>> send_to_all_sites(const Request& request, Service service) {
    std::vector<std::future<Result<typename Request::Response>>> futures;
    futures.reserve(sites_.size());
    for (const Address& applier : sites_) {
      const Address address = service == Service::kApplier ? applier : Address{applier.site, {}, service};
      futures.push_back(client_.start_request(address, request, timeout_));
    }
    std::vector<typename Request::Response> responses;
    for (auto& future : futures) {
      auto response = future.get();
      if (!response) {
        return make_error(response.error().code, "cannot read pages of site {} at SCN {}: {}",
                          sites_[responses.size()].site, scn_, response.error().message);
      }
      responses.push_back(std::move(*response));
    }
    return responses;
  }

  Result<> select_next_extents() {
    const PageRange extents{selected_end_, {selected_end_.value + kMaxListedPageCount}};
    const auto responses = send_to_all_sites(ListStoredPages{extents}, Service::kPageStorage);
    if (!responses) return tl::unexpected(responses.error());
    std::vector<PageRange> stored_ranges;
    for (const PageRanges& stored : *responses)
      std::ranges::copy(stored.ranges, std::back_inserter(stored_ranges));
    selection_.add_extents(extents, stored_ranges);
    selected_end_ = extents.end;
    return {};
  }

  Result<> compare_chunk(uint64_t max_page_count) {
    if (selection_.is_empty()) {
      if (Result<> result = select_next_extents(); !result) return result;
    }
    const std::vector<PageId> page_ids = selection_.list_next_pages(max_page_count);
    GetPageDigests request{scn_};
    for (const PageId page_id : page_ids) append_page_range(request.ranges, {page_id, {page_id.value + 1}});
    auto chunks = send_to_all_sites(request, Service::kApplier);
    if (!chunks) return tl::unexpected(chunks.error());
    for (const PageDigests& chunk : *chunks) {
      if (chunk.digests.size() != page_ids.size()) {
        return make_error(ErrorCode::kCorruption, "digest_count={} does not match page_count={}",
                          chunk.digests.size(), page_ids.size());
      }
    }
    const std::vector<PageDigests> cached_chunks = *chunks;
    const Result<std::vector<bool>> has_hole = check_stored_pages(page_ids, *chunks);
    if (!has_hole) return tl::unexpected(has_hole.error());
    const Result<std::vector<bool>> is_deleted = find_deleted_pages(page_ids, cached_chunks, *has_hole);
    if (!is_deleted) return tl::unexpected(is_deleted.error());
    if (Result<> result = record_outdated_pages(page_ids, cached_chunks, *chunks, *is_deleted); !result)
      return result;
    if (!first_scn_) {
      if (Result<> result = find_page_limit(*chunks); !result) return result;
      first_scn_ = scn_;
    }
    for (size_t index = 0; index < page_ids.size(); ++index) {
      if (!(*is_deleted)[index]) compare_page(page_ids[index], *chunks, index);
      const auto has_page = [&](const PageDigests& chunk) { return !is_absent(chunk.digests[index]); };
      selection_.remove_page(page_ids[index], std::ranges::any_of(*chunks, has_page));
    }
    return {};
  }

  // Marks the damage of the stored pages in `chunks`. Returns for each page whether some site stores a hole
  // instead.
  Result<std::vector<bool>> check_stored_pages(const std::vector<PageId>& page_ids,
                                               std::vector<PageDigests>& chunks) {
    std::vector<std::future<Result<std::vector<size_t>>>> checks;
    checks.reserve(sites_.size());
    for (size_t index = 0; index < sites_.size(); ++index) {
      checks.push_back(std::async(std::launch::async, [&, index] {
        return mark_damaged_pages(client_, sites_[index].site, page_ids, chunks[index].digests, timeout_);
      }));
    }
    std::vector<bool> has_hole(page_ids.size());
    for (auto& check : checks) {
      const Result<std::vector<size_t>> hole_indexes = check.get();
      if (!hole_indexes) return tl::unexpected(hole_indexes.error());
      for (const size_t index : *hole_indexes) has_hole[index] = true;
    }
    return has_hole;
  }

  // Returns for each page whether it is unused and some site lacks it. Each site deletes such pages at its
  // own time.
  Result<std::vector<bool>> find_deleted_pages(const std::vector<PageId>& page_ids,
                                               const std::vector<PageDigests>& chunks,
                                               const std::vector<bool>& has_hole) try {
    std::map<size_t, std::vector<size_t>> page_indexes;  // By the index of a site that has these pages.
    for (size_t index = 0; index < page_ids.size(); ++index) {
      const auto get_digest = [&](const PageDigests& chunk) { return chunk.digests[index]; };
      const auto holder = std::ranges::find_if(
          chunks, [](const PageDigest& digest) { return digest.scn != Scn{}; }, get_digest);
      if (holder != chunks.end() && (has_hole[index] || std::ranges::any_of(chunks, is_absent, get_digest)) &&
          std::ranges::none_of(chunks, &PageDigest::is_damaged, get_digest)) {
        page_indexes[holder - chunks.begin()].push_back(index);
      }
    }
    std::vector<bool> is_deleted(page_ids.size());
    if (page_indexes.empty()) return is_deleted;
    const auto statuses = get_value_or_throw(send_to_all_sites(GetStorageStatus{}, Service::kStorage));
    if (std::ranges::any_of(statuses,
                            [&](const StorageStatus& status) { return status.page_deletion_scn > scn_; })) {
      return make_error(ErrorCode::kSnapshotTooOld, "a site has deleted pages of SCN {}", scn_);
    }
    for (const auto& [site_index, indexes] : page_indexes) {
      SnapshotPageAccess snapshot = open_applier_snapshot(
          statuses[site_index].view, scn_, [this, applier = sites_[site_index]](const GetPagesAsOf& request) {
            return client_.send_request(applier, request, timeout_);
          });
      const RunContext& run = snapshot.get_context();
      if (!free_extent_pages_) free_extent_pages_ = list_free_extent_pages(run);
      std::vector<PageId> owned_page_ids;
      for (const size_t index : indexes) {
        is_deleted[index] = contains_page(*free_extent_pages_, page_ids[index]);
        if (!is_deleted[index]) owned_page_ids.push_back(page_ids[index]);
      }
      run.pages.prefetch_pages(owned_page_ids);
      for (const size_t index : indexes) {
        is_deleted[index] = is_deleted[index] || is_page_of_earlier_tree(run, page_ids[index]) ||
                            is_free_tree_page(run, page_ids[index]);
      }
    }
    return is_deleted;
  } catch (const TreeError& error) {
    return make_error(error.get_code(), "{}", error.what());
  } catch (const sql::SqlError& error) {
    return make_error(ErrorCode::kCorruption, "{}", error.what());
  }

  // A seed or rewind omits such a page if it is damaged on the source.
  bool is_free_tree_page(const RunContext& run, PageId page_id) {
    if (!free_tree_pages_) free_tree_pages_ = list_free_tree_pages(run);
    return free_tree_pages_->contains(page_id);
  }

  // Storage takes an outdated page for valid, and would otherwise serve it and let the site take over.
  Result<> record_outdated_pages(const std::vector<PageId>& page_ids,
                                 const std::vector<PageDigests>& cached_chunks,
                                 const std::vector<PageDigests>& stored_chunks,
                                 const std::vector<bool>& is_deleted) {
    std::map<std::string, std::vector<SkippedChange>> changes;  // By site.
    std::set<std::string> outdated_cache_sites;
    for (size_t index = 0; index < page_ids.size(); ++index) {
      const Scn newest_scn = get_newest_page_scn(cached_chunks, index, cuts_);
      if (is_deleted[index] || newest_scn == Scn{}) continue;
      for (size_t site_index = 0; site_index < sites_.size(); ++site_index) {
        const std::string& site = sites_[site_index].site;
        const bool is_cache_outdated = cached_chunks[site_index].digests[index].scn != newest_scn;
        if (is_cache_outdated) outdated_cache_sites.insert(site);
        if (is_cache_outdated || stored_chunks[site_index].digests[index].scn < newest_scn)
          changes[site].push_back({page_ids[index], newest_scn});
      }
    }
    Result<> result = changes.empty() ? Result<>() : check_common_history();
    const auto send_request = [&](const Address& address, const auto& request) {
      if (result) result = client_.send_request(address, request, timeout_).map([](EmptyResponse) {});
    };
    for (const auto& [site, site_changes] : changes)
      send_request({site, {}, Service::kPageStorage},
                   RecordSkippedChanges{appliers_.at(site).token, site_changes});
    // Last, because a page that one applier reports as damaged is recorded on no further site.
    for (const std::string& site : outdated_cache_sites) send_request({site}, DiscardCachedPages{});
    return result;
  }

  // After a promotion, the pages of two intact sites can differ at one SCN.
  Result<> check_common_history() {
    for (const Address& address : sites_) {
      const auto storage = client_.send_request({address.site}, GetStorageStatus{}, timeout_);
      if (!storage) return tl::unexpected(storage.error());
      const ApplierIdentity applier = identify_applier(*storage);
      if (storage->view.record.role < SiteRole::kStandby || applier != appliers_.at(address.site) ||
          applier.epoch_id != appliers_.at(sites_.front().site).epoch_id) {
        return make_error(ErrorCode::kUnavailable,
                          "a role, epoch or applier changed during the comparison: site={}", address.site);
      }
    }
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

  void compare_page(PageId page_id, const std::vector<PageDigests>& chunks, size_t index) {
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
    output_ << fmt::format("page {} differs at SCN {}:", page_id, scn_);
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
    for (const Address& applier : sites_) {
      const auto status = client_.send_request({applier.site}, GetStorageStatus{}, timeout_);
      const uint64_t initial_count = repaired_page_counts_.at(applier.site);
      if (!status || status->repaired_page_count <= initial_count) continue;
      output_ << fmt::format("site {} repaired {} damaged pages from another site; check its disk\n",
                             applier.site, status->repaired_page_count - initial_count);
    }
    if (replaced_page_count_ != 0) {
      output_ << fmt::format("{} pages were allocated during the comparison and skipped\n",
                             replaced_page_count_);
    }
    if (differing_page_count_ != 0) {
      return make_error(ErrorCode::kCorruption, "{} pages differ or are damaged on sites {}",
                        differing_page_count_, names);
    }
    const Scn first_scn = progress_file_.get_progress().first_scn.value_or(*first_scn_);
    const std::string scns = first_scn == scn_
                                 ? fmt::format("at SCN {}", scn_)
                                 : fmt::format("each at one SCN from {} to {}", first_scn, scn_);
    output_ << fmt::format("{} pages are {} {}, {}\n", used_page_count_,
                           sites_.size() > 1 ? "identical on sites" : "intact on site", names, scns);
    return {};
  }

  BlockingClient& client_;
  const Duration timeout_;
  std::ostream& output_;
  ProgressFile progress_file_;
  DatabaseId database_id_;
  std::vector<Address> sites_;  // Of their appliers.
  std::vector<std::string> skipped_sites_;
  std::map<std::string, uint64_t> repaired_page_counts_;  // By site, at the start.
  std::vector<EpochCut> cuts_;
  std::map<std::string, ApplierIdentity> appliers_;  // By site, from when scn_ was selected.
  Scn min_scn_{1};  // The highest of the commit points that the sites reported first.
  std::optional<Scn> first_scn_;
  Scn scn_;
  // Only for the first chunk at scn_. That guarantees progress, and a long comparison fills no version files.
  std::optional<SnapshotHold> snapshot_hold_;
  std::optional<std::vector<PageRange>> free_extent_pages_;  // As of scn_.
  std::optional<std::set<PageId>> free_tree_pages_;          // As of scn_.
  PageSelection selection_;
  PageId selected_end_;
  PageId page_limit_;
  uint64_t used_page_count_ = 0;
  uint64_t replaced_page_count_ = 0;
  uint64_t differing_page_count_ = 0;
};

}  // namespace

Result<> verify_pages(BlockingClient& client, const std::vector<SiteTopology>& sites, Duration timeout,
                      std::ostream& output, const std::filesystem::path& progress_file) try {
  PageVerifier verifier(client, timeout, output, progress_file);
  return verifier.select_sites(sites)
      .and_then([&] { return verifier.wait_for_lagging_sites(); })
      .and_then([&] { return verifier.compare_pages(); })
      .and_then([&] { return verifier.verify_tables(); });
} catch (const TreeError& error) {
  return make_error(error.get_code(), "{}", error.what());
}

}  // namespace redoguard
