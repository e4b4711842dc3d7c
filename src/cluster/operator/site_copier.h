#pragma once

#include "cluster/operator/site_copy.h"

namespace redoguard {

// Turns a site into a standby of the current primary: by copying all pages and segments, or only the pages
// that it must drop.
//
// Pages are copied while the primary changes them. Each is at least as new as the primary's checkpoint before
// the copy and at most as new as its page_scn_limit after it, which is the state of a site after a crash, so
// the applier's ordinary recovery makes the copy consistent.
class SiteCopier {
 public:
  explicit SiteCopier(OperatorContext& context) : context_(context) {}

  Task<Result<std::string>> seed_site(std::string site, CopyOptions options);
  Task<Result<std::string>> rejoin_site(std::string site, CopyOptions options);

 private:
  OperatorContext& context_;
};

}  // namespace redoguard
