#include "commands/backup/page_scn_checker.h"

namespace redoguard::backup {
namespace {

// Loading a group reads all block headers of a file in each layer, so it covers a large part of one.
constexpr uint64_t kGroupPageCount = 32768;

// The highest SCN that is restored from `base`.
Scn get_last_target_scn(const Series& series, const BaseBackup& base) {
  Scn scn = series.last_scn;
  for (auto later = series.bases.rbegin(); &*later != &base; ++later) {
    if (series.is_restorable(*later)) scn = std::min(scn, Scn{later->get_first_scn().value - 1});
  }
  return scn;
}

// The base backup of the lowest restorable SCN above `scn`, or else that of the last SCN.
const BaseBackup* find_next_base(const Series& series, Scn scn) {
  Scn first_scn = kMaxScn;
  for (const BaseBackup& base : series.bases) {
    if (series.is_restorable(base)) first_scn = std::min(first_scn, base.get_first_scn());
  }
  return series.find_base(std::min(std::max(Scn{scn.value + 1}, first_scn), series.last_scn));
}

}  // namespace

std::string describe_mismatch(const Series& series, const BaseMismatch& mismatch) {
  const PageMismatch& page = mismatch.get_first_page();
  return fmt::format(
      "a base backup does not match the archived redo: series={} first_scn={} page_count={} page_id={} "
      "page_scn={} expected_page_scn={} record_scn={}",
      series.number, series.bases[mismatch.base_index].get_first_scn(), mismatch.pages.size(),
      mismatch.first_page_id, page.page_scn, page.expected_page_scn, page.record_scn);
}

bool PageScnChecker::is_current_base(const BaseBackup& base) const {
  return replay_ && replay_->checkpoint.scn == base.checkpoint.scn &&
         replay_->checkpoint.page_scn_limit == base.get_first_scn() && replay_->end_time == base.end_time;
}

void PageScnChecker::restart_check(Scn scn) {
  checked_scn_ = std::min(checked_scn_, scn);
  replay_.reset();
}

std::optional<BaseMismatch> PageScnChecker::find_mismatch(const Series& series, TimePoint deadline) {
  while (const BaseBackup* base = find_next_base(series, checked_scn_)) {
    const Checkpoint& checkpoint = base->checkpoint;
    if (!is_current_base(*base)) {
      replay_.emplace(
          Replay{checkpoint, base->end_time,
                 RedoMerger(series.decode_record().configuration, checkpoint.starts, checkpoint.scn),
                 RangeReader(directory_, {})});
    }
    const Scn end_scn = get_last_target_scn(series, *base);
    // The flag stays set after an exception or a mismatch.
    if (!std::exchange(replay_->is_skipped, true)) {
      BaseMismatch mismatch{static_cast<size_t>(base - series.bases.data())};
      const bool is_finished = replay_redo(series, end_scn, deadline, mismatch);
      if (!mismatch.pages.empty()) return mismatch;
      replay_->is_skipped = false;
      if (!is_finished) break;
    }
    checked_scn_ = end_scn;
    if (end_scn == series.last_scn) break;
  }
  return std::nullopt;
}

bool PageScnChecker::replay_redo(const Series& series, Scn end_scn, TimePoint deadline,
                                 BaseMismatch& mismatch) {
  PageReader pages(directory_, series.bases[mismatch.base_index]);
  replay_->redo.select_files(series.list_redo_files(replay_->checkpoint));
  while (std::chrono::steady_clock::now() < deadline) {
    if (const std::optional<MergedRecord> record = replay_->merger.take_next_record(end_scn)) {
      if (!record->is_void) replay_record(*record, pages, mismatch);
    } else if (replay_->merger.get_watermark() < end_scn) {
      add_next_frames(series.streams.size());
    } else {
      return true;
    }
  }
  return false;
}

// Reading only the stream that holds back the watermark bounds the memory.
void PageScnChecker::add_next_frames(size_t stream_count) {
  RedoMerger& merger = replay_->merger;
  for (StreamIndex stream = 0; stream < stream_count; ++stream) {
    const StreamPosition& end = merger.get_queue_end(stream);
    if (end.scn != merger.get_watermark()) continue;
    return get_value(
        merger.add_frames(stream, remove_frame_values(replay_->redo.read_frames({stream, end.offset}))));
  }
}

void PageScnChecker::replay_record(MergedRecord record, PageReader& pages, BaseMismatch& mismatch) {
  for (ByteSpan changes = take_record(record.bytes).changes; !changes.empty();) {
    const PageChangeHeader change = take_page_change(changes).header;
    Scn& page_scn = load_page_scn(change.page_id, pages);
    if (page_scn >= record.scn) continue;
    if (change.is_format == 0 && page_scn != change.previous_scn) {
      if (mismatch.pages.empty()) {
        mismatch.first_page_id = change.page_id;
        mismatch.first_record_time = record.frame->time;
      }
      mismatch.pages.try_emplace(change.page_id, PageMismatch{page_scn, change.previous_scn, record.scn});
    }
    page_scn = record.scn;
  }
}

Scn& PageScnChecker::load_page_scn(PageId page_id, PageReader& pages) {
  const uint64_t group_index = page_id.value / kGroupPageCount;
  std::vector<Scn>& scns = replay_->page_scns[group_index];
  while (scns.size() < kGroupPageCount)
    scns.push_back(pages.read_page_scn({group_index * kGroupPageCount + scns.size()}));
  return scns[page_id.value % kGroupPageCount];
}

}  // namespace redoguard::backup
