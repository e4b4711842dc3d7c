#pragma once

#include "commands/changes/redo_reader.h"
#include "common/redo/record_parts.h"

namespace redoguard {

// Gives the whole record of a transaction that has parts. It reads the parts again on demand, so a
// transaction that is only passed takes no memory.
class TransactionAssembler {
 public:
  explicit TransactionAssembler(const RedoSource& source) : source_(source) {}

  // Takes every record in order. Returns false for a part.
  [[nodiscard]] bool add_record(const MergedRecord& record);
  // `record` was added last. The result is valid until the next call. It still has its PartMarker if a part
  // is recycled or damaged.
  [[nodiscard]] Result<MergedRecord> assemble_record(MergedRecord record);

 private:
  struct FirstPart {
    Scn scn;
    RedoOffset frame_offset;
  };

  const RedoSource& source_;
  std::array<FirstPart, kMaxStreamCount> first_parts_;
  RecordAssembler assembler_;
};

// Whether the first parts of the assembled `record` were recycled or damaged.
[[nodiscard]] inline bool lacks_parts(ByteSpan record) {
  return find_part_marker(take_record(record)).has_value();
}

// Whether the record, which need not be assembled, changes a table definition.
[[nodiscard]] bool is_schema_change(ByteSpan record);

}  // namespace redoguard
