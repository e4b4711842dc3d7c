#include "cluster/storage/membership/membership.h"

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
  member.renewal_detector.record_progress(loop_.get_time());
  return {member.incarnation, settings_.lease_duration, get_evicted_lease_remaining(), view_};
}

Result<MembershipResponse> Membership::join_site(InstanceId instance, PeerId peer,
                                                 const MemberHealth& health) {
  if (instance.value < 1 || instance.value > kMaxStreamCount) {
    return make_error(ErrorCode::kInvalidArgument, "instance={} is outside 1 to {}", instance,
                      kMaxStreamCount);
  }
  const TimePoint now = loop_.get_time();
  arbiter_.record_health(instance, health, now);
  const bool was_member =
      evict_members("it joined again", [&](InstanceId other, Member&) { return other == instance; });
  if (const Result<> admission = arbiter_.check_admission(instance, now); !admission) {
    if (was_member) publish_view();
    return tl::unexpected(admission.error());
  }
  const FailureDetector detector(settings_.eviction_timeout, 2 * settings_.maintenance_interval, now);
  Member& member = members_.emplace(instance, Member{generate_token(), peer, detector, now}).first->second;
  spdlog::info("member joined: instance={}", instance);
  publish_view(instance);
  return grant_lease(member);
}

Result<MembershipResponse> Membership::renew_lease(FencingToken incarnation, const MemberHealth& health) {
  for (auto& [instance, member] : members_) {
    if (member.incarnation != incarnation) continue;
    arbiter_.record_health(instance, health, loop_.get_time());
    return grant_lease(member);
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

void Membership::check_members() {
  const TimePoint now = loop_.get_time();
  const auto advance_timeout = [&](InstanceId instance, Member& member) {
    member.renewal_detector.advance_timeout(now);
    if (!member.renewal_detector.has_failed()) return false;
    arbiter_.record_silence(instance, member.join_time, now);
    return true;
  };
  if (evict_members("it stopped renewing its lease", advance_timeout)) publish_view();
  if (const auto eviction = arbiter_.choose_eviction(now)) {
    evict_members(eviction->reason,
                  [&](InstanceId instance, Member&) { return instance == eviction->instance; });
    publish_view();
  } else if (const std::optional<InstanceId> receiver = arbiter_.choose_new_receiver(now)) {
    spdlog::info(
        "the receiver role moves because the primary cannot reach it: old_instance={} new_instance={}",
        view_.applier.instance, *receiver);
    view_.applier = {*receiver, generate_token()};
    publish_view();
  }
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

// A new applier token empties the applier's cache, and a new membership those of the writers.
void Membership::discard_cached_pages() {
  spdlog::warn("the instances discard their cached pages, because one is outdated or corrupt");
  ++view_.cache_discard_count;
  view_.membership_id = generate_token().value;
  if (view_.applier.instance != InstanceId{}) view_.applier.token = generate_token();
  if (view_.record.role == SiteRole::kStandby) view_.stream_writers.clear();
  publish_view();
}

void Membership::set_disk_full(bool is_disk_full) {
  if (view_.is_disk_full == is_disk_full) return;
  spdlog::warn("free disk space is {} reserved_disk_size={}", is_disk_full ? "below" : "again above",
               settings_.reserved_disk_size);
  view_.is_disk_full = is_disk_full;
  publish_view();
}

// Transactions leave half of the reserve to the statements that free space. The size is rounded down, so that
// the view rarely changes.
void Membership::set_free_disk_size(uint64_t free_size) {
  constexpr uint64_t kStepsPerReserve = 16;
  constexpr uint64_t kAmpleReserveCount = 32;
  const uint64_t reserve = settings_.reserved_disk_size;
  uint64_t size = UINT64_MAX;
  if (free_size < kAmpleReserveCount * reserve) {
    size = free_size - std::min(free_size, reserve / 2);
    size -= size % std::max<uint64_t>(reserve / kStepsPerReserve, 1);
  }
  if (std::exchange(view_.usable_disk_size, size) != size) publish_view();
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
  const std::vector<Assignment> published_members = std::exchange(view_.members, {});
  for (const auto& [instance, member] : members_) view_.members.push_back({instance, member.incarnation});
  if (view_.record.role == SiteRole::kEmpty) {
    view_.applier = {};
  } else if (view_.applier.instance == InstanceId{} && !members_.empty()) {
    view_.applier = {arbiter_.choose_applier(), generate_token()};
  }
  assign_stream_writers();

  if (view_.members != published_members || view_.stream_writers != published_stream_writers_) {
    view_.membership_id = generate_token().value;
  }
  published_stream_writers_ = view_.stream_writers;
  ++view_.sequence;
  on_change_();

  const ViewChanged notification{get_evicted_lease_remaining(), view_};
  for (const auto& [instance, member] : members_) {
    if (instance != excluded_instance) send_view_(member.peer, notification);
  }
}

}  // namespace redoguard::storage
