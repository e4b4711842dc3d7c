// Replaces the disk of the storage process when redoguard_memory is linked.

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <fstream>

#include "platform/config/units.h"
#include "platform/disk/buffer_pool.h"
#include "platform/disk/directory.h"
#include "platform/disk/uring_disk.h"
#include "testing/memory_volume/memory_volume.h"

namespace redoguard {
namespace {

constexpr const char* kSizeVariable = "REDOGUARD_VOLUME_SIZE";

// Holds the lock of the data directory, and publishes its statistics beside it.
class BenchmarkVolume final : public MemoryVolume {
 public:
  BenchmarkVolume(uint64_t capacity, std::unique_ptr<Directory> directory, const std::string& statistics_file)
      : MemoryVolume(capacity),
        directory_(std::move(directory)),
        statistics_thread_([this, statistics_file](const std::stop_token& stop) {
          for (; !stop.stop_requested(); std::this_thread::sleep_for(100ms))
            store_statistics(statistics_file);
        }) {}

  std::shared_ptr<char> allocate_buffer(size_t size) override { return buffers_->allocate_buffer(size); }

 private:
  void store_statistics(const std::string& file) const {
    const Statistics& statistics = get_statistics();
    const std::vector<uint64_t> counts(statistics.durable_write_counts.begin(),
                                       statistics.durable_write_counts.end());
    std::ofstream(file + ".tmp") << fmt::format(
        R"({{"written_bytes": {}, "used_bytes": {}, "bucket_us": {}, "durable_write_counts": {}}})",
        statistics.written_size.load(), statistics.used_size.load(), kHistogramBucketWidth / 1us, counts);
    std::error_code error;  // The directory disappears with its cluster.
    std::filesystem::rename(file + ".tmp", file, error);
  }

  const std::unique_ptr<Directory> directory_;
  const std::shared_ptr<BufferPool> buffers_ = std::make_shared<BufferPool>();
  std::jthread statistics_thread_;
};

}  // namespace

Result<std::unique_ptr<Disk>> open_uring_disk(const std::filesystem::path& directory) {
  const char* size_text = std::getenv(kSizeVariable);
  const uint64_t capacity = parse_size(size_text != nullptr ? size_text : "").value_or(0);
  if (capacity == 0)
    return make_error(ErrorCode::kInvalidArgument, "{} must hold a size, such as 16GiB", kSizeVariable);
  Result<std::unique_ptr<Directory>> opened = Directory::open_directory(directory);
  if (!opened) return tl::unexpected(opened.error());
  spdlog::warn("the volume is in memory and ends with this process: capacity={}", capacity);
  return std::make_unique<BenchmarkVolume>(capacity, std::move(*opened), directory.string() + ".volume");
}

}  // namespace redoguard
