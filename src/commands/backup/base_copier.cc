#include "commands/backup/base_copier.h"

#include <spdlog/spdlog.h>

#include "cluster/operator/page_transfer.h"
#include "cluster/operator/segment_transfer.h"
#include "commands/backup/base_plan.h"
#include "common/protocol/stream_positions.h"

namespace redoguard::backup {
namespace {

using ValueBatch = BaseCopier::ValueBatch;

struct PageBatch {
  PageId next_page_id;
  uint64_t read_size = 0;  // From the source's disk.
  std::vector<PageImages> images;
};

Future<Result<EmptyResponse>> make_finished_write() {
  Future<Result<EmptyResponse>> write;
  write.set_value(EmptyResponse{});
  return write;
}

Task<Result<PageBatch>> read_page_batch(OperatorContext& context, PageTransfer transfer, PageRange range) {
  PageBatch batch{range.start};
  const auto page_ids =
      co_await list_stored_pages(context, transfer.source_site, batch.next_page_id, range.end);
  if (!page_ids) co_return tl::unexpected(page_ids.error());
  batch.read_size = page_ids->size() * kPageSize;
  const PageSink sink = [&](PageImages images) {
    batch.images.push_back(std::move(images));
    return make_finished_write();
  };
  const Result<> outcome = co_await transfer_pages(context, transfer, *page_ids, sink);
  if (!outcome) co_return tl::unexpected(outcome.error());
  co_return batch;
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

bool check_batch(FrameChecker& checker, const ValueBatch& batch) {
  bool is_intact = true;
  for (const auto& [position, bytes] : batch)
    is_intact = checker.check_bytes(position, bytes.get_span()) && is_intact;
  return is_intact;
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
  }
  base.is_copied = base.next_page_id >= base.page_limit && remaining_ranges_.empty();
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
  const PageTransfer transfer{site_, directory_.get_catalog().database_id, true, base.unchanged_scn};
  const auto start_read = [&] {
    return cluster_.start_task(read_page_batch, transfer, PageRange{base.next_page_id, base.page_limit});
  };
  for (auto read = start_read(); read.valid();) {
    const PageBatch batch = get_value<SiteError>(read.get());
    base.next_page_id = batch.next_page_id;
    throttle_.wait_for_budget(batch.read_size);
    if (base.next_page_id < base.page_limit && Clock::now() < deadline) read = start_read();
    for (const PageImages& images : batch.images) {
      const BlockHeader header{{}, images.page_ids, images.unchanged_pages};
      directory_.append_block(base.page_layers.back(), header, images.pages.get_span()).end =
          header.get_page_end();
    }
    report_progress();
  }
}

void BaseCopier::copy_values(TimePoint deadline) {
  std::vector<StreamFile>& files = get_base().value_files;
  // A reused file may be an open file of the redo, to which nothing else may be appended.
  files.resize(files.size() - new_value_files_.size());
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
    replace_damaged_values(batch);
    for (const auto& part : batch) {
      const StreamRange range = get_range(part);
      append_stream_range(directory_.append_block(new_value_files_, {range}, part.second.get_span()).ranges,
                          range);
    }
    report_progress();
  }
  files.insert(files.end(), new_value_files_.begin(), new_value_files_.end());
}

// Storage returns segments unverified. Damage that all sites share may lie in a value that no row references,
// and must not prevent the backup of everything else.
void BaseCopier::replace_damaged_values(ValueBatch& batch) {
  const FrameChecker initial_checker = checker_;
  if (check_batch(checker_, batch)) return;
  std::vector<StreamRange> ranges(batch.size());
  std::ranges::transform(batch, ranges.begin(), get_range);
  for (const std::string& site : other_sites_) {
    Result<ValueBatch> other = cluster_.start_task(read_value_batch, site, ranges).get();
    FrameChecker checker = initial_checker;
    if (!other || other->size() != batch.size() || !check_batch(checker, *other)) continue;
    spdlog::warn("site {} has a damaged segment, which was read from site {} instead; run `redoguard verify`",
                 site_, site);
    batch = std::move(*other);
    checker_ = checker;
    return;
  }
  spdlog::warn(
      "no site returned an intact segment near thread={} offset={}; run `redoguard verify`, and then a "
      "backup with --full",
      ranges.front().stream + 1, ranges.front().start);
}

}  // namespace redoguard::backup
