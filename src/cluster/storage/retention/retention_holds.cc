#include "cluster/storage/retention/retention_holds.h"

#include "common/protocol/stream_positions.h"

namespace redoguard::storage {
namespace {

constexpr size_t kMaxOwnerSize = 128;
// The coordinator's holds are exempt, so that readers cannot displace them.
constexpr size_t kMaxHoldCount = 256;

RetentionHold make_total_hold(std::string owner, HoldPriority priority) {
  return {std::move(owner), priority, std::vector<RedoOffset>(kMaxStreamCount), Scn{}};
}

bool may_retain_void_records(const ControlRecord& control) {
  for (const EpochCut& cut : control.site.configuration.cuts) {
    for (StreamIndex stream = 0; stream < std::min(cut.ends.size(), control.boundaries.size()); ++stream) {
      if (may_have_void_records(cut, stream, control.boundaries[stream].front().offset)) return true;
    }
  }
  return false;
}

}  // namespace

Result<> RetentionHolds::validate_hold(const RetentionHold& hold) const {
  if (hold.owner.empty() || hold.owner.size() > kMaxOwnerSize) {
    return make_error(ErrorCode::kInvalidArgument, "owner_size={} is outside 1 to {}", hold.owner.size(),
                      kMaxOwnerSize);
  }
  const bool is_backup = hold.priority == HoldPriority::kBackup;
  if (hold.priority >= HoldPriority::kLastCopy || is_backup != hold.backup.has_value() ||
      is_backup != is_backup_hold_owner(hold.owner)) {
    return make_error(ErrorCode::kInvalidArgument, "priority={} is invalid for owner={}",
                      static_cast<int>(hold.priority), hold.owner);
  }
  if (hold.priority == HoldPriority::kReader && !hold.lifetime)
    return make_error(ErrorCode::kInvalidArgument, "a reader's hold needs a lifetime: owner={}", hold.owner);
  if (hold.offsets.empty() ? is_backup : hold.offsets.size() != control_.get_stream_count()) {
    return make_error(ErrorCode::kConflict, "offset_count={} does not match thread_count={}",
                      hold.offsets.size(), control_.get_stream_count());
  }
  return {};
}

Result<> RetentionHolds::store_hold(RetentionHold hold, PeerId peer) {
  if (Result<> validity = validate_hold(hold); !validity) return validity;
  if (entries_.size() >= kMaxHoldCount && !entries_.contains(hold.owner) &&
      std::ranges::count(kSiteHoldOwners, hold.owner) == 0) {
    return make_error(ErrorCode::kLimitExceeded, "the site already has {} retention holds", entries_.size());
  }
  Entry& entry = entries_[hold.owner];
  entry = {std::move(hold), loop_.get_time(), peer};
  return {};
}

Result<> RetentionHolds::release_hold(const ReleaseHold& request) {
  if (request.record_revision && *request.record_revision != control_.site.revision) {
    return make_error(ErrorCode::kConflict, "the site record has changed: record_revision={} revision={}",
                      *request.record_revision, control_.site.revision);
  }
  entries_.erase(request.owner);
  return {};
}

Task<> RetentionHolds::load_backup_holds() {
  const std::vector<RetentionHold> holds = co_await file_.load_holds();
  for (const RetentionHold& hold : holds) {
    const Duration age = std::max<Duration>(loop_.get_wall_time() - hold.backup->report_time, {});
    entries_[hold.owner] = {hold, loop_.get_time() - age};
  }
}

std::vector<RetentionHold> RetentionHolds::list_other_backup_holds(const std::string& owner) const {
  std::vector<RetentionHold> holds;
  for (const auto& [other_owner, entry] : entries_) {
    if (entry.hold.backup && other_owner != owner) holds.push_back(entry.hold);
  }
  return holds;
}

Task<Result<>> RetentionHolds::store_backup_hold(const RetentionHold& hold) {
  Result<> outcome = validate_hold(hold);
  if (!outcome) co_return outcome;
  std::vector<RetentionHold> holds = list_other_backup_holds(hold.owner);
  holds.emplace_back(hold).backup->report_time = loop_.get_wall_time();
  outcome = co_await file_.write_holds(holds);
  if (outcome) entries_[hold.owner] = {std::move(holds.back()), loop_.get_time()};
  co_return outcome;
}

Task<Result<>> RetentionHolds::release_backup_hold(const std::string& owner) {
  if (!entries_.contains(owner)) co_return Result<>();
  const std::vector<RetentionHold> holds = list_other_backup_holds(owner);
  const Result<> outcome = co_await file_.write_holds(holds);
  if (outcome) entries_.erase(owner);
  co_return outcome;
}

void RetentionHolds::release_reader_holds(PeerId peer) {
  std::erase_if(entries_, [&](const auto& element) {
    const Entry& entry = element.second;
    return entry.hold.priority == HoldPriority::kReader && entry.peer == peer;
  });
}

void RetentionHolds::release_expired_holds() {
  std::erase_if(entries_, [this](const auto& element) {
    const Entry& entry = element.second;
    return entry.hold.lifetime && loop_.get_time() - entry.store_time > *entry.hold.lifetime;
  });
}

void RetentionHolds::reset_site_holds() {
  for (const char* owner : kSiteHoldOwners) entries_.erase(owner);
  entries_[kStandbyHoldOwner] = {make_total_hold(kStandbyHoldOwner, HoldPriority::kStandby)};
}

void RetentionHolds::reset_void_export_hold() {
  entries_.erase(kVoidExportHoldOwner);
  if (may_retain_void_records(control_))
    entries_[kVoidExportHoldOwner] = {make_total_hold(kVoidExportHoldOwner, HoldPriority::kLastCopy)};
}

std::vector<RetentionHold> RetentionHolds::list_holds() const {
  const Checkpoint checkpoint = control_.get_checkpoint();
  std::vector<RetentionHold> holds;
  holds.push_back({"applier", HoldPriority::kLastCopy, list_offsets(checkpoint.starts), checkpoint.scn});
  // A closed site writes no redo, and may hold the only copy of commits that a promotion dropped.
  if (control_.site.role == SiteRole::kClosed)
    holds.push_back(make_total_hold("closed-site", HoldPriority::kLastCopy));
  // Apply has stopped, so this hold does not grow.
  if (control_.site.role == SiteRole::kStandby &&
      corruptions_.summarize_corruptions().has_corruption(CorruptionKind::kNewerPage))
    holds.push_back(make_total_hold("commit-lost-by-primary", HoldPriority::kLastCopy));
  for (const auto& [owner, entry] : entries_) holds.push_back(entry.hold);
  return holds;
}

}  // namespace redoguard::storage
