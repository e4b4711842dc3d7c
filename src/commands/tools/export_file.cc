#include "commands/tools/export_file.h"

#include <unistd.h>

#include "platform/config/files.h"

namespace redoguard {
namespace {

constexpr std::string_view kTemporaryExtension = ".partial";

// An export is the only copy of its transactions. A repeated run finds its own, identical file.
bool may_replace_file(const std::filesystem::path& file, const std::filesystem::path& replacement) {
  std::error_code error;
  if (!std::filesystem::exists(file, error)) return !error;
  if (!std::filesystem::is_regular_file(file, error)) return false;
  using Iterator = std::istreambuf_iterator<char>;
  std::ifstream old_content(file);
  std::ifstream new_content(replacement);
  return std::filesystem::file_size(file, error) == 0 ||
         std::equal(Iterator(old_content), Iterator(), Iterator(new_content), Iterator());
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
  std::string name = fmt::format("{}.XXXXXX{}", file_.string(), kTemporaryExtension);
  const int descriptor = mkstemps(name.data(), kTemporaryExtension.size());
  if (descriptor < 0 || close(descriptor) != 0) return make_file_error(file_);
  temporary_file_ = std::move(name);
  stream_.open(temporary_file_);
  if (!stream_) return make_file_error(file_);
  return {};
}

bool ExportFile::is_already_exported() {
  if (std::error_code error; std::filesystem::file_size(file_, error) == 0 || error || !stream_.flush())
    return false;
  std::ifstream old_lines(file_);
  std::ifstream new_lines(temporary_file_);
  for (std::string old_line, new_line; std::getline(new_lines, new_line);) {
    // The SCN, epoch, thread and time. The rest can change once the site has begun to remove transactions.
    const std::string identity = new_line.substr(0, new_line.find(R"("void")"));
    while (!old_line.starts_with(identity)) {
      // A line without its newline may be truncated.
      if (!std::getline(old_lines, old_line).good()) return false;
    }
  }
  return new_lines.eof();
}

Result<> ExportFile::publish_file() {
  stream_.close();
  if (!stream_) return make_file_error(file_);
  if (!may_replace_file(file_, temporary_file_)) {
    return make_error(ErrorCode::kConflict,
                      "file={} has other content, possibly an earlier export; move it or name another file "
                      "with --export",
                      file_.string());
  }
  return rename_temporary_file(file_);
}

Result<> ExportFile::publish_incomplete_file() {
  stream_.close();
  if (!stream_) return make_file_error(file_);
  return rename_temporary_file(file_.string() + ".incomplete");
}

Result<> ExportFile::rename_temporary_file(const std::filesystem::path& file) const {
  if (is_dry_run_) return {};
  if (Result<> result = sync_path(temporary_file_); !result) return result;
  if (rename(temporary_file_.c_str(), file.c_str()) != 0) return make_file_error(file);
  return sync_path(std::filesystem::absolute(file).parent_path());
}

}  // namespace redoguard
