#pragma once

#include "runtime/disk.h"
#include "storage/storage_settings.h"

namespace redoguard {

class StorageServer;

// A site's storage service: serves protocol/storage_messages.h from `disk`. It creates its own loops, and
// recovers the directory before it accepts connections. `disk` must outlive it.
class StorageService {
 public:
  StorageService(Runtime& runtime, Disk& disk, const StorageSettings& settings);
  ~StorageService();

 private:
  std::unique_ptr<StorageServer> server_;
};

}  // namespace redoguard
