#pragma once

#include <bitset>
#include <map>

#include "common/protocol/failure_timing.h"
#include "common/runtime/configuration_store.h"

namespace redoguard {

// Judges the members of the store by their recent probes, and selects the site of the store's leader.
class StoreMemberHealth {
 public:
  // Returns whether a member has answered slowly, and the next probe may confirm a slow leader.
  bool add_probe(const std::vector<StoreMemberStatus>& statuses);
  // For a probe with a short timeout, which shows only whether the leader alone reports its status late.
  void compare_round_trips(const std::vector<StoreMemberStatus>& statuses);
  // A timeout makes the leader suspected. It counts as slow as soon as there is evidence against it alone,
  // because the leases are about to lapse, and two slow probes would take seconds.
  void observe_downtime(Duration store_downtime);
  [[nodiscard]] bool is_store_unavailable() const {
    return store_downtime_ > failure_timing::kStoreRequestTimeout;
  }
  [[nodiscard]] bool is_overloaded() const;

  // The members that were unreachable or could not vote in the last probe.
  [[nodiscard]] std::vector<std::string> list_unusable_members() const;
  // The members that would make a lease renewal time out if it needed their votes.
  [[nodiscard]] std::vector<std::string> list_slow_voters() const;
  // Returns the first of `other_sites` and `own_site` through which reads are prompt. An empty name leaves
  // the leader where it is.
  [[nodiscard]] std::string select_leader_site(std::vector<std::string> other_sites,
                                               const std::string& own_site);

 private:
  // One bit for each recent probe that the member answered as a voter.
  using SlowProbes = std::bitset<4>;

  struct Member {
    bool is_current_voter = false;
    bool has_led_during_timeout = false;
    SlowProbes slow_reads;
    SlowProbes slow_votes;  // The read was slow even without the round trip to the member.
  };

  [[nodiscard]] bool is_own_link_slow() const;
  void confirm_suspicion();
  void resolve_suspicion(const std::vector<StoreMemberStatus>& statuses);

  std::map<std::string, Member> members_;
  SlowProbes delayed_probes_;    // No member reported its status promptly.
  SlowProbes slow_round_trips_;  // Even the nearest member was distant.
  int transfer_debt_ = 0;        // The credit that transfers have used and probes have not earned again.
  std::string leader_site_;      // The last selected one.
  Duration store_downtime_{};
  bool is_leader_suspected_ = false;    // It led during a timeout that may be due to a stall of all members.
  bool is_leader_status_late_ = false;  // The result of compare_round_trips.
  bool is_probe_outdated_ = false;      // The running probe measures the leader that is being replaced.
};

}  // namespace redoguard
