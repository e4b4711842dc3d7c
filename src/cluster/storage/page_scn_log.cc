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

std::string get_file_name(uint64_t generation) { return fmt::format("page-scn-log-{}", generation % 2); }

}  // namespace

uint64_t PageScnLog::get_record_size(size_t version_count) {
  return round_up(
      sizeof(EnvelopeHeader) + sizeof(Scn) + sizeof(uint32_t) + version_count * sizeof(PageVersion),
      kDiskBlockSize);
}

Task<PageScnLog::File> PageScnLog::read_file(std::string name) {
  const bool is_allocated = co_await disk_.allocate_file(name, file_size_);
  if (!is_allocated) disk_.terminate_process(fmt::format("disk full: cannot allocate file={}", name));
  // A killed process leaves writes that are readable but not durable.
  co_await disk_.sync_file(name);
  const SharedBytes bytes = co_await disk_.read_range(name, 0, file_size_);
  File file;
  while (true) {
    const Result<Envelope> envelope = parse_envelope(bytes.get_span().substr(file.end_offset));
    if (!envelope || (file.generation != 0 && envelope->header.sequence != file.generation)) co_return file;
    const Result<LogRecord> record = decode_value<LogRecord>(envelope->body);
    if (!record) co_return file;
    file.generation = envelope->header.sequence;
    file.end_offset += get_record_size(record->versions.size());
    file.versions.insert(file.versions.end(), record->versions.begin(), record->versions.end());
    max_scn_ = std::max(max_scn_, record->max_scn);
  }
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
  for (const PageVersion& version : versions) max_scn_ = std::max(max_scn_, version.scn);
  const SharedBytes record = disk_.gather_bytes(
      seal_envelope(database_id, generation_, encode_value(LogRecord{max_scn_, std::move(versions)})));
  REDOGUARD_CHECK(record.size() <= get_free_size(), "record_size={} free_size={}", record.size(),
                  get_free_size());
  const std::string name = get_file_name(generation_);
  const uint64_t offset = std::exchange(end_offset_, end_offset_ + record.size());
  co_await disk_.write_durably(name, offset, record);
}

// An empty record fits a sector. A longer one could tear and leave a valid prefix of the old records.
Task<> PageScnLog::switch_files(DatabaseId database_id) {
  ++generation_;
  end_offset_ = 0;
  return append_record(database_id, {});
}

}  // namespace redoguard::storage
