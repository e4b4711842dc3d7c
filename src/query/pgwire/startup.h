#pragma once

#include "query/pgwire/server_state.h"
#include "query/session/session_roles.h"

namespace redoguard {

struct ClientAddress {
  std::string host;
  bool is_loopback = false;
  uint16_t port = 0;
};

struct AdmittedClient {
  SessionIdentity identity;
  std::vector<std::pair<std::string, std::string>> variables;  // From the startup packet.
  std::vector<sql::RoleSetting> role_settings;  // From ALTER ROLE ... SET. `variables` take precedence.
  std::string user_schema;                      // See RoleLogin.
};

// See fetch_role_login.
using RoleLoginReader = absl::FunctionRef<std::optional<RoleLogin>(const SessionIdentity& identity)>;

// Runs the protocol up to AuthenticationOk: encryption, the startup packet, admission and SCRAM. Returns
// nullopt after a CancelRequest. Throws sql::SqlError or SessionTerminated to refuse the client.
[[nodiscard]] std::optional<AdmittedClient> admit_client(ServerState& server, ClientSocket& socket,
                                                         MessageReader& reader, const ClientAddress& address,
                                                         TimePoint deadline, bool is_excess,
                                                         RoleLoginReader read_role);
[[noreturn]] void throw_too_many_connections(const PgwireSettings& settings);

}  // namespace redoguard
