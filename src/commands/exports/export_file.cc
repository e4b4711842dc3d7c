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

// The first piece of the next line, or an empty string if any piece is unreadable. Empty after the last line,
// and for a line without its newline, which may be truncated.
std::optional<std::string> read_line_start(LinePieceReader& reader) {
  std::optional<std::string> start;
  while (const std::optional<LinePiece> piece = reader.read_piece()) {
    if (!start || !piece->plaintext) start = piece->plaintext.value_or("");
    if (piece->is_last) return piece->has_newline ? start : std::nullopt;
  }
  return std::nullopt;
}

bool are_pieces_equal(const LinePiece& first, const LinePiece& second) {
  if (first.is_last != second.is_last || first.has_newline != second.has_newline) return false;
  return (first.plaintext && first.plaintext == second.plaintext) ||
         (first.is_encrypted == second.is_encrypted && first.stored_text == second.stored_text);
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
  LinePieceReader old_reader(old_lines, cipher_);
  LinePieceReader new_reader(new_lines, cipher_);
  std::optional<std::string> old_start = "";
  while (const std::optional<std::string> new_start = read_line_start(new_reader)) {
    // The SCN, epoch, thread and time. The rest can change once the site has begun to remove transactions.
    const std::string identity = new_start->substr(0, new_start->find(R"("void")"));
    while (old_start && !old_start->starts_with(identity)) old_start = read_line_start(old_reader);
    if (!old_start || identity.empty()) return false;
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
  LinePieceReader old_reader(old_lines, cipher_);
  LinePieceReader new_reader(new_lines, cipher_);
  while (const std::optional<LinePiece> old_piece = old_reader.read_piece()) {
    const std::optional<LinePiece> new_piece = new_reader.read_piece();
    if (!new_piece || !are_pieces_equal(*old_piece, *new_piece)) return false;
  }
  return old_lines.eof() && !new_reader.read_piece();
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
