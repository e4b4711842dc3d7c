#include "cluster/storage/page_scn_log.h"

#include "cluster/storage/record_file.h"
#include "common/base/check.h"
#include "common/base/serialization.h"

namespace redoguard::storage {
namespace {

struct LogRecord {
  Scn max_scn;  // Of this record and all earlier ones.
  std::vector<PageVersion> versions;
};

// An entry lowers the SCN of a page that is deleted or rewound. Without a second copy, damage to that entry
// would restore the earlier one, and the page would count as a lost write.
constexpr uint64_t kCopyCount = 2;

std::string get_file_name(uint64_t generation) { return fmt::format("page-scn-log-{}", generation % 2); }

uint64_t get_copy_size(size_t version_count) {
  return round_up(
      sizeof(EnvelopeHeader) + sizeof(Scn) + sizeof(uint32_t) + version_count * sizeof(PageVersion),
      kDiskBlockSize);
}

}  // namespace

uint64_t PageScnLog::get_record_size(size_t version_count) {
  return kCopyCount * get_copy_size(version_count);
}

Task<PageScnLog::File> PageScnLog::read_file(std::string name) {
  const SharedBytes bytes = co_await read_preallocated_file(disk_, std::move(name), file_size_);
  File file;
  for (uint64_t offset = 0; offset < file_size_;
       offset = std::max(offset + kDiskBlockSize, file.end_offset)) {
    const Result<Envelope> envelope = parse_envelope(bytes.get_span().substr(offset));
    if (!envelope || envelope->header.sequence < file.generation) continue;
    const Result<LogRecord> record = decode_value<LogRecord>(envelope->body);
    if (!record) continue;
    if (envelope->header.sequence > file.generation) file = {.generation = envelope->header.sequence};
    file.end_offset = offset + get_copy_size(record->versions.size());
    file.versions.insert(file.versions.end(), record->versions.begin(), record->versions.end());
    max_scn_ = std::max(max_scn_, record->max_scn);
  }
  co_return file;
}

Task<PageScnLog::Content> PageScnLog::open_files() {
  max_scn_ = {};
  Task<File> first_read = read_file(get_file_name(0));
  Task<File> second_read = read_file(get_file_name(1));
  File previous = co_await first_read;
  File current = co_await second_read;
  if (previous.generation > current.generation) std::swap(previous, current);
  generation_ = std::max<uint64_t>(current.generation, 1);
  end_offset_ = current.end_offset;
  co_return Content{std::move(previous.versions), std::move(current.versions)};
}

Task<> PageScnLog::replace_files() {
  for (uint64_t generation = 0; generation < 2; ++generation) {
    const std::string name = get_file_name(generation);
    co_await disk_.remove_file(name);
  }
  co_await open_files();
}

Task<> PageScnLog::append_record(DatabaseId database_id, std::vector<PageVersion> versions) {
  for (const PageVersion& version : versions) {
    if (version.scn.value < kSkippedChangeFlag) max_scn_ = std::max(max_scn_, version.scn);
  }
  const SharedBytes record = disk_.gather_bytes(
      seal_envelope(database_id, generation_, encode_value(LogRecord{max_scn_, std::move(versions)})));
  REDOGUARD_CHECK(kCopyCount * record.size() <= get_free_size(), "record_size={} free_size={}", record.size(),
                  get_free_size());
  const std::string name = get_file_name(generation_);
  const uint64_t start_offset = std::exchange(end_offset_, end_offset_ + kCopyCount * record.size());
  // Separate requests, so that a lost write does not remove both copies.
  for (uint64_t copy_index = 0; copy_index < kCopyCount; ++copy_index) {
    const uint64_t offset = start_offset + copy_index * record.size();
    co_await disk_.write_durably(name, offset, record);
  }
}

// One record of the new generation invalidates all older records of the file.
Task<> PageScnLog::switch_files(DatabaseId database_id) {
  ++generation_;
  end_offset_ = 0;
  return append_record(database_id, {});
}

}  // namespace redoguard::storage
