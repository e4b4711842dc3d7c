#pragma once

#include "cluster/storage/files/record_file.h"
#include "cluster/storage/pages/page_scn_log.h"
#include "cluster/storage/storage_settings.h"
#include "common/protocol/storage_messages.h"

namespace redoguard::storage {

// Keeps offset arithmetic from overflowing.
inline constexpr RedoOffset kMaxRedoOffset{uint64_t{1} << 62};

// A truncation or reset. It is in the control record while its segments are erased, so recovery can repeat
// it.
struct Erasure {
  // Per stream, where it ends. Its segments are erased from there, or entirely with `discards_pages`.
  std::vector<std::optional<StreamPosition>> ends;
  bool discards_pages = false;
};

[[nodiscard]] inline uint64_t generate_unchecked_pages_id(EventLoop& loop) {
  return std::max<uint64_t>(loop.generate_random(), 1);
}

// Further incomplete segments are repaired only by reads, if storage restarts before it has copied them.
inline constexpr size_t kMaxStoredIncompleteSegmentCount = 4096;

struct SlotTableState {
  std::vector<uint64_t> sequence_sums;  // See SlotTable::get_durable_sums.
  bool has_lost_segments = false;       // The table was outdated, and no site has restored the segments yet.
  // Meanwhile, the starts of lost segments that have got a slot, but not all of their bytes.
  std::vector<ValuePosition> incomplete_segments;
};

struct ControlRecord {
  uint64_t segment_size = 0;
  uint64_t data_file_size = 0;
  SiteRecord site;
  Checkpoint checkpoint;
  std::vector<std::vector<StreamPosition>> boundaries;  // Of all 8 streams; see sample_boundaries.
  std::optional<Erasure> erasure;
  // Version 1 ends here.
  uint32_t container_slot_count = 0;
  uint32_t slot_count = 0;  // The slot table has at least this many durable entries.
  Scn deletion_scn;
  Scn page_deletion_scn;  // See StorageStatus for both.
  // Versions 2 and 3 end here.
  PageScnLogPosition page_scn_log_position;  // Covers the page writes before the checkpoint.
  // Version 4 ends here.
  uint64_t unchecked_pages_id = 0;  // See StorageStatus.
  // Version 5 ends here.
  Since<7, SlotTableState> slot_table;

  [[nodiscard]] std::optional<StreamPosition> find_erasure_end(StreamIndex stream) const {
    return erasure && stream < erasure->ends.size() ? erasure->ends[stream] : std::nullopt;
  }
  [[nodiscard]] StreamIndex get_stream_count() const;
  // `checkpoint` with one start per stream.
  [[nodiscard]] Checkpoint get_checkpoint() const;

  // These validate the fields of a request against this record. `max_size` limits the encoded `record`.
  [[nodiscard]] Result<> check_revision(uint64_t revision, bool allows_closed_role) const;
  [[nodiscard]] Result<> check_positions(const std::vector<StreamPosition>& positions) const;
  [[nodiscard]] Result<> check_site_update(const SiteRecord& record, uint64_t max_size) const;
};

inline constexpr size_t kMaxStoredBoundaryCount = 256;

// At most kMaxStoredBoundaryCount of `boundaries`, evenly spaced, with the first and the last. The others
// would only refine the recycling after a restart, and the record is written many times a second.
[[nodiscard]] std::vector<StreamPosition> sample_boundaries(const std::vector<StreamPosition>& boundaries);

// The stored control record. Calls must not overlap.
class ControlFile {
 public:
  ControlFile(DiskClient& disk, const StorageSettings& settings)
      : disk_(disk),
        settings_(settings),
        file_(disk, "control", settings.max_control_record_size, kFormatVersion) {}

  // `files` lists the directory. Returns the record of an empty site if the directory is new, and ends the
  // process if the record is corrupt or lost. Stores a record of an older version in the current one, and
  // a new unchecked_pages_id if the operator has requested that the page SCNs be discarded.
  Task<ControlRecord> load_record(const std::vector<DiskFile>& files);
  // Writes both copies durably. Removes boundaries from `record` if it does not fit otherwise.
  Task<> write_record(ControlRecord& record);
  [[nodiscard]] uint64_t get_max_site_record_size() const { return file_.get_max_body_size() / 2; }

 private:
  static constexpr uint32_t kFormatVersion = 6;
  // The format of cluster version 6.
  static constexpr uint32_t kPreviousFormatVersion = 5;

  DiskClient& disk_;
  const StorageSettings& settings_;
  RecordFile file_;
  ClusterVersion cluster_version_ = kFirstClusterVersion;  // Of the stored record. It never decreases.
};

}  // namespace redoguard::storage
