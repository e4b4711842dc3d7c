#include "cluster/storage/pages/page_scn_log.h"

#include <map>

#include "cluster/storage/files/record_file.h"
#include "common/base/check.h"
#include "common/base/checksum.h"
#include "common/base/serialization.h"

namespace redoguard::storage {
namespace {

struct LogRecord {
  Scn max_scn;  // Of this record and all earlier ones. Has kRewoundPageFlag if one of their SCNs has it.
  std::vector<PageVersion> versions;
};

// An entry lowers the SCN of a page that is deleted or rewound. Without a second copy, corruption of that
// entry would restore the earlier one, and the page would count as a lost write.
constexpr uint64_t kCopyCount = 2;
constexpr uint64_t kErasureStepSize = 4 * kMebibyte;

std::string get_file_name(uint64_t generation) { return fmt::format("page-scn-log-{}", generation % 2); }

uint64_t get_copy_size(size_t version_count) {
  return round_up(
      sizeof(EnvelopeHeader) + sizeof(Scn) + sizeof(uint32_t) + version_count * sizeof(PageVersion),
      kDiskBlockSize);
}

// Idempotent, so the result does not depend on how many copies of the record are intact.
uint64_t extend_file_checksum(uint64_t file_checksum, uint32_t record_checksum) {
  if (static_cast<uint32_t>(file_checksum) == record_checksum) return file_checksum;
  return uint64_t{compute_crc32c(get_object_bytes(file_checksum))} << 32 | record_checksum;
}

}  // namespace

uint64_t PageScnLog::get_record_size(size_t version_count) {
  return kCopyCount * get_copy_size(version_count);
}

void PageScnLog::raise_max_scn(Scn stored_scn) {
  max_scn_ = std::max(max_scn_, Scn{stored_scn.value & ~kRewoundPageFlag});
  has_rewound_pages_ |= (stored_scn.value & kRewoundPageFlag) != 0;
}

Task<PageScnLog::File> PageScnLog::read_file(std::string name) {
  const SharedBytes bytes = co_await read_preallocated_file(disk_, std::move(name), file_size_);
  File file;
  ByteSpan previous_copy;
  for (uint64_t offset = 0; offset < file_size_;
       offset = std::max(offset + kDiskBlockSize, file.end_offset)) {
    const Result<Envelope> envelope = parse_envelope(bytes.get_span().substr(offset));
    if (!envelope || envelope->header.sequence < file.generation) continue;
    const Result<LogRecord> record = decode_value<LogRecord>(envelope->body);
    if (!record) continue;
    if (envelope->header.sequence > file.generation) file = {.generation = envelope->header.sequence};
    file.end_offset = offset + get_copy_size(record->versions.size());
    file.versions.insert(file.versions.end(), record->versions.begin(), record->versions.end());
    if (!record->versions.empty())
      file.prefix_checksums.push_back(
          extend_file_checksum(file.prefix_checksums.back(), envelope->header.checksum));
    raise_max_scn(record->max_scn);
    const SharedBytes copy = bytes.get_slice(offset, file.end_offset - offset);
    file.single_copy = copy.get_span() == previous_copy ? SharedBytes() : copy;
    previous_copy = copy.get_span();
  }
  co_return file;
}

Task<PageScnLog::Content> PageScnLog::open_files(PageScnLogPosition required_position,
                                                 uint64_t merged_generation) {
  max_scn_ = {};
  has_rewound_pages_ = false;
  std::map<uint64_t, File> files;  // By generation.
  for (uint64_t parity = 0; parity < 2; ++parity) {
    Task<File> read = read_file(get_file_name(parity));
    File file = co_await read;
    files[file.generation] = std::move(file);
  }
  // The disk may have lost every record of the current file.
  const uint64_t generation =
      std::max({files.rbegin()->first, required_position.generation, merged_generation + 1});
  const auto has_prefix = [&](uint64_t file_generation, uint64_t checksum) {
    return file_generation <= merged_generation ||
           std::ranges::count(files[file_generation].prefix_checksums, checksum) != 0;
  };
  // A file is reused only after its merge.
  const bool is_complete =
      required_position.generation == 0 ||
      (generation <= merged_generation + 2 &&
       has_prefix(required_position.generation - 1, required_position.previous_file_checksum) &&
       has_prefix(required_position.generation, required_position.current_file_checksum));
  File& previous = files[generation - 1];
  File& current = files[generation];
  if (generation - 1 == merged_generation) previous = {};
  position_ = {generation, previous.prefix_checksums.back(), current.prefix_checksums.back()};
  end_offset_ = current.end_offset;
  // A crash may have prevented the second copy, and the next control record will require this record.
  if (const uint64_t size = current.single_copy.size(); is_complete && size != 0 && size <= get_free_size()) {
    const std::string name = get_file_name(generation);
    const SharedBytes copy = disk_.gather_bytes(Bytes(current.single_copy.get_span()));
    co_await disk_.write_durably(name, end_offset_, copy);
    end_offset_ += size;
  }
  co_return Content{std::move(previous.versions), std::move(current.versions), is_complete};
}

// A removed file would need new space, which a full disk may refuse.
Task<> PageScnLog::replace_files() {
  for (uint64_t generation = 0; generation < 2; ++generation) {
    const std::string name = get_file_name(generation);
    for (uint64_t offset = 0; offset < file_size_; offset += kErasureStepSize) {
      const Bytes zeros(std::min(kErasureStepSize, file_size_ - offset), '\0');
      const SharedBytes stored = co_await disk_.read_range(name, offset, zeros.size());
      if (stored.get_span() == zeros) continue;
      const SharedBytes data = disk_.gather_bytes(zeros);
      co_await disk_.write_durably(name, offset, data);
    }
  }
  co_await open_files({}, position_.generation);
}

Task<> PageScnLog::append_record(DatabaseId database_id, std::vector<PageVersion> versions) {
  for (const PageVersion& version : versions) {
    if (version.scn.value < kSkippedChangeFlag) raise_max_scn(version.scn);
  }
  const Scn stored_max_scn{max_scn_.value | (has_rewound_pages_ ? kRewoundPageFlag : 0)};
  const bool has_entries = !versions.empty();
  const SharedBytes record = disk_.gather_bytes(seal_envelope(
      database_id, position_.generation, encode_value(LogRecord{stored_max_scn, std::move(versions)})));
  REDOGUARD_CHECK(kCopyCount * record.size() <= get_free_size(), "record_size={} free_size={}", record.size(),
                  get_free_size());
  const std::string name = get_file_name(position_.generation);
  const uint64_t start_offset = std::exchange(end_offset_, end_offset_ + kCopyCount * record.size());
  // Separate requests, so that a lost write does not remove both copies.
  for (uint64_t copy_index = 0; copy_index < kCopyCount; ++copy_index) {
    const uint64_t offset = start_offset + copy_index * record.size();
    co_await disk_.write_durably(name, offset, record);
  }
  if (has_entries) {
    position_.current_file_checksum = extend_file_checksum(
        position_.current_file_checksum, load_unaligned<EnvelopeHeader>(record.data()).checksum);
  }
}

// One record of the new generation invalidates all older records of the file.
Task<> PageScnLog::switch_files(DatabaseId database_id) {
  position_ = {position_.generation + 1, position_.current_file_checksum};
  end_offset_ = 0;
  return append_record(database_id, {});
}

}  // namespace redoguard::storage
