#include "cluster/storage/backup_claims.h"

namespace redoguard::storage {
namespace {

constexpr const char* kFileName = "backups";
constexpr size_t kMaxClaimCount = 8;
constexpr uint64_t kMaxClaimSize = 7 * kKibibyte;
constexpr uint64_t kFileSize = 64 * kKibibyte;
// An interrupted backup can resume for this long.
constexpr Duration kClaimLifetime = 1h;

}  // namespace

BackupClaims::BackupClaims(DiskClient& disk, const ClusterConfiguration& configuration)
    : disk_(disk), configuration_(configuration), file_(disk, kFileName, kFileSize) {}

Task<> BackupClaims::load_claims() {
  const std::vector<DiskFile> files = co_await disk_.list_files();
  const auto is_claim_file = [](const DiskFile& file) { return file.name.starts_with(kFileName); };
  if (std::ranges::any_of(files, is_claim_file)) is_open_ = co_await open_files();
}

Task<bool> BackupClaims::open_files() {
  for (int copy = 0; copy < 2; ++copy) {
    const std::string name = fmt::format("{}-{}", kFileName, copy);
    const bool is_allocated = co_await disk_.allocate_file(name, kFileSize);
    if (!is_allocated) co_return false;
  }
  const std::optional<Envelope> envelope = co_await file_.load_record();
  if (!envelope || envelope->header.database_id != configuration_.database_id) co_return true;
  auto claims = decode_value<std::vector<BackupClaim>>(envelope->body);
  if (!claims) disk_.terminate_process("malformed backup claims");
  claims_ = std::move(*claims);
  co_return true;
}

Task<> BackupClaims::write_claims(std::vector<BackupClaim> claims) {
  const Bytes body = encode_value(claims);
  co_await file_.write_one_copy(configuration_.database_id, body);
  claims_ = std::move(claims);
}

Task<Result<EmptyResponse>> BackupClaims::execute_request(StoreBackupClaim request) {
  BackupClaim& claim = request.claim;
  if (request.database_id != configuration_.database_id || claim.offsets.empty() ||
      claim.offsets.size() != configuration_.stream_count) {
    co_return make_error(ErrorCode::kConflict,
                         "the claim is for another database: database_id={} offset_count={}",
                         request.database_id, claim.offsets.size());
  }
  std::vector<BackupClaim> claims = claims_;
  std::erase_if(claims, [&](const BackupClaim& other) { return other.backup_id == claim.backup_id; });
  if (claims.size() == kMaxClaimCount) {
    co_return make_error(
        ErrorCode::kLimitExceeded,
        "redo is already retained for {} backup directories; run `redoguard backup DIR --release`",
        kMaxClaimCount);
  }
  if (const size_t size = encode_value(claim).size(); size > kMaxClaimSize) {
    co_return make_error(ErrorCode::kLimitExceeded, "claim size={} exceeds {}", size, kMaxClaimSize);
  }
  if (!is_open_) is_open_ = co_await open_files();
  if (!is_open_) co_return make_error(ErrorCode::kDiskFull, "no space for backup claims");
  claim.report_time = disk_.get_loop().get_wall_time();
  claims.push_back(std::move(claim));
  auto task = write_claims(std::move(claims));
  co_await task;
  co_return EmptyResponse{};
}

Task<Result<EmptyResponse>> BackupClaims::execute_request(RemoveBackupClaim request) {
  std::vector<BackupClaim> claims = claims_;
  std::erase_if(claims, [&](const BackupClaim& claim) { return claim.backup_id == request.backup_id; });
  if (claims.size() == claims_.size()) co_return EmptyResponse{};
  auto task = write_claims(std::move(claims));
  co_await task;
  co_return EmptyResponse{};
}

void BackupClaims::remove_expired_claims() {
  std::erase_if(claims_, [this](const BackupClaim& claim) {
    return !claim.is_followed && disk_.get_loop().get_wall_time() - claim.report_time > kClaimLifetime;
  });
}

}  // namespace redoguard::storage
