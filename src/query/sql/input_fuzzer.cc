// Fuzzes value input, COPY data and query text. The first byte selects the target and the second its variant.

#include "common/base/check.h"
#include "query/sql/test_database.h"
#include "query/sql/types/column_codec.h"

namespace redoguard::sql {
namespace {

TestDatabase& get_database() {
  static TestDatabase database;
  [[maybe_unused]] static const auto result = database.run_query(
      "CREATE TABLE t (a int PRIMARY KEY, b text, c numeric(10,2), d char(3), e timestamptz);"
      "INSERT INTO t VALUES (1, 'x', 1.5, 'y', '2024-01-31'), (2, NULL, NULL, NULL, NULL)");
  return database;
}

// Every accepted value must survive both wire formats.
void fuzz_value(uint8_t variant, ByteSpan input) {
  constexpr int kFirstType = static_cast<int>(TypeId::kBoolean);
  const auto type =
      static_cast<TypeId>(kFirstType + variant / 2 % (static_cast<int>(TypeId::kJsonb) + 1 - kFirstType));
  static const TimeZone time_zone = find_time_zone("America/New_York")->zone;
  Bytes parameters;
  append_parameter(type, static_cast<WireFormat>(variant % 2), input, time_zone, parameters);
  ByteSpan remaining_parameters = parameters;
  Arena arena;
  const Value value = take_stored_value(type, remaining_parameters, arena);
  for (const WireFormat format : {WireFormat::kText, WireFormat::kBinary}) {
    Bytes wire_value;
    append_wire_value(type, format, value, time_zone, wire_value);
    Bytes reparsed;
    try {
      append_parameter(type, format, wire_value, time_zone, reparsed);
    } catch (const SqlError& error) {
      REDOGUARD_CHECK(false, "{}", error.what());
    }
    REDOGUARD_CHECK(reparsed == parameters);
  }
}

// The batch, or the SQLSTATE.
Bytes parse_copy_data(const PlanPointer& plan, ByteSpan data, size_t chunk_size) try {
  CopyParser parser(plan, {});
  Bytes batch;
  for (size_t offset = 0; offset < data.size(); offset += chunk_size)
    parser.parse_data(data.substr(offset, chunk_size), batch);
  parser.finish_data(batch);
  return batch;
} catch (const SqlError& error) {
  return error.code;
}

// The result must not depend on the chunk boundaries.
void fuzz_copy(uint8_t variant, ByteSpan data) {
  constexpr std::array kStatements{
      "COPY t FROM STDIN", "COPY t (b) FROM STDIN", "COPY t (b, d) FROM STDIN (FORMAT csv, HEADER match)",
      "COPY t (b, c) FROM STDIN (FORMAT csv, ESCAPE '\\', NULL 'N', FORCE_NULL (c))",
      "COPY t FROM STDIN (FORMAT binary)"};
  const PlanPointer plan = get_database().plans.get_plan(kStatements[variant % kStatements.size()], {},
                                                         get_database().pages.get_context());
  REDOGUARD_CHECK(parse_copy_data(plan, data, variant / kStatements.size() % 7 + 1) ==
                  parse_copy_data(plan, data, data.size()));
}

// Only SELECT runs, so that inputs are independent of each other.
void fuzz_query(uint8_t variant, ByteSpan text) {
  TestDatabase& database = get_database();
  const std::string query = fmt::format(fmt::runtime(variant % 2 == 0 ? "{}" : "SELECT {} FROM t"), text);
  ExecutionContext context;
  for (const ParsedStatement& parsed : database.parser.parse_simple_query(query)) {
    const Statement& statement = *parsed.statement;
    if (statement.kind == StatementKind::kSelect)
      database.run_statement(parsed, {}, database.pages.get_context(), context);
    if (is_planned(statement.kind))
      std::ignore =
          database.plans.get_plan(statement.text, statement.literal_types, database.pages.get_context());
  }
}

}  // namespace
}  // namespace redoguard::sql

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) try {
  using namespace redoguard::sql;
  constexpr std::array kTargets{fuzz_value, fuzz_copy, fuzz_query};
  if (size >= 2)
    kTargets[data[0] % kTargets.size()](data[1], {reinterpret_cast<const char*>(data) + 2, size - 2});
  return 0;
} catch (const redoguard::sql::SqlError&) {
  return 0;
}
