#pragma once

// The contract between the writer, which knows only pages, and the layers that know rows and SQL.

#include <functional>
#include <optional>
#include <stop_token>
#include <vector>

#include "common/base/time.h"
#include "common/protocol/run_context.h"

namespace redoguard {

// A position in the order of all rows: the tree, and the first bytes of the key.
struct KeyPosition {
  uint64_t tree_stamp = 0;               // 0 is no position.
  std::array<uint64_t, 2> key_prefix{};  // Big-endian and zero-padded.

  [[nodiscard]] static KeyPosition from_key(uint64_t tree_stamp, ByteSpan key) {
    KeyPosition position{tree_stamp};
    key.copy(reinterpret_cast<char*>(position.key_prefix.data()), sizeof(position.key_prefix));
    for (uint64_t& word : position.key_prefix) word = __builtin_bswap64(word);
    return position;
  }
  friend auto operator<=>(const KeyPosition&, const KeyPosition&) = default;
};

// Decides where and when a program runs. No result depends on it.
struct ProgramPlacement {
  std::array<KeyPosition, 3> rows{};  // The first row of each of the program's first trees.
  bool needs_coordinator = false;     // The program must run on the instance that keeps the row locks.
  bool frees_space =
      false;  // It only drops tables, truncates them or changes locks, so a full disk admits it.
  // It only looks up a few rows, so it needs no credit and no disk space. Any other obstacle to admission
  // refuses it at once, because the session can read a snapshot instead.
  bool is_point_lookup = false;
  // It does not change the routes of its tables, because no client waits for it or it ignores them.
  bool is_background = false;

  // Call it in the order of the statements. `key` may be a prefix, or empty if it is unknown.
  void add_row(uint64_t tree_stamp, ByteSpan key) {
    for (KeyPosition& row : rows) {
      if (row.tree_stamp == 0) row = KeyPosition::from_key(tree_stamp, key);
      if (row.tree_stamp == tree_stamp) return;
    }
  }
};

struct CommitRequest {
  SharedBytes program;
  // One opaque block, possibly empty, that is stored in a stream before the program runs. The program names
  // parts of it by offset, size and checksum, and its run gets the start as RunContext::request_values.
  SharedBytes values;
  ProgramPlacement placement;
  // A stop request ends the program with kCancelled unless it has already run to its end. The caller must
  // still wait for the outcome.
  std::stop_token cancellation;
};

struct ProgramOutcome {
  bool should_commit = false;
  // Not 0 if the run was complete, rolled back, and must wait. The program runs again when
  // take_resumed_wait_ids returns this value, unless the writer calls cancel_wait and answers with the
  // output.
  uint64_t wait_id = 0;
  Duration wait_timeout{};
  // Not 0 if the commit must be followed by release_locks with this value, before any other program runs.
  uint64_t lock_owner_id = 0;
  bool has_new_locks = false;        // On rows of the pages that the run has used.
  bool has_remote_conflict = false;  // The run must roll back, because of a lock on another instance.
};

// Runs transaction programs on the writer's loop, on any instance and any number of times. Page pointers stay
// valid until execute_program returns. A sliced run may suspend the call inside any method of its
// context, while other programs run on the same executor, and may end it with an exception that must pass.
class ProgramExecutor {
 public:
  static constexpr size_t kMaxBatchProgramCount = 16;

  virtual ~ProgramExecutor() = default;
  // A hint that `programs` run next, in this order. It may read pages, to overlap the programs' cache misses.
  // Each program then has a run of its own, and any of them may be skipped.
  virtual void prepare_batch(std::span<const ByteSpan> /*programs*/, const RunContext& /*run*/) {}
  // Writes the answer for the client to `output`, which is empty. `batch_index` is the program's index in the
  // last prepare_batch, if only programs of that batch have run since.
  virtual ProgramOutcome execute_program(ByteSpan program, std::optional<size_t> batch_index,
                                         const RunContext& run, Bytes& output) = 0;
  // Runs `program` only to cache its plans, and changes no lock. `run` may suspend like a sliced one, and its
  // pages may be of different times. But it ends when the first page that it has read changes, so that page
  // must change with all that a plan depends on.
  virtual void prepare_plans(ByteSpan /*program*/, const RunContext& /*run*/) {}
  // Locks can change while a sliced run builds its record. This repeats their check for the last such run,
  // whose `outcome` has `should_commit`, and may replace both arguments. No other program may run until the
  // commit.
  virtual void confirm_sliced_commit(ProgramOutcome& /*outcome*/, Bytes& /*output*/) {}
  // The lowest position that `page` can hold, if it is a leaf of a table.
  [[nodiscard]] virtual std::optional<KeyPosition> locate_leaf(const Page& /*page*/) const { return {}; }
  // The stamp of a tree that only one instance uses, if `page` names one. A run reads it before that tree.
  [[nodiscard]] virtual std::optional<uint64_t> find_private_tree(PageId /*page_id*/,
                                                                  const Page& /*page*/) const {
    return {};
  }

  virtual void cancel_wait(uint64_t /*wait_id*/) {}
  [[nodiscard]] virtual std::vector<uint64_t> take_resumed_wait_ids(TimePoint /*now*/) { return {}; }
  // Describes the locks of this executor for set_remote_lock_keys, which takes those of all other instances.
  [[nodiscard]] virtual std::vector<uint64_t> list_lock_keys() const { return {}; }
  virtual void set_remote_lock_keys(std::span<const uint64_t> /*keys*/) {}
  virtual void release_locks(uint64_t /*owner_id*/) {}
  virtual void release_all_locks() {}
};

enum class CommitOutcome : uint8_t {
  kCommitted,    // `output` is valid; `scn` is 0 if the program wrote nothing.
  kRolledBack,   // `output` is valid: the program asked for the rollback.
  kUnavailable,  // Not committed: no standby, no space or overload (57P03).
  kNotPrimary,   // Not committed (25006).
  kTooLarge,     // Not committed: the record or the memory of the run would exceed its limit (54000).
  kUnknown,      // Possibly committed (08007).
  kDamaged,      // Not committed: a page that it needs is damaged (XX001).
  // Not committed: CommitRequest::values may no longer be referenced. Submit a program that contains them.
  kValuesExpired,
  kCancelled,  // Not committed: CommitRequest::cancellation was requested.
};

// Where a request has waited, as the log of its own instance saw it.
struct RequestTimes {
  Duration execution{};   // From its arrival until the outcome of its run.
  Duration protection{};  // From then until its answer.
};

struct CommitResult {
  CommitOutcome outcome = CommitOutcome::kUnknown;
  Scn scn;
  Bytes output;  // For the other outcomes, the reason as text.
  RequestTimes times;
};

// Starts the reason of a kUnavailable request that must not be repeated automatically.
inline constexpr std::string_view kExecutorFailureReason =
    "the instance that ran it has failed, possibly because of it";

using CommitCallback = std::function<void(CommitResult)>;

}  // namespace redoguard
