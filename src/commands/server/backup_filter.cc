#include "commands/server/backup_filter.h"

#include "cluster/control/messages.h"
#include "commands/admin/relayed_store.h"
#include "common/protocol/applier_messages.h"
#include "common/protocol/checkpoint_messages.h"
#include "common/protocol/hold_client.h"
#include "common/protocol/snapshot_hold_messages.h"

namespace redoguard {
namespace {

template <typename... Requests>
bool has_type(const Message& message) {
  return ((message.type == Requests::kType) || ...);
}

template <typename... Requests>
bool is_source_read(const Message& message) {
  return has_type<Requests..., SourceRead<Requests>...>(message);
}

// A backup checks values and unused pages under these holds, the second one only in earlier releases.
// Storing another owner's hold would replace it.
bool is_backup_reader(const std::string& owner) {
  return owner.starts_with(fmt::format("{}/", kBackupReaderName)) || owner.starts_with("rejoin/");
}

}  // namespace

bool is_backup_request(const Message& message) {
  if (has_type<StoreHold>(message)) {
    const Result<StoreHold> request = decode_message<StoreHold>(message);
    return request && request->hold.priority <= HoldPriority::kBackup &&
           (is_backup_hold_owner(request->hold.owner) || is_backup_reader(request->hold.owner));
  }
  if (has_type<ReleaseHold>(message)) {
    const Result<ReleaseHold> request = decode_message<ReleaseHold>(message);
    return request && is_backup_hold_owner(request->owner);
  }
  return is_source_read<ListStoredPages, ReadPages, ListSegments, ReadSegment, VerifyFrames>(message) ||
         has_type<GetStorageStatus, ReadConfigurationStore, ConfirmSource, ReadFrames, ReadValues,
                  VerifySegments, ReadCheckpoint, GetApplierStatus, GetAgentStatus, GetPagesAsOf,
                  HoldSnapshot, ReleaseSnapshot>(message);
}

}  // namespace redoguard
