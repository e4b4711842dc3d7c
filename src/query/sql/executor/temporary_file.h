#pragma once

// The files into which statements spill. They have no name, so the kernel frees them when the process ends.
// Other threads make the system calls that can block, while the caller waits through its WorkMeter.
// Functions throw SqlError: 53400 past TemporaryFileSettings::max_size, 53100 for a full volume, and 58030.

#include <filesystem>
#include <future>
#include <memory>

#include "common/base/memory_budget.h"

namespace redoguard::sql {

struct TemporaryFileSettings {
  std::filesystem::path directory;
  uint64_t max_size = 0;  // Of all files of the process. With 0 nothing spills, as in a simulation.
  size_t spill_threshold = 64 * kMebibyte;  // See WorkMemory::should_spill.
};

// For the whole process, while no statement runs.
void configure_temporary_files(TemporaryFileSettings settings);
[[nodiscard]] const TemporaryFileSettings& get_temporary_file_settings();
[[nodiscard]] MemoryBudget& get_temporary_file_budget();
// The space that the files leave free on their volume.
[[nodiscard]] uint64_t compute_volume_reserve(uint64_t volume_size);

// A sequence of blocks, each of which is written once.
class TemporaryFile {
 public:
  struct Block {
    uint64_t offset = 0;
    uint32_t size = 0;
    uint32_t checksum = 0;
  };

  TemporaryFile();
  TemporaryFile(const TemporaryFile&) = delete;
  TemporaryFile& operator=(const TemporaryFile&) = delete;
  ~TemporaryFile();

  // Buffers `bytes`, and waits only while the previous write has not ended.
  [[nodiscard]] Block append_block(ByteSpan bytes);
  // Precedes the first read of the appended blocks.
  void flush_blocks();
  // Replaces the content of `bytes`.
  void read_block(const Block& block, Bytes& bytes) const;

 private:
  struct Descriptor;

  void start_write();

  std::shared_ptr<Descriptor> descriptor_;  // A system call may outlive a cancelled statement.
  MemoryCharge charge_{get_temporary_file_budget()};
  Bytes buffer_;
  uint64_t buffer_offset_ = 0;
  std::future<int> pending_write_;  // Gives an errno value, or 0.
};

}  // namespace redoguard::sql
