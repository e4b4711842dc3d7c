#pragma once

// Programs without statements. Their only block is their encoded arguments, and their output is an
// OutputHeader and their encoded result.

#include "query/program/program.h"
#include "query/sql/catalog/pending_change.h"
#include "query/sql/catalog/sequence_state.h"
#include "query/sql/table/value_relocation.h"

namespace redoguard {

struct RelocationArguments {
  ByteSpan table_name;
  TreeId tree;
  std::vector<sql::RelocatedValue> values;
};

struct ChangeStepArguments {
  uint64_t change_id = 0;
  sql::ChangeAction action = sql::ChangeAction::kAdvance;
  // Those of the statement that started the change, for the constraints that depend on them.
  WallTime transaction_time{};
  ByteSpan time_zone = "UTC";
  uint32_t time_zone_checksum = 0;
  // Each step records the user, and the one that completes the change also the text of the statement.
  ByteSpan user_name;
  ByteSpan statement_text;
  uint8_t index_position = 0;  // These two are for kLoad; see sql::ScannedEntries.
  ByteSpan entries;
};

// See sql::reserve_current_values.
struct SequenceArguments {
  ByteSpan sequence;  // An encoded sql::NamedSequence.
  bool may_be_uncommitted = false;
  uint64_t max_count = 1;
  HistoryBranch branch;
  // Instead of a reservation, the arguments of sql::skip_sequence_values.
  std::optional<int64_t> skipped_value;
  bool is_skipped_value_used = true;
};

[[nodiscard]] CommitRequest build_sequence_request(const SequenceArguments& arguments);
// `status` is from the previous step, and lets this one run where the next rows are.
[[nodiscard]] CommitRequest build_change_step_request(const ChangeStepArguments& arguments,
                                                      const sql::ChangeStatus& status = {});

[[nodiscard]] SharedBytes build_service_program(ProgramKind kind, Bytes arguments);
// For the kinds that change locks.
[[nodiscard]] CommitRequest build_lock_request(const LockRequest& request, Bytes arguments = {});
// Returns whether the run should commit.
[[nodiscard]] bool execute_service_program(const DecodedProgram& program, const RunContext& run,
                                           Bytes& output);

// Returns what follows the OutputHeader of `output`.
template <typename T>
[[nodiscard]] T decode_service_output(ByteSpan output) {
  Decoder decoder(output);
  OutputHeader header;
  T result{};
  decoder.read_value(header);
  decoder.read_value(result);
  return result;
}

}  // namespace redoguard
