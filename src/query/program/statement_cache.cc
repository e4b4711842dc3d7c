#include "query/program/statement_cache.h"

#include <openssl/sha.h>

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

}  // namespace redoguard
