#pragma once

// Messages of the automatic rejoin, to Service::kProcess of a storage process.

#include "common/runtime/rpc.h"

namespace redoguard {

struct RejoinStatus {
  std::string failure;  // Why the export that is due has failed; empty if it has not.
};

struct GetRejoinStatus {
  static constexpr uint16_t kType = 710;
  using Response = RejoinStatus;
};

struct ExportChunk {
  Bytes content;  // Empty at the end of the file.
};

// Fails with kNotFound if the export directory has no such file.
struct ReadExportFile {
  static constexpr uint16_t kType = 711;
  using Response = ExportChunk;
  static constexpr bool kIsBulk = true;
  std::string file_name;
  uint64_t offset = 0;
};

}  // namespace redoguard
