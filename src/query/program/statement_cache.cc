#include "query/program/statement_cache.h"

#include <openssl/sha.h>

#include "common/base/reused_buffer.h"

namespace redoguard {
namespace {

constexpr size_t kMaxMemorySize = 16 * kMebibyte;
constexpr size_t kEntryOverhead = kKibibyte;
// The memory of a plan per byte of text, for a multi-row INSERT.
constexpr size_t kPlanSizeFactor = 64;

StatementId compute_statement_id(ByteSpan definition) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> hash{};
  SHA256(reinterpret_cast<const unsigned char*>(definition.data()), definition.size(), hash.data());
  return load_unaligned<StatementId>(get_object_bytes(hash).data());
}

}  // namespace

std::shared_ptr<CachedStatement> StatementCache::get_statement(const LoggedStatement& logged) {
  const std::pair<const void*, const void*> key(logged.statement.get(), logged.plan.get());
  const auto found = statements_.find(key);
  if (found != statements_.end() && found->second->parameter_types == logged.parameter_types)
    return found->second;
  auto cached = std::make_shared<CachedStatement>(CachedStatement{
      logged.statement, logged.plan, logged.parameter_types, encode_definition(logged), {}, logged.plan});
  if (logged.plan != nullptr && sql::can_precompute(*logged.plan)) {
    planner_.add_table(*logged.plan);
    ++table_version_;
  }
  const size_t size = kEntryOverhead + cached->definition.size() * kPlanSizeFactor +
                      (logged.plan ? logged.plan->memory_size : 0);
  if (size > kMaxMemorySize) return cached;
  cached->id = compute_statement_id(cached->definition);
  if (memory_size_ + size > kMaxMemorySize) {
    statements_.clear();
    memory_size_ = 0;
  }
  memory_size_ += size;
  return statements_[key] = cached;
}

void StatementCache::plan_statement(CachedStatement& cached) {
  const uint64_t version = table_version_;
  if (cached.planned_version == version) return;
  auto [plan, table_names] =
      planner_.plan_statement(cached.statement->text, get_types(cached.parameter_types));
  // The parameters, COPY data and result formats are encoded for the described plan.
  if (plan != nullptr && cached.described_plan != nullptr &&
      encode_plan_signature(*plan) != encode_plan_signature(*cached.described_plan))
    plan.reset();
  cached.planned_version = version;
  cached.plan = std::move(plan);
  cached.missing_table_names = cached.plan == nullptr ? std::move(table_names) : std::vector<std::string>();
}

void StatementCache::discard_plans(std::span<const std::shared_ptr<CachedStatement>> statements,
                                   uint64_t table_version) {
  if (table_version >= discard_version_) {
    planner_ = {};
    discard_version_ = ++table_version_;
  }
  for (const std::shared_ptr<CachedStatement>& cached : statements) {
    // `planner_` cannot plan a call, and the writer checks the stamp of one separately.
    const bool is_call = cached->plan != nullptr && cached->plan->has_call_arguments;
    if (cached->planned_version <= table_version && !is_call) cached->plan.reset();
  }
}

void StatementCache::add_catalog_rows(std::span<const Bytes> rows) {
  for (const Bytes& row : rows) {
    planner_.add_catalog_row(row);
    ++table_version_;
  }
}

void StatementCache::add_sequence_user(sql::RoleId role_id, uint64_t sequence_id) {
  constexpr size_t kMaxUserCount = 65'536;
  if (is_sequence_user(role_id, sequence_id)) return;
  if (sequence_users_.size() == kMaxUserCount) sequence_users_.clear();
  sequence_users_.emplace(role_id, sequence_id);
}

void StatementCache::remove_sequence_user(sql::RoleId role_id) {
  absl::erase_if(sequence_users_, [role_id](const auto& user) { return user.first == role_id; });
}

std::unique_ptr<StatementCache::Workspace, StatementCache::WorkspaceRecycler>
StatementCache::borrow_workspace() {
  if (idle_workspaces_.empty()) idle_workspaces_.push_back(std::make_unique<Workspace>());
  Workspace* workspace = idle_workspaces_.back().release();
  idle_workspaces_.pop_back();
  return {workspace, {this}};
}

void StatementCache::WorkspaceRecycler::operator()(Workspace* workspace) const {
  constexpr size_t kMaxIdleCount = 16;
  constexpr size_t kMaxRetainedSize = 128 * kKibibyte;
  clear_buffer(workspace->blocks, kMaxRetainedSize);
  clear_buffer(workspace->statements, kMaxRetainedSize);
  cache->idle_workspaces_.emplace_back(workspace);
  if (cache->idle_workspaces_.size() > kMaxIdleCount) cache->idle_workspaces_.pop_back();
}

}  // namespace redoguard
