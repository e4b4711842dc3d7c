#pragma once

#include "cluster/storage/pages/page_store.h"

namespace redoguard::storage {

struct PageDeletion {
  Scn scn;  // As of which `pages` are unused. The checkpoint has reached it.
  std::vector<PageRange> pages;
};

// Returns the space of unused pages to the file system, in the background. It runs on the page loop.
class PageDeleter {
 public:
  // `request_permission` asks for a call of set_permitted_scn with at least its argument.
  PageDeleter(EventLoop& loop, PageStore& store, const StorageSettings& settings,
              std::function<void(Scn)> request_permission)
      : loop_(loop), store_(store), settings_(settings), request_permission_(std::move(request_permission)) {}

  // Follows the running deletion, and replaces a waiting one. A change of the page writer cancels both.
  void add_deletion(PageDeletion deletion);
  // StorageStatus::page_deletion_scn, once it is durable.
  void set_permitted_scn(Scn scn) { permitted_scn_ = scn; }

 private:
  Task<> run_deletions();
  Task<> run_deletion(PageDeletion deletion, uint64_t writer_sequence);
  // The parts of `ranges` that occupy disk space.
  Task<std::vector<PageRange>> find_allocated_ranges(const std::vector<PageRange>& ranges);

  EventLoop& loop_;
  PageStore& store_;
  const StorageSettings& settings_;
  std::function<void(Scn)> request_permission_;
  Scn permitted_scn_;
  std::optional<PageDeletion> waiting_deletion_;
  uint64_t waiting_writer_sequence_ = 0;
  bool is_running_ = false;
  TaskScope tasks_;
};

}  // namespace redoguard::storage
