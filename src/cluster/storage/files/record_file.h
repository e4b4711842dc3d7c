#pragma once

#include "cluster/storage/files/disk_client.h"

namespace redoguard::storage {

// Precedes each record of a RecordFile or the page SCN log, and the double-write file.
struct EnvelopeHeader {
  uint32_t checksum;  // CRC32C of the rest of the header and the body.
  uint32_t format_version;
  DatabaseId database_id;
  uint64_t sequence;
  uint64_t body_size;
};
static_assert(sizeof(EnvelopeHeader) == 32);

struct Envelope {
  EnvelopeHeader header;
  Bytes body;
};

// The result is padded to whole blocks.
[[nodiscard]] Bytes seal_envelope(DatabaseId database_id, uint64_t sequence, ByteSpan body,
                                  uint32_t format_version = 1);
// kNotFound if the header is all zero, kCorruption if it is torn or corrupt, and kInvalidArgument for a
// format version above `max_format_version`.
[[nodiscard]] Result<Envelope> parse_envelope(ByteSpan bytes, uint32_t max_format_version = 1);

// Allocates the file if it is absent, and flushes it first, so that the result survives a power loss.
Task<SharedBytes> read_preallocated_file(DiskClient& disk, std::string name, uint64_t size);

// A record in the files NAME-0 and NAME-1. They are written alternately, so a crash tears at most one.
// Calls must not overlap.
class RecordFile {
 public:
  RecordFile(DiskClient& disk, std::string name, uint64_t file_size, uint32_t format_version = 1)
      : disk_(disk), name_(std::move(name)), file_size_(file_size), format_version_(format_version) {}

  // Creates absent files and returns the newest valid copy, or nothing if no write ever completed. Ends the
  // process if both copies are corrupt, unless `tolerates_corruption` is set.
  Task<std::optional<Envelope>> load_record(bool tolerates_corruption = false);
  // Grows the files to fit a body of `body_size`. Returns false if the disk is full.
  Task<bool> reserve_space(uint64_t body_size);
  // Precedes load_record for files that may have grown. `files` lists the directory.
  void adopt_stored_size(const std::vector<DiskFile>& files);
  // Corruption of the written copy would bring back the previous record.
  Task<> write_one_copy(DatabaseId database_id, Bytes body);
  // Without a flush, so a crash may bring back earlier records.
  Task<> write_unflushed_copy(DatabaseId database_id, Bytes body);
  Task<> write_both_copies(DatabaseId database_id, Bytes body);
  // Later writes state `format_version` instead of the newest one that load_record accepts.
  void set_written_version(uint32_t format_version) { written_version_ = format_version; }
  [[nodiscard]] uint64_t get_max_body_size() const { return file_size_ - sizeof(EnvelopeHeader); }

 private:
  [[nodiscard]] std::string get_file_name(uint64_t sequence) const;
  // Takes the next sequence number.
  [[nodiscard]] SharedBytes seal_record(DatabaseId database_id, ByteSpan body);

  DiskClient& disk_;
  std::string name_;
  uint64_t file_size_;
  uint32_t format_version_;
  uint32_t written_version_ = format_version_;
  uint64_t next_sequence_ = 0;
};

}  // namespace redoguard::storage
