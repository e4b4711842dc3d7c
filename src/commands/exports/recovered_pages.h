#pragma once

#include <map>

#include "commands/changes/redo_reader.h"
#include "common/protocol/engine.h"

namespace redoguard {

// The pages of a site as of one SCN, from its data files and its redo, without a running instance. It holds
// the page changes after the checkpoint in memory. The methods throw TreeError.
class RecoveredPages {
 public:
  using PageVisitor = std::function<void(PageId, const SnapshotPagePointer&)>;

  // `scn` is at least the page_scn_limit of `source`, which is the redo of `site`.
  RecoveredPages(BlockingClient& client, std::string site, const RedoSource& source, Scn scn);

  // A PageFetcher that returns nullptr for a damaged page. If the primary has changed an outdated version of
  // a page, it returns the version before that change.
  [[nodiscard]] std::vector<SnapshotPagePointer> fetch_pages(std::span<const PageId> page_ids) const;
  // The pages for which fetch_pages returns such a version.
  [[nodiscard]] std::map<PageId, SnapshotPagePointer> fetch_diverged_pages() const;
  // Visits all intact pages, whether or not a tree leads to them.
  void visit_all_pages(const PageVisitor& visitor) const;
  // A rewind has replaced some pages with a primary's, and the redo that would make them consistent is
  // missing.
  [[nodiscard]] bool has_copied_pages() const { return has_copied_pages_; }

 private:
  struct LoggedChange {
    Scn scn;
    PageChangeHeader header;
    Bytes ranges;
  };

  [[nodiscard]] std::vector<PageId> list_changed_pages() const;
  void visit_pages(std::span<const PageId> page_ids, const PageVisitor& visitor) const;
  [[nodiscard]] SnapshotPagePointer recover_page(PageId page_id, ByteSpan image) const;

  BlockingClient& client_;
  std::string site_;
  DatabaseId database_id_;
  Scn scn_;
  bool has_copied_pages_;
  std::multimap<PageId, LoggedChange> changes_;  // Those of each page are in SCN order.
};

}  // namespace redoguard
