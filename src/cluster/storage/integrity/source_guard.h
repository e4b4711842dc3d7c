#pragma once

#include "cluster/storage/control_record.h"
#include "cluster/storage/integrity/corruption_registry.h"
#include "common/protocol/checkpoint_messages.h"

namespace redoguard::storage {

// Decides whether the site is an intact source for a reader; see SourceRead. Used on the main loop.
class SourceGuard {
 public:
  SourceGuard(const StorageSettings& settings, const SiteView& view, const ControlRecord& control,
              const CorruptionRegistry& registry)
      : site_(settings.site), view_(view), control_(control), registry_(registry) {}

  // Call before `record` replaces the stored site record.
  void handle_record_change(const SiteRecord& record);
  // `request_type` is the kType of a SourceRequest.
  [[nodiscard]] Result<> check_read(const SourceHandle& handle, uint16_t request_type) const;
  [[nodiscard]] Result<> confirm_source(const ConfirmSource& request,
                                        const std::vector<StreamExtent>& streams) const;

 private:
  [[nodiscard]] Result<> check_history(const SourceHandle& handle) const;
  [[nodiscard]] Result<> check_page_coverage(const SourceHandle& handle) const;
  [[nodiscard]] Result<> check_page_integrity() const;

  const std::string& site_;
  const SiteView& view_;
  const ControlRecord& control_;
  const CorruptionRegistry& registry_;
  // Of the last site record of this process that began another history.
  uint64_t min_record_revision_ = 0;
};

}  // namespace redoguard::storage
