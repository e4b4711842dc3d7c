#pragma once

// The formats of a transaction program and of its output. Neither is stored on disk.
//
// Program: the statements' blocks, a ProgramHeader, its ProgramStatements, and the header's 32-bit offset.
// Output:  an OutputHeader, its StatementResults, and a StatementFailure or a StatementConflict as the status
//          requires. A completed locking read ends with its AccessedRows and the SavepointRange of
//          its locks, and kNeedsValues with a LookupRow. With ResultMode::kDigests, the read SCN follows the
//          OutputHeader. A CallReport may end the output.

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/base/serialization.h"
#include "common/protocol/commit.h"
#include "query/sql/executor/executor.h"
#include "query/sql/types/sql_error.h"

namespace redoguard {

// A program whose results exceed this ends with kOutputTooLarge, and the session streams them instead.
inline constexpr size_t kMaxProgramOutputSize = 64 * kMebibyte;

// A session repeats a waiting program this often. The executor forgets any other, whose session may have
// failed.
inline constexpr Duration kMaxLockWait = 1s;

enum class ProgramKind : uint8_t {
  kCommit,         // Its commit releases the transaction's locks.
  kLookup,         // Reads one row by its key, and leaves large values to the session.
  kLockingRead,    // Locks rows, reports results from the current pages, and rolls back.
  kLockRows,       // From LockRowsArguments to LockRowsResult.
  kRenewLocks,     // See RowLockTable::renew_locks.
  kReleaseLocks,   // Its argument is the `min_savepoint_number` of RowLockTable::release_locks.
  kListLockWaits,  // From nothing to RowLockTable::list_waits.
  // See service_program.h for the other kinds.
  kReadCatalog,       // From a list of table names to the catalog rows of those that exist.
  kRelocateValues,    // From RelocationArguments to the number of changed rows.
  kEraseCounters,     // From a list of UsageKey to nothing.
  kChangeStep,        // From ChangeStepArguments to sql::ChangeStatus.
  kReserveSequence,   // From SequenceArguments to sql::SequenceReservation.
  kFreeSpareExtents,  // From a StreamIndex to nothing.
};

// The *read SCN* of a run is that of the last change to the rows and definitions that it has read. Until one
// of them changes again, a snapshot at or above it gives the same results.
enum class ResultMode : uint8_t {
  kMessages,
  kMessagesAtReadScn,  // current_scn() returns the read SCN, if that exceeds the session's answer.
  kDigests,            // StatementResult::messages is replaced by the digest that kVerify compares.
};

// See RowLockTable. No result of a statement depends on the fields after `result_mode`.
struct LockRequest {
  ProgramKind kind = ProgramKind::kCommit;
  ResultMode result_mode = ResultMode::kMessages;
  bool needs_coordinator = false;  // The transaction may have locks, reservations or a queued request.
  bool has_locks = false;          // The program ends with kLockLost unless the transaction still has them.
  bool ignores_reservations = false;
  uint32_t lock_generation = 0;  // See RowLockTable::Request.
  uint64_t owner_id = 0;         // Identifies one attempt of a transaction.
  WallTime priority{};           // The start of its first attempt.
  Duration reservation_duration{};
  Duration idle_timeout{};
  Duration wait_timeout = kMaxLockWait;  // After it, a waiting program ends with kQueued.
  std::vector<PageId> leaves;            // A locking read reserves these too.
  std::vector<uint64_t> row_keys;        // Likewise. Each is a LockKey.
};

// Who has logged in.
struct ProgramUser {
  ByteSpan name;  // Each commit records it.
  sql::RoleId role_id = sql::kAdministratorRoleId;
};

struct ProgramHeader {
  WallTime transaction_time{};
  uint8_t origin = 0;
  uint32_t statement_count = 0;
  LockRequest lock_request;
  HistoryBranch branch;
  ProgramUser user;
  ByteSpan call_request;  // An encoded CallRequest, or empty.
};

enum class StatementAction : uint8_t {
  kDescribe,  // Only compare the signature: the statement was prepared and not executed.
  kReport,    // The client has not seen the result; return it.
  kVerify,    // The client has seen the result; compare its digest.
  // The statement failed inside a savepoint, after the client had been sent `row_limit` rows, possibly none.
  kVerifyRows,   // The error, such as a timeout, says nothing about the data; compare only those rows.
  kVerifyError,  // Compare those rows and the error. Without a signature, the error is one of planning.
};

struct ParameterRange {
  uint32_t offset = 0;
  uint32_t size = 0;
};

struct StatementDefinition {
  ByteSpan text;
  ByteSpan parameter_types;  // One sql::TypeId per byte.
  // From encode_plan_signature. It is empty if the client relies on no description.
  ByteSpan signature;
};

// The first bytes of the SHA-256 of an encoded StatementDefinition, or all zero for none.
using StatementId = std::array<uint32_t, 3>;

// The statements that ROLLBACK TO has undone form nested ranges. They run again on SavepointPages.
struct RollbackMarks {
  uint32_t start_count = 0;  // Of the ranges that start with the statement.
  uint32_t end_count = 0;    // Of those that end with it.

