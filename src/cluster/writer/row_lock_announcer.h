#pragma once

#include <map>

#include "cluster/writer/writer_context.h"

namespace redoguard {

// Exchanges the keys of row locks with the other writers, so that none of them changes a locked row.
class RowLockAnnouncer {
 public:
  explicit RowLockAnnouncer(WriterContext& context) : context_(context) {}

  void announce_locks();
  // Call it periodically. It withdraws the announced locks that have been released.
  void refresh_announcement();
  // Releases all locks, because the pages and the coordinator may move. Call it after the links have changed.
  void change_membership();
  // Releases the locks of `owner_id` on all members. A lost message changes the membership.
  void broadcast_release(uint64_t owner_id);

  void process_message(const AnnounceRowLocks& message);
  void process_message(const AcknowledgeRowLocks& message);
  void process_message(const RevokeRowLocks& message);
  void process_message(const ReleaseRowLocks& message) { context_.executor.release_locks(message.owner_id); }

 private:
  struct Peer {
    std::vector<uint64_t> keys;
    uint64_t acknowledged_number = 0;
  };

  void update_acknowledged_number();

  WriterContext& context_;
  std::vector<uint64_t> announced_keys_;
  std::map<InstanceId, Peer> peers_;
};

}  // namespace redoguard
