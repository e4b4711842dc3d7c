#include "cluster/storage/invalid_pages.h"

#include <spdlog/spdlog.h>

namespace redoguard::storage {
namespace {

// A crash tears at most one batch of pages, so this many include damaged ones.
constexpr size_t kMaxEntryCount = 8192;
constexpr size_t kMaxLoggedEntryCount = 16;

}  // namespace

void InvalidPages::enable_format_search(Scn recovery_end_scn, FormatSearch search_formats) {
  recovery_end_scn_ = recovery_end_scn;
  search_formats_ = std::move(search_formats);
}

void InvalidPages::set_checkpoint_scn(Scn scn) {
  checkpoint_scn_ = scn;
  if (!entries_.empty()) on_change_();
}

void InvalidPages::add_page(PageId page_id, std::string message, bool may_be_torn) {
  if (entries_.size() == kMaxEntryCount || entries_.contains(page_id)) return;
  if (entries_.size() < kMaxLoggedEntryCount) spdlog::warn("{}", message);
  const bool needs_search = may_be_torn && checkpoint_scn_ < recovery_end_scn_;
  entries_[page_id] = {std::move(message), needs_search ? SearchState::kPending : SearchState::kFinished};
  if (!needs_search) return on_change_();
  if (!is_searching_) tasks_.start_task(run_searches());
}

Task<> InvalidPages::run_searches() {
  is_searching_ = true;
  while (true) {
    std::vector<PageId> page_ids;
    for (auto& [page_id, entry] : entries_) {
      if (entry.search_state != SearchState::kPending) continue;
      entry.search_state = SearchState::kRunning;
      page_ids.push_back(page_id);
    }
    if (page_ids.empty()) break;
    const Future<PageBatch> search = search_formats_(std::move(page_ids));
    PageBatch versions = co_await search;
    if (!versions.empty()) spdlog::info("recovery rewrites torn pages: page_count={}", versions.size());
    for (auto& [page_id, entry] : entries_) {
      if (entry.search_state != SearchState::kRunning) continue;
      entry.search_state = SearchState::kFinished;
      entry.formatted_version = std::move(versions[page_id]);
    }
    on_change_();
    search_finished_.notify_all();
  }
  is_searching_ = false;
}

bool InvalidPages::is_torn(const Entry& entry) const {
  return !entry.formatted_version.empty() &&
         load_unaligned<PageHeader>(entry.formatted_version.data()).scn > checkpoint_scn_;
}

Task<SharedBytes> InvalidPages::find_formatted_version(PageId page_id) {
  while (true) {
    const auto entry = entries_.find(page_id);
    if (entry == entries_.end()) co_return SharedBytes();
    if (entry->second.search_state == SearchState::kFinished) {
      if (!is_torn(entry->second)) co_return SharedBytes();
      co_return entry->second.formatted_version;
    }
    co_await search_finished_.wait_for_notification();
  }
}

std::string InvalidPages::describe_damage() const {
  for (const auto& [page_id, entry] : entries_) {
    if (entry.search_state == SearchState::kFinished && !is_torn(entry)) return entry.message;
  }
  return {};
}

}  // namespace redoguard::storage
