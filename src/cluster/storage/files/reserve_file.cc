#include "cluster/storage/files/reserve_file.h"

namespace redoguard::storage {
namespace {

constexpr const char* kFileName = "reserve";
// A step is smaller than a segment, so the redo cannot take it.
constexpr uint64_t kStepCount = 16;

}  // namespace

Task<> ReserveFile::open_file() {
  const std::vector<DiskFile> files = co_await disk_.list_files();
  if (const auto file = std::ranges::find(files, kFileName, &DiskFile::name); file != files.end())
    size_ = file->size;
  co_await refill_file();
}

Task<> ReserveFile::refill_file() {
  if (size_ >= settings_.reserve_file_size || std::exchange(is_resizing_, true)) co_return;
  const std::string name = kFileName;
  const uint64_t free_size = co_await disk_.get_free_size();
  if (free_size >= settings_.reserved_disk_size + settings_.reserve_file_size) {
    const bool is_allocated = co_await disk_.allocate_file(name, settings_.reserve_file_size);
    if (is_allocated) size_ = settings_.reserve_file_size;
  }
  is_resizing_ = false;
  resize_finished_.notify_all();
}

Task<bool> ReserveFile::release_space() {
  while (is_resizing_) co_await resize_finished_.wait_for_notification();
  if (size_ == 0) co_return false;
  is_resizing_ = true;
  const std::string name = kFileName;
  size_ -= std::min(size_, round_up(settings_.reserve_file_size / kStepCount + 1, kDiskBlockSize));
  const bool is_resized = co_await disk_.resize_file(name, size_);
  is_resizing_ = false;
  resize_finished_.notify_all();
  co_return is_resized;
}

}  // namespace redoguard::storage
