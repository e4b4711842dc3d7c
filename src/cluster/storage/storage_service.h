#pragma once

#include "cluster/storage/storage_settings.h"
#include "common/runtime/disk.h"

namespace redoguard {

class StorageServer;

// A site's storage service: serves protocol/storage_messages.h from `disk`. It creates its own loops, and
// recovers the directory before it accepts connections. `disk` must outlive it.
class StorageService {
 public:
  StorageService(Runtime& runtime, Disk& disk, const StorageSettings& settings);
  ~StorageService();

  // The loop that appends redo. A client on it needs no thread switch.
  [[nodiscard]] EventLoop& get_loop() const;
  // For how long the disk has hung or the page loop has stalled; 0 until that stops the renewal of leases.
  // Call it on get_loop().
  [[nodiscard]] Duration get_stall_time() const;
  // Thread-safe. Replaces StorageSettings::sites.
  void set_sites(std::vector<std::string> sites);

 private:
  std::unique_ptr<StorageServer> server_;
};

}  // namespace redoguard