  friend bool operator==(const RollbackMarks&, const RollbackMarks&) = default;
};

// When the session has first run or submitted a statement.
struct StatementTime {
  // `context` has its `transaction_time`. A statement that needs no random seed may get its time after it has
  // run, so its `plan` must not see that.
  void apply_to(const sql::Plan& plan, sql::ExecutionContext& context) const {
    context.clock_offset = plan.random_call_count > 0 && clock_time > context.transaction_time
                               ? clock_time - context.transaction_time
                               : WallTime::duration();
    context.statement_offset = is_after_first_round ? context.clock_offset : WallTime::duration();
  }

  WallTime clock_time{};
  bool is_after_first_round = false;  // Of its transaction.

  friend bool operator==(const StatementTime&, const StatementTime&) = default;
};

// What most statements leave at its default.
struct StatementOptions {
  ByteSpan result_formats;
  ByteSpan time_zone = "UTC";
  uint32_t time_zone_checksum = 0;  // See sql::NamedTimeZone.
  uint64_t row_limit = 0;           // The result is only the first rows; 0 is no limit.
  WallTime::duration
      time_offset{};  // From ProgramHeader::transaction_time to now(), in a group of transactions.
  ByteSpan digest;
  ByteSpan statement_inputs;  // An encoded StatementInputs, or empty.
  RollbackMarks rollbacks;
  sql::RandomBlock random_seed{};      // All zero if the statement needs none.
  bool allows_pending_change = false;  // See derive_change_id.
  ByteSpan literal_time_zone;          // Likewise. Empty if it is `time_zone`.
  uint32_t literal_time_zone_checksum = 0;
  uint64_t savepoint_number = 0;  // See Lock.
  ByteSpan sequence_values;  // The bytes of its SequenceValues, unless they are in its precomputed block.
  std::optional<sql::RoleId> assumed_role_id;  // From SET ROLE.
  ByteSpan lock_decisions;                     // See sql::LockDecisions.
  ByteSpan constraint_modes;                   // See sql::ExecutionContext.
  uint32_t transaction_index = 0;              // In a group of transactions.
  bool reads_current_value = false;            // The session has answered a call of currval or lastval.
  // It stands for SET CONSTRAINTS, and `digest` is from make_key_check_digest.
  bool verifies_deferred_keys = false;
  StatementTime time;  // Set together with `random_seed`.

  friend bool operator==(const StatementOptions&, const StatementOptions&) = default;
};

// The `step_time` of sql::verify_next_rows. A time from the session would precede the writes that commit
// while the step is queued.
[[nodiscard]] inline WallTime read_step_time() {
  return std::chrono::floor<WallTime::duration>(std::chrono::system_clock::now());
}

// The sql::ExecutionContext::pending_change_id of a statement. Its session thus knows it without a reply.
[[nodiscard]] inline uint64_t derive_change_id(const sql::RandomBlock& random_seed) {
  return sql::RandomSource(random_seed).generate_block()[0] | 1;
}

struct ProgramStatement {
  StatementId id{};
  StatementAction action = StatementAction::kReport;
  bool reserves_rows = false;      // In the locking read of a retry.
  bool locks_rows = false;         // It has sql::Statement::locks_rows, and has not taken its locks yet.
  bool needs_description = false;  // The result includes the RowDescription.
  sql::BlockKind block_kind = sql::BlockKind::kParameters;
  bool has_optional_fields =
      false;  // Set by take_statement if its next call must reset the fields after `tree`.
  ParameterRange block;
  TreeId tree;                    // Of the session's plan, if it has one; always for a precomputed block.
  uint64_t definition_stamp = 0;  // Of that plan.
  ByteSpan definition;            // Encoded. Empty if the executor probably knows `id`.
  StatementOptions options;
};

// The methods of sql::SessionFunctions that have an effect, or whose answer can change within one statement.
enum class SessionCallKind : uint8_t {
  kFetchReplicationRows,
  kFetchSiteSessions,
  kSignalSession,
  kChangeSetting,
  kGetSetting,  // Only after a kChangeSetting.
};

template <typename... Arguments>
[[nodiscard]] Bytes encode_session_call(SessionCallKind kind, const Arguments&... arguments) {
  return (encode_value(kind) + ... + encode_value(arguments));
}

// What sql::SessionFunctions returned when the statement ran on the snapshot.
struct StatementInputs {
  struct Setting {
    std::string name;
    std::string value;
  };
  struct TimeZoneVersion {
    std::string requested_name;
    std::string name;  // Empty if the zone is unknown.
    uint32_t checksum = 0;
  };
  struct Call {
    Bytes request;   // From encode_session_call.
    Bytes result;    // Encoded.
    Bytes warnings;  // Backend messages.
  };

