#pragma once

#include "cluster/shipping/messages.h"
#include "common/base/mutation.h"
#include "common/protocol/cluster.h"
#include "common/protocol/failure_timing.h"
#include "common/runtime/failure_detector.h"

namespace redoguard {

// Knows, for one epoch, up to which SCN of each stream redo is protected as the configuration requires.
class ProtectionTracker {
 public:
  // The protected base needs no acknowledgement, so a promoted site without a standby serves reads of it.
  explicit ProtectionTracker(const ClusterConfiguration& configuration)
      : stream_count_(configuration.stream_count),
        protected_(ScnVector::make_uniform(configuration.get_protected_base_scn(), stream_count_)),
        primary_durable_(protected_) {}

  void adopt_configuration(const ClusterConfiguration& configuration, Scn clock, TimePoint now) {
    if (std::exchange(term_, configuration.protection_term) == configuration.protection_term) return;
    requires_standby_ = configuration.requires_standby();
    synchronous_site_ = configuration.synchronous_site;
    standby_detector_.record_progress(now);
    has_acknowledgement_ = false;
    apply_credit_ = {};
    is_standby_disk_full_ = false;
    standby_usable_disk_size_ = UINT64_MAX;
    // The new term's barrier covers `clock`. The old standby may have acknowledged later records of other
    // streams.
    for (Scn& scn : protected_.scns) scn = std::min(scn, clock);
    standby_durable_ = {};
    advance_protected_vector();
  }

  void process_acknowledgement(const std::string& site, const Acknowledgement& acknowledgement,
                               TimePoint now) {
    if (!is_synchronous(site) || acknowledgement.protecting_term != term_) return;
    standby_detector_.record_progress(now);
    has_acknowledgement_ = true;
    apply_credit_ = acknowledgement.credit;
    is_standby_disk_full_ = acknowledgement.is_disk_full;
    standby_usable_disk_size_ = acknowledgement.usable_disk_size;
    for (StreamIndex stream = 0; stream < acknowledgement.streams.size(); ++stream) {
      standby_durable_[stream] = acknowledgement.streams[stream].durable_scn;
    }
    advance_protected_vector();
    if (is_mutation_enabled(Mutation::kReplyWithoutPrimaryFlush)) protected_.merge_from(standby_durable_);
  }

  // The durable vector of the primary's storage. With early shipping, the standby can be ahead of it.
  void process_primary_vector(const ScnVector& durable) {
    primary_durable_.merge_from(durable);
    advance_protected_vector();
  }

  void count_standby_silence(TimePoint now) { standby_detector_.advance_timeout(now); }

  [[nodiscard]] bool is_synchronous(const std::string& site) const {
    return requires_standby_ && site == synchronous_site_;
  }
  [[nodiscard]] bool has_standby_answered() const { return !requires_standby_ || has_acknowledgement_; }
  [[nodiscard]] Duration get_standby_silence() const {
    return requires_standby_ ? standby_detector_.get_silence() : Duration{};
  }
  [[nodiscard]] const ScnVector& get_protected_vector() const { return protected_; }
  [[nodiscard]] Scn get_protected_scn() const { return protected_.get_minimum(stream_count_); }
  [[nodiscard]] const ScnVector& get_primary_vector() const { return primary_durable_; }
  [[nodiscard]] Scn get_primary_watermark() const { return primary_durable_.get_minimum(stream_count_); }
  [[nodiscard]] uint64_t get_term() const { return term_; }
  // Of the synchronous standby; unlimited if there is none.
  [[nodiscard]] const ApplyCredit& get_apply_credit() const { return apply_credit_; }
  [[nodiscard]] uint64_t get_standby_usable_disk_size() const { return standby_usable_disk_size_; }
  [[nodiscard]] bool is_standby_disk_full() const { return is_standby_disk_full_; }

 private:
  void advance_protected_vector() {
    for (StreamIndex stream = 0; stream < stream_count_; ++stream) {
      const Scn scn =
          std::min(primary_durable_[stream], requires_standby_ ? standby_durable_[stream] : kMaxScn);
      protected_[stream] = std::max(protected_[stream], scn);
    }
  }

  StreamIndex stream_count_;
  ScnVector protected_;
  ScnVector primary_durable_;
  ScnVector standby_durable_;  // From the last acknowledgement in this term.
  uint64_t term_ = 0;
  bool requires_standby_ = true;
  std::string synchronous_site_;
  FailureDetector standby_detector_{
      failure_timing::kOutageTimeout, failure_timing::kStandbySilenceLimit / 2, {}};
  bool has_acknowledgement_ = false;  // In this term.
  ApplyCredit apply_credit_;
  bool is_standby_disk_full_ = false;
  uint64_t standby_usable_disk_size_ = UINT64_MAX;
};

}  // namespace redoguard
