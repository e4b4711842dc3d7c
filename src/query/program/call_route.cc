#include "query/program/call_route.h"

#include <algorithm>
#include <bit>

#include "query/sql/types/value_codec.h"

namespace redoguard {
namespace {

std::optional<size_t> find_key_argument(ByteSpan row_key, ByteSpan argument_keys) {
  for (size_t index = 0; !argument_keys.empty(); ++index) {
    const ByteSpan key = sql::take_byte_string(argument_keys).substr(0, sizeof(KeyPosition::key_prefix));
    if (!key.empty() && row_key.starts_with(key)) return index;
  }
  return std::nullopt;
}

}  // namespace

bool CallRoute::should_trace_call() {
  // The first calls may fail or return early.
  const uint32_t index = call_count_++;
  return index % kTraceInterval == 0 || (index < kTraceInterval && std::has_single_bit(index));
}

void CallRoute::record_trace(std::span<const TracedRow> rows, ByteSpan argument_keys) {
  sources_.clear();
  for (const TracedRow& row : rows)
    sources_.push_back({row.tree_stamp, find_key_argument(row.key, argument_keys)});
  // An unknown key could only name the first range of a tree that several instances share.
  if (std::ranges::any_of(sources_,
                          [](const KeySource& source) { return source.argument_index.has_value(); }))
    std::erase_if(sources_, [](const KeySource& source) { return !source.argument_index; });
}

void CallRoute::add_rows(ByteSpan argument_keys, ProgramPlacement& placement) const {
  for (const KeySource& source : sources_) {
    ByteSpan key;
    ByteSpan remaining_keys = argument_keys;
    for (size_t index = 0; source.argument_index && index <= *source.argument_index; ++index)
      key = sql::take_byte_string(remaining_keys);
    placement.add_row(source.tree_stamp, key);
  }
}

}  // namespace redoguard
