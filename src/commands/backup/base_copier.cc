#include "commands/backup/base_copier.h"

#include <spdlog/spdlog.h>

#include "cluster/operator/page_transfer.h"
#include "cluster/operator/pending_writes.h"
#include "cluster/operator/segment_checker.h"
#include "cluster/operator/segment_transfer.h"
#include "commands/backup/backup_readers.h"
#include "commands/backup/base_plan.h"
#include "common/base/checksum.h"
#include "common/protocol/stream_positions.h"

namespace redoguard::backup {
namespace {

using ValueBatch = BaseCopier::ValueBatch;

constexpr uint64_t kMaxPartialFrameSize = 64 * kMebibyte;
// A repair or a deleted segment also changes a batch.
constexpr int kMaxBatchReadCount = 8;

struct PageBatch {
  PageId next_page_id;
  uint64_t read_size = 0;  // From the source's disk.
  std::vector<PageImages> images;
  SkippedPages skipped;
};

Task<Result<PageBatch>> read_page_batch(OperatorContext& context, PageTransfer transfer, PageRange range,
                                        Checkpoint checkpoint, TableChecks checks) {
  PageBatch batch{range.start};
  const auto page_ids =
      co_await list_stored_pages(context, transfer.source_site, batch.next_page_id, range.end);
  if (!page_ids) co_return tl::unexpected(page_ids.error());
  batch.read_size = page_ids->size() * kPageSize;
  const PageSink sink = [&](PageImages images) {
    batch.images.push_back(std::move(images));
    return make_finished_write();
  };
  Result<> outcome = co_await transfer_pages(context, transfer, *page_ids, sink);
  if (!outcome && outcome.error().code == ErrorCode::kCorruption) {
    const std::string& site = transfer.source_site;
    outcome =
        co_await check_stored_pages(context, site, transfer.database_id, *page_ids, checks, batch.skipped);
    if (outcome) outcome = co_await check_skipped_pages(context, site, checkpoint, batch.skipped);
    transfer.may_skip_page = [&](PageId page_id) { return batch.skipped.page_ids.contains(page_id); };
    batch.images.clear();
    if (outcome) outcome = co_await transfer_pages(context, transfer, *page_ids, sink);
  }
  if (!outcome) co_return tl::unexpected(outcome.error());
  co_return batch;
}

// Whether `parent` holds each page that the source has omitted as unchanged. It may hold a later version.
bool has_unchanged_pages(PageReader& parent, const PageImages& images) try {
  size_t index = 0;
  for (const PageRange& range : images.unchanged_pages) {
    for (PageId page_id = range.start; page_id < range.end; ++page_id.value) {
      const ByteSpan page = parent.read_page(page_id);
      if (page.empty() || load_unaligned<PageHeader>(page.data()).scn < images.unchanged_scns.at(index++))
        return false;
    }
  }
  return true;
} catch (const BackupError& error) {
  spdlog::warn("{}", error.what());
  return false;
}

Task<Result<std::vector<StreamRange>>> list_value_ranges(OperatorContext& context, std::string site,
                                                         std::vector<StreamPosition> ends) {
  auto task = list_stored_ranges(context, site, {}, std::move(ends));
  co_return co_await task;
}

Task<Result<ValueBatch>> read_value_batch(OperatorContext& context, std::string site,
                                          std::vector<StreamRange> ranges) {
  ValueBatch batch;
  const SegmentSink sink = [&](ValuePosition position, SharedBytes bytes) {
    batch.emplace_back(position, std::move(bytes));
    return make_finished_write();
  };
  const Result<> outcome = co_await transfer_ranges(context, site, ranges, sink);
  if (!outcome) co_return tl::unexpected(outcome.error());
  co_return batch;
}

StreamRange get_range(const ValueBatch::value_type& part) {
  const auto& [position, bytes] = part;
  return {position.stream, position.offset, {position.offset.value + bytes.size()}};
}

std::vector<StreamRange> list_ranges(const ValueBatch& batch) {
  std::vector<StreamRange> ranges(batch.size());
  std::ranges::transform(batch, ranges.begin(), get_range);
  return ranges;
}

// Returns the checker after the batch, or nothing if a frame is damaged.
std::optional<SegmentChecker> check_batch(const ValueBatch& batch) {
  SegmentChecker checker;
  for (const auto& [position, bytes] : batch) {
    if (!checker.check_bytes(position, bytes.get_span())) return std::nullopt;
  }
  return checker;
}

// Whether the whole frames of `batch` are intact, and its other bytes equal those of `other`, which has the
// same ranges.
bool is_confirmed_by(const ValueBatch& batch, const ValueBatch& other) {
  const std::optional<SegmentChecker> checker = check_batch(batch);
  if (!checker) return false;
  for (size_t index = 0; index < batch.size(); ++index) {
    const auto& [start, bytes] = batch[index];
    for (uint64_t offset = 0; offset < bytes.size(); offset += kFrameAlignment) {
      const ValuePosition position{start.stream, {start.offset.value + offset}};
      const auto contains_block = [&](const StreamRange& range) {
        return contains_position(range, position);
      };
      if (bytes.get_span().substr(offset, kFrameAlignment) !=
              other[index].second.get_span().substr(offset, kFrameAlignment) &&
          std::ranges::none_of(checker->get_checked_ranges(), contains_block))
        return false;
    }
  }
  return true;
}

uint32_t compute_batch_checksum(const ValueBatch& batch) {
  uint32_t checksum = 0;
  for (const auto& [position, bytes] : batch) checksum = compute_crc32c(bytes.get_span(), checksum);
  return checksum;
}

}  // namespace

BaseCopier::BaseCopier(ClusterConnection& cluster, BackupDirectory& directory, Throttle& throttle,
                       std::string site, std::vector<std::string> other_sites)
    : cluster_(cluster),
      directory_(directory),
      throttle_(throttle),
      site_(std::move(site)),
      other_sites_(std::move(other_sites)) {}

bool BaseCopier::copy_until(TimePoint deadline) {
  BaseBackup& base = get_base();
  // The redo before the checkpoint is archived first, so that its values need no second copy.
  if (!has_reached_offsets(directory_.get_catalog().series.back().get_tails(), base.checkpoint.starts))
    return false;
  if (!missing_ranges_) {
    const auto ranges =
        get_value<SiteError>(cluster_.start_task(list_value_ranges, site_, base.checkpoint.starts).get());
    remaining_ranges_ = missing_ranges_.emplace(reuse_values(directory_.get_catalog(), ranges));
    value_size_ = get_total_size(ranges);
    remaining_value_size_ = get_total_size(remaining_ranges_);
    report_progress();
  }
  if (base.next_page_id < base.page_limit) {
    copy_pages(deadline);
  } else if (!remaining_ranges_.empty()) {
    copy_values(deadline);
  } else if (!deferred_batches_.empty()) {
    copy_deferred_values(deadline);
  }
  base.is_copied =
      base.next_page_id >= base.page_limit && remaining_ranges_.empty() && deferred_batches_.empty();
  return true;
}

void BaseCopier::report_progress() {
  const BaseBackup& base = get_base();
  on_progress_(base.next_page_id.value * kPageSize + value_size_ - remaining_value_size_,
               base.page_limit.value * kPageSize + value_size_);
}

// The next batch arrives while one is written.
void BaseCopier::copy_pages(TimePoint deadline) {
  BaseBackup& base = get_base();
  const BaseBackup parent{.page_layers = {base.page_layers.begin(), base.page_layers.end() - 1}};
  PageReader parent_pages(directory_, parent);
  const auto start_read = [&](Scn unchanged_scn) {
    const PageTransfer transfer{site_, directory_.get_catalog().database_id, true, unchanged_scn};
    return cluster_.start_task(read_page_batch, transfer, PageRange{base.next_page_id, base.page_limit},
                               base.checkpoint, cluster_.get_table_checks());
  };
  for (auto read = start_read(base.unchanged_scn); read.valid();) {
    PageBatch batch = get_value<SiteError>(read.get());
    if (!std::ranges::all_of(batch.images, std::bind_front(has_unchanged_pages, std::ref(parent_pages)))) {
      spdlog::warn(
          "the previous base backup has an outdated or damaged page: start_page_id={} end_page_id={}",
          base.next_page_id, batch.next_page_id);
      batch = get_value<SiteError>(start_read({}).get());
    }
    base.next_page_id = batch.next_page_id;
    base.checkpoint.page_scn_limit = std::max(base.get_first_scn(), batch.skipped.unused_scn);
    throttle_.wait_for_budget(batch.read_size);
    if (base.next_page_id < base.page_limit && Clock::now() < deadline) read = start_read(base.unchanged_scn);
    for (const PageImages& images : batch.images) {
      const BlockHeader header{{}, images.page_ids, images.unchanged_pages};
      directory_.append_block(base.page_layers.back(), header, images.pages.get_span()).end =
          header.get_page_end();
    }
    report_progress();
  }
}

void BaseCopier::copy_values(TimePoint deadline) {
  std::span<const StreamRange> ranges;
  const auto start_read = [&] {
    ranges = take_ranges(remaining_ranges_, throttle_.get_batch_size());
    return cluster_.start_task(read_value_batch, site_, std::vector(ranges.begin(), ranges.end()));
  };
  for (auto read = start_read(); read.valid();) {
    ValueBatch batch = get_value<SiteError>(read.get());
    remaining_value_size_ -= get_total_size(ranges);
    throttle_.wait_for_budget(get_total_size(ranges));
    if (!remaining_ranges_.empty() && Clock::now() < deadline) read = start_read();
    batch.insert(batch.begin(), partial_frame_.begin(), partial_frame_.end());
    partial_frame_.clear();
    if (read.valid() || !remaining_ranges_.empty()) defer_partial_frame(batch);
    if (select_intact_copy(batch)) {
      store_values(batch);
    } else {
      // Fails early, because repeated reads of deferred batches would count as progress.
      if (deferred_batches_.empty()) check_referenced_values();
      deferred_batches_.push_back({list_ranges(batch), compute_batch_checksum(batch)});
    }
    report_progress();
  }
}

void BaseCopier::defer_partial_frame(ValueBatch& batch) {
  const std::optional<SegmentChecker> checker = check_batch(batch);
  if (!checker || batch.empty()) return;
  const ValuePosition start = checker->get_unchecked_start();
  if (get_range(batch.back()).end.value - start.offset.value > kMaxPartialFrameSize) return;
  while (!batch.empty() && ValuePosition{batch.back().first.stream, get_range(batch.back()).end} > start) {
    auto& [position, bytes] = batch.back();
    const ValuePosition split = std::max(position, start);
    const uint64_t kept_size = split.offset.value - position.offset.value;
    partial_frame_.emplace(partial_frame_.begin(), split, bytes.get_slice(kept_size));
    bytes = bytes.get_slice(0, kept_size);
    if (kept_size == 0) batch.pop_back();
  }
}

// Storage returns segments unverified. A frame that lies partly in a deleted segment can only be compared
// with the other sites.
bool BaseCopier::select_intact_copy(ValueBatch& batch) {
  const std::vector<StreamRange> ranges = list_ranges(batch);
  const std::optional<SegmentChecker> checker = check_batch(batch);
  if (checker && get_total_size(checker->get_checked_ranges()) == get_total_size(ranges)) return true;
  std::vector<ValueBatch> copies{batch};
  for (const std::string& site : other_sites_) {
    const Result<ValueBatch> other = cluster_.start_task(read_value_batch, site, ranges).get();
    if (!other || list_ranges(*other) != ranges) continue;
    if (is_confirmed_by(batch, *other)) return true;
    if (std::ranges::any_of(copies, std::bind_front(is_confirmed_by, std::cref(*other)))) {
      spdlog::warn(
          "site {} has a damaged segment, which was read from site {} instead; run `redoguard verify`", site_,
          site);
      batch = *other;
      return true;
    }
    copies.push_back(*other);
  }
  return false;
}

void BaseCopier::store_values(const ValueBatch& batch) {
  std::vector<StreamFile>& files = get_base().value_files;
  // A reused file may be an open file of the redo, to which nothing else may be appended.
  files.resize(files.size() - new_value_files_.size());
  for (const auto& part : batch) {
    const StreamRange range = get_range(part);
    append_stream_range(directory_.append_block(new_value_files_, {range}, part.second.get_span()).ranges,
                        range);
  }
  files.insert(files.end(), new_value_files_.begin(), new_value_files_.end());
}

// The check says nothing about the values of rows that were removed before it, so no restore may show those.
void BaseCopier::check_referenced_values() {
  const TableChecks& checks = cluster_.get_table_checks();
  get_value<SiteError>(checks.check_values(site_));
  const Scn scn = get_value<SiteError>(checks.find_unused_scn(site_, {})).value();
  get_base().checkpoint.page_scn_limit = std::max(get_base().get_first_scn(), scn);
}

// Bytes that are the same before and after a check of the source have no damage that a row references.
void BaseCopier::copy_deferred_values(TimePoint deadline) {
  if (checked_batch_count_ == 0) {
    check_referenced_values();
    checked_batch_count_ = deferred_batches_.size();
    // The positions in a file ascend.
    new_value_files_.clear();
  }
  for (; checked_batch_count_ != 0 && Clock::now() < deadline; --checked_batch_count_) {
    const auto [ranges, checksum, read_count] = std::move(deferred_batches_.front());
    deferred_batches_.pop_front();
    throttle_.wait_for_budget(get_total_size(ranges));
    const ValueBatch batch = get_value<SiteError>(cluster_.start_task(read_value_batch, site_, ranges).get());
    if (compute_batch_checksum(batch) == checksum) {
      store_values(batch);
    } else if (read_count < kMaxBatchReadCount) {
      deferred_batches_.push_back({ranges, compute_batch_checksum(batch), read_count + 1});
    } else {
      throw BackupError(ErrorCode::kCorruption,
                        "site {} returns different bytes for each read: thread={} offset={}", site_,
                        ranges.front().stream + 1, ranges.front().start);
    }
  }
}

}  // namespace redoguard::backup
