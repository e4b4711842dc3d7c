#pragma once

#include "cluster/writer/writer_run.h"

namespace redoguard {

// Collects the pages of transactions between their runs. A transaction pins them in ascending order, and
// never one above the page that it waits for, so these waits cannot form a cycle across instances.
class PageAcquirer {
 public:
  PageAcquirer(PageOwnership& ownership, TransactionTable<WriterTransaction>& transactions)
      : ownership_(ownership), transactions_(transactions) {}

  // After the incomplete `run`: makes the transaction wait for the pages of that run, or ready.
  void request_pages(WriterTransaction& transaction, const WriterRun& run);
  // Returns false if the transaction now waits for a page.
  bool pin_pages(WriterTransaction& transaction);
  // Also forgets which pages it needs.
  void release_pages(WriterTransaction& transaction);
  // Pins `page` for its waiters, and makes them ready.
  void process_arrival(WriterPage& page);
  // A transaction that has waited for another instance's page since the previous call may be waiting for a
  // sliced run there. If others need its pinned pages, it releases them and waits for that page alone.
  void release_stalled_pins();
  // Whether `transaction` waits for a page that another instance may hold.
  [[nodiscard]] bool is_awaiting_transfer(const WriterTransaction& transaction) const;
  // Makes the waiting transactions that pin `page` start pinning again.
  void revoke_pins(const WriterPage& page);

 private:
  void unpin_pages(WriterTransaction& transaction);

  PageOwnership& ownership_;
  TransactionTable<WriterTransaction>& transactions_;
};

}  // namespace redoguard
