#pragma once

#include <map>

#include "commands/tools/redo_reader.h"
#include "common/protocol/engine.h"

namespace redoguard {

// The pages of a site as of one SCN, from its data files and its redo, without a running instance. It holds
// the page changes after the checkpoint in memory. The methods throw TreeError.
class RecoveredPages {
 public:
  // `scn` is at least the page_scn_limit of `source`, which is the redo of `site`.
  RecoveredPages(BlockingClient& client, std::string site, const RedoSource& source, Scn scn);

  // A PageFetcher that returns nullptr for a damaged page. If the primary has changed an outdated version of
  // a page, it returns the version before that change.
  [[nodiscard]] std::vector<SnapshotPagePointer> fetch_pages(std::span<const PageId> page_ids) const;
  // The pages for which fetch_pages returns such a version.
  [[nodiscard]] std::map<PageId, SnapshotPagePointer> fetch_diverged_pages() const;

 private:
  struct LoggedChange {
    Scn scn;
    PageChangeHeader header;
    Bytes ranges;
  };

  [[nodiscard]] SnapshotPagePointer recover_page(PageId page_id, ByteSpan image) const;

  BlockingClient& client_;
  std::string site_;
  DatabaseId database_id_;
  Scn scn_;
  std::multimap<PageId, LoggedChange> changes_;  // Those of each page are in SCN order.
};

}  // namespace redoguard
