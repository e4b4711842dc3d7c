#pragma once

#include <set>

#include "cluster/storage/integrity/corruption_file.h"
#include "common/protocol/storage_messages.h"

namespace redoguard::storage {

// All known corruption of a site, on the main loop. Whoever detects corruption records it here, and every
// report and decision reads it from here.
//
// The registry stores the invalid frames and the page mismatch. Entries of pages come from the page loop,
// which records them again after a restart; see InvalidPages.
class CorruptionRegistry {
 public:
  explicit CorruptionRegistry(DiskClient& disk);

  // Precedes any record of a frame or mismatch. A loaded frame has no message until it is recorded again.
  Task<> load_corruptions();
  // Replaces an entry with the same kind and location. A site has at most one page mismatch.
  void record_corruption(Corruption corruption);
  // Replaces the entry of `previous_frame` with `frame`, in one write.
  void move_frame(const Corruption& previous_frame, Corruption frame);
  // Removes the entry with the kind and location of `corruption`, if there is one.
  void remove_corruption(const Corruption& corruption);
  // Removes the frames that are no longer retained, and a mismatch that the checkpoint has reached or whose
  // site is empty. Call it after a truncation or reset, before other frames take the same offsets.
  void remove_obsolete_corruptions(const StorageStatus& status);
  // Returns when the earlier changes of stored entries are durable.
  Task<> wait_until_durable();

  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  // The entry with the kind and location of `corruption`. Any change invalidates the pointer.
  [[nodiscard]] const Corruption* find_corruption(const Corruption& corruption) const;
  // In ascending order of their locations.
  [[nodiscard]] std::vector<Corruption> list_corruptions(CorruptionKind kind) const;
  // The first entry of each kind, so that no corruption hides one of another kind.
  [[nodiscard]] CorruptionList summarize_corruptions() const;

 private:
  struct KindAndLocationOrder {
    using is_transparent = void;  // NOLINT(readability-identifier-naming): std::set requires this name.

    bool operator()(const Corruption& first, const Corruption& second) const;
    bool operator()(const Corruption& first, CorruptionKind kind) const { return first.kind < kind; }
    bool operator()(CorruptionKind kind, const Corruption& second) const { return kind < second.kind; }
  };

  void replace_entry(Corruption corruption);
  [[nodiscard]] Bytes encode_frames() const;
  [[nodiscard]] Bytes encode_mismatch() const;

  std::set<Corruption, KindAndLocationOrder> entries_;
  CorruptionFile frame_file_;
  CorruptionFile mismatch_file_;
};

[[nodiscard]] Corruption make_frame_corruption(ValuePosition position, std::string message);
// kLimitExceeded if the message is too long to be stored.
[[nodiscard]] Result<Corruption> make_mismatch_corruption(PageMismatch mismatch);

}  // namespace redoguard::storage
