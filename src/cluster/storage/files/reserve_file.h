#pragma once

#include "cluster/storage/files/disk_client.h"
#include "cluster/storage/storage_settings.h"

namespace redoguard::storage {

// Holds disk space that other programs cannot take. Freeing a table needs a checkpoint, which may have to
// write new pages and page SCNs first.
class ReserveFile {
 public:
  ReserveFile(DiskClient& disk, const StorageSettings& settings)
      : disk_(disk), settings_(settings), resize_finished_(disk.get_loop()) {}

  Task<> open_file();
  // Restores the full size, unless the free space is below reserved_disk_size.
  Task<> refill_file();
  // Returns a part of the space to the file system; false if none is left.
  Task<bool> release_space();

 private:
  DiskClient& disk_;
  const StorageSettings& settings_;
  uint64_t size_ = 0;
  bool is_resizing_ = false;
  Condition resize_finished_;
};

}  // namespace redoguard::storage
