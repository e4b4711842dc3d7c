#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "cluster/apply/mapped_memory.h"
#include "common/redo/record.h"

namespace redoguard {

// Byte offset of a before-image in the unbounded sequence of all before-images; 0 is none.
using HistoryPosition = StrongInteger<struct HistoryPositionTag>;

// What belongs to a page version besides its bytes.
struct VersionMetadata {
  ScnVector dependencies;
  HistoryPosition history;  // The before-image of the change that made the version.
};

// A ring of before-images, chained per page from the newest to the oldest. New ones overwrite the oldest.
class VersionHistory {
 public:
  VersionHistory(size_t size, StreamIndex stream_count);

  // Saves what `change` is about to overwrite. `page` is nullptr if `change` formats a page that is not
  // cached, whose previous version is then the one in the data file.
  [[nodiscard]] HistoryPosition save_before_image(const Page* page, const VersionMetadata& metadata,
                                                  const PageChange& change);

  enum class UndoOutcome {
    kUndone,
    kExpired,
    // Only `metadata.history` was changed. The previous version is the stored page, if that is older.
    kPreviousVersionIsStored,
  };
  // Turns `page` and `metadata` into the previous version.
  [[nodiscard]] UndoOutcome undo_change(Page& page, VersionMetadata& metadata) const;

  // Keeps the head of the chain of a page while it is not cached.
  void store_chain(PageId page_id, HistoryPosition position);
  [[nodiscard]] HistoryPosition find_chain(PageId page_id) const;

 private:
  [[nodiscard]] bool is_retained(HistoryPosition position) const {
    return position.value != 0 && end_position_ - position.value <= ring_.size();
  }

  MappedMemory ring_;
  size_t dependencies_size_;
  uint64_t end_position_;  // Congruent to `end_offset_` modulo the size of the ring.
  size_t end_offset_ = 0;
  absl::flat_hash_map<PageId, HistoryPosition> stored_chains_;
  std::deque<std::pair<PageId, HistoryPosition>> stored_chain_order_;
};

}  // namespace redoguard
