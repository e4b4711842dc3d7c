#include "query/sql/catalog/sequence_state.h"

#include "query/sql/catalog/catalog.h"
#include "query/sql/catalog/sequence_share.h"
#include "query/sql/types/record_codec.h"

namespace redoguard::sql {
namespace {

Bytes make_state_key(uint64_t sequence_id) { return Bytes("\0s", 2).append(get_object_bytes(sequence_id)); }

// The positions of `branch` from `position` on, the first of which is a whole number of steps after it.
std::optional<SequenceShare> find_next_positions(const SequenceDivision& division,
                                                 const HistoryBranch& branch, __int128_t position,
                                                 __int128_t step) {
  while (const std::optional<SequenceShare> share = find_sequence_share(division, branch, position)) {
    if (share->begin > std::max<__int128_t>(position, 0))
      position += (share->begin - position + step - 1) / step * step;
    if (position < share->end) return SequenceShare{position, share->end};
  }
  return std::nullopt;
}

}  // namespace

std::optional<SequenceState> find_sequence_state(TreeStore& store, uint64_t sequence_id) {
  const std::optional<ByteSpan> row = store.find_value(kCatalogTree, make_state_key(sequence_id));
  return row ? std::optional(decode_record<SequenceState>(*row)) : std::nullopt;
}

SequenceRange reserve_sequence_values(TreeStore& store, const SequenceDefinition& sequence,
                                      uint64_t max_count, const HistoryBranch& branch) {
  SequenceState state = find_sequence_state(store, sequence.id)
                            .value_or(SequenceState{sequence.initial_value, sequence.is_initial_value_used,
                                                    sequence.root_branch, sequence.initial_value});
  // A restored database divides the remaining values anew.
  if (state.branch.database_tag != branch.database_tag) {
    state.origin = state.value;
    state.branch = {branch.database_tag};
  }
  const __int128_t direction = sequence.increment > 0 ? 1 : -1;
  const auto get_position = [&](int64_t value) { return (value - __int128_t{state.origin}) * direction; };
  const __int128_t step = sequence.increment * direction;
  const SequenceDivision division{
      sequence.root_branch.database_tag == branch.database_tag ? sequence.root_branch
                                                               : HistoryBranch{branch.database_tag},
      get_position(sequence.initial_limit) + 1,
      sequence.initial_increment * __int128_t{sequence.initial_increment > 0 ? 1 : -1}};
  const int64_t limit = direction > 0 ? sequence.maximum : sequence.minimum;
  SequenceShare available{get_position(state.value) + (state.is_used ? step : 0), get_position(limit) + 1};
  const std::optional<SequenceShare> share = find_next_positions(division, branch, available.begin, step);
  const bool has_share = share && share->begin < available.end;
  if (sequence.is_cyclic) {
    // It uses the whole range, and only avoids repeating the lost values at once.
    if (has_share && state.branch != branch) available.begin = share->begin;
    if (available.begin >= available.end)
      available.begin = get_position(direction > 0 ? sequence.minimum : sequence.maximum);
  } else if (has_share) {
    available = {share->begin, std::min(share->end, available.end)};
  } else if (available.begin >= available.end) {
    throw_error(sqlstate::kSequenceGeneratorLimitExceeded,
                "nextval: reached {} value of sequence \"{}\" ({})", direction > 0 ? "maximum" : "minimum",
                sequence.name, limit);
  } else {
    throw_error(sqlstate::kSequenceGeneratorLimitExceeded,
                "nextval: the remaining values of sequence \"{}\" are reserved for forced failovers or may "
                "have been used before one; change it to bigint, or call setval with an unused value",
                sequence.name);
  }
  // Instances that hold unused values must not exhaust a small sequence.
  const __int128_t count =
      std::min<__int128_t>(max_count, (available.end - 1 - available.begin) / step / 64 + 1);
  const SequenceRange range{sequence.id, static_cast<int64_t>(state.origin + available.begin * direction),
                            sequence.increment, static_cast<uint64_t>(count)};
  state = {range.get_value(range.count - 1), true, branch, state.origin};
  put_derived_row(store, make_state_key(sequence.id), encode_record(state));
  return range;
}

}  // namespace redoguard::sql
