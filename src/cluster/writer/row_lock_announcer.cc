#include "cluster/writer/row_lock_announcer.h"

namespace redoguard {

void RowLockAnnouncer::announce_locks() {
  announced_keys_ = context_.executor.list_lock_keys();
  context_.links.broadcast_message(AnnounceRowLocks{
      .number = context_.ownership.announcements.start_announcement(), .keys = announced_keys_});
  update_acknowledged_number();
}

void RowLockAnnouncer::refresh_announcement() {
  if (!announced_keys_.empty() && announced_keys_ != context_.executor.list_lock_keys()) announce_locks();
}

void RowLockAnnouncer::change_membership() {
  context_.executor.release_all_locks();
  context_.executor.set_remote_lock_keys({});
  announced_keys_.clear();
  peers_.clear();
  // Each member starts without remote keys, as after an empty announcement.
  const uint64_t number = context_.ownership.announcements.start_announcement();
  for (const InstanceId instance : context_.links.get_peers()) peers_[instance].acknowledged_number = number;
  update_acknowledged_number();
}

void RowLockAnnouncer::broadcast_release(uint64_t owner_id) {
  context_.executor.release_locks(owner_id);
  context_.links.broadcast_message(ReleaseRowLocks{.owner_id = owner_id});
}

void RowLockAnnouncer::process_message(const AnnounceRowLocks& message) {
  peers_.at(message.header.sender).keys = message.keys;
  std::vector<uint64_t> keys;
  for (const auto& [instance, peer] : peers_) keys.insert(keys.end(), peer.keys.begin(), peer.keys.end());
  context_.executor.set_remote_lock_keys(keys);
  context_.links.send_message(message.header.sender, AcknowledgeRowLocks{.number = message.number});
}

void RowLockAnnouncer::process_message(const AcknowledgeRowLocks& message) {
  peers_.at(message.header.sender).acknowledged_number = message.number;
  update_acknowledged_number();
}

void RowLockAnnouncer::process_message(const RevokeRowLocks& /*message*/) {
  context_.executor.release_all_locks();
  refresh_announcement();
}

void RowLockAnnouncer::update_acknowledged_number() {
  uint64_t number = UINT64_MAX;
  for (const auto& [instance, peer] : peers_) number = std::min(number, peer.acknowledged_number);
  context_.ownership.announcements.set_acknowledged_number(number);
}

}  // namespace redoguard
