#pragma once

#include "common/runtime/runtime.h"

namespace redoguard {

// What a client with the backup credentials may send: reads, and the retention holds of readers and backups.
[[nodiscard]] bool is_backup_request(const Message& message);

}  // namespace redoguard
