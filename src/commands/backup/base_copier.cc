#include "commands/backup/base_copier.h"

#include <spdlog/spdlog.h>

#include "cluster/operator/pending_writes.h"
#include "cluster/operator/segment_transfer.h"
#include "commands/backup/backup_readers.h"
#include "commands/backup/base_plan.h"
#include "common/protocol/stream_positions.h"

namespace redoguard::backup {
namespace {

using SharedReader = std::shared_ptr<CheckpointReader>;

struct OpenedSource {
  SharedReader reader;
  std::vector<StreamRange> value_ranges;
};

struct PageBatch {
  PageId next_page_id;
  uint64_t read_size = 0;  // From the source's disk.
  std::vector<PageImages> images;
};

Task<Result<OpenedSource>> open_checkpoint(OperatorContext& context, std::string site, StorageStatus status,
                                           Checkpoint checkpoint, TableChecks checks) {
  const auto reader = std::make_shared<CheckpointReader>(context, std::move(site), status, std::move(checks));
  const Result<> outcome = co_await reader->select_checkpoint(checkpoint);
  if (!outcome) co_return tl::unexpected(outcome.error());
  const ValuePosition start;
  Result<std::vector<StreamRange>> ranges = co_await reader->list_value_ranges(start);
  if (!ranges) co_return tl::unexpected(ranges.error());
  co_return OpenedSource{reader, std::move(*ranges)};
}

Task<Result<PageBatch>> read_page_batch(OperatorContext& /*context*/, SharedReader reader, PageRange range,
                                        Scn unchanged_scn) {
  PageBatch batch{range.start};
  const auto page_ids = co_await reader->list_pages(batch.next_page_id, range.end);
  if (!page_ids) co_return tl::unexpected(page_ids.error());
  const PageSink sink = [&](PageImages images) {
    batch.read_size += images.pages.size();
    batch.images.push_back(std::move(images));
    return make_finished_write();
  };
  const PageReadOptions options{
      .omits_holes = true, .unchanged_scn = unchanged_scn, .trusts_page_scns = unchanged_scn != Scn{}};
  const Result<> outcome = co_await reader->read_pages(*page_ids, options, sink);
  if (!outcome) co_return tl::unexpected(outcome.error());
  co_return batch;
}

// Whether `parent` holds each page that the source has omitted as unchanged. It may hold a later version.
bool has_unchanged_pages(PageReader& parent, const PageImages& images) try {
  size_t index = 0;
  for (const PageRange& range : images.unchanged_pages) {
    for (PageId page_id = range.start; page_id < range.end; ++page_id.value) {
      if (parent.read_page_scn(page_id) < images.unchanged_scns.at(index++)) return false;
    }
  }
  return true;
} catch (const BackupError& error) {
  spdlog::warn("{}", error.what());
  return false;
}

}  // namespace

BaseCopier::BaseCopier(ClusterConnection& cluster, BackupDirectory& directory, Throttle& throttle,
                       std::string site, std::vector<std::string> other_sites)
    : cluster_(cluster),
      directory_(directory),
      throttle_(throttle),
      site_(std::move(site)),
      other_sites_(std::move(other_sites)) {}

CopyState BaseCopier::copy_until(const StorageStatus& source, TimePoint deadline) {
  BaseBackup& base = get_base();
  // The redo before the checkpoint is archived first, so that its values need no second copy.
  if (!has_reached_offsets(directory_.get_catalog().series.back().get_tails(), base.checkpoint.starts))
    return CopyState::kIdle;
  if (!reader_) open_reader(source);
  CopyState state = CopyState::kAdvanced;
  if (base.next_page_id < base.page_limit) {
    copy_pages(deadline);
    raise_first_scn(reader_->get_consistent_scn());
  } else if (!are_values_copied_) {
    state = copy_values(deadline);
  }
  base.is_copied = base.next_page_id >= base.page_limit && are_values_copied_;
  return state;
}

void BaseCopier::raise_first_scn(Scn scn) {
  get_base().checkpoint.page_scn_limit = std::max(get_base().get_first_scn(), scn);
}

void BaseCopier::open_reader(const StorageStatus& source) {
  const auto [reader, ranges] = get_value<SiteError>(
      cluster_.start_task(open_checkpoint, site_, source, get_base().checkpoint, cluster_.get_table_checks())
          .get());
  const std::vector<StreamRange> missing_ranges = reuse_values(directory_.get_catalog(), ranges);
  reader_ = reader;
  reader_->select_values(missing_ranges, {throttle_.get_batch_size(), other_sites_});
  stored_ranges_ = ranges;
  value_size_ = get_total_size(ranges);
  remaining_value_size_ = get_total_size(missing_ranges);
  report_progress();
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
    return cluster_.start_task(read_page_batch, reader_, PageRange{base.next_page_id, base.page_limit},
                               unchanged_scn);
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

Task<Result<BaseCopier::ValueRead>> BaseCopier::read_value_batch(
    OperatorContext& /*context*/, SharedReader reader,
    std::optional<std::vector<StreamRange>> stored_ranges) {
  if (stored_ranges) {
    const Result<> outcome = co_await reader->verify_absent_values(*stored_ranges);
    if (!outcome) co_return tl::unexpected(outcome.error());
  }
  Result<ValueBatch> batch = co_await reader->read_values();
  if (!batch) co_return tl::unexpected(batch.error());
  co_return ValueRead{std::move(*batch), reader->get_consistent_scn()};
}

void BaseCopier::start_value_read() {
  value_read_ = cluster_.start_task(read_value_batch, reader_, std::exchange(stored_ranges_, std::nullopt));
}

// A read that verifies values scans tables, so it continues while the caller archives redo.
CopyState BaseCopier::copy_values(TimePoint deadline) {
  if (!value_read_.valid()) start_value_read();
  CopyState state = CopyState::kReading;
  while (value_read_.valid() && value_read_.wait_until(deadline) == std::future_status::ready) {
    const auto [batch, consistent_scn] = get_value<SiteError>(value_read_.get());
    remaining_value_size_ = batch.unread_size;
    are_values_copied_ = batch.is_last;
    throttle_.wait_for_budget(batch.read_size);
    if (!batch.is_last && Clock::now() < deadline) start_value_read();
    raise_first_scn(consistent_scn);
    store_values(batch.parts);
    if (batch.is_last || !batch.parts.empty()) state = CopyState::kAdvanced;
    report_progress();
  }
  return state;
}

void BaseCopier::store_values(const SegmentParts& parts) {
  if (parts.empty()) return;
  // The positions in a file ascend.
  if (parts.front().position < std::exchange(stored_end_, parts.back().get_end())) new_value_files_.clear();
  std::vector<StreamFile>& files = get_base().value_files;
  // A reused file may be an open file of the redo, to which nothing else may be appended.
  files.resize(files.size() - new_value_files_.size());
  for (const SegmentPart& part : parts) {
    const StreamRange range = part.get_range();
    append_stream_range(directory_.append_block(new_value_files_, {range}, part.bytes.get_span()).ranges,
                        range);
  }
  files.insert(files.end(), new_value_files_.begin(), new_value_files_.end());
}

}  // namespace redoguard::backup
