#pragma once

// Finds existing rows of buckets for a sliced run, which would stop all inserts into a bucket by locking its
// head or a directory. Those are read as hints, because an exact row page that holds the key proves itself.

#include "query/tree/bucket_reader.h"
#include "query/tree/leaf_request.h"

namespace redoguard {

// kAbsent proves nothing, and the caller must then search exactly. That is also the result of a run without
// slices, and for a tree in which the run has mostly met plain leaves.
[[nodiscard]] BucketRow find_bucket_row_by_hints(const RunContext& run, const TreeId& tree, ByteSpan key);

// Like request_leaves for rows that probably exist, but a sliced run only prefetches the pages of buckets.
void request_existing_rows(const RunContext& run, std::span<RowAddress> rows);

}  // namespace redoguard
