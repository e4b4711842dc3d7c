#pragma once

// What the origin of a transaction and its executor exchange.

#include "cluster/placement/route_table.h"

namespace redoguard {

struct TransactionId {
  InstanceId origin;    // The instance of the client.
  uint64_t number = 0;  // Each incarnation counts from a random value.

  friend auto operator<=>(const TransactionId&, const TransactionId&) = default;
};

// CommitRequest::values in a frame that storage has accepted.
struct StoredValues {
  ValuePosition position;
  Scn scn;  // Of that frame. No earlier frame of the stream has it.

  // Whether a site may delete the values before a record with `record_scn` references them.
  [[nodiscard]] bool has_expired(Scn record_scn, uint64_t reference_horizon) const {
    return record_scn.value > scn.value + reference_horizon;
  }
};

enum class TaskKind : uint8_t {
  kWrite,
  kFreeSpace,    // Admitted on a full disk.
  kPointLookup,  // So is this one. It never waits for admission, because its session can use a snapshot
                 // instead.
};

[[nodiscard]] inline TaskKind get_task_kind(const ProgramPlacement& placement) {
  if (placement.is_point_lookup) return TaskKind::kPointLookup;
  return placement.frees_space ? TaskKind::kFreeSpace : TaskKind::kWrite;
}

// Identifies the state from which an instance selects executors.
struct PlacementVersion {
  uint64_t routes_version = 0;    // Of AnnounceRoutes, so all instances can compare it.
  uint64_t contention_count = 0;  // How often this instance's ContentionDetector has started to report.

  friend bool operator==(const PlacementVersion&, const PlacementVersion&) = default;
};

struct TaskHeader {
  TransactionId id;
  RoutingKey routing_key;
  PlacementVersion placement_version;  // Of the origin, when it selected the executor.
  std::optional<StoredValues> values;
  TaskKind kind = TaskKind::kWrite;
  bool is_background = false;  // See ProgramPlacement.
  uint32_t size = 0;           // Of the program.
  // What remains of the timeout of a program that an executor has returned. 0 for any other.
  uint32_t remaining_timeout_ms = 0;
};

struct ProgramTask {
  TaskHeader header;
  SharedBytes program;
};

// Except with kFinished, the output is the Duration by which the executor has extended the deadline.
enum class Disposition : uint8_t {
  kFinished,
  kReturned,          // Not run. The origin selects an executor again.
  kNeedsCoordinator,  // Rolled back, because it needs a locked row.
};

struct ResultHeader {
  TransactionId id;
  Disposition disposition = Disposition::kFinished;
  CommitOutcome outcome = CommitOutcome::kUnavailable;
  Scn scn;
  ScnVector dependencies;  // The client may see the result once these are protected.
  uint32_t record_size = 0;
  uint32_t size = 0;  // Of the output.
};

// Why transactions end without a result, and which ones.
struct Expiry {
  TimePoint time;  // Those whose deadline is at or before it.
  CommitOutcome refusal = CommitOutcome::kUnavailable;
  std::string reason;

  // A transaction that has a record, with `scn`, is never refused.
  [[nodiscard]] CommitOutcome get_outcome(Scn scn) const {
    return scn == Scn{} ? refusal : CommitOutcome::kUnknown;
  }
};

// `bytes` is the concatenation of one part for each of `headers`, of that header's `size`.
template <typename Header>
void visit_parts(const std::vector<Header>& headers, const SharedBytes& bytes, auto visit) {
  size_t offset = 0;
  for (const Header& header : headers) {
    visit(header, bytes.get_slice(offset, header.size));
    offset += header.size;
  }
}

}  // namespace redoguard
