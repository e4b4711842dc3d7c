#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>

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

// The complete images of a cached page in the history. They bound the changes that one read has to undo.
struct ImageChain {
  HistoryPosition newest_image;
  uint32_t change_count = 0;  // Since that image.
};

// A ring of before-images, chained per page from the newest to the oldest. New ones overwrite the oldest.
class VersionHistory {
 public:
  VersionHistory(size_t size, StreamIndex stream_count);

  // The entries from `position` on are not overwritten: the history continues in a new ring instead, a
  // limited number of times.
  void set_pinned_position(std::optional<HistoryPosition> position);

  // Saves what `change` is about to overwrite. `page` is nullptr if `change` formats a page that is not
  // cached, whose previous version is then the one in the data file.
  [[nodiscard]] HistoryPosition save_before_image(const Page* page, const VersionMetadata& metadata,
                                                  const PageChange& change);

  // The most bytes that save_before_image and count_change take for `change`, on average over a page's
  // changes.
  [[nodiscard]] static size_t get_max_before_image_size(const PageChange& change, StreamIndex stream_count);

  // Call after each change with the new version.
  void count_change(const Page& page, const VersionMetadata& metadata, ImageChain& images) {
    if (++images.change_count == kChangesPerImage) images = {save_image(page, metadata, images.newest_image)};
  }
  // Loads the oldest image that is newer than `scn`. Returns false if there is none.
  bool load_image(const ImageChain& images, Scn scn, Page& page, VersionMetadata& metadata) const;
  // Completes the before-image at `position`, which was saved without a page, with the stored version.
  void attach_stored_version(HistoryPosition position, const Page& page);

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
  // Appends the pages whose stored chain has a before-image at or after `position`, in no particular order.
  void list_stored_chains(HistoryPosition position, std::vector<PageId>& page_ids) const;

  [[nodiscard]] bool is_retained(HistoryPosition position) const { return get_entry(position) != nullptr; }
  [[nodiscard]] size_t get_size() const { return size_; }
  [[nodiscard]] HistoryPosition get_end_position() const { return {end_position_}; }
  [[nodiscard]] uint64_t get_size_after(HistoryPosition position) const {
    return end_position_ - position.value;
  }

 private:
  static constexpr uint32_t kChangesPerImage = 1024;

  struct RetiredRing {
    std::unique_ptr<MappedMemory> memory;
    uint64_t start_position = 0;
    uint64_t end_position = 0;
  };

  // Returns room for an entry of any size, which finish_entry then adds.
  char* start_entry();
  HistoryPosition finish_entry(size_t size);
  [[nodiscard]] uint64_t get_start_position() const {
    return std::max(first_position_, end_position_ - size_);
  }
  // nullptr unless the entry is retained.
  [[nodiscard]] char* get_entry(HistoryPosition position) const;
  HistoryPosition save_image(const Page& page, const VersionMetadata& metadata,
                             HistoryPosition previous_image);

  const size_t size_;
  std::unique_ptr<MappedMemory> ring_;
  uint64_t first_position_;  // Of the first entry that `ring_` has received.
  std::vector<RetiredRing> retired_rings_;
  std::optional<HistoryPosition> pinned_position_;
  size_t dependencies_size_;
  uint64_t end_position_;  // Congruent to `end_offset_` modulo the size of the ring.
  size_t end_offset_ = 0;
  absl::flat_hash_map<PageId, HistoryPosition> stored_chains_;
  std::deque<std::pair<PageId, HistoryPosition>> stored_chain_order_;
};

}  // namespace redoguard
