#pragma once

// A stored value is a depth byte and a payload. At depth 0 the payload is the value. At depth n it is a list
// of chunk references whose chunks, concatenated, are the payload of depth n - 1. A chunk lies in one
// overflow page.

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "query/tree/page_layout.h"

namespace redoguard {

inline constexpr size_t kMaxInlineValueSize = 1024;

[[nodiscard]] inline bool is_inline_value(ByteSpan stored_value) { return stored_value.front() == 0; }
// Writes the stored form of a value of at most kMaxInlineValueSize bytes, and returns its end.
inline char* encode_inline_value(ByteSpan value, char* output) {
  *output = 0;
  return output + 1 + value.copy(output + 1, value.size());
}

// Appends the stored form of `value` to `output`, with a payload of at most `max_payload_size` bytes. Returns
// false if a page is missing.
[[nodiscard]] bool store_value(const RunContext& run, const TreeId& tree, ByteSpan value, Bytes& output,
                               size_t max_payload_size = kMaxInlineValueSize);
// Overwrites a value of depth 1 with `value` if their sizes are equal. Returns whether they are.
[[nodiscard]] bool overwrite_overflow_value(const RunContext& run, const TreeId& tree, ByteSpan stored_value,
                                            ByteSpan value);
// Releases the chunks of `stored_value`.
void free_value(const RunContext& run, const TreeId& tree, ByteSpan stored_value);

// The result points into `stored_value`, a page or `buffer`. Empty if a page is missing.
[[nodiscard]] std::optional<ByteSpan> load_value(const RunContext& run, const TreeId& tree,
                                                 ByteSpan stored_value, Bytes& buffer);
// The same for any input and any source of pages. Throws TreeError if `stored_value` is malformed.
[[nodiscard]] std::optional<ByteSpan> resolve_value(
    ByteSpan stored_value, Bytes& buffer, absl::FunctionRef<const Page*(PageId)> read_page,
    absl::FunctionRef<void(std::span<const PageId>)> prefetch_pages);

// Appends up to two pages of a value that is not inline, because even a short one can span two.
void append_first_overflow_pages(ByteSpan stored_value, std::vector<PageId>& page_ids);

}  // namespace redoguard
