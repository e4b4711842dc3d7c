#pragma once

#include "cluster/storage/files/record_file.h"

namespace redoguard::storage {

// The durable copy of a set of corruption locations that its owner keeps in memory. Its space is reserved, so
// it is also written on a full disk.
class CorruptionFile {
 public:
  // `encode_body` returns the current set, in at most `max_body_size` bytes.
  CorruptionFile(DiskClient& disk, std::string name, uint64_t max_body_size,
                 std::function<Bytes()> encode_body);

  // Precedes all other calls. Stores the current set if the file is new.
  Task<Bytes> load_body();
  // Call after each change of the set.
  void schedule_write();
  // Returns when the earlier changes are durable.
  Task<> wait_until_durable();

 private:
  Task<> run_writes();

  RecordFile file_;
  std::function<Bytes()> encode_body_;
  uint64_t change_count_ = 0;
  uint64_t durable_change_count_ = 0;
  Condition write_finished_;
  TaskScope tasks_;
};

}  // namespace redoguard::storage
