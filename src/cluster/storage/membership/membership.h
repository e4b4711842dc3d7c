#pragma once

#include "cluster/storage/membership/health_arbiter.h"
#include "cluster/storage/storage_settings.h"
#include "common/protocol/storage_messages.h"

namespace redoguard::storage {

// The members of a site, their leases and their assignments. Owns the view, and sends it to the members after
// every change.
class Membership {
 public:
  using ViewSender = std::function<void(PeerId, const ViewChanged&)>;

  // `on_change` runs after each change of the view and before it is sent.
  Membership(EventLoop& loop, const StorageSettings& settings, ViewSender send_view,
             std::function<void()> on_change);

  // Call once, while no earlier storage process can grant leases.
  void start_serving(SiteRecord record);
  [[nodiscard]] const SiteView& get_view() const { return view_; }

  Result<MembershipResponse> join_site(InstanceId instance, PeerId peer, const MemberHealth& health);
  Result<MembershipResponse> renew_lease(FencingToken incarnation, const MemberHealth& health);
  void leave_site(FencingToken incarnation);
  void evict_peer(PeerId peer);
  // Evicts members that are silent, stalled or disconnected from others, and replaces a receiver that the
  // primary cannot reach. Call it every maintenance_interval.
  void check_members();

  void set_record(SiteRecord record);
  Result<> set_verification(FencingToken token, const SiteVerification& verification);
  void discard_cached_pages();
  void set_disk_full(bool is_disk_full);
  void set_free_disk_size(uint64_t free_size);

 private:
  struct Member {
    FencingToken incarnation;
    PeerId peer = 0;
    FailureDetector renewal_detector;
    TimePoint join_time;
    TimePoint lease_deadline;
  };

  // Returns whether any member matched.
  bool evict_members(const char* reason, const std::function<bool(InstanceId, Member&)>& predicate);
  MembershipResponse grant_lease(Member& member);
  [[nodiscard]] TimePoint compute_lease_deadline() const;
  [[nodiscard]] Duration get_evicted_lease_remaining() const;
  FencingToken generate_token();
  void assign_stream_writers();
  void adopt_streams();
  // `excluded_instance` gets the view in a response instead.
  void publish_view(InstanceId excluded_instance = {});

  EventLoop& loop_;
  const StorageSettings& settings_;
  ViewSender send_view_;
  std::function<void()> on_change_;
  std::map<InstanceId, Member> members_;
  TimePoint evicted_lease_deadline_;
  SiteView view_;
  HealthArbiter arbiter_{view_};
  std::vector<Assignment> published_stream_writers_;
};

}  // namespace redoguard::storage
