#pragma once

#include <functional>
#include <memory>

#include "common/base/result.h"
#include "query/sql/functions/session_description.h"

namespace redoguard {

// A process ID divided by this is the number of its instance.
inline constexpr uint32_t kProcessIdsPerInstance = 100'000'000;

struct SessionOwner {
  // A role keeps its identifier through a rename, and a later role of its name has another one.
  [[nodiscard]] bool is_same_owner(const SessionOwner& other) const {
    return role_id == other.role_id && (role_id != sql::kAdministratorRoleId || user_name == other.user_name);
  }

  sql::RoleId role_id = sql::kAdministratorRoleId;
  std::string user_name;  // It distinguishes the users of the users file.
};

struct SignalRequest {
  uint32_t process_id = 0;
  sql::SessionSignal signal = sql::SessionSignal::kCancel;
  // The session must match each of these that is set.
  std::optional<SessionOwner> owner;
  std::optional<uint32_t> secret;
};

enum class SignalOutcome : uint8_t { kDelivered, kNotFound, kDenied };

// The sessions of all instances of a site. Thread-safe. A callback runs once, on any thread, and within a
// timeout also if an instance does not answer.
class SiteSessions {
 public:
  using Listing = std::shared_ptr<const std::vector<sql::InstanceSessions>>;

  virtual ~SiteSessions() = default;
  virtual void list_sessions(std::function<void(Listing)> callback) = 0;
  virtual void send_signal(SignalRequest request, std::function<void(Result<SignalOutcome>)> callback) = 0;
};

}  // namespace redoguard
