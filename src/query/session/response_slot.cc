#include "query/session/response_slot.h"

#include <map>

#include "common/base/reused_buffer.h"
#include "query/program/backend_messages.h"
#include "query/program/result_digest.h"

namespace redoguard {
namespace {

// The prefix of `messages` that ends with DataRow number `row_count`.
ByteSpan get_first_rows(ByteSpan messages, uint64_t row_count) {
  size_t size = 0;
  for (uint64_t count = 0; count < row_count; size += get_message_size(messages.substr(size)))
    count += messages[size] == static_cast<char>(BackendMessage::kDataRow) ? 1 : 0;
  return messages.substr(0, size);
}

}  // namespace

void append_visible_messages(const ResponseSlot& gap, ByteSpan messages, Bytes& output) {
  if (!gap.hides_notices) {
    output.append(messages);
    return;
  }
  while (!messages.empty()) {
    const ByteSpan message = messages.substr(0, get_message_size(messages));
    messages.remove_prefix(message.size());
    // The severity is the first field, after the type and the length.
    if (!message.starts_with(static_cast<char>(BackendMessage::kNoticeResponse)) ||
        !message.substr(1 + sizeof(uint32_t)).starts_with("SNOTICE"))
      output.append(message);
  }
}

void append_result_end(const ResponseSlot& gap, const LoggedStatement& logged, uint64_t row_count,
                       Bytes& output) {
  if (gap.row_limit != 0 && row_count == gap.row_limit) {
    append_message(BackendMessage::kPortalSuspended, {}, output);
  } else {
    append_command_complete(*logged.statement, row_count, output);
  }
}

void fill_gaps(std::span<const ResponseSlot> gaps, Decoder& results, bool is_locking_read,
               ProgramBuilder& program, SessionContext& context) {
  if (gaps.empty()) return;
  Bytes& output = context.output;
  Bytes& responses = context.environment.scratch;
  const size_t base_offset = gaps.front().output_offset;
  responses.assign(output, base_offset);
  output.resize(base_offset);
  size_t copied_size = 0;
  for (const ResponseSlot& gap : gaps) {
    output.append(responses, copied_size, gap.output_offset - base_offset - copied_size);
    copied_size = gap.output_offset - base_offset;
    const StatementResult result = read_statement_result(results);
    LoggedStatement& logged = program.get_statement(gap.statement_index);
    if (is_locking_read) {
      ResultDigest digest;
      digest.add_row(result.messages);
      logged.action = StatementAction::kVerify;
      logged.digest = digest.compute_digest(result.row_count);
      program.set_lock_decisions(logged, result.lock_decisions);
    }
    const bool is_copy_to = logged.statement->kind == sql::StatementKind::kCopyTo;
    if (is_copy_to) append_copy_out_start(*logged.plan, output);
    const size_t result_offset = output.size();
    append_visible_messages(gap, result.messages, output);
    if (is_copy_to) {
      insert_binary_copy_header(*logged.plan, result_offset, output);
      append_copy_out_end(*logged.plan, result.row_count, output);
    }
    append_result_end(gap, logged, result.row_count, output);
  }
  output.append(responses, copied_size);
  clear_buffer(responses, SessionContext::kFlushThreshold);
}

std::vector<ResponseSlot> reopen_gaps(std::span<const ReplaceableResult> results, ProgramBuilder& program,
                                      Bytes& output) {
  std::vector<ResponseSlot> gaps;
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
    logged.is_result_replaced = true;
    logged.digest.clear();
    logged.lock_decisions.clear();
  }
  output.append(responses, copied_size);
  return gaps;
}

Bytes divide_results(std::span<const ResponseSlot> gaps, ByteSpan program_output, ResultMode result_mode) {
  Decoder decoder(program_output);
  OutputHeader header;
  decoder.read_value(header);
  header.result_count = gaps.size();
  Bytes output = encode_value(header);
  if (result_mode == ResultMode::kDigests) {
    Scn read_scn;
    decoder.read_value(read_scn);
    output += encode_value(read_scn);
  }
  std::map<size_t, StatementResult> remaining_results;  // By statement index.
  for (const ResponseSlot& gap : gaps) remaining_results.try_emplace(gap.statement_index);
  for (auto& [index, result] : remaining_results) result = read_statement_result(decoder);
  for (const ResponseSlot& gap : gaps) {
    StatementResult& remaining = remaining_results[gap.statement_index];
    StatementResult part = remaining;
    if (gap.row_limit != 0) part.row_count = std::min(part.row_count, gap.row_limit);
    remaining.row_count -= part.row_count;
    if (result_mode != ResultMode::kDigests) {
      if (remaining.row_count != 0) part.messages = get_first_rows(remaining.messages, part.row_count);
      remaining.messages.remove_prefix(part.messages.size());
    }
    append_statement_result(part, output);
  }
  return output;
}

}  // namespace redoguard
