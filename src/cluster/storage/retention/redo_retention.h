#pragma once

#include <set>

#include "cluster/storage/control_record.h"
#include "cluster/storage/redo/redo_stream.h"

namespace redoguard::storage {

// Decides how much history the site retains for its holds.
class RedoRetention {
 public:
  RedoRetention(const StorageSettings& settings, const ControlRecord& control,
                std::deque<RedoStream>& streams)
      : settings_(settings), control_(control), streams_(streams) {}

  // Returns whether the start of any stream moved. The caller stores the new starts before it recycles the
  // segments before them. `missing_size` is the disk space that the site must regain.
  bool advance_starts(std::vector<RetentionHold> holds, uint64_t missing_size);
  // The site retains the values and pages that rows need as of this SCN or a later one.
  [[nodiscard]] Scn get_retention_scn(std::vector<RetentionHold> holds, bool lacks_space) const;

 private:
  [[nodiscard]] bool is_redo_retained(const RetentionHold& hold) const;
  // Converts the offsets to the current epoch, and omits the readers and backups that have lost redo, because
  // they gain nothing from the rest.
  [[nodiscard]] std::vector<RetentionHold> select_effective_holds(std::vector<RetentionHold> holds) const;

  const StorageSettings& settings_;
  const ControlRecord& control_;
  std::deque<RedoStream>& streams_;
  // Their holds have lost redo, and retain no values until they need only retained redo again.
  std::set<std::string> preempted_owners_;
};

}  // namespace redoguard::storage
