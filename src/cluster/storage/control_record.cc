#include "cluster/storage/control_record.h"

#include <bit>

#include "cluster/storage/pages/page_scn_index.h"

namespace redoguard::storage {
namespace {

constexpr ClusterVersion kSlotTableStateVersion = decltype(ControlRecord::slot_table)::kFirstVersion;

}  // namespace

StreamIndex ControlRecord::get_stream_count() const {
  return std::max<StreamIndex>(site.configuration.stream_count, checkpoint.starts.size());
}

Checkpoint ControlRecord::get_checkpoint() const {
  Checkpoint result = checkpoint;
  result.starts.resize(get_stream_count());
  return result;
}

Result<> ControlRecord::check_revision(uint64_t revision, bool allows_closed_role) const {
  if (revision == site.revision &&
      (site.role == SiteRole::kEmpty || (allows_closed_role && site.role == SiteRole::kClosed))) {
    return {};
  }
  return make_error(ErrorCode::kConflict, "wrong site record: expected_revision={} revision={} role={}",
                    revision, site.revision, static_cast<int>(site.role));
}

Result<> ControlRecord::check_positions(const std::vector<StreamPosition>& positions) const {
  const StreamIndex stream_count = site.configuration.stream_count;
  if (positions.size() > kMaxStreamCount || (stream_count != 0 && positions.size() != stream_count)) {
    return make_error(ErrorCode::kInvalidArgument, "position_count={} does not match thread_count={}",
                      positions.size(), stream_count);
  }
  for (const StreamPosition& position : positions) {
    if (position.offset.value % kFrameAlignment != 0 || position.offset > kMaxRedoOffset) {
      return make_error(ErrorCode::kInvalidArgument, "not a frame boundary: offset={}", position.offset);
    }
  }
  return {};
}

Result<> ControlRecord::check_site_update(const SiteRecord& record, uint64_t max_size) const {
  const ClusterConfiguration& stored = site.configuration;
  const ClusterConfiguration& proposed = record.configuration;
  if (record.role > SiteRole::kPrimary || proposed.stream_count > kMaxStreamCount ||
      (record.role != SiteRole::kEmpty && proposed.stream_count == 0)) {
    return make_error(ErrorCode::kInvalidArgument, "invalid site record: role={} thread_count={}",
                      static_cast<int>(record.role), proposed.stream_count);
  }
  if (const size_t size = encode_value(record).size(); size > max_size) {
    return make_error(ErrorCode::kLimitExceeded, "site record size={} exceeds {}", size, max_size);
  }
  if (record.revision != site.revision) {
    return make_error(ErrorCode::kConflict, "site record changed: expected_revision={} revision={}",
                      record.revision, site.revision);
  }
  if (stored.database_id != DatabaseId{} &&
      (proposed.database_id != stored.database_id || proposed.stream_count != stored.stream_count)) {
    return make_error(ErrorCode::kConflict,
                      "another database: database_id={} stored_database_id={} thread_count={} "
                      "stored_thread_count={}",
                      proposed.database_id, stored.database_id, proposed.stream_count, stored.stream_count);
  }
  // A site of a forked history, whose numbers may be the higher ones, rejoins through the empty role.
  const bool may_change_history = site.role == SiteRole::kEmpty || record.role == SiteRole::kEmpty;
  if (!may_change_history && (proposed.version < stored.version || proposed.epoch < stored.epoch)) {
    return make_error(ErrorCode::kConflict,
                      "older configuration: version={} stored_version={} epoch={} stored_epoch={}",
                      proposed.version, stored.version, proposed.epoch, stored.epoch);
  }
  return {};
}

std::vector<StreamPosition> sample_boundaries(const std::vector<StreamPosition>& boundaries) {
  if (boundaries.size() <= kMaxStoredBoundaryCount) return boundaries;
  // A power of two, so that a second sample keeps the spacing even.
  const size_t stride = std::bit_ceil((boundaries.size() - 2) / (kMaxStoredBoundaryCount - 1) + 1);
  std::vector<StreamPosition> samples;
  for (size_t index = 0; index + 1 < boundaries.size(); index += stride) samples.push_back(boundaries[index]);
  samples.push_back(boundaries.back());
  return samples;
}

Task<ControlRecord> ControlFile::load_record(const std::vector<DiskFile>& files) {
  std::optional<Envelope> envelope = co_await file_.load_record();
  if (envelope) {
    const bool is_version_1 = envelope->header.format_version == 1;
    if (is_version_1) {
      envelope->body += encode_value(settings_.container_slot_count) + encode_value(uint32_t{0}) +
                        encode_value(std::array<Scn, 2>{});
    }
    if (envelope->header.format_version <= 3) envelope->body += encode_value(PageScnLogPosition{});
    if (envelope->header.format_version <= 4) envelope->body += encode_value(uint64_t{0});
    if (envelope->header.format_version == kFormatVersion) cluster_version_ = kSlotTableStateVersion;
    Result<ControlRecord> record = decode_value<ControlRecord>(envelope->body, {}, cluster_version_);
    if (!record || record->boundaries.size() != kMaxStreamCount || record->segment_size == 0 ||
        record->data_file_size < kPageSize || record->container_slot_count == 0 ||
        std::ranges::any_of(record->boundaries, &std::vector<StreamPosition>::empty)) {
      disk_.terminate_process("malformed control record");
    }
    const bool discards_page_scns = std::ranges::count(files, kDiscardRequestFileName, &DiskFile::name) != 0;
    if (discards_page_scns) record->unchecked_pages_id = generate_unchecked_pages_id(disk_.get_loop());
    if (discards_page_scns || envelope->header.format_version < kPreviousFormatVersion)
      co_await write_record(*record);
    co_return std::move(*record);
  }
  for (const DiskFile& file : files) {
    if (file.name.starts_with("redo-") || file.name.starts_with("data-")) {
      disk_.terminate_process(fmt::format("the control record is missing, but file={} exists", file.name));
    }
  }
  ControlRecord record;
  record.segment_size = settings_.segment_size;
  record.data_file_size = settings_.data_file_size;
  record.container_slot_count = settings_.container_slot_count;
  record.boundaries.assign(kMaxStreamCount, std::vector<StreamPosition>(1));
  co_return record;
}

Task<> ControlFile::write_record(ControlRecord& record) {
  cluster_version_ = std::max(cluster_version_, get_active_version());
  file_.set_written_version(cluster_version_ >= kSlotTableStateVersion ? kFormatVersion
                                                                       : kPreviousFormatVersion);
  Bytes body = encode_value(record, cluster_version_);
  // Boundaries between a stream's first and last only refine recycling, so every second one is dropped until
  // the record fits.
  const auto has_inner_boundary = [](const auto& boundaries) { return boundaries.size() > 2; };
  while (body.size() > file_.get_max_body_size() &&
         std::ranges::any_of(record.boundaries, has_inner_boundary)) {
    for (std::vector<StreamPosition>& boundaries : record.boundaries) {
      const size_t kept_count = boundaries.size() / 2 + 1;
      for (size_t index = 1; index < kept_count; ++index) {
        boundaries[index] = boundaries[std::min(2 * index, boundaries.size() - 1)];
      }
      boundaries.resize(kept_count);
    }
    body = encode_value(record, cluster_version_);
  }
  co_await file_.write_both_copies(record.site.configuration.database_id, body);
}

}  // namespace redoguard::storage
