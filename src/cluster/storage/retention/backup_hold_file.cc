#include "cluster/storage/retention/backup_hold_file.h"

#include "common/base/serialization.h"

namespace redoguard::storage {
namespace {

constexpr const char* kHoldFileName = "backups";
constexpr size_t kMaxStoredHoldCount = 8;
constexpr uint64_t kMaxHoldSize = 7 * kKibibyte;
constexpr uint64_t kFileSize = 64 * kKibibyte;

struct StoredGap {
  Scn start_scn;
  WallTime detection_time{};
};

// Format 1, which is independent of the messages.
struct StoredHold {
  uint64_t backup_id = 0;
  std::string directory;
  bool is_followed = false;
  Epoch epoch;
  std::vector<RedoOffset> offsets;
  Scn scn;
  Scn archived_scn;
  WallTime archived_time{};
  bool is_restorable = false;
  std::optional<StoredGap> last_gap;
  std::string source_site;
  std::string failure;
  WallTime report_time{};
};

StoredHold make_stored_hold(const RetentionHold& hold) {
  const BackupProgress& backup = *hold.backup;
  std::optional<StoredGap> gap;
  if (backup.last_gap) gap = {backup.last_gap->start_scn, backup.last_gap->detection_time};
  return {backup.backup_id,   backup.directory,    backup.is_followed,   hold.epoch,           hold.offsets,
          hold.scn,           backup.archived_scn, backup.archived_time, backup.is_restorable, gap,
          backup.source_site, backup.failure,      backup.report_time};
}

RetentionHold restore_hold(const StoredHold& stored) {
  std::optional<BackupGap> gap;
  if (stored.last_gap) gap = {stored.last_gap->start_scn, stored.last_gap->detection_time};
  return make_backup_hold({.backup_id = stored.backup_id,
                           .directory = stored.directory,
                           .is_followed = stored.is_followed,
                           .archived_scn = stored.archived_scn,
                           .archived_time = stored.archived_time,
                           .is_restorable = stored.is_restorable,
                           .last_gap = gap,
                           .source_site = stored.source_site,
                           .failure = stored.failure,
                           .report_time = stored.report_time},
                          stored.epoch, stored.offsets, stored.scn);
}

}  // namespace

BackupHoldFile::BackupHoldFile(DiskClient& disk, const DatabaseId& database_id)
    : disk_(disk), database_id_(database_id), file_(disk, kHoldFileName, kFileSize) {}

Task<std::vector<RetentionHold>> BackupHoldFile::load_holds() {
  const std::vector<DiskFile> files = co_await disk_.list_files();
  const auto is_hold_file = [](const DiskFile& file) { return file.name.starts_with(kHoldFileName); };
  std::optional<std::vector<RetentionHold>> holds;
  if (std::ranges::any_of(files, is_hold_file)) holds = co_await open_files();
  co_return holds.value_or(std::vector<RetentionHold>());
}

Task<std::optional<std::vector<RetentionHold>>> BackupHoldFile::open_files() {
  for (int copy = 0; copy < 2; ++copy) {
    const std::string name = fmt::format("{}-{}", kHoldFileName, copy);
    const bool is_allocated = co_await disk_.allocate_file(name, kFileSize);
    if (!is_allocated) co_return std::nullopt;
  }
  const std::optional<Envelope> envelope = co_await file_.load_record();
  is_open_ = true;
  std::vector<RetentionHold> holds;
  if (!envelope || envelope->header.database_id != database_id_) co_return holds;
  const auto stored_holds = decode_value<std::vector<StoredHold>>(envelope->body);
  if (!stored_holds) disk_.terminate_process("malformed backup holds");
  std::ranges::transform(*stored_holds, std::back_inserter(holds), restore_hold);
  co_return holds;
}

Task<Result<>> BackupHoldFile::write_holds(const std::vector<RetentionHold>& holds) {
  if (holds.size() > kMaxStoredHoldCount) {
    co_return make_error(
        ErrorCode::kLimitExceeded,
        "redo is already retained for {} backup directories; run `redoguard backup DIR --release`",
        kMaxStoredHoldCount);
  }
  std::vector<StoredHold> stored_holds;
  for (const RetentionHold& hold : holds) {
    const size_t size = encode_value(stored_holds.emplace_back(make_stored_hold(hold))).size();
    if (size > kMaxHoldSize)
      co_return make_error(ErrorCode::kLimitExceeded, "hold_size={} exceeds {}", size, kMaxHoldSize);
  }
  if (!is_open_) co_await open_files();
  if (!is_open_) co_return make_error(ErrorCode::kDiskFull, "no space for backup holds");
  const Bytes body = encode_value(stored_holds);
  co_await file_.write_one_copy(database_id_, body);
  co_return Result<>();
}

}  // namespace redoguard::storage
