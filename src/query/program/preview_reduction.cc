#include "query/program/preview_reduction.h"

#include <algorithm>

namespace redoguard {
namespace {

// nullopt unless the statement accesses exactly one row.
std::optional<ByteSpan> find_only_key(const PreviewStatement& preview, ByteSpan blocks) {
  const ProgramStatement& statement = preview.statement;
  if (statement.block_kind < sql::BlockKind::kSingleKey || sql::assigns_key(*preview.plan))
    return std::nullopt;
  return sql::get_precomputed_key(blocks.substr(statement.block.offset, statement.block.size));
}

bool is_unrelated_write(const PreviewStatement& write, std::span<const PreviewStatement> later_statements,
                        ByteSpan blocks) {
  const std::optional<ByteSpan> key = find_only_key(write, blocks);
  if (!key || write.plan->returns_rows || write.statement.action != StatementAction::kVerify ||
      write.statement.reserves_rows) {
    return false;
  }
  return std::ranges::all_of(later_statements, [&](const PreviewStatement& later) {
    if (later.statement.action == StatementAction::kDescribe) return true;
    return later.plan != nullptr &&
           (later.plan->tree != write.plan->tree || find_only_key(later, blocks).value_or(*key) != *key);
  });
}

}  // namespace

void omit_unrelated_writes(std::vector<PreviewStatement>& statements, Bytes& blocks) {
  for (size_t index = statements.size(); index-- > 0;) {
    const std::span later_statements = std::span(statements).subspan(index + 1);
    if (!is_unrelated_write(statements[index], later_statements, blocks)) continue;
    const ParameterRange block = statements[index].statement.block;
    blocks.erase(block.offset, block.size);
    for (PreviewStatement& later : later_statements) later.statement.block.offset -= block.size;
    statements.erase(statements.begin() + static_cast<ptrdiff_t>(index));
  }
}

}  // namespace redoguard
