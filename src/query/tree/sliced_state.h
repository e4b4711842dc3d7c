#pragma once

#include <absl/container/btree_map.h>

#include "query/tree/value_usage.h"

namespace redoguard {

// The changes of inner nodes that a sliced run postpones, because other transactions would wait for them.
struct DeferredRestructuring {
  TreeId tree;
  absl::btree_map<Bytes, PageId, std::less<>> unlinked_leaves;  // By lower fence. No parent has them yet.
  std::vector<Bytes> empty_leaf_keys;                           // One key of each leaf that became empty.
};

// The content of RunControl::get_tree_state.
struct SlicedTreeState {
  absl::btree_map<uint64_t, DeferredRestructuring> restructurings;  // By tree stamp.
  // The stamps of the trees whose root the run has changed. All their inner nodes are its own.
  std::vector<uint64_t> private_tree_stamps;
  // The run has taken an extent that is still free for other transactions, so a site may delete its pages.
  bool has_free_extent = false;
  absl::btree_map<uint64_t, size_t> wasted_leaf_hint_counts;  // By tree stamp; see bucket_hints.cc.
  std::shared_ptr<ValueUsage> deferred_usage;  // Of the last deferred action that changes value counters.
};

[[nodiscard]] inline SlicedTreeState* find_sliced_state(const RunContext& run) {
  std::any& state = run.control.get_tree_state();
  return state.has_value() ? std::any_cast<SlicedTreeState>(&state) : nullptr;
}

// Requires a sliced run.
[[nodiscard]] inline SlicedTreeState& provide_sliced_state(const RunContext& run) {
  SlicedTreeState* state = find_sliced_state(run);
  return state != nullptr ? *state : run.control.get_tree_state().emplace<SlicedTreeState>();
}

}  // namespace redoguard
