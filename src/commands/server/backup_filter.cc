#include "commands/server/backup_filter.h"

#include "commands/admin/relayed_store.h"
#include "common/protocol/applier_messages.h"
#include "common/protocol/checkpoint_messages.h"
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

// The owners of the holds that the sites need have no identifier after a slash.
bool is_command_owner(const std::string& owner) { return owner.find('/') != std::string::npos; }

}  // namespace

bool is_backup_request(const Message& message) {
  if (has_type<StoreHold>(message)) {
    const Result<StoreHold> request = decode_message<StoreHold>(message);
    return request && request->hold.priority <= HoldPriority::kBackup &&
           is_command_owner(request->hold.owner);
  }
  if (has_type<ReleaseHold>(message)) {
    const Result<ReleaseHold> request = decode_message<ReleaseHold>(message);
    return request && is_command_owner(request->owner);
  }
  return is_source_read<ListStoredPages, ReadPages, ListSegments, ReadSegment, VerifyFrames>(message) ||
         has_type<GetStorageStatus, ReadConfigurationStore, ConfirmSource, ReadFrames, ReadValues,
                  VerifySegments, ReadCheckpoint, GetApplierStatus, GetPagesAsOf, HoldSnapshot,
                  ReleaseSnapshot>(message);
}

}  // namespace redoguard
