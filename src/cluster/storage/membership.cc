#include "cluster/storage/membership.h"

#include <spdlog/spdlog.h>

namespace redoguard::storage {

Membership::Membership(EventLoop& loop, const StorageSettings& settings, ViewSender send_view,
                       std::function<void()> on_change)
    : loop_(loop), settings_(settings), send_view_(std::move(send_view)), on_change_(std::move(on_change)) {}

void Membership::start_serving(SiteRecord record) {
  view_.storage_start_id = generate_token().value;
  evicted_lease_deadline_ = compute_lease_deadline();
  view_.membership_id = generate_token().value;
  view_.record = std::move(record);
  publish_view();
}

FencingToken Membership::generate_token() { return {std::max<uint64_t>(loop_.generate_random(), 1)}; }

TimePoint Membership::compute_lease_deadline() const {
  return loop_.get_time() + failure_timing::add_clock_margin(settings_.lease_duration);
}

Duration Membership::get_evicted_lease_remaining() const {
  return std::max(evicted_lease_deadline_ - loop_.get_time(), Duration::zero());
}

MembershipResponse Membership::grant_lease(Member& member) {
  member.lease_deadline = compute_lease_deadline();
  member.silence = {};
  return {member.incarnation, settings_.lease_duration, get_evicted_lease_remaining(), view_};
}

Result<MembershipResponse> Membership::join_site(InstanceId instance, PeerId peer) {
  if (instance.value < 1 || instance.value > kMaxStreamCount) {
    return make_error(ErrorCode::kInvalidArgument, "instance={} is outside 1 to {}", instance,
                      kMaxStreamCount);
  }
  evict_members("it joined again", [&](InstanceId other, Member&) { return other == instance; });
  Member& member = members_[instance] = {generate_token(), peer};
  spdlog::info("member joined: instance={}", instance);
  publish_view(instance);
  return grant_lease(member);
}

Result<MembershipResponse> Membership::renew_lease(FencingToken incarnation) {
  for (auto& [instance, member] : members_) {
    if (member.incarnation == incarnation) return grant_lease(member);
  }
  return make_error(ErrorCode::kFenced, "the incarnation is not a member of the site");
}

void Membership::leave_site(FencingToken incarnation) {
  const auto release_lease = [&](InstanceId, Member& member) {
    if (member.incarnation == incarnation) member.lease_deadline = {};
    return member.incarnation == incarnation;
  };
  if (evict_members("it left", release_lease)) publish_view();
}

void Membership::evict_peer(PeerId peer) {
  if (evict_members("its connection closed",
                    [&](InstanceId, Member& member) { return member.peer == peer; })) {
    publish_view();
  }
}

void Membership::evict_silent_members(Duration elapsed) {
  const auto add_silence = [&](InstanceId, Member& member) {
    member.silence += elapsed;
    return member.silence >= settings_.eviction_timeout;
  };
  if (evict_members("it stopped renewing its lease", add_silence)) publish_view();
}

bool Membership::evict_members(const char* reason,
                               const std::function<bool(InstanceId, Member&)>& predicate) {
  const size_t member_count = members_.size();
  for (auto entry = members_.begin(); entry != members_.end();) {
    auto& [instance, member] = *entry;
    if (!predicate(instance, member)) {
      ++entry;
      continue;
    }
    spdlog::info("member evicted because {}: instance={}", reason, instance);
    evicted_lease_deadline_ = std::max(evicted_lease_deadline_, member.lease_deadline);
    if (view_.applier.instance == instance) view_.applier = {};
    for (Assignment& writer : view_.stream_writers) {
      if (writer.instance == instance) writer = {};
    }
    entry = members_.erase(entry);
  }
  return members_.size() != member_count;
}

void Membership::set_record(SiteRecord record) {
  const SiteRole old_role = view_.record.role;
  if (record.role != old_role || record.configuration.epoch != view_.record.configuration.epoch) {
    spdlog::info("site record changed: role={} epoch={}", static_cast<int>(record.role),
                 record.configuration.epoch);
    view_.stream_writers.clear();
  }
  if (record.role == SiteRole::kEmpty || (old_role == SiteRole::kPrimary && record.role != old_role)) {
    view_.verification = {};
  }
  view_.record = std::move(record);
  publish_view();
}

Result<> Membership::set_verification(FencingToken token, const SiteVerification& verification) {
  const bool is_authorized =
      view_.record.role == SiteRole::kPrimary
          ? std::ranges::find(view_.members, token, &Assignment::token) != view_.members.end()
          : !view_.stream_writers.empty() && view_.stream_writers.front().token == token;
  if (!is_authorized) {
    return make_error(ErrorCode::kFenced, "the token is neither a primary's member nor a standby's receiver");
  }
  view_.verification = verification;
  publish_view();
  return {};
}

void Membership::set_disk_full(bool is_disk_full) {
  if (view_.is_disk_full == is_disk_full) return;
  spdlog::warn("free disk space is {} reserved_disk_size={}", is_disk_full ? "below" : "again above",
               settings_.reserved_disk_size);
  view_.is_disk_full = is_disk_full;
  publish_view();
}

void Membership::assign_stream_writers() {
  const SiteRole role = view_.record.role;
  const bool is_open_primary = role == SiteRole::kPrimary && view_.verification.protection_term != 0;
  if (members_.empty() || (role != SiteRole::kStandby && !is_open_primary))
    return view_.stream_writers.clear();

  view_.stream_writers.resize(view_.record.configuration.stream_count);
  for (StreamIndex stream = 0; stream < view_.stream_writers.size(); ++stream) {
    const InstanceId instance = is_open_primary ? InstanceId{stream + 1} : view_.applier.instance;
    if (members_.contains(instance) && view_.stream_writers[stream].instance != instance) {
      view_.stream_writers[stream] = {instance, generate_token()};
    }
  }
  if (is_open_primary) adopt_streams();
}

// An adopted stream moves only if its writer has at least two streams more than another member.
void Membership::adopt_streams() {
  const auto count_streams = [&](InstanceId instance) {
    return std::ranges::count(view_.stream_writers, instance, &Assignment::instance);
  };
  for (StreamIndex stream = 0; stream < view_.stream_writers.size(); ++stream) {
    if (members_.contains({stream + 1})) continue;
    const InstanceId least_loaded = std::ranges::min_element(members_, {}, [&](const auto& entry) {
                                      return count_streams(entry.first);
                                    })->first;
    Assignment& writer = view_.stream_writers[stream];
    if (writer.instance == InstanceId{} || count_streams(writer.instance) > count_streams(least_loaded) + 1) {
      writer = {least_loaded, generate_token()};
    }
  }
}

void Membership::publish_view(InstanceId excluded_instance) {
  if (view_.record.role == SiteRole::kEmpty) {
    view_.applier = {};
  } else if (view_.applier.instance == InstanceId{} && !members_.empty()) {
    view_.applier = {members_.rbegin()->first, generate_token()};
  }
  assign_stream_writers();

  std::vector<Assignment> members;
  members.reserve(members_.size());
  for (const auto& [instance, member] : members_) members.push_back({instance, member.incarnation});
  if (members != view_.members || view_.stream_writers != published_stream_writers_) {
    view_.membership_id = generate_token().value;
  }
  view_.members = std::move(members);
  published_stream_writers_ = view_.stream_writers;
  ++view_.sequence;
  on_change_();

  const ViewChanged notification{get_evicted_lease_remaining(), view_};
  for (const auto& [instance, member] : members_) {
    if (instance != excluded_instance) send_view_(member.peer, notification);
  }
}

}  // namespace redoguard::storage
