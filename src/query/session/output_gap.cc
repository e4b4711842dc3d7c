#include "query/session/output_gap.h"

#include <map>

#include "common/base/reused_buffer.h"
#include "query/program/backend_messages.h"
#include "query/program/result_digest.h"

namespace redoguard {

void append_result_end(const OutputGap& gap, const LoggedStatement& logged, uint64_t row_count,
                       Bytes& output) {
  if (gap.row_limit != 0 && row_count == gap.row_limit) {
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
    append_result_end(gap, logged, result.row_count, output);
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
    if (std::exchange(logged.action, StatementAction::kReport) != StatementAction::kReport ||
        result.gap.row_limit == 0) {
      logged.row_limit = result.gap.row_limit;
    } else if (logged.row_limit != 0) {
      logged.row_limit += result.gap.row_limit;
    }
    logged.digest.clear();
  }
  output.append(responses, copied_size);
  return gaps;
}

Bytes divide_results(std::span<const OutputGap> gaps, ByteSpan program_output) {
  Decoder decoder(program_output);
  OutputHeader header;
  decoder.read_value(header);
  std::map<size_t, StatementResult> remaining_results;  // By statement index.
  for (const OutputGap& gap : gaps) remaining_results.try_emplace(gap.statement_index);
  for (auto& [index, result] : remaining_results) result = read_statement_result(decoder);
  header.result_count = gaps.size();
  Bytes output = encode_value(header);
  for (const OutputGap& gap : gaps) {
    StatementResult& remaining = remaining_results[gap.statement_index];
    StatementResult part = remaining;
    if (gap.row_limit != 0 && gap.row_limit < remaining.row_count) {
      size_t size = 0;
      for (uint64_t count = 0; count < gap.row_limit;
           size += get_message_size(remaining.messages.substr(size)))
        count += remaining.messages[size] == static_cast<char>(BackendMessage::kDataRow) ? 1 : 0;
      part = {gap.row_limit, remaining.messages.substr(0, size)};
    }
    append_statement_result(part, output);
    remaining = {remaining.row_count - part.row_count, remaining.messages.substr(part.messages.size())};
  }
  return output;
}

}  // namespace redoguard
