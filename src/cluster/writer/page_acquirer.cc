#include "cluster/writer/page_acquirer.h"

namespace redoguard {
namespace {

// After this many runs a transaction keeps the pages of earlier runs too, so that its page set converges.
constexpr uint32_t kAccumulatingRunCount = 3;
// Pages that arrived long before they can be pinned would be evicted again.
constexpr size_t kMaxReadAheadPageCount = 1024;
// Afterwards a transaction is escalated, so that it ends even if every transfer is slow.
constexpr uint8_t kMaxPinReleaseCount = 3;

void request_first_pages(PageOwnership& ownership, std::span<const PageId> page_ids) {
  for (const PageId page_id : page_ids.first(std::min(page_ids.size(), kMaxReadAheadPageCount)))
    ownership.request_page(page_id);
}

}  // namespace

void PageAcquirer::request_pages(WriterTransaction& transaction, const WriterRun& run) {
  unpin_pages(transaction);
  auto& needed = transaction.needed_pages;
  if (transaction.run_count < kAccumulatingRunCount) needed.clear();
  for (const WriterPage* page : run.get_used_pages()) {
    // A page without content was claimed for a format, and can be claimed again.
    if (page->content || page->state != WriterPage::State::kOwned) needed.push_back(page->page_id);
  }
  needed.insert(needed.end(), run.get_missing_pages().begin(), run.get_missing_pages().end());
  request_first_pages(ownership_, run.get_missing_pages());
  std::ranges::sort(needed);
  needed.erase(std::unique(needed.begin(), needed.end()), needed.end());
  if (pin_pages(transaction)) transactions_.set_state_with_priority(transaction, ExecutionState::kReady);
}

bool PageAcquirer::pin_pages(WriterTransaction& transaction) {
  for (; transaction.pinned_count < transaction.needed_pages.size(); ++transaction.pinned_count) {
    const auto remaining =
        std::span<const PageId>(transaction.needed_pages).subspan(transaction.pinned_count);
    if (ownership_.find_page(remaining.front()) == nullptr) request_first_pages(ownership_, remaining);
    WriterPage& page = ownership_.request_page(remaining.front());
    // A locked page cannot leave before the sliced run ends, so another pin does not delay its successor.
    if (!page.is_readable() || (page.successor != InstanceId{} && page.lock == PageLock::kNone)) {
      transaction.is_wait_marked = false;
      transactions_.set_state(transaction, ExecutionState::kAwaitingPage, page.waiters);
      return false;
    }
    ++page.pin_count;
  }
  return true;
}

void PageAcquirer::unpin_pages(WriterTransaction& transaction) {
  for (; transaction.pinned_count > 0; --transaction.pinned_count)
    ownership_.unpin_page(*ownership_.find_page(transaction.needed_pages[transaction.pinned_count - 1]));
}

void PageAcquirer::release_pages(WriterTransaction& transaction) {
  unpin_pages(transaction);
  transaction.needed_pages.clear();
}

void PageAcquirer::process_arrival(WriterPage& page) {
  while (!page.waiters.empty()) {
    WriterTransaction& transaction = page.waiters.back();
    REDOGUARD_CHECK(transaction.needed_pages[transaction.pinned_count] == page.page_id, "page_id={}",
                    page.page_id);
    ++page.pin_count;
    ++transaction.pinned_count;
    // Ahead of new transactions, because its pins can hold up other instances.
    transactions_.set_state_with_priority(transaction, ExecutionState::kReady);
  }
}

bool PageAcquirer::is_awaiting_transfer(const WriterTransaction& transaction) const {
  return transaction.state == ExecutionState::kAwaitingPage &&
         ownership_.find_page(transaction.needed_pages[transaction.pinned_count])->state ==
             WriterPage::State::kRequested;
}

void PageAcquirer::release_stalled_pins() {
  transactions_.visit_transactions([this](WriterTransaction& transaction) {
    if (transaction.state != ExecutionState::kAwaitingPage || transaction.is_sliced ||
        !std::exchange(transaction.is_wait_marked, true))
      return;
    const PageId awaited_id = transaction.needed_pages[transaction.pinned_count];
    const auto pinned = std::span<const PageId>(transaction.needed_pages).first(transaction.pinned_count);
    const auto has_successor = [this](PageId page_id) {
      return ownership_.find_page(page_id)->successor != InstanceId{};
    };
    if (!is_awaiting_transfer(transaction) || std::ranges::none_of(pinned, has_successor)) return;
    unpin_pages(transaction);
    transaction.needed_pages = {awaited_id};
    if (++transaction.pin_release_count == kMaxPinReleaseCount || transaction.has_waited_for_sliced_run)
      transaction.escalate_to_slices();
  });
}

void PageAcquirer::revoke_pins(const WriterPage& page) {
  transactions_.visit_transactions([&](WriterTransaction& transaction) {
    const auto pinned = std::span<const PageId>(transaction.needed_pages).first(transaction.pinned_count);
    if (transaction.state == ExecutionState::kInSlicedRun ||
        !std::ranges::binary_search(pinned, page.page_id))
      return;
    unpin_pages(transaction);
    transactions_.set_state(transaction, ExecutionState::kReady);
    if (transaction.is_sliced || !std::exchange(transaction.has_waited_for_sliced_run, true)) return;
    transaction.needed_pages = {page.page_id};
    transaction.escalate_to_slices();
  });
}

}  // namespace redoguard
