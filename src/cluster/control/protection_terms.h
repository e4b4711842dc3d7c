#pragma once

// The list of protection terms. A term is *live* until a record retires it, which requires that a site has
// passed the barrier of a later term. A promotion must account for each live term; the retired ones serve
// forced cuts and `redoguard history`.

#include "cluster/control/cluster_record.h"

namespace redoguard {

// Beyond this count, the oldest terms are dropped, except for the last one of each standby.
inline constexpr size_t kMaxEndedTermCount = 100;

// The protection that holds from `time` on.
struct ProtectionChange {
  WallTime time{};
  Epoch epoch;
  ProtectionMode mode = ProtectionMode::kMaximumProtection;
  std::string synchronous_site;
  bool is_degraded = false;
};

[[nodiscard]] ProtectionTerm get_current_term(const ClusterRecord& record);
// Ascending by id, with the current term last.
[[nodiscard]] std::vector<ProtectionTerm> list_live_terms(const ClusterRecord& record);
[[nodiscard]] bool has_ended_live_term(const ClusterRecord& record);
[[nodiscard]] bool is_live_standby(const ClusterRecord& record, const std::string& site);
// The last ended term in which commits waited for `site`, or nullptr.
[[nodiscard]] const ProtectionTerm* find_last_ended_term(const ClusterRecord& record,
                                                         const std::string& site);
[[nodiscard]] bool is_term_of_current_epoch(const ClusterConfiguration& configuration, uint64_t term_id);
[[nodiscard]] std::vector<ProtectionChange> list_protection_changes(const ClusterRecord& record);

// If the epoch or the protection of `next` differs from `previous`, ends the term of `previous` at `time` and
// begins one at the version of `next`. A new epoch retires all earlier terms.
void advance_term(const ClusterRecord& previous, ClusterRecord& next, WallTime time);

}  // namespace redoguard
