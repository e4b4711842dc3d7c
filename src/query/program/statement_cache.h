#pragma once

#include "query/program/program_builder.h"
#include "query/sql/executor.h"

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
  uint64_t registry_generation = 0;  // In which an executor last accepted `id`.
};

// Shared by the sessions of one thread. Nothing in it decides a result. Bounded, and not thread-safe.
class StatementCache {
 public:
  struct Workspace {
    sql::Executor executor;
    Bytes blocks;
    Bytes statements;
    Page page;  // On the stack of a fiber it would rarely be in the CPU's cache.
  };
  struct WorkspaceRecycler {
    void operator()(Workspace* workspace) const;

    StatementCache* cache = nullptr;
  };

  [[nodiscard]] std::shared_ptr<CachedStatement> get_statement(const LoggedStatement& logged);
  // Each user has its own, because it may yield.
  [[nodiscard]] std::unique_ptr<Workspace, WorkspaceRecycler> borrow_workspace();

  sql::DetachedPlanner planner;
  // Advances when an executor does not know an identifier, because it probably lacks the others too.
  uint64_t registry_generation = 1;

 private:
  absl::flat_hash_map<std::pair<const void*, const void*>, std::shared_ptr<CachedStatement>> statements_;
  size_t memory_size_ = 0;
  std::vector<std::unique_ptr<Workspace>> idle_workspaces_;
};

}  // namespace redoguard
