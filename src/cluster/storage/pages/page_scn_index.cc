#include "cluster/storage/pages/page_scn_index.h"

#include <spdlog/spdlog.h>

namespace redoguard::storage {

Task<> PageScnIndex::recover_index(PageScnLogPosition required_position) {
  co_await table_.open_file();
  const PageScnLog::Content content =
      co_await log_.open_files(required_position, table_.get_merged_generation());
  recovered_position_ = required_position;
  is_complete_ = content.is_complete;
  const std::vector<DiskFile> files = co_await disk_.list_files();
  if (const auto file = std::ranges::find(files, kDiscardRequestFileName, &DiskFile::name);
      file != files.end()) {
    spdlog::warn("discarding the page SCNs, so earlier lost page writes stay undetected: file={}",
                 file->name);
    co_await discard_index();
    needs_rebuild_ = true;
    co_return;
  }
  for (const PageVersion& version : content.previous_file)
    previous_entries_[{version.page_id.value, false}] = version.scn;
  for (const PageVersion& version : content.current_file)
    current_entries_[{version.page_id.value, false}] = version.scn;
  recovered_max_scn_ = log_.get_max_scn();
  recovered_page_limit_ = table_.get_page_limit();
  for (const Entries* entries : {&current_entries_, &previous_entries_}) {
    if (!entries->empty())
      recovered_page_limit_ =
          std::max(recovered_page_limit_, PageId{entries->rbegin()->first.page_id + uint64_t{1}});
  }
  if (is_complete_ && !is_previous_file_merged()) tasks_.start_task(run_merge());
}

Task<> PageScnIndex::finish_rebuild(DatabaseId database_id) {
  co_await flush_log(database_id);
  const std::string name = kDiscardRequestFileName;
  co_await disk_.remove_file(name);
  needs_rebuild_ = false;
}

PageScnLogPosition PageScnIndex::get_required_position() const {
  // A table of a release up to 0.5.0 has no merged generation until its first merge ends.
  const bool is_migrated = get_previous_generation() <= table_.get_merged_generation() + 1;
  return is_complete_ && is_migrated ? log_.get_position() : recovered_position_;
}

Task<> PageScnIndex::discard_index() {
  unlogged_versions_.clear();
  read_scns_.clear();
  current_entries_.clear();
  previous_entries_.clear();
  while (is_merging_ || is_flushing_) co_await task_finished_.wait_for_notification();
  recovered_max_scn_ = {};
  has_recorded_rewind_ = false;
  recovered_page_limit_ = {};
  co_await table_.remove_file(log_.get_position().generation);
  co_await log_.replace_files();
  is_complete_ = true;
}

bool PageScnIndex::has_log_space(size_t unlogged_count) const {
  // A flush may separate the reserved versions from the earlier ones.
  return PageScnLog::get_record_size(unlogged_count) + PageScnLog::get_record_size(reserved_count_) <=
         log_.get_free_size();
}

Task<bool> PageScnIndex::reserve_space(size_t page_count, DatabaseId database_id) {
  reserved_count_ = page_count;
  if (has_log_space(unlogged_versions_.size())) co_return true;
  if (!is_merging_ && !is_previous_file_merged()) tasks_.start_task(run_merge());
  while (is_merging_) co_await task_finished_.wait_for_notification();
  if (!is_previous_file_merged()) co_return false;
  // The table must hold no SCN above the log's durable maximum.
  co_await flush_log(database_id);
  while (is_flushing_) co_await task_finished_.wait_for_notification();
  is_flushing_ = true;
  co_await log_.switch_files(database_id);
  is_flushing_ = false;
  previous_entries_ = std::exchange(current_entries_, {});
  tasks_.start_task(run_merge());
  task_finished_.notify_all();
  co_return true;
}

void PageScnIndex::record_write(PageVersion version) {
  unlogged_versions_.push_back(version);
  read_scns_.erase(version.page_id);
  current_entries_.erase({version.page_id.value, false});
  current_entries_[{version.page_id.value, true}] = version.scn;
}

void PageScnIndex::record_read(PageVersion version) {
  if (version.scn <= checkpoint_scn_) return;
  const std::optional<Entry> entry = find_entry(version.page_id);
  if (!entry || (!entry->is_exact && entry->scn != version.scn)) read_scns_[version.page_id] = version.scn;
}

Task<> PageScnIndex::flush_log(DatabaseId database_id) {
  while (is_flushing_) co_await task_finished_.wait_for_notification();
  while (!read_scns_.empty() && has_log_space(unlogged_versions_.size() + 1))
    record_write({read_scns_.begin()->first, read_scns_.begin()->second});
  if (unlogged_versions_.empty()) co_return;
  is_flushing_ = true;
  Task<> append = log_.append_record(database_id, std::exchange(unlogged_versions_, {}));
  co_await append;
  is_flushing_ = false;
  task_finished_.notify_all();
}

Task<bool> PageScnIndex::merge_entries(PageId& start) {
  const uint64_t generation = get_previous_generation();
  while (true) {
    auto entry = previous_entries_.lower_bound({start.value, false});
    if (entry == previous_entries_.end()) co_return co_await table_.finish_merge(generation);
    uint64_t range_end = 0;
    std::vector<PageVersion> versions;
    for (size_t count = 0; count < PageScnTable::kMaxWrittenRangeCount && entry != previous_entries_.end();
         ++count) {
      range_end = round_up(entry->first.page_id + 1, PageScnTable::kRangePageCount);
      for (; entry != previous_entries_.end() && entry->first.page_id < range_end; ++entry)
        versions.push_back({PageId{entry->first.page_id}, entry->second});
    }
    const bool is_written = co_await table_.write_scns(versions, generation);
    if (!is_written) co_return false;
    start = {range_end};
  }
}

Task<> PageScnIndex::run_merge() {
  is_merging_ = true;
  PageId start;
  for (bool may_fit = true; may_fit;) {
    const bool is_merged = co_await merge_entries(start);
    if (is_merged) break;
    may_fit = co_await reserve_.release_space();
  }
  is_merging_ = false;
  task_finished_.notify_all();
}

std::optional<PageScnIndex::Entry> PageScnIndex::find_entry(PageId page_id) const {
  if (!is_complete_) return Entry{kLostPageScn};
  for (const Entries* entries : {&current_entries_, &previous_entries_}) {
    const auto entry = entries->lower_bound({page_id.value, false});
    if (entry != entries->end() && entry->first.page_id == page_id.value)
      return Entry{entry->second, entry->first.is_exact};
  }
  return std::nullopt;
}

ScnRange PageScnIndex::get_expected_range(const Entry& entry) const {
  if (entry.scn.value >= kSkippedChangeFlag) return {{entry.scn.value - kSkippedChangeFlag}, {}};
  if (entry.scn.value >= kRewoundPageFlag) {
    const Scn scn{entry.scn.value - kRewoundPageFlag};
    return {.minimum = scn, .maximum = scn, .recorded_scn = scn, .is_rewound = true};
  }
  if (entry.is_exact && entry.scn != Scn{})
    return {.minimum = entry.scn, .maximum = entry.scn, .recorded_scn = entry.scn};
  // An applier that repeats a format writes an older version, and a crash can hide that write. The redo after
  // the checkpoint changes such a page, so the applier itself repairs or detects a lost write.
  // A hidden write is still newer than the checkpoint at that crash.
  if (entry.scn > checkpoint_scn_ && entry.scn <= recovered_max_scn_)
    return {.copy_minimum = {lowest_checkpoint_scn_.value_or(Scn{}).value + 1}, .recorded_scn = entry.scn};
  return {.minimum = entry.scn, .recorded_scn = entry.scn};
}

Future<std::vector<ScnRange>> PageScnIndex::find_expected_scns(const std::vector<PageId>& page_ids) {
  Future<std::vector<ScnRange>> result;
  tasks_.start_task(run_lookup(page_ids, result));
  return result;
}

Task<> PageScnIndex::run_lookup(std::vector<PageId> page_ids, Future<std::vector<ScnRange>> result) {
  std::vector<ScnRange> ranges(page_ids.size());
  std::vector<size_t> merged_indexes;
  std::vector<PageVersion> merged_versions;
  for (size_t index = 0; index < page_ids.size(); ++index) {
    if (const std::optional<Entry> entry = find_entry(page_ids[index])) {
      ranges[index] = get_expected_range(*entry);
    } else {
      merged_indexes.push_back(index);
      merged_versions.push_back({page_ids[index]});
    }
  }
  co_await table_.read_scns(merged_versions);
  for (size_t index = 0; index < merged_indexes.size(); ++index) {
    ranges[merged_indexes[index]] = get_expected_range({merged_versions[index].scn});
  }
  result.set_value(std::move(ranges));
}

}  // namespace redoguard::storage
