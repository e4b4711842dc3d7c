#pragma once

// Messages of Service::kAgent. Only a site's coordinator executes requests that change roles; other agents
// answer kUnavailable. kConflict is a refusal. A response means that the change has started.

#include "cluster/control/role_rules.h"
#include "common/protocol/grant_messages.h"
#include "common/runtime/configuration_store.h"

namespace redoguard {

// Saves the receiver a poll of the configuration store.
struct RecordChanged {
  static constexpr uint16_t kType = 500;
  ClusterRecord record;
};

// To the synchronous standby's coordinator, which then polls the store. A lost one only delays that poll.
struct LeaseChanged {
  static constexpr uint16_t kType = 505;
  uint64_t revision = 0;
};

// To the own site's coordinator, which executes it together with the renewals of the other instances.
struct CombineRenewal {
  static constexpr uint16_t kType = 506;
  using Response = StoreResponse;
  StoreTransaction transaction;
};

// To another instance of the primary, or from cluster version 7 on to one of the standby. The response is
// that of the standby's storage, or kUnavailable.
struct RelayWriteGrant {
  static constexpr uint16_t kType = 510;
  using Response = EmptyResponse;
  std::string standby_site;
  RequestWriteGrant request;
};

// To the site that is to be promoted.
struct StartFailover {
  static constexpr uint16_t kType = 501;
  using Response = EmptyResponse;
  FailoverOptions options;
  // The command may reach sites that the target does not. These are their records, and that of the store,
  // which the target's record did not include.
  std::vector<ClusterRecord> unknown_records;
  std::vector<std::string> verified_sites;  // The sites whose storage has kept running.
  uint64_t promotion_id = 0;              // The target's pending promotion as the command last saw it, or 0.
  std::vector<std::string> fenced_sites;  // The command has stored that promotion on these.
};

// The dry run of `request`. The response is the epoch that it would begin.
struct PlanFailover {
  static constexpr uint16_t kType = 508;
  using Response = EpochRecord;
  StartFailover request;
};

// To the site that is to become the primary.
struct StartSwitchover {
  static constexpr uint16_t kType = 502;
  using Response = EmptyResponse;
  bool is_dry_run = false;
};

// To the primary.
struct ChangeProtection {
  static constexpr uint16_t kType = 503;
  using Response = EmptyResponse;
  ProtectionMode mode = ProtectionMode::kMaximumProtection;
  std::string synchronous_site;            // Empty keeps the current one, and the list.
  std::vector<std::string> standby_sites;  // Includes `synchronous_site`. Empty lists only that site.
};

// To the primary.
struct ChangeMaintenance {
  static constexpr uint16_t kType = 760;
  using Response = EmptyResponse;
  MaintenanceEntry entry;  // An existing entry of the site is kept.
  bool is_in_maintenance = false;
  std::string synchronous_site;  // Empty keeps the current one.
};

struct KnownRecord {
  RecordId id;  // Of the agent's newest record; 0 if it has none.
  bool is_store_continuous = false;
  uint64_t storage_epoch_id = 0;  // In which the agent has last seen its site's storage.
};

// To any agent, from a coordinator that needs evidence that its record is current.
struct GetKnownRecord {
  static constexpr uint16_t kType = 507;
  using Response = KnownRecord;
};

struct PromotionAge {
  Duration age{};  // See ClusterObserver::get_promotion_age.
};

// To any agent, from cluster version 7 on.
struct GetPromotionAge {
  static constexpr uint16_t kType = 511;
  using Response = PromotionAge;
};

struct VoidExportStatus {
  uint64_t epoch_id = 0;  // What list_cuts_with_void_redo returns in this epoch is exported.
};

// To Service::kProcess of the own site's storage process.
struct GetVoidExportStatus {
  static constexpr uint16_t kType = 509;
  using Response = VoidExportStatus;
};

// To another instance of the own site, to test the link.
struct ProbeInstance {
  static constexpr uint16_t kType = 521;
  using Response = EmptyResponse;
};

struct AgentStatus {
  bool holds_write_lease = false;
  std::string failure;         // Why the coordinator cannot bring the site into its role; empty if it can.
  std::string instance_fault;  // Names a stalled loop, or why storage refuses the instance; empty if neither.
};

struct GetAgentStatus {
  static constexpr uint16_t kType = 504;
  using Response = AgentStatus;
};

}  // namespace redoguard
