#pragma once

#include <absl/container/flat_hash_map.h>

#include "cluster/apply/redo_merger.h"
#include "commands/backup/backup_readers.h"

namespace redoguard::backup {

struct PageMismatch {
  Scn page_scn;
  Scn expected_page_scn;  // The previous SCN of the change.
  Scn record_scn;
};

// Changes at which a restore from one base backup would stop.
struct BaseMismatch {
  size_t base_index = 0;
  std::map<PageId, PageMismatch> pages;
  PageId first_page_id;  // Has the lowest record_scn.
  WallTime first_record_time{};

  [[nodiscard]] const PageMismatch& get_first_page() const { return pages.at(first_page_id); }
};

[[nodiscard]] std::string describe_mismatch(const Series& series, const BaseMismatch& mismatch);

// Compares the previous SCN of each archived change with the page that a restore would apply it to. It holds
// 8 bytes for each page near a changed one.
class PageScnChecker {
 public:
  // Starts with the base backup that a restore to an SCN just above `checked_scn` uses.
  PageScnChecker(const BackupDirectory& directory, Scn checked_scn)
      : directory_(directory), checked_scn_(checked_scn) {}

  // Continues up to the last SCN of `series`, or until `deadline`. Throws BackupError for a corrupt file; the
  // next call then skips the base backup that needs it.
  [[nodiscard]] std::optional<BaseMismatch> find_mismatch(const Series& series,
                                                          TimePoint deadline = TimePoint::max());
  // Required after a cut or a change of the pages. Lowers get_checked_scn to at most `scn`.
  void restart_check(Scn scn);
  // The restores up to this SCN have been checked, or were exempt.
  [[nodiscard]] Scn get_checked_scn() const { return checked_scn_; }
  [[nodiscard]] bool is_current_base(const BaseBackup& base) const;

 private:
  struct Replay {
    Checkpoint checkpoint;
    WallTime end_time;
    RedoMerger merger;
    RangeReader redo;
    absl::flat_hash_map<uint64_t, std::vector<Scn>> page_scns;  // By the index of a group of pages.
    bool is_skipped = false;
  };

  // Returns whether it has reached `end_scn`.
  bool replay_redo(const Series& series, Scn end_scn, TimePoint deadline, BaseMismatch& mismatch);
  void replay_record(MergedRecord record, PageReader& pages, BaseMismatch& mismatch);
  void add_next_frames(size_t stream_count);
  [[nodiscard]] Scn& load_page_scn(PageId page_id, PageReader& pages);

  const BackupDirectory& directory_;
  Scn checked_scn_;
  std::optional<Replay> replay_;
};

}  // namespace redoguard::backup
