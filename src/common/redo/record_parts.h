#pragma once

// A large transaction can precede its record with parts: records of the same stream that fill pages to which
// nothing refers yet, and carry pieces of its annotation. Apply treats them like any record. A stream has the
// parts of one transaction at a time, and the final record is absent if that transaction did not commit. An
// empty part then follows the others. If their stream was adopted, that part is in the adopter's own stream.

#include <optional>
#include <vector>

#include "common/redo/record.h"

namespace redoguard {

// Starts the annotation of each part and of the final record.
struct PartMarker {
  // No row change starts with these bytes.
  enum class Kind : uint8_t { kPart = 0x80, kFinal = 0x81 };
  static constexpr size_t kSize = sizeof(Kind) + sizeof(Scn);

  Kind kind = Kind::kPart;
  Scn first_scn;  // Of the transaction's first part.
  // Not stored: a part after the first one that has nothing but its marker.
  bool is_rollback = false;
};

void append_part_marker(const PartMarker& marker, Bytes& record);
// Appends the empty part with `scn` that ends the transaction whose first part has `first_scn`.
void append_rollback_part(StreamIndex stream, Scn scn, Scn first_scn, Bytes& records);
[[nodiscard]] inline std::optional<PartMarker> find_part_marker(const Record& record) {
  if (record.annotation.size() < PartMarker::kSize) return std::nullopt;
  const auto kind = load_unaligned<PartMarker::Kind>(record.annotation.data());
  if (kind != PartMarker::Kind::kPart && kind != PartMarker::Kind::kFinal) return std::nullopt;
  const auto first_scn = load_unaligned<Scn>(record.annotation.data() + sizeof(kind));
  const bool is_empty = record.changes.empty() && record.annotation.size() == PartMarker::kSize;
  return PartMarker{kind, first_scn,
                    kind == PartMarker::Kind::kPart && is_empty && first_scn != record.header.scn};
}

// Combines the parts in one stream with their final record.
class RecordAssembler {
 public:
  // Takes the stream's next record. Returns nothing for a part, and otherwise the whole transaction as a
  // record, which can have several changes per page and is valid until the next call. If the first part was
  // not seen, it returns `bytes`, which still has its marker.
  [[nodiscard]] std::optional<ByteSpan> add_record(ByteSpan bytes);

 private:
  // A single growing buffer would need twice its size at a reallocation.
  class ChunkedBuffer {
   public:
    void append_bytes(ByteSpan bytes);
    // Returns the memory of each chunk to the system once it is copied.
    void move_to(Bytes& output);
    [[nodiscard]] uint64_t get_size() const { return size_; }

   private:
    std::vector<Bytes> chunks_;
    uint64_t size_ = 0;
  };

  Scn first_scn_;  // 0 between transactions.
  ChunkedBuffer changes_;
  ChunkedBuffer annotation_;
  Bytes record_;
};

}  // namespace redoguard
