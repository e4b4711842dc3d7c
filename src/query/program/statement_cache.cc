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
  if (logged.plan != nullptr && sql::can_precompute(*logged.plan)) planner.add_table(*logged.plan);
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
