#include "commands/backup/object_file.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

namespace redoguard::backup {
namespace {

constexpr size_t kParallelTransferCount = 4;
// A block's header, after which a scan of the headers skips the payload.
constexpr uint64_t kMinDownloadSize = 64 * kKibibyte;
constexpr uint64_t kMaxSequentialGap = 512 * kKibibyte;
// A listing can miss a part while the writer replaces small parts.
constexpr int kMaxListingCount = 3;
// In the key of a large part, whose size is not known when the key is created.
constexpr uint64_t kUnknownEnd = 999'999'999'999;

// A key is never written with two contents, apart from a conditional write of none. So a request that takes
// effect late is harmless.
std::string format_part_key(uint64_t number, uint64_t start, uint64_t end) {
  return fmt::format("{}/{:012}-{:012}", format_file_name(number), start, end);
}

}  // namespace

PartListing list_parts(ObjectStore& objects, const std::string& key_prefix) {
  PartListing listing;
  for (const ObjectEntry& entry : get_store_value(objects.list_objects(key_prefix))) {
    const std::pair<std::string, std::string> names = absl::StrSplit(entry.key, absl::MaxSplits('/', 1));
    const std::pair<std::string, std::string> bounds = absl::StrSplit(names.second, '-');
    const std::optional<uint64_t> number = parse_file_name(names.first);
    FilePart part{.key = entry.key, .modification_time = entry.modification_time};
    if (number && absl::SimpleAtoi(bounds.first, &part.start) && absl::SimpleAtoi(bounds.second, &part.end) &&
        entry.key == format_part_key(*number, part.start, part.end)) {
      part.end = std::min(part.end, part.start + entry.size);
      listing.files[*number].push_back(std::move(part));
    } else if (!entry.key.empty() && !entry.key.ends_with('/')) {  // Some tools create directory markers.
      listing.other_keys.push_back(entry.key);
    }
  }
  for (auto& [number, parts] : listing.files) std::ranges::sort(parts, {}, &FilePart::start);
  return listing;
}

FileParts list_file_parts(ObjectStore& objects, uint64_t number) {
  return list_parts(objects, format_file_name(number) + "/").files[number];
}

uint64_t get_covered_size(const FileParts& parts) {
  uint64_t size = 0;
  for (const FilePart& part : parts) {
    if (part.start <= size) size = std::max(size, part.end);
  }
  return size;
}

std::vector<std::string> list_replaced_keys(const FileParts& parts, WallTime time) {
  FileParts sorted_parts = parts;
  std::ranges::sort(sorted_parts, {}, [](const FilePart& part) { return std::pair(part.start, ~part.end); });
  std::vector<std::string> keys;
  const FilePart* large_part = nullptr;
  for (const FilePart& part : sorted_parts) {
    if (large_part == nullptr || part.end > large_part->end) {
      large_part = &part;
    } else if (part.start < part.end && large_part->modification_time < time) {
      keys.push_back(part.key);
    }
  }
  return keys;
}

ObjectInputFile::ObjectInputFile(std::shared_ptr<ObjectStore> objects, const std::string& url,
                                 uint64_t number, FileParts parts)
    : objects_(std::move(objects)),
      name_(url + "/" + format_file_name(number)),
      number_(number),
      parts_(std::move(parts)) {}

SharedBytes ObjectInputFile::read_range(uint64_t offset, uint64_t size) {
  const bool is_sequential =
      last_read_end_ && offset >= *last_read_end_ && offset - *last_read_end_ <= kMaxSequentialGap;
  Bytes bytes;
  for (int listing_count = 0; bytes.size() < size;) {
    const uint64_t missing_size = size - bytes.size();
    const ByteSpan piece = fetch_bytes(offset + bytes.size(), missing_size, is_sequential);
    bytes.append(piece.substr(0, missing_size));
    if (!piece.empty()) {
      listing_count = 0;
      continue;
    }
    if (++listing_count > kMaxListingCount)
      throw BackupError(ErrorCode::kCorruption, "file={} has no part with offset={}", name_,
                        offset + bytes.size());
    downloads_.clear();
    parts_ = list_file_parts(*objects_, number_);
  }
  last_read_end_ = offset + size;
  return SharedBytes(std::move(bytes));
}

ByteSpan ObjectInputFile::fetch_bytes(uint64_t offset, uint64_t size, bool is_sequential) {
  while (!downloads_.empty() && (offset < downloads_.front().start || offset >= downloads_.front().end))
    downloads_.pop_front();
  // The rest of a download of minimum size does not show that the reads are sequential.
  const bool reads_ahead =
      is_sequential &&
      (downloads_.empty() || downloads_.front().end - downloads_.front().start > kMinDownloadSize);
  if (downloads_.empty() &&
      !start_download(offset, reads_ahead ? UINT64_MAX : offset + std::max(size, kMinDownloadSize)))
    return {};
  while (reads_ahead && downloads_.size() < kParallelTransferCount) {
    if (!start_download(downloads_.back().end, UINT64_MAX)) break;
  }
  const Result<StoredObject>& object = downloads_.front().result.get();
  if (!object && object.error().code != ErrorCode::kNotFound) throw StoreError(object.error());
  if (!object) return {};
  return ByteSpan(object->content)
      .substr(std::min(object->content.size(), offset - downloads_.front().start));
}

bool ObjectInputFile::start_download(uint64_t start, uint64_t end) {
  const FilePart* best = nullptr;
  for (const FilePart& part : parts_) {
    if (part.start <= start && part.end > (best != nullptr ? best->end : start)) best = &part;
  }
  if (best == nullptr) return false;
  end = std::min(end, best->end);
  downloads_.push_back({start, end,
                        std::async(std::launch::async, &ObjectStore::get_object, objects_, best->key,
                                   ObjectRange{start - best->start, end - start})});
  return true;
}

void ObjectOutputFile::append_bytes(ByteSpan bytes) {
  state_.write_time = std::chrono::ceil<WallTime::duration>(std::chrono::system_clock::now());
  tail_.append(bytes);
  if (tail_.size() >= kPartSize) upload_tail();
}

void ObjectOutputFile::sync_file() {
  if (tail_.size() > synced_tail_size_ && small_part_count_ + 1 >= kMaxSmallPartCount) upload_tail();
  if (tail_.size() > synced_tail_size_) {
    if (small_part_count_++ == 0)
      get_store_value(objects_->put_object(format_part_key(number_, tail_start_, kUnknownEnd), {}, ""));
    FilePart part{.start = tail_start_ + synced_tail_size_, .end = tail_start_ + tail_.size()};
    part.key = format_part_key(number_, part.start, part.end);
    get_store_value(objects_->put_object(part.key, ByteSpan(tail_).substr(synced_tail_size_), std::nullopt));
    synced_tail_size_ = tail_.size();
    wait_for_uploads(0);
    state_.parts.push_back(std::move(part));
  }
  wait_for_uploads(0);
}

void ObjectOutputFile::upload_tail() {
  wait_for_uploads(kParallelTransferCount - 1);
  const FilePart part{format_part_key(number_, tail_start_, kUnknownEnd), tail_start_,
                      tail_start_ + tail_.size()};
  tail_start_ = part.end;
  synced_tail_size_ = 0;
  small_part_count_ = 0;
  auto upload = [objects = objects_, key = part.key, content = std::exchange(tail_, {})] {
    return objects->put_object(key, content, std::nullopt);
  };
  uploads_.push_back({std::async(std::launch::async, std::move(upload)), part});
}

void ObjectOutputFile::wait_for_uploads(size_t max_pending_count) {
  FileParts& parts = state_.parts;
  for (; uploads_.size() > max_pending_count; uploads_.pop_front()) {
    get_store_value(uploads_.front().result.get());
    const FilePart& part = uploads_.front().part;
    for (; !parts.empty() && parts.back().start >= part.start; parts.pop_back())
      state_.replaced_keys.emplace_back(std::chrono::steady_clock::now(), parts.back().key);
    parts.push_back(part);
  }
}

}  // namespace redoguard::backup
