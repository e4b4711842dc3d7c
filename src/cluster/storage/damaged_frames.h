#pragma once

#include "cluster/storage/damage_file.h"
#include "cluster/storage/site_store.h"

namespace redoguard::storage {

// The durable set of retained frames that a read found damaged and could not repair.
class DamagedFrames {
 public:
  explicit DamagedFrames(SiteStore& store);

  // Restores those entries of earlier processes whose frames are still damaged.
  Task<> load_frames();
  Task<> add_frame(ValuePosition position, std::string message);
  // Removes the entry unless its frame is still retained and damaged.
  Task<> check_frame(ValuePosition position);
  // Call after a truncation or reset, before other frames take the same offsets.
  void remove_erased_frames();
  [[nodiscard]] std::vector<ValuePosition> list_frames() const;
  // Names one damaged frame; empty if there is none.
  [[nodiscard]] std::string describe_damage() const;

 private:
  struct Entry {
    std::string message;
    // Further damaged frames, which exceeded the capacity of the set, may start before this offset.
    RedoOffset end;
  };

  [[nodiscard]] Bytes encode_frames() const;
  void insert_entry(const StreamRange& range, std::string message);

  SiteStore& store_;
  std::array<std::map<RedoOffset, Entry>, kMaxStreamCount> entries_;
  DamageFile file_;
};

}  // namespace redoguard::storage
