#include "commands/exports/export_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <random>

#include "platform/config/files.h"

namespace redoguard {
namespace {

constexpr std::string_view kTemporaryExtension = ".partial";

std::string find_numbered_name(const std::string& file) {
  std::error_code error;
  for (uint64_t number = 1;; ++number) {
    if (std::string name = fmt::format("{}.{}", file, number); !std::filesystem::exists(name, error))
      return name;
  }
}

tl::unexpected<Error> make_file_error(const std::filesystem::path& file) {
  return make_error(ErrorCode::kIoError, "cannot write file={}: {}; name another file with --export",
                    file.string(), std::system_category().message(errno));
}

}  // namespace

ExportFile::~ExportFile() {
  if (!temporary_file_.empty()) unlink(temporary_file_.c_str());
}

void ExportFile::remove_temporary_files(const std::filesystem::path& directory) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry->path().extension() == kTemporaryExtension) unlink(entry->path().c_str());
  }
}

Result<> ExportFile::open_file() {
  std::string name = fmt::format("{}.{:08x}{}", file_.string(), std::random_device()(), kTemporaryExtension);
  if (!open_private_file(name, O_WRONLY | O_CREAT | O_EXCL).is_open()) return make_file_error(file_);
  temporary_file_ = std::move(name);
  stream_.open(temporary_file_);
  if (!stream_) return make_file_error(file_);
  if (cipher_) encrypting_stream_.rdbuf(&encrypting_buffer_.emplace(*cipher_, stream_));
  return {};
}

bool ExportFile::is_already_exported() {
  if (std::error_code error; std::filesystem::file_size(file_, error) == 0 || error || !stream_.flush())
    return false;
  std::ifstream old_lines(file_);
  std::ifstream new_lines(temporary_file_);
  for (std::string old_line, new_line; std::getline(new_lines, new_line);) {
    new_line = decrypt_line(cipher_, std::move(new_line)).value_or("?");
    // The SCN, epoch, thread and time. The rest can change once the site has begun to remove transactions.
    const std::string identity = new_line.substr(0, new_line.find(R"("void")"));
    while (!old_line.starts_with(identity)) {
      // A line without its newline may be truncated.
      if (!std::getline(old_lines, old_line).good()) return false;
      old_line = decrypt_line(cipher_, std::move(old_line)).value_or("");
    }
  }
  return new_lines.eof();
}

// An export is the only copy of its transactions. A repeated run finds its own file, with the same lines.
bool ExportFile::may_replace_file(const std::filesystem::path& file) const {
  std::error_code error;
  if (!std::filesystem::exists(file, error)) return !error;
  if (!std::filesystem::is_regular_file(file, error)) return false;
  if (std::filesystem::file_size(file, error) == 0) return true;
  std::ifstream old_lines(file);
  std::ifstream new_lines(temporary_file_);
  for (std::string old_line, new_line; std::getline(old_lines, old_line);) {
    if (!std::getline(new_lines, new_line) || old_lines.eof() != new_lines.eof()) return false;
    if (old_line == new_line) continue;
    const std::optional<std::string> old_text = decrypt_line(cipher_, std::move(old_line));
    if (!old_text || old_text != decrypt_line(cipher_, std::move(new_line))) return false;
  }
  return old_lines.eof() && new_lines.peek() == std::ifstream::traits_type::eof();
}

Result<> ExportFile::publish_file() {
  stream_.close();
  if (!stream_) return make_file_error(file_);
  if (!may_replace_file(file_)) {
    return make_error(ErrorCode::kConflict,
                      "file={} has other content, possibly an earlier export; move it or name another file "
                      "with --export",
                      file_.string());
  }
  return rename_temporary_file(file_);
}

Result<> ExportFile::publish_with_suffix(std::string_view suffix) {
  stream_.close();
  const std::string file = fmt::format("{}{}", file_.string(), suffix);
  if (!stream_) return make_file_error(file);
  if (!is_dry_run_ && !may_replace_file(file) && rename(file.c_str(), find_numbered_name(file).c_str()) != 0)
    return make_file_error(file);
  return rename_temporary_file(file);
}

Result<> ExportFile::rename_temporary_file(const std::filesystem::path& file) const {
  if (is_dry_run_) return {};
  if (Result<> result = sync_path(temporary_file_); !result) return result;
  if (rename(temporary_file_.c_str(), file.c_str()) != 0) return make_file_error(file);
  return sync_path(std::filesystem::absolute(file).parent_path());
}

}  // namespace redoguard
