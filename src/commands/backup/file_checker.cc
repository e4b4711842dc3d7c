#include "commands/backup/file_checker.h"

namespace redoguard::backup {

void FileChecker::restart_check(FileSizes files) {
  unchecked_files_ = std::move(files);
  open_file_.reset();
}

std::optional<FileDamage> FileChecker::find_damage(const FileSizes& required_files, TimePoint deadline) {
  while (const std::optional<FileReference> reference = find_unchecked_file(required_files)) {
    try {
      check_next_block(*reference);
    } catch (const BackupError& error) {
      finish_file(reference->number);
      return FileDamage{reference->number, error.what()};
    }
    if (std::chrono::steady_clock::now() >= deadline) break;
  }
  return std::nullopt;
}

std::optional<FileReference> FileChecker::find_unchecked_file(const FileSizes& required_files) const {
  for (const auto& [number, size] : unchecked_files_) {
    if (required_files.contains(number)) return FileReference{number, size};
  }
  return std::nullopt;
}

void FileChecker::check_next_block(const FileReference& reference) {
  if (!open_file_ || !open_file_->covers_reference(reference)) {
    open_file_ = directory_.open_file(reference);
    open_file_->check_completeness();
    next_block_index_ = 0;
  }
  const std::vector<BlockReader::Block>& blocks = open_file_->get_blocks();
  if (next_block_index_ < blocks.size()) open_file_->read_payload(blocks[next_block_index_++]);
  if (next_block_index_ == blocks.size()) finish_file(reference.number);
}

void FileChecker::finish_file(uint64_t file_number) {
  unchecked_files_.erase(file_number);
  open_file_.reset();
}

std::optional<std::string> find_file_damage(const BackupDirectory& directory,
                                            const FileReference& reference) {
  const FileSizes files{{reference.number, reference.size}};
  const std::optional<FileDamage> damage = FileChecker(directory, files).find_damage(files);
  if (!damage) return std::nullopt;
  return damage->description;
}

}  // namespace redoguard::backup
