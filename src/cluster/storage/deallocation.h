#pragma once

#include "cluster/storage/disk_client.h"
#include "cluster/storage/storage_settings.h"

namespace redoguard::storage {

// Like DiskClient::deallocate_range, which blocks the file's writes and may occupy the device with discards.
// If `is_paced`, it does so in short steps and for at most a fifth of the time.
inline Task<bool> deallocate_gradually(DiskClient& disk, const StorageSettings& settings,
                                       std::string file_name, uint64_t offset, uint64_t size, bool is_paced) {
  constexpr int kPauseFactor = 4;
  EventLoop& loop = disk.get_loop();
  const uint64_t step_size = is_paced ? settings.deallocation_step_size : size;
  for (const uint64_t end = offset + size; offset < end; offset += step_size) {
    const TimePoint start_time = loop.get_time();
    const bool is_deallocated =
        co_await disk.deallocate_range(file_name, offset, std::min(step_size, end - offset));
    if (!is_deallocated) co_return false;
    const TimePoint end_time = loop.get_time();
    if (is_paced)
      co_await sleep_until(loop,
                           end_time + std::min<Duration>((end_time - start_time) * kPauseFactor, 100ms));
  }
  co_return true;
}

}  // namespace redoguard::storage