  // Resolves `name` with the installed rules, and records the answer.
  std::optional<sql::TimeZone> add_time_zone(std::string_view name);

  Scn current_scn;
  std::optional<Scn> last_commit_scn;
  std::string user_name;
  std::string database_name;
  uint32_t process_id = 0;
  std::vector<Setting> settings;
  std::vector<TimeZoneVersion> time_zones;
  std::vector<Call> calls;  // In their order.
};

enum class ProgramStatus : uint8_t {
  kCompleted,
  kStatementFailed,  // A kReport statement raised an error.
  kConflict,         // A kVerify statement gave another result.
  kNeedsSession,     // A signature is outdated, or a kReport statement can run only in a session.
  kQueued,           // The program must wait for a lock; submit it again.
  kMalformed,
  kAborted,           // A statement could not be verified, because of an error that is no conflict.
  kUnknownStatement,  // The executor lacks the definition of an identifier.
  kOutdatedPlan,      // The table of a statement has another tree or definition than the session assumes.
  kNeedsValues,       // A kLookup needs large values. The session runs it on the returned row.
  kOutputTooLarge,
  kLockLost,  // See LockRequest::has_locks.
};

// Thrown to stop a statement whose remaining rows are not needed. `status` is kCompleted at the row limit.
struct StatementStopped {
  ProgramStatus status;
  std::optional<std::string> missing_time_zone;
};

struct StatementResult {
  uint64_t row_count = 0;   // At most the row limit.
  ByteSpan messages;        // Notices, RowDescription and DataRows.
  ByteSpan lock_decisions;  // See sql::LockDecisions. Only if the session may run the statement again.
};

struct StatementFailure {
  std::string code;
  std::string message;
  std::string detail;
  std::string context;
  sql::ErrorSource source;
};

// A sequence of which a statement needs more values than its program has.
struct MissingSequence {
  uint64_t id = 0;
  Bytes definition;  // An encoded sql::NamedSequence.
  bool is_long_run = false;
};

struct StatementConflict {
  uint32_t statement_index = 0;
  std::vector<PageId> leaves;                    // Those that the statement read.
  std::optional<std::string> missing_time_zone;  // It stopped because StatementInputs lacks this name.
  std::optional<MissingSequence> missing_sequence;
};

struct OutputHeader {
  ProgramStatus status = ProgramStatus::kMalformed;
  uint32_t result_count = 0;  // One for each kReport statement that succeeded.
};

struct DecodedProgram {
  // `statement` is from take_statement.
  [[nodiscard]] ByteSpan get_block(const ProgramStatement& statement) const {
    return {blocks.data() + statement.block.offset, statement.block.size};
  }

  ProgramHeader header;
  ByteSpan blocks;
  ByteSpan statements;  // Still encoded.
};

void append_statement(const ProgramStatement& statement, Bytes& statements);
// Appends the rest of a program to its blocks.
void finish_program(const ProgramHeader& header, ByteSpan statements, Bytes& program);
// nullopt if `program` is malformed.
[[nodiscard]] std::optional<DecodedProgram> decode_program(ByteSpan program);
// Removes the first of `statements`, which are of `program`. Returns false if it is malformed.
// `statement` is new, or unchanged since the previous call.
[[nodiscard]] bool take_statement(const DecodedProgram& program, ByteSpan& statements,
                                  ProgramStatement& statement);

void append_statement_result(const StatementResult& result, Bytes& output);
[[nodiscard]] StatementResult read_statement_result(Decoder& output);
[[nodiscard]] StatementFailure make_statement_failure(const sql::SqlError& error);

// The digest of a kVerifyError statement. `row_digest` is that of its rows, or empty without rows.
[[nodiscard]] Bytes make_error_digest(ByteSpan row_digest, const sql::SqlError& error);

// Of the outcome of the deferred checks that SET CONSTRAINTS has run.
[[nodiscard]] inline Bytes make_key_check_digest(const std::optional<sql::SqlError>& error) {
  return error ? make_error_digest({}, *error) : "passed";
}

[[nodiscard]] inline bool has_output(const CommitResult& result) {
  return result.outcome == CommitOutcome::kCommitted || result.outcome == CommitOutcome::kRolledBack;
}

[[nodiscard]] inline bool has_status(const CommitResult& result, ProgramStatus status) {
  return has_output(result) && result.output.starts_with(static_cast<char>(status));
}

// All that a client can know about `plan` without executing it: parameter types and result columns.
[[nodiscard]] Bytes encode_plan_signature(const sql::Plan& plan);

[[nodiscard]] inline ByteSpan get_type_bytes(std::span<const sql::TypeId> types) {
  return {reinterpret_cast<const char*>(types.data()), types.size()};
}

[[nodiscard]] inline std::span<const sql::TypeId> get_types(ByteSpan type_bytes) {
  return {reinterpret_cast<const sql::TypeId*>(type_bytes.data()), type_bytes.size()};
}

}  // namespace redoguard
