#pragma once

// The contract between the writer, which knows only pages, and the layers that know rows and SQL.

#include <functional>
#include <optional>
#include <vector>

#include "common/base/time.h"
#include "common/redo/page.h"

namespace redoguard {

// The pages that one transaction sees. A method that returns nullptr has recorded the page as missing: the
// execution is incomplete, all its writes and results will be discarded, and it runs again when the pages
// have arrived. Callers should continue where they can, so that one execution finds all missing pages.
class PageAccess {
 public:
  using DeferredAction = std::function<void(PageAccess&)>;

  virtual ~PageAccess() = default;
  // The exact content. The transaction depends on it. On a writer this needs exclusive ownership.
  virtual const Page* read_page(PageId page_id) = 0;
  // Any committed version, possibly outdated or from an earlier use of `page_id`; no dependency.
  virtual const Page* read_hint(PageId page_id) = 0;
  // Like read_page, and allows write_bytes. The returned page shows later writes; earlier pointers may not.
  virtual const Page* open_page_for_write(PageId page_id) = 0;
  // Like open_page_for_write with an all-zero body. Immediate for an unused page of the own home stream.
  virtual const Page* format_page(PageId page_id) = 0;
  // `offset` is relative to Page::body. `bytes` may overlap the page.
  virtual void write_bytes(PageId page_id, size_t offset, ByteSpan bytes) = 0;
  virtual void append_annotation(ByteSpan bytes) = 0;
  // The caller looks up, inserts, replaces or erases the row with `key`, which need not exist.
  virtual void record_row_access(uint64_t /*tree_stamp*/, ByteSpan /*key*/) {}
  // The caller will probably read these pages next. Never makes the execution incomplete.
  virtual void prefetch_pages(std::span<const PageId> /*page_ids*/) {}
  // Advisory: others read this page, which the transaction has written, as a hint and should get its new
  // version.
  virtual void report_changed_hint(PageId /*page_id*/) {}
  // Advisory: the new page `sibling_id` takes over part of the accesses to `page_id`. Both have been written.
  virtual void report_split(PageId /*page_id*/, PageId /*sibling_id*/) {}
  // Allows pages to be dropped from memory. After a call that returns true, only pointers obtained since the
  // previous such call stay valid.
  virtual bool release_pages() { return false; }
  [[nodiscard]] virtual bool is_incomplete() const = 0;

  // Whether other transactions run during this one. They wait if they change a page that this one has used,
  // so it should reach the pages that all of them change only through defer_action and commit_separately.
  [[nodiscard]] virtual bool is_sliced() const { return false; }
  // True only if the transaction is sliced and has formatted the page. Its record then holds the whole page.
  [[nodiscard]] virtual bool is_new_page(PageId /*page_id*/) const { return false; }
  // Runs `action` now or, in the order of the calls, at the end of the transaction. It runs now if `page_id`
  // is open for writing. It may throw std::runtime_error for damaged pages.
  // NOLINTNEXTLINE(performance-unnecessary-value-param): an override keeps `action`.
  virtual void defer_action(std::optional<PageId> /*page_id*/, DeferredAction action) { action(*this); }
  // Runs `action`, possibly several times, as a transaction that commits at once and that this one depends
  // on. Returns false if that was not possible. `action` must not throw.
  virtual bool commit_separately(const std::function<void(PageAccess&)>& /*action*/) { return false; }

  // The stream from whose extents the transaction allocates.
  [[nodiscard]] virtual StreamIndex get_stream() const = 0;
  [[nodiscard]] virtual StreamIndex get_stream_count() const = 0;
  [[nodiscard]] virtual uint64_t generate_random() = 0;
};

struct ProgramPlacement {
  bool prefers_forwarding_target = false;
  // For this long, other instances also forward the programs that need the pages which this one uses.
  Duration contention_lifetime{};
};

// Runs transaction programs on the writer's loop, on any instance and any number of times. Page pointers stay
// valid until execute_program returns. A PageAccess with is_sliced may suspend the call inside any of its
// methods, while other programs run on the same executor, and may end it with an exception that must pass.
class ProgramExecutor {
 public:
  virtual ~ProgramExecutor() = default;
  // Appends the answer for the client to `output`. Returns false to roll back.
  virtual bool execute_program(ByteSpan program, PageAccess& pages, Bytes& output) = 0;
  // A hint that `programs` run next, in this order. It may read `pages`, to overlap the programs' cache
  // misses.
  virtual void prefetch_programs(std::span<const ByteSpan> /*programs*/, PageAccess& /*pages*/) {}

  // The following methods let programs wait for each other. They affect only where and when a program runs.
  [[nodiscard]] virtual ProgramPlacement get_placement(ByteSpan /*program*/) const { return {}; }
  // Not 0 if the last execution was complete, rolled back, and must wait. The program runs again when
  // take_resumed_wait_ids returns this value, unless the writer calls cancel_wait and answers with `output`.
  [[nodiscard]] virtual uint64_t get_wait_id() const { return 0; }
  virtual void cancel_wait(uint64_t /*wait_id*/) {}
  [[nodiscard]] virtual std::vector<uint64_t> take_resumed_wait_ids(TimePoint /*now*/) { return {}; }
};

enum class CommitOutcome : uint8_t {
  kCommitted,    // `output` is valid; `scn` is 0 if the program wrote nothing.
  kRolledBack,   // `output` is valid: the program asked for the rollback.
  kUnavailable,  // Not committed: no standby, no space or overload (57P03).
  kNotPrimary,   // Not committed (25006).
  kTooLarge,     // Not committed: the record would exceed kMaxRecordSize (54000).
  kUnknown,      // Possibly committed (08007).
  kDamaged,      // Not committed: a page that it needs is damaged (XX001).
};

struct CommitResult {
  CommitOutcome outcome = CommitOutcome::kUnknown;
  Scn scn;
  Bytes output;  // For the other outcomes, the reason as text.
};

using CommitCallback = std::function<void(CommitResult)>;

}  // namespace redoguard
