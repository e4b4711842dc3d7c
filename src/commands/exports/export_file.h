#pragma once

#include <filesystem>
#include <fstream>

#include "commands/exports/line_cipher.h"

namespace redoguard {

// An export that is being written. It has a temporary name until publish_file succeeds, and mode 0600 because
// it holds row data.
class ExportFile {
 public:
  // In a dry run, publishing makes its checks but leaves no file. With `cipher`, the file is encrypted, and
  // is compared by its plaintext.
  explicit ExportFile(std::filesystem::path file, bool is_dry_run = false, std::optional<Cipher> cipher = {})
      : file_(std::move(file)), is_dry_run_(is_dry_run), cipher_(std::move(cipher)) {}
  ~ExportFile();
  ExportFile(const ExportFile&) = delete;
  ExportFile& operator=(const ExportFile&) = delete;

  // Removes what killed processes have left. No export to `directory` may be running.
  static void remove_temporary_files(const std::filesystem::path& directory);

  [[nodiscard]] Result<> open_file();
  [[nodiscard]] std::ostream& get_stream() { return cipher_ ? encrypting_stream_ : stream_; }
  // For the content of another export, which is already encrypted or not.
  [[nodiscard]] std::ostream& get_raw_stream() { return stream_; }
  // Whether the file exists, is not empty, and has a line for each transaction that was written.
  [[nodiscard]] bool is_already_exported();
  // Atomic and durable. Fails with kConflict if the file exists with other content.
  [[nodiscard]] Result<> publish_file();
  // Like publish_file, but under the name with `suffix` appended. A file with other content that has this
  // name first gets the next free suffix ".1", ".2" and so on.
  [[nodiscard]] Result<> publish_with_suffix(std::string_view suffix);

 private:
  [[nodiscard]] bool may_replace_file(const std::filesystem::path& file) const;
  [[nodiscard]] Result<> rename_temporary_file(const std::filesystem::path& file) const;

  std::filesystem::path file_;
  bool is_dry_run_;
  std::string temporary_file_;
  std::optional<Cipher> cipher_;
  std::ofstream stream_;
  std::optional<EncryptingLineBuffer> encrypting_buffer_;
  std::ostream encrypting_stream_{nullptr};
};

}  // namespace redoguard
