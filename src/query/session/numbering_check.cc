#include "query/session/numbering_check.h"

#include "query/session/cached_lookup.h"
#include "query/session/errors.h"
#include "query/sql/catalog/sequence_state.h"
#include "query/sql/types/record_codec.h"

namespace redoguard {
namespace {

bool has_numbering(const RunContext& run, const sql::NamedSequence& sequence) {
  TreeStore store(run);
  return sql::find_committed_sequence(store, sequence).has_value();
}

}  // namespace

void NumberingCheck::check_numbering(uint64_t sequence_id, ByteSpan sequence) {
  const uint64_t reservation_id =
      context_.environment.sequence_allocator->get_unconfirmed_reservation_id(sequence_id);
  if (reservation_id == 0 && snapshot_.is_from_current_request()) return;
  if (std::exchange(flush_count_, context_.flush_count) != context_.flush_count)
    checked_reservation_ids_.clear();
  const auto checked = checked_reservation_ids_.find(sequence_id);
  if (checked != checked_reservation_ids_.end() && checked->second == reservation_id) return;
  if (is_numbering_removed(sequence)) {
    sql::throw_error(
        sqlstate::kSerializationFailure,
        "could not serialize access: a sequence was set, restarted or dropped after this transaction began");
  }
  checked_reservation_ids_[sequence_id] = reservation_id;
}

bool NumberingCheck::is_numbering_removed(ByteSpan sequence) {
  const std::unique_ptr<SnapshotPageAccess> unchanged_pages = snapshot_.make_unchanged_pages();
  const RunContext& unchanged_run = unchanged_pages->get_context();
  if (is_catalog_version_current(context_, read_catalog_version_id(unchanged_run).value_or(0))) return false;
  const auto named_sequence = sql::decode_record<sql::NamedSequence>(sequence);
  // Otherwise the transaction itself has begun the numbering.
  if (!has_numbering(unchanged_run, named_sequence)) return false;
  TransactionSnapshot current_snapshot(context_);
  return !has_numbering(current_snapshot.get_run(), named_sequence);
}

}  // namespace redoguard
