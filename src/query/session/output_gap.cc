#include "query/session/output_gap.h"

#include "common/base/reused_buffer.h"
#include "query/program/backend_messages.h"
#include "query/program/result_digest.h"

namespace redoguard {

void append_result_end(const LoggedStatement& logged, uint64_t row_count, Bytes& output) {
  if (logged.row_limit != 0 && row_count == logged.row_limit) {
    append_message(BackendMessage::kPortalSuspended, {}, output);
  } else {
    append_command_complete(*logged.statement, row_count, output);
  }
}

void fill_gaps(std::span<const OutputGap> gaps, Decoder& results, bool is_preview, ProgramBuilder& program,
               SessionContext& context) {
  if (gaps.empty()) return;
  Bytes& output = context.output;
  Bytes& responses = context.environment.scratch;
  const size_t base_offset = gaps.front().output_offset;
  responses.assign(output, base_offset);
  output.resize(base_offset);
  size_t copied_size = 0;
  for (const OutputGap& gap : gaps) {
    output.append(responses, copied_size, gap.output_offset - base_offset - copied_size);
    copied_size = gap.output_offset - base_offset;
    const StatementResult result = read_statement_result(results);
    LoggedStatement& logged = program.get_statement(gap.statement_index);
    if (is_preview) {
      ResultDigest digest;
      digest.add_row(result.messages);
      logged.action = StatementAction::kVerify;
      logged.digest = digest.compute_digest(result.row_count);
    }
    const bool is_copy_to = logged.statement->kind == sql::StatementKind::kCopyTo;
    if (is_copy_to) append_copy_out_start(*logged.plan, output);
    if (!gap.hides_notices) output.append(result.messages);
    if (is_copy_to) append_message(BackendMessage::kCopyDone, {}, output);
    append_result_end(logged, result.row_count, output);
  }
  output.append(responses, copied_size);
  clear_buffer(responses, SessionContext::kFlushThreshold);
}

std::vector<OutputGap> reopen_gaps(std::span<const ReplaceableResult> results, ProgramBuilder& program,
                                   Bytes& output) {
  std::vector<OutputGap> gaps;
  const Bytes responses = std::exchange(output, {});
  size_t copied_size = 0;
  for (const ReplaceableResult& result : results) {
    output.append(responses, copied_size, result.gap.output_offset - copied_size);
    copied_size = result.gap.output_offset + result.output_size;
    gaps.emplace_back(result.gap).output_offset = output.size();
    LoggedStatement& logged = program.get_statement(result.gap.statement_index);
    logged.action = StatementAction::kReport;
    logged.row_limit = result.row_limit;
    logged.digest.clear();
  }
  output.append(responses, copied_size);
  return gaps;
}

}  // namespace redoguard
