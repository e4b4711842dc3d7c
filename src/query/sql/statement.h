#pragma once

// Splits a query string into statements and classifies them without a catalog.

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "query/sql/bounded_cache.h"
#include "query/sql/types.h"

namespace redoguard::sql {

inline constexpr size_t kMaxQuerySize = 64 * kMebibyte;
// The stack that parsing, planning and executing the most deeply nested accepted statement needs.
inline constexpr size_t kRequiredStackSize = 2 * kMebibyte;

enum class StatementKind : uint8_t {
  // These kinds are planned and executed.
  kSelect,
  kInsert,
  kUpdate,
  kDelete,
  kCopyFrom,
  kCopyTo,
  kCreateTable,
  kAlterTable,  // Also ALTER INDEX.
  kCreateIndex,
  kDropIndex,
  kDropTable,
  kTruncate,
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
  kCloseAll,
  kNoOperation,  // ANALYZE, and statements that discard state which no session has.
  kUnsupported,  // Valid SQL outside the subset: answer with throw_unsupported(name).
};

[[nodiscard]] constexpr bool is_planned(StatementKind kind) { return kind <= StatementKind::kTruncate; }

struct Statement {
  StatementKind kind = StatementKind::kUnsupported;
  std::string text;         // The text to plan.
  std::string command_tag;  // Without a row count, such as "INSERT 0", "START TRANSACTION" or "RESET".
  // Non-empty if literals were replaced by parameters in `text`: the parameter types to plan with.
  std::vector<TypeId> literal_types;
  bool is_write = false;    // It changes rows or tables.
  bool locks_rows = false;  // SELECT FOR UPDATE or FOR SHARE: it writes nothing, but is 25006 if read-only.
  bool is_concurrent = false;           // CONCURRENTLY, which a transaction block refuses.
  bool drops_only_constraints = false;  // kAlterTable.
  // kSet, kShow: the variable in lower case. kDeallocate: the prepared statement. Empty for ALL.
  // The savepoint kinds: the savepoint. VACUUM and ANALYZE: an unknown option, if any.
  std::string name;
  // kSet: the arguments. Empty for RESET and DEFAULT. VACUUM and ANALYZE: a SELECT of each table and its
  // columns.
  std::vector<std::string> values;
  bool is_local = false;  // SET LOCAL.
  // kBegin, kSetTransaction, kSetSessionCharacteristics.
  std::optional<bool> is_read_only;
  std::optional<std::string> isolation_level;  // Such as "read committed".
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

 private:
  std::vector<ParsedStatement> split_query(std::string_view query);
  std::shared_ptr<const Statement> parse_single_statement(std::string_view query);
  std::shared_ptr<const Statement> get_statement(std::string_view text,
                                                 std::span<const TypeId> literal_types);

  BoundedCache<Statement> cache_;
};

}  // namespace redoguard::sql
