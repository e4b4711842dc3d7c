#include "commands/bench/table_creation.h"

#include <absl/strings/str_split.h>

#include "commands/bench/connection.h"

namespace redoguard::bench {
namespace {

// The name of its primary key marks a table as created by bench. Unlike an entry in another table, the mark
// does not pass to a table that an application creates under the same name.
std::string format_key_name(const TableDefinition& table) { return table.name + "_redoguard_bench_key"; }

// Further columns may follow those of `table`; they get their defaults.
bool has_columns(const PGresult* result, const TableDefinition& table) {
  const std::vector<std::string> columns = absl::StrSplit(table.columns, ", ");
  if (PQnfields(result) < std::ssize(columns)) return false;
  for (int index = 0; index < std::ssize(columns); ++index) {
    if (!columns[index].starts_with(fmt::format("{} ", PQfname(result, index)))) return false;
  }
  return true;
}

Result<> check_ownership(PrimarySession& session, const TableDefinition& table) {
  // Works without a catalog, and always fails: either the constraint does not exist, or the key is NULL.
  const auto result =
      session.execute(fmt::format("INSERT INTO {} VALUES (NULL) ON CONFLICT ON CONSTRAINT {} DO NOTHING",
                                  table.name, format_key_name(table)));
  if (session.get_last_sqlstate() == "23502") return {};
  if (!result && session.get_last_sqlstate() != "42704") return tl::unexpected(result.error());
  return make_error(ErrorCode::kConflict,
                    "table={} is not marked as created by bench, so bench does not change it; "
                    "run DROP TABLE {} if its rows are not needed",
                    table.name, table.name);
}

Result<> check_existing_table(PrimarySession& session, const TableDefinition& table) {
  const auto result = session.execute(fmt::format("SELECT * FROM {} LIMIT 0", table.name));
  if (session.get_last_sqlstate() == "42P01") return {};
  if (!result) return tl::unexpected(result.error());
  if (!has_columns(result->get(), table)) {
    return make_error(ErrorCode::kConflict, "table={} exists with other columns than bench needs: {}",
                      table.name, table.columns);
  }
  return check_ownership(session, table);
}

}  // namespace

Result<> create_tables(const BenchSettings& settings, std::span<const TableDefinition> tables) {
  PrimarySession session(settings, 0);
  std::vector<std::string> statements;
  for (const TableDefinition& table : tables) {
    const bool is_dropped = settings.resets_tables && table.is_dropped_by_reset;
    if (auto result = check_existing_table(session, table); !result) return result;
    if (is_dropped) statements.push_back("DROP TABLE IF EXISTS " + table.name);
    statements.push_back(fmt::format("CREATE TABLE IF NOT EXISTS {} ({}, CONSTRAINT {} PRIMARY KEY ({}))",
                                     table.name, table.columns, format_key_name(table), table.key_columns));
  }
  for (const std::string& statement : statements) {
    if (auto result = session.execute(statement); !result) return tl::unexpected(result.error());
  }
  return {};
}

}  // namespace redoguard::bench
