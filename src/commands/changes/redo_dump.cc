#include "commands/changes/redo_dump.h"

#include "cluster/control/cluster_record.h"
#include "commands/changes/change_decoder.h"
#include "commands/changes/json_lines_writer.h"
#include "commands/changes/table_definitions.h"
#include "query/tree/page_allocator.h"

namespace redoguard {

Result<std::optional<Scn>> dump_redo(const RedoSource& source, const ProtectionBoundary& boundary,
                                     const RedoSelection& selection, std::ostream& output) {
  const StorageStatus& status = source.status;
  if (selection.stream >= status.streams.size()) {
    return make_error(ErrorCode::kInvalidArgument, "thread={} exceeds thread_count={}", *selection.stream + 1,
                      status.streams.size());
  }
  // Below the newest start, some stream's records are gone and the sequence would have gaps.
  Scn recycled_scn = status.view.record.configuration.get_history_start_scn();
  for (StreamIndex stream = 0; stream < status.streams.size(); ++stream) {
    if (selection.stream.value_or(stream) != stream) continue;
    recycled_scn = std::max(recycled_scn, status.streams[stream].start.scn);
    if (const WallTime time = status.streams[stream].start.time;
        selection.first_time && *selection.first_time <= time) {
      return make_error(ErrorCode::kNotFound, "first_time={} was recycled: {} retains thread {} after {}",
                        format_wall_time(*selection.first_time), source.name, stream + 1,
                        format_wall_time(time));
    }
  }
  if (selection.first_scn != Scn{} && selection.first_scn <= recycled_scn) {
    return make_error(ErrorCode::kNotFound, "first_scn={} was recycled: {} retains the redo after SCN {}",
                      selection.first_scn, source.name, recycled_scn);
  }
  const Scn skipped_scn = selection.first_scn == Scn{} ? recycled_scn : Scn{selection.first_scn.value - 1};

  // The stored definitions may be later ones. A pass over the redo before the checkpoint is needed only if
  // the schema has changed there.
  const std::optional<Page> guard_page = source.read_page(get_guard_page(0));
  const bool is_schema_unchanged = guard_page && guard_page->header.scn <= skipped_scn;
  const Result<std::vector<Bytes>> definitions = recover_definitions(
      source, select_ranges(status, is_schema_unchanged ? status.checkpoint.scn : skipped_scn));
  if (!definitions) return tl::unexpected(definitions.error());
  ChangeDecoder decoder(source, boundary, {*definitions, {}});
  uint64_t transaction_count = 0;
  bool has_reached_time = false;
  std::optional<Scn> unprotected_scn;
  const auto filter = [&](const MergedRecord& record, RecordState state) {
    if (record.scn > selection.last_scn || transaction_count == selection.max_transaction_count)
      return ReadAction::kStop;
    has_reached_time = has_reached_time || record.frame->time >= selection.first_time;
    if (!has_reached_time || record.scn > status.streams[record.stream].tail.scn ||
        selection.stream.value_or(record.stream) != record.stream)
      return ReadAction::kSkip;
    const ReadAction action = selection.includes_void ? ReadAction::kDecode : select_committed(record, state);
    if (action == ReadAction::kDecode) ++transaction_count;
    if (action == ReadAction::kStop) unprotected_scn = record.scn;
    return action;
  };
  JsonLinesWriter writer(output);
  const Result<> result = decoder.read_transactions(skipped_scn, writer, filter);
  if (result && !output.flush()) return make_error(ErrorCode::kIoError, "cannot write the output");
  return result.map([&] { return unprotected_scn; });
}

}  // namespace redoguard
