#pragma once

#include "common/protocol/storage_messages.h"
#include "testing/simulation/history.h"

namespace redoguard {

// The record that `message` asks a storage service to store.
[[nodiscard]] std::optional<SiteRecord> find_site_record(const Message& message);

// Lists the epochs that primaries really opened, from the requests to their storage. Epoch numbers repeat
// when the history forks, so the checks identify an epoch by its index in this list.
class EpochTracker {
 public:
  struct OpenedEpoch {
    std::vector<uint64_t> epoch_ids;  // Of its ancestors, and then its own.
    Epoch number;
    std::string site;              // Empty if only a descendant was opened.
    uint64_t forced_epoch_id = 0;  // The last of `epoch_ids` whose promotion accepted data loss.
    Scn first_scn = kMaxScn;       // Of its frames.
    Scn last_scn;
    std::vector<EpochCut> cuts;  // Of its ancestors.
  };

  explicit EpochTracker(Network& network);

  [[nodiscard]] const std::vector<OpenedEpoch>& get_epochs() const { return epochs_; }
  // The number of epochs if `epoch_id` is unknown.
  [[nodiscard]] size_t find_epoch_index(uint64_t epoch_id) const;
  // The epoch that issued the SCN of `point`, or the first later one of `site` whose promotion dropped
  // commits up to that SCN.
  [[nodiscard]] size_t find_epoch_index(const std::string& site, const CommitPoint& point) const;
  // If the cuts of `site` void exactly the records from an SCN up to that of `point`, returns the last SCN
  // before them. Otherwise returns kMaxScn.
  [[nodiscard]] Scn find_last_kept_scn(const std::string& site, const CommitPoint& point) const;
  // The last epoch in which `site` wrote redo as the primary.
  [[nodiscard]] size_t get_written_epoch_index(const std::string& site) { return written_indexes_[site]; }
  // Throws Violation if two epochs issued the same SCN, or if an epoch started below an earlier one that no
  // other forced promotion had hidden from it.
  void check_scn_ranges() const;

 private:
  // The epoch in which `site` published `point`; the number of epochs if that is unknown.
  [[nodiscard]] size_t find_reader_index(const std::string& site, const CommitPoint& point) const;
  void observe_site_record(const std::string& site, const SiteRecord& record);
  void observe_frame(const std::string& site, const FrameHeader& header);

  std::vector<OpenedEpoch> epochs_;
  std::map<std::string, size_t> primary_indexes_;  // Of each site that has followed no other site since.
  std::map<std::string, size_t> written_indexes_;
  std::map<std::pair<std::string, Epoch>, uint64_t> adopted_epoch_ids_;
  std::map<uint64_t, Scn>
      last_kept_scns_;  // By the identifier of an epoch whose promotion accepted data loss.
};

}  // namespace redoguard
