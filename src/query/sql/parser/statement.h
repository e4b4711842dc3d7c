#pragma once

// Splits a query string into statements and classifies them without a catalog.

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "query/sql/parser/scanner.h"
#include "query/sql/types/bounded_cache.h"
#include "query/sql/types/qualified_name.h"
#include "query/sql/types/types.h"

namespace redoguard::sql {

inline constexpr size_t kMaxQuerySize = 64 * kMebibyte;
// The stack that parsing, planning and executing the most deeply nested accepted statement needs.
inline constexpr size_t kRequiredStackSize = 2 * kMebibyte;

enum class StatementKind : uint8_t {
  // These kinds are planned and executed.
  kSelect,
  kInsert,
  kUpdate,  // Also MERGE.
  kDelete,
  kCopyFrom,
  kCopyTo,
  kCreateTable,
  kAlterTable,  // Also ALTER INDEX.
  kCreateIndex,
  kDropIndex,
  kDropTable,  // Also the other kinds of DROP.
  kTruncate,
  kChangeObject,  // Any other change of the catalog.
  // These kinds are for the session.
  kBegin,
  kCommit,
  kRollback,
  kSavepoint,
  kReleaseSavepoint,
  kRollbackToSavepoint,
  kSetTransaction,             // SET TRANSACTION.
  kSetSessionCharacteristics,  // SET SESSION CHARACTERISTICS AS TRANSACTION.
  kSet,                        // SET and RESET.
  kShow,
  kDeallocate,
  kDiscardAll,
  kVacuum,
  kPrepare,
  kExecute,
  kDeclareCursor,
  kFetch,
  kMove,
  kCloseCursor,
  kLockTable,
  kSetConstraints,
  kNoOperation,  // ANALYZE, and statements that discard state which no session has.
  kUnsupported,  // Valid SQL outside the subset: answer with throw_unsupported(name).
};

[[nodiscard]] constexpr bool is_planned(StatementKind kind) { return kind <= StatementKind::kChangeObject; }

// What the stored functions of a statement may do. Only its plan tells; see QueryParser::apply_call_effect.
enum class CallEffect : uint8_t { kNone, kLocksRows, kWrites, kChangesSchema };

// The comment at the end of a Statement::text to which `effect` has been applied.
[[nodiscard]] std::string get_call_effect_suffix(CallEffect effect);

// The arguments of the statements on cursors and prepared statements.
struct SessionCommand {
  std::string query;                                  // kPrepare, kDeclareCursor.
  std::vector<uint32_t> parameter_type_oids;          // kPrepare. For kExecute, of `arguments`.
  std::vector<std::optional<std::string>> arguments;  // kExecute. nullopt is NULL.
  bool is_binary = false;
  bool is_held = false;
  // kFetch, kMove.
  uint64_t row_count = 0;
  bool is_absolute = false;  // `row_count` is from the start of the cursor.
  bool selects_last_row = false;
};

struct Statement {
  StatementKind kind = StatementKind::kUnsupported;
  std::string text;         // The text to plan.
  std::string command_tag;  // Without a row count, such as "INSERT 0", "START TRANSACTION" or "RESET".
  // Non-empty if literals were replaced by parameters in `text`: the parameter types to plan with.
  std::vector<TypeId> literal_types;
  bool is_write = false;           // It changes rows or tables.
  bool locks_rows = false;         // It has a locking clause, or returns rows that it may update or delete.
  bool avoids_lock_waits = false;  // It has NOWAIT or SKIP LOCKED.
  bool may_call_function = false;  // It may call a stored function.
  bool is_explain = false;         // Its command tag has no row count.
  bool is_concurrent = false;      // CONCURRENTLY, which a transaction block refuses.
  bool drops_only_constraints = false;  // kAlterTable.
  // kSet, kShow: the variable in lower case. Also a prepared statement or a cursor. Empty for ALL.
  // The savepoint kinds: the savepoint. VACUUM and ANALYZE: an unknown option, if any. CREATE SCHEMA: the
  // schema.
  std::string name;
  // kSet: the arguments. Empty for RESET and DEFAULT. VACUUM and ANALYZE: a SELECT of each table and its
  // columns.
  std::vector<std::string> values;
  bool is_local = false;  // SET LOCAL.
  // kBegin, kSetTransaction, kSetSessionCharacteristics.
  std::optional<bool> is_read_only;
  std::optional<std::string> isolation_level;   // Such as "read committed".
  std::vector<std::string> truncation_notices;  // For identifiers above kMaxNameSize.
  // kSetConstraints: empty for ALL. kAlterTable: the constraints that it drops.
  std::vector<QualifiedName> constraint_names;
  bool defers_constraints = false;
  SessionCommand command;
  size_t memory_size = 0;
};

struct ParsedStatement {
  std::shared_ptr<const Statement> statement;
  Bytes literals;  // The parameter block for Statement::literal_types.
};

// Caches its results. Not thread-safe, but reentrant: the sessions of one thread share one.
// Its methods validate UTF-8, and throw SqlError for a syntax error or an exceeded limit.
class QueryParser {
 public:
  // For a Query message. Replaces literals by parameters where that preserves the meaning, so that statements
  // that differ only in literals share a plan. Empty statements are omitted.
  [[nodiscard]] std::vector<ParsedStatement> parse_simple_query(std::string_view query);
  // For a Parse message; nullptr for an empty query. Throws 42601 for more than one statement.
  [[nodiscard]] std::shared_ptr<const Statement> parse_prepared_statement(std::string_view query);
  // The same statement under another search path. `path_prefix` is from make_search_path_prefix.
  [[nodiscard]] std::shared_ptr<const Statement> apply_search_path(std::shared_ptr<const Statement> statement,
                                                                   std::string_view path_prefix);

  // The same statement, classified as one that has `effect` itself.
  [[nodiscard]] std::shared_ptr<const Statement> apply_call_effect(std::shared_ptr<const Statement> statement,
                                                                   CallEffect effect);

 private:
  std::vector<ParsedStatement> split_query(std::string_view query);
  std::shared_ptr<const Statement> parse_single_statement(std::string_view query);
  std::shared_ptr<const Statement> get_statement(std::string_view text, std::span<const TypeId> literal_types,
                                                 std::span<const Token> tokens);

  BoundedCache<Statement> cache_;
};

}  // namespace redoguard::sql
