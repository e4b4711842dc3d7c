#pragma once

#include <absl/container/flat_hash_set.h>

#include "query/program/call_route.h"
#include "query/program/lookup_policy.h"
#include "query/program/program_builder.h"
#include "query/program/sequence_offer.h"
#include "query/sql/executor/executor.h"

namespace redoguard {

// What the submissions of one session thread know about a statement.
struct CachedStatement {
  // These keep the addresses in the cache's key from being reused.
  std::shared_ptr<const sql::Statement> statement;
  sql::PlanPointer described_plan;

  Bytes parameter_types;
  Bytes definition;
  StatementId id{};
  // To precompute with. It may be outdated or nullptr, but has the signature of `described_plan`.
  sql::PlanPointer plan;
  // The version of the cache's tables at the last attempt to plan, and the tables that a failed one needs.
  uint64_t planned_version = 0;
  std::vector<std::string> missing_table_names;
  uint64_t registry_generation = 0;  // In which an executor last accepted `id`.
  SequenceDemands sequence_demands;
  CallRoute call_route;
  LookupPolicy lookup_policy;
};

// Shared by the sessions of one thread. Nothing in it decides a result. Bounded, and not thread-safe.
class StatementCache {
 public:
  struct Workspace {
    sql::Executor executor;
    Bytes blocks;
    Bytes statements;
    Bytes argument_keys;
    Page page;  // On the stack of a fiber it would rarely be in the CPU's cache.
  };
  struct WorkspaceRecycler {
    void operator()(Workspace* workspace) const;

    StatementCache* cache = nullptr;
  };

  [[nodiscard]] std::shared_ptr<CachedStatement> get_statement(const LoggedStatement& logged);
  // Each user has its own, because it may yield.
  [[nodiscard]] std::unique_ptr<Workspace, WorkspaceRecycler> borrow_workspace();

  // A schema change outdates the requests of all sessions at once. So a statement is planned at most once per
  // version of the known tables, and only the first kOutdatedPlan of a version discards them.
  [[nodiscard]] uint64_t get_table_version() const { return table_version_; }
  // Sets `cached.plan` or `cached.missing_table_names`. May yield.
  void plan_statement(CachedStatement& cached);
  // Discards the tables and the plans of `statements` that were known at `table_version`.
  void discard_plans(std::span<const std::shared_ptr<CachedStatement>> statements, uint64_t table_version);
  void add_catalog_rows(std::span<const Bytes> rows);

  // A session takes values for an unchecked statement only if its role has committed some of that sequence.
  // Otherwise a role without privileges could exhaust it.
  [[nodiscard]] bool is_sequence_user(sql::RoleId role_id, uint64_t sequence_id) const {
    return role_id == sql::kAdministratorRoleId || sequence_users_.contains(std::pair(role_id, sequence_id));
  }
  void add_sequence_user(sql::RoleId role_id, uint64_t sequence_id);
  void remove_sequence_user(sql::RoleId role_id);

  // Advances when an executor does not know an identifier, because it probably lacks the others too.
  uint64_t registry_generation = 1;

 private:
  sql::DetachedPlanner planner_;
  uint64_t table_version_ = 1;
  uint64_t discard_version_ = 0;  // No table in `planner_` was added before this version.
  absl::flat_hash_map<std::pair<const void*, const void*>, std::shared_ptr<CachedStatement>> statements_;
  size_t memory_size_ = 0;
  absl::flat_hash_set<std::pair<sql::RoleId, uint64_t>> sequence_users_;
  std::vector<std::unique_ptr<Workspace>> idle_workspaces_;
};

}  // namespace redoguard
