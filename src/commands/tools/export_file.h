#pragma once

#include <filesystem>
#include <fstream>

#include "common/base/result.h"

namespace redoguard {

// An export that is being written. It has a temporary name until publish_file succeeds, and mode 0600 because
// it holds row data.
class ExportFile {
 public:
  // In a dry run, publishing makes its checks but leaves no file.
  explicit ExportFile(std::filesystem::path file, bool is_dry_run = false)
      : file_(std::move(file)), is_dry_run_(is_dry_run) {}
  ~ExportFile();
  ExportFile(const ExportFile&) = delete;
  ExportFile& operator=(const ExportFile&) = delete;

  // Removes what killed processes have left. No export to `directory` may be running.
  static void remove_temporary_files(const std::filesystem::path& directory);

  [[nodiscard]] Result<> open_file();
  [[nodiscard]] std::ostream& get_stream() { return stream_; }
  // Whether the file exists, is not empty, and has a line for each transaction that was written.
  [[nodiscard]] bool is_already_exported();
  // Atomic and durable. Fails with kConflict if the file exists with other content.
  [[nodiscard]] Result<> publish_file();
  // Like publish_file, but replaces the file with the further extension ".incomplete".
  [[nodiscard]] Result<> publish_incomplete_file();

 private:
  [[nodiscard]] Result<> rename_temporary_file(const std::filesystem::path& file) const;

  std::filesystem::path file_;
  bool is_dry_run_;
  std::string temporary_file_;
  std::ofstream stream_;
};

}  // namespace redoguard
