#include "query/program/preview_reduction.h"

#include <algorithm>

namespace redoguard {
namespace {

// nullopt unless the statement accesses exactly one row.
std::optional<ByteSpan> find_only_key(const PreviewStatement& preview, ByteSpan blocks) {
  const ProgramStatement& statement = preview.statement;
  if (statement.block_kind < sql::BlockKind::kSingleKey || sql::writes_other_keys(*preview.plan))
    return std::nullopt;
  return sql::get_precomputed_key(blocks.substr(statement.block.offset, statement.block.size));
}

// nullopt unless it is an earlier write of one row that has returned only a count.
std::optional<ByteSpan> find_written_key(const PreviewStatement& preview, ByteSpan blocks) {
  const std::optional<ByteSpan> key = find_only_key(preview, blocks);
  const bool is_plain_write = key && !preview.plan->returns_rows && !preview.statement.reserves_rows;
  return is_plain_write && preview.statement.action == StatementAction::kVerify ? key : std::nullopt;
}

bool is_unrelated_write(const PreviewStatement& write, std::span<const PreviewStatement> statements,
                        ByteSpan blocks) {
  const std::optional<ByteSpan> key = find_written_key(write, blocks);
  return key && std::ranges::all_of(statements, [&](const PreviewStatement& other) {
           if (other.statement.action == StatementAction::kDescribe || find_written_key(other, blocks))
             return true;
           return other.plan != nullptr && (other.plan->tree != write.plan->tree ||
                                            find_only_key(other, blocks).value_or(*key) != *key);
         });
}

}  // namespace

void omit_unrelated_writes(std::vector<PreviewStatement>& statements, Bytes& blocks) {
  const auto ends_rollback = [](const PreviewStatement& preview) {
    return preview.statement.options.rollbacks.end_count > 0;
  };
  if (std::ranges::any_of(statements, ends_rollback)) return;
  std::vector<PreviewStatement> kept_statements;
  Bytes kept_blocks;
  for (const PreviewStatement& preview : statements) {
    if (is_unrelated_write(preview, statements, blocks)) continue;
    kept_statements.emplace_back(preview).statement.block.offset = kept_blocks.size();
    kept_blocks.append(blocks, preview.statement.block.offset, preview.statement.block.size);
  }
  statements = std::move(kept_statements);
  blocks = kept_blocks;
}

}  // namespace redoguard
