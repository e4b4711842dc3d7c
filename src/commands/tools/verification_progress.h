#pragma once

#include <filesystem>

#include "common/protocol/value_messages.h"

namespace redoguard {

// The result of VerifySegments for one aligned range of kMaxSegmentVerificationSize.
struct VerifiedChunk {
  ValuePosition start;
  RedoOffset end;  // The frames that start before it have been read.
  std::vector<StreamRange> intact_ranges;
};

// The part of a `verify` that has ended without a finding.
struct VerificationProgress {
  DatabaseId database_id;
  std::vector<std::string> sites;
  std::optional<Scn> first_scn;
  PageId next_page_id;
  uint64_t used_page_count = 0;
  std::vector<uint64_t> scanned_tree_stamps;  // Of the tables whose values are intact.
  uint64_t partial_tree_stamp = 0;
  Bytes next_key;  // In that table.
  uint64_t value_count = 0;
  std::vector<std::vector<VerifiedChunk>> chunks;  // By site.
  std::vector<uint64_t> compared_tree_stamps;      // Of the tables whose indexes match.
};

// Keeps a VerificationProgress across commands. The methods throw TreeError.
class ProgressFile {
 public:
  ProgressFile() = default;
  // With an empty `path`, nothing is stored.
  explicit ProgressFile(std::filesystem::path path) : path_(std::move(path)) {}

  // Returns whether the file exists. Refuses one of another database or other sites, and any other content.
  bool load_progress(DatabaseId database_id, const std::vector<std::string>& sites);
  [[nodiscard]] VerificationProgress& get_progress() { return progress_; }
  // True at the start, and then every few seconds.
  [[nodiscard]] bool is_store_due() const {
    return !path_.empty() && TimePoint::clock::now() >= next_store_time_;
  }
  void store_progress();
  void remove_file() const;

 private:
  std::filesystem::path path_;
  VerificationProgress progress_;
  TimePoint next_store_time_;
};

}  // namespace redoguard
