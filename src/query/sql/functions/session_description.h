#pragma once

// The content of pg_stat_activity. These structures also travel between instances.

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "common/base/time.h"
#include "query/sql/access/role_id.h"

namespace redoguard::sql {

enum class SessionSignal : uint8_t { kCancel, kTerminate };

// What other users may not see.
struct SessionDetails {
  std::string client_host;
  uint16_t client_port = 0;
  WallTime login_time{};
  std::optional<WallTime> transaction_start_time;
  std::optional<WallTime> query_start_time;
  WallTime state_change_time{};
  std::optional<std::string> wait_event_type;
  std::optional<std::string> wait_event;
  std::string state;
  std::string query;
  uint64_t lock_owner_id = 0;                  // See LockRequest::owner_id.
  std::vector<uint32_t> blocking_process_ids;  // Set by the session that lists the others.
};

struct SessionDescription {
  uint32_t process_id = 0;
  std::string user_name;
  std::string application_name;
  std::optional<SessionDetails> details;
  RoleId role_id = kAdministratorRoleId;  // With which it has logged in.
};

// The role that runs a statement on sessions.
struct ActingRole {
  RoleId id = kAdministratorRoleId;
  // It reads the catalog, so a session calls it only for another role than that of its login.
  std::function<bool()> is_superuser;
};

struct InstanceSessions {
  std::string instance;                // Such as "a.2".
  std::optional<std::string> failure;  // Why its sessions are unknown.
  std::vector<SessionDescription> sessions;
};

}  // namespace redoguard::sql
