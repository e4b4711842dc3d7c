#include "query/sql/catalog/sequence_state.h"

#include "query/sql/catalog/catalog.h"
#include "query/sql/catalog/object_store.h"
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

// Positions are those of sequence_share.h.
struct RemainingPositions {
  SequenceState state;
  __int128_t direction = 1;
  __int128_t step = 1;
  SequenceShare available;             // From the next value to the limit.
  std::optional<SequenceShare> share;  // The next one of the branch, if it begins before the limit.
};

RemainingPositions find_remaining_positions(SequenceState state, const SequenceDefinition& sequence,
                                            const HistoryBranch& branch) {
  // A database that a release up to 0.7.0 has restored divides the remaining values anew.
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
  const SequenceShare available{get_position(state.value) + (state.is_used ? step : 0),
                                get_position(direction > 0 ? sequence.maximum : sequence.minimum) + 1};
  std::optional<SequenceShare> share = find_next_positions(division, branch, available.begin, step);
  if (share && share->begin >= available.end) share.reset();
  return {state, direction, step, available, share};
}

RemainingPositions find_remaining_positions(TreeStore& store, const SequenceDefinition& sequence,
                                            const HistoryBranch& branch) {
  const SequenceState initial_state{sequence.initial_value, sequence.is_initial_value_used,
                                    sequence.root_branch, sequence.initial_value};
  return find_remaining_positions(find_sequence_state(store, sequence.id).value_or(initial_state), sequence,
                                  branch);
}

// Whether values remain after `state`, all of which belong to other branches than `branch`.
bool is_beyond_last_share(const SequenceState& state, const SequenceDefinition& sequence,
                          const HistoryBranch& branch) {
  const RemainingPositions remaining = find_remaining_positions(state, sequence, branch);
  return !sequence.is_cyclic && !remaining.share && remaining.available.begin < remaining.available.end;
}

}  // namespace

std::optional<SequenceState> find_sequence_state(TreeStore& store, uint64_t sequence_id) {
  const std::optional<ByteSpan> row = store.find_value(kCatalogTree, make_state_key(sequence_id));
  return row ? std::optional(decode_record<SequenceState>(*row)) : std::nullopt;
}

std::optional<NamedSequence> find_committed_sequence(TreeStore& store, const NamedSequence& sequence) {
  const uint64_t id = sequence.definition.id;
  const std::optional<CatalogObject> named =
      CatalogResolver({}, make_row_reader(store)).find_object(ObjectKind::kSequence, sequence.name);
  if (named && named->name.kind == ObjectKind::kSequence) {
    auto definition = decode_record<SequenceDefinition>(named->definition);
    if (definition.id == id) return NamedSequence{std::move(definition), named->name.name};
    if (definition.previous_id == id || definition.id == sequence.definition.previous_id) return std::nullopt;
  }
  // It may have been renamed.
  for (const CatalogObject& object : list_objects(store)) {
    if (object.name.kind != ObjectKind::kSequence) continue;
    auto definition = decode_record<SequenceDefinition>(object.definition);
    if (definition.id == id) return NamedSequence{std::move(definition), object.name.name};
  }
  return std::nullopt;
}

SequenceState read_sequence_state(TreeStore& store, const SequenceDefinition& sequence,
                                  const HistoryBranch& branch) {
  const auto [state, direction, step, available, share] = find_remaining_positions(store, sequence, branch);
  if (state.branch == branch || !share || share->begin == available.begin) return state;
  return {static_cast<int64_t>(state.origin + (share->begin - step) * direction), true, branch, state.origin};
}

SequenceRange reserve_sequence_values(TreeStore& store, const SequenceDefinition& sequence,
                                      uint64_t max_count, const HistoryBranch& branch) {
  auto [state, direction, step, available, share] = find_remaining_positions(store, sequence, branch);
  if (sequence.is_cyclic) {
    // It uses the whole range, and only avoids repeating the lost values at once.
    if (share && state.branch != branch) available.begin = share->begin;
    if (available.begin >= available.end)
      available.begin =
          ((direction > 0 ? sequence.minimum : sequence.maximum) - __int128_t{state.origin}) * direction;
  } else if (share) {
    available = {share->begin, std::min(share->end, available.end)};
  } else if (available.begin >= available.end) {
    throw_error(sqlstate::kSequenceGeneratorLimitExceeded,
                "nextval: reached {} value of sequence \"{}\" ({})", direction > 0 ? "maximum" : "minimum",
                sequence.name, direction > 0 ? sequence.maximum : sequence.minimum);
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

SequenceReservation reserve_current_values(TreeStore& store, const NamedSequence& sequence,
                                           bool may_be_uncommitted, uint64_t max_count,
                                           const HistoryBranch& branch) {
  const std::optional<NamedSequence> found = find_committed_sequence(store, sequence);
  const NamedSequence& committed = found ? *found : sequence;
  if (!may_be_uncommitted)
    return {reserve_sequence_values(store, committed.definition, max_count, branch), encode_record(committed),
            !found};
  constexpr std::string_view kFeature =
      "nextval that moves a sequence back, in the transaction that has altered it";
  SequenceDefinition definition = sequence.definition;
  if ((definition.increment > 0) != (committed.definition.increment > 0)) throw_unsupported(kFeature);
  definition.is_cyclic &= committed.definition.is_cyclic;
  try {
    return {reserve_sequence_values(store, definition, max_count, branch), encode_record(sequence), !found};
  } catch (const SqlError& error) {
    if (error.code == sqlstate::kSequenceGeneratorLimitExceeded && sequence.definition.is_cyclic)
      throw_unsupported(kFeature);
    throw;
  }
}

void skip_sequence_values(TreeStore& store, const NamedSequence& sequence, bool may_be_uncommitted,
                          int64_t value, bool is_used, const HistoryBranch& branch) {
  const std::optional<NamedSequence> committed = find_committed_sequence(store, sequence);
  if (!committed && !may_be_uncommitted) return;
  const SequenceDefinition& definition = committed ? committed->definition : sequence.definition;
  SequenceState state = find_remaining_positions(store, definition, branch).state;
  const bool is_ahead =
      value == state.value ? is_used && !state.is_used : (value > state.value) == (definition.increment > 0);
  if (!is_ahead || value < definition.minimum || value > definition.maximum) return;
  state.value = value;
  state.is_used = is_used;
  // Like a committed setval, it then divides the rest of the range anew.
  if (is_beyond_last_share(state, definition, branch)) state.origin = value;
  // Only the root has a share of a small rest, so another branch keeps its position.
  if (is_beyond_last_share(state, definition, branch)) return;
  put_derived_row(store, make_state_key(definition.id), encode_record(state));
}

}  // namespace redoguard::sql
