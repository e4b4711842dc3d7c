#pragma once

// A data file in an object store is a set of *parts*: objects that each hold one range of it.

#include <deque>
#include <future>

#include "commands/backup/file_store.h"
#include "platform/object_store/object_store.h"

namespace redoguard::backup {

template <typename T>
T get_store_value(Result<T> result) {
  if (!result) throw StoreError(result.error());
  return get_value(std::move(result));
}

struct FilePart {
  std::string key;
  uint64_t start = 0;
  uint64_t end = 0;
  WallTime modification_time{};
};

using FileParts = std::vector<FilePart>;  // Ascending by start. They may overlap.

struct PartListing {
  std::map<uint64_t, FileParts> files;  // By number.
  std::vector<std::string> other_keys;
};

[[nodiscard]] PartListing list_parts(ObjectStore& objects, const std::string& key_prefix);
[[nodiscard]] FileParts list_file_parts(ObjectStore& objects, uint64_t number);
// The size up to the first missing byte.
[[nodiscard]] uint64_t get_covered_size(const FileParts& parts);

// The parts whose bytes are all in a larger one that was stored before `time`.
[[nodiscard]] std::vector<std::string> list_replaced_keys(const FileParts& parts, WallTime time);

// Reads ahead while the reads are sequential.
class ObjectInputFile final : public InputFile {
 public:
  ObjectInputFile(std::shared_ptr<ObjectStore> objects, const std::string& url, uint64_t number,
                  FileParts parts);

  [[nodiscard]] std::string get_name() const override { return name_; }
  [[nodiscard]] uint64_t get_size() const override { return get_covered_size(parts_); }
  [[nodiscard]] SharedBytes read_range(uint64_t offset, uint64_t size) override;

 private:
  struct Download {
    uint64_t start = 0;
    uint64_t end = 0;
    std::shared_future<Result<StoredObject>> result;
  };

  // Downloads from `start` to `end`, or to the end of its part. Returns false if no part holds `start`.
  bool start_download(uint64_t start, uint64_t end);
  // Returns the bytes from `offset` on that one download holds; empty if that part is missing.
  ByteSpan fetch_bytes(uint64_t offset, uint64_t size, bool is_sequential);

  std::shared_ptr<ObjectStore> objects_;
  std::string name_;
  uint64_t number_;
  FileParts parts_;
  std::deque<Download> downloads_;  // Contiguous.
  std::optional<uint64_t> last_read_end_;
};

// What the writer of a file knows without a listing.
struct WrittenFile {
  WallTime write_time{};                                        // Of the last append.
  FileParts parts;                                              // Those that are stored, and not replaced.
  std::deque<std::pair<TimePoint, std::string>> replaced_keys;  // With the time of the replacement.
};

// Each sync_file uploads a small part. A later large part replaces those, which bounds the number of objects.
// Its key is created first, with no content, so that a program that lists the objects and copies them much
// later finds the bytes of the small parts there.
class ObjectOutputFile final : public OutputFile {
 public:
  static constexpr uint64_t kPartSize = 8 * kMebibyte;
  static constexpr size_t kMaxSmallPartCount = 64;

  // `state` must outlive the file. Its owner deletes the replaced parts.
  ObjectOutputFile(std::shared_ptr<ObjectStore> objects, uint64_t number, WrittenFile& state)
      : objects_(std::move(objects)), number_(number), state_(state) {}

  void append_bytes(ByteSpan bytes) override;
  void sync_file() override;

 private:
  struct Upload {
    std::future<Result<std::string>> result;
    FilePart part;
  };

  void upload_tail();
  void wait_for_uploads(size_t max_pending_count);

  std::shared_ptr<ObjectStore> objects_;
  uint64_t number_;
  WrittenFile& state_;
  uint64_t tail_start_ = 0;
  Bytes tail_;  // The bytes after the last large part.
  uint64_t synced_tail_size_ = 0;
  size_t small_part_count_ = 0;  // In `tail_`.
  std::deque<Upload> uploads_;
};

}  // namespace redoguard::backup
