#pragma once

#include <absl/functional/function_ref.h>

#include "common/protocol/run_context.h"

namespace redoguard {

// Lets a sliced run prepare a statement without locks. What it reads here is only a hint, until it has read
// the page through PageAccess and found the same SCN.
class UnlockedPages {
 public:
  using Reader = absl::FunctionRef<void(const RunContext&)>;

  virtual ~UnlockedPages() = default;
  // nullptr unless `run` is a sliced run of a writer, without an overlay.
  [[nodiscard]] static UnlockedPages* find_in_run(const RunContext& run) {
    return dynamic_cast<UnlockedPages*>(&run.control);
  }

  // Returns false if a preparation would not pay. Otherwise finish_preparation must follow.
  [[nodiscard]] virtual bool start_preparation() = 0;
  // Runs `read` on the newest committed pages without an interruption, as often as it misses one. Those pages
  // then stay cached. `read` must not write or throw. Returns false if the preparation has too many pages.
  [[nodiscard]] virtual bool read_committed_pages(Reader read) = 0;
  // Copies the page now, for a later open_page_for_write that finds the same version.
  virtual void prepare_copy(PageId page_id) = 0;
  // Whether the run sees another content than the committed one with the same SCN.
  [[nodiscard]] virtual bool has_own_change(PageId page_id) const = 0;
  virtual void finish_preparation() = 0;
};

}  // namespace redoguard
