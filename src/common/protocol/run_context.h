#pragma once

// What the layers that know rows and SQL get for one run of a transaction, on a writer or on a snapshot.

#include <any>
#include <functional>
#include <optional>

#include "common/redo/page.h"
#include "common/redo/value_reference.h"

namespace redoguard {

struct RunContext;

// The pages that a run sees. A method that returns nullptr has recorded the page as missing: the run is
// incomplete, all its writes and results will be discarded, and it is repeated when the pages have arrived.
// Callers should continue where they can, so that one run finds all missing pages.
class PageAccess {
 public:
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
  // The caller will probably read these pages next. Never makes the run incomplete.
  virtual void prefetch_pages(std::span<const PageId> page_ids) = 0;
};

// The values that rows reference in the streams.
class ValueAccess {
 public:
  virtual ~ValueAccess() = default;
  // Bytes that match the reference's checksum, valid as long as page pointers are. nullopt has recorded the
  // value as missing, like a page. Damage ends the run as a damaged page does.
  virtual std::optional<ByteSpan> read_value(const ValueReference& reference) = 0;
  // The caller will probably read these values next. Never makes the run incomplete.
  virtual void prefetch_values(std::span<const ValueReference> references) = 0;
};

// What a run reports about its changes beside their bytes. This base class discards it.
class ChangeReporter {
 public:
  virtual ~ChangeReporter() = default;
  virtual void append_annotation(ByteSpan /*bytes*/) {}
  // True only if the run has formatted the page. Its record then holds the whole page.
  [[nodiscard]] virtual bool is_new_page(PageId /*page_id*/) const { return false; }
  // Advisory: others read this page, which the run has written, as a hint and should get its new version.
  virtual void report_changed_hint(PageId /*page_id*/) {}
  // The run formats `page_id` next. Unless the run has used that page before, its committed version has no
  // meaning and no site deletes it, so the new content may be stored before the commit, and may remain after
  // a rollback. The first `withheld_size` bytes of the body must then be zero until the commit.
  virtual void report_unused_page(PageId /*page_id*/, size_t /*withheld_size*/) {}
};

// How a run shares its thread and its memory with others.
class RunControl {
 public:
  using Action = std::function<void(const RunContext&)>;

  virtual ~RunControl() = default;
  [[nodiscard]] virtual bool is_incomplete() const = 0;
  [[nodiscard]] virtual uint64_t generate_random() = 0;
  // One unit is a row operation, about 0.3 microseconds. The call may suspend the run, or end it with an
  // exception that must pass. Pointers to pages and values stay valid.
  virtual void count_work(size_t /*unit_count*/) {}
  // Memory that an overlay of the run has taken or released. It counts towards the limits of the run.
  virtual void count_memory(int64_t /*size_delta*/) {}
  // Allows pages and values to be dropped from memory. After a call that returns true, only pointers obtained
  // since the previous such call stay valid.
  virtual bool release_memory() { return false; }
  // Declares that the run can do without the content of `page_id`, at the cost of leaked space. Damage to it
  // then repeats the run instead of ending it. After true, the run may format the page but must not read it.
  [[nodiscard]] virtual bool should_skip_optional_page(PageId /*page_id*/) { return false; }

  // A tree with more leaves collects scattered inserts in buckets, because its leaves would not stay cached.
  [[nodiscard]] virtual size_t get_max_plain_leaf_count() const { return SIZE_MAX; }

  // Whether other transactions run during this one. They wait if they change a page that this one has used,
  // so it should reach the pages that all of them change only through defer_action and commit_separately.
  [[nodiscard]] virtual bool is_sliced() const { return false; }
  // Runs `action` now or, in the order of the calls, at the end of the transaction. It runs now if `page_id`
  // is open for writing. It may throw std::runtime_error for damaged pages.
  virtual void defer_action(std::optional<PageId> page_id, Action action) = 0;
  // Runs `action`, possibly several times, as a transaction that commits at once and that this one depends
  // on. Returns false if that was not possible. `action` must not throw.
  virtual bool commit_separately(const Action& /*action*/) { return false; }

  // What the trees remember during a sliced run. It is empty at the start of each run.
  [[nodiscard]] std::any& get_tree_state() { return tree_state_; }

 private:
  std::any tree_state_;
};

class RowObserver {
 public:
  virtual ~RowObserver() = default;
  // The run looks up, inserts, replaces or erases the row with `key`, which need not exist.
  virtual void record_row_access(uint64_t tree_stamp, ByteSpan key) = 0;
  // A cursor has advanced to the row with `key`.
  virtual void record_scanned_row(uint64_t tree_stamp, ByteSpan key) = 0;
};

// Owned by the run.
struct RunContext {
  PageAccess& pages;
  ValueAccess& values;
  ChangeReporter& changes;
  RunControl& control;
  StreamIndex stream = 0;  // The run allocates from the extents of this stream.
  StreamIndex stream_count = 0;
  RowObserver* row_observer = nullptr;
  // Where CommitRequest::values starts. Empty on a snapshot, and for a request without values.
  std::optional<ValuePosition> request_values;
};

}  // namespace redoguard
