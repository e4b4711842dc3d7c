#include "commands/tools/verification_progress.h"

#include <absl/strings/str_join.h>

#include <fstream>

#include "common/base/checksum.h"
#include "common/files/private_files.h"
#include "query/collector/reference_scan.h"

namespace redoguard {
namespace {

constexpr Duration kProgressStoreInterval = 5s;

// The number changes with the encoding of VerificationProgress.
std::string make_progress_header(ByteSpan body) {
  return fmt::format("redoguard verify 1 {:08x}\n", compute_crc32c(body));
}

}  // namespace

bool ProgressFile::load_progress(DatabaseId database_id, const std::vector<std::string>& sites) {
  progress_ = {database_id, sites};
  std::error_code error;
  if (path_.empty() || !std::filesystem::exists(path_, error)) return false;
  std::ifstream file(path_, std::ios::binary);
  std::string header(make_progress_header({}).size(), '\0');
  file.read(header.data(), std::ssize(header));
  std::ostringstream body;
  if (header.starts_with("redoguard verify")) body << file.rdbuf();
  Result<VerificationProgress> stored = make_error(ErrorCode::kCorruption, "checksum mismatch");
  if (header == make_progress_header(body.view())) stored = decode_value<VerificationProgress>(body.view());
  if (!stored) {
    throw TreeError(
        ErrorCode::kInvalidArgument,
        fmt::format("file={} is no intact progress file of this release; remove it or name another",
                    path_.string()));
  }
  if (stored->database_id != database_id || stored->sites != sites) {
    throw TreeError(
        ErrorCode::kConflict,
        fmt::format(
            "file={} has the progress of database_id={} sites={}, but this run has database_id={} sites={}",
            path_.string(), stored->database_id, absl::StrJoin(stored->sites, ","), database_id,
            absl::StrJoin(sites, ",")));
  }
  progress_ = std::move(*stored);
  return true;
}

void ProgressFile::store_progress() {
  const Bytes body = encode_value(progress_);
  if (const Result<> outcome = write_private_file(path_, make_progress_header(body) + body); !outcome)
    throw TreeError(ErrorCode::kIoError, outcome.error().message);
  next_store_time_ = TimePoint::clock::now() + kProgressStoreInterval;
}

void ProgressFile::remove_file() const {
  std::error_code error;
  if (!path_.empty()) std::filesystem::remove(path_, error);
  if (error)
    throw TreeError(ErrorCode::kIoError,
                    fmt::format("cannot remove {}: {}", path_.string(), error.message()));
}

}  // namespace redoguard
