#pragma once

#include <absl/container/flat_hash_map.h>

#include <filesystem>
#include <mutex>
#include <thread>

#include "common/files/directory_lock.h"
#include "common/runtime/disk.h"

namespace redoguard {

// A locked storage directory, and the disk operations as blocking system calls. Thread-safe.
class Directory {
 public:
  // Creates the directory if it is absent. kConflict if another process has it open.
  [[nodiscard]] static Result<std::unique_ptr<Directory>> open_directory(const std::filesystem::path& path);
  Directory(std::filesystem::path path, OwnedDescriptor descriptor, DirectoryLock lock)
      : path_(std::move(path)), descriptor_(std::move(descriptor)), lock_(std::move(lock)) {}

  [[nodiscard]] const DirectoryLock& get_lock() const { return lock_; }
  // Opens for direct I/O, where the file system supports it.
  [[nodiscard]] Result<std::shared_ptr<OwnedDescriptor>> open_file(const std::string& name);
  // Returns a descriptor that no other thread gets. Linux reports a failed writeback once per descriptor, so
  // a flush by another thread could otherwise consume the error of this thread's write.
  [[nodiscard]] Result<std::shared_ptr<OwnedDescriptor>> open_file_for_thread(const std::string& name);
  // `read_buffer` receives the bytes of kRead.
  [[nodiscard]] Result<DiskResponse> execute_request(const DiskRequest& request, char* read_buffer);
  [[nodiscard]] tl::unexpected<Error> make_system_error(const char* call, const std::string& name,
                                                        int error_number) const;

 private:
  Result<std::shared_ptr<OwnedDescriptor>> open_cached_file(const std::string& name,
                                                            std::thread::id thread_id);
  // Fails if path_ no longer names the open directory, whose files the next process would then not find.
  Result<> check_path() const;
  Result<> drop_cached_bytes() const;
  Result<DiskResponse> transfer_bytes(const DiskRequest& request, char* read_buffer);
  Result<DiskResponse> change_size(const DiskRequest& request);
  Result<DiskResponse> deallocate_range(const DiskRequest& request);
  Result<DiskResponse> list_data_ranges(const DiskRequest& request);
  Result<DiskResponse> remove_file(const std::string& name);
  Result<DiskResponse> list_files() const;
  Result<DiskResponse> sync_directory() const;

  const std::filesystem::path path_;
  const OwnedDescriptor descriptor_;
  const DirectoryLock lock_;
  std::mutex mutex_;
  absl::flat_hash_map<std::pair<std::string, std::thread::id>, std::shared_ptr<OwnedDescriptor>> open_files_;
};

}  // namespace redoguard
