#include "query/program/program.h"

#include "query/program/result_digest.h"
#include "query/sql/types/time_zone.h"

namespace redoguard {
namespace {

// Followed by the definition stamp, the definition and the options, if it has them.
struct [[gnu::packed, gnu::may_alias]] StatementHeader {
  uint64_t tree_root;
  uint64_t tree_stamp;
  StatementId id;
  uint32_t block_offset;
  uint32_t block_size;
  StatementAction action;
  sql::BlockKind block_kind;
  uint8_t flags;
};
static_assert(sizeof(StatementHeader) == 39);

enum StatementFlag : uint8_t {
  kReservesRows = 1,
  kNeedsDescription = 2,
  kHasDefinition = 4,
  kHasOptions = 8,
  kHasDefinitionStamp = 16,
  kLocksRows = 32
};
constexpr uint8_t kOptionalFieldFlags = kHasDefinition | kHasOptions | kHasDefinitionStamp;

// A result without messages and with fewer rows is only that count, so a payment's output needs no
// allocation.
constexpr uint8_t kLongResultMarker = UINT8_MAX;
// A temporary would be initialized for each statement.
constexpr StatementOptions kDefaultOptions;

// Resets the fields that `flags` lacks. Not inlined, because most statements of a payment have none of them.
[[gnu::noinline]] bool take_optional_fields(uint8_t flags, ByteSpan& statements,
                                            ProgramStatement& statement) {
  statement.has_optional_fields = (flags & kOptionalFieldFlags) != 0;
  statement.definition_stamp = 0;
  statement.definition = {};
  statement.options = kDefaultOptions;
  Decoder decoder(statements);
  if ((flags & kHasDefinitionStamp) != 0) decoder.read_value(statement.definition_stamp);
  if ((flags & kHasDefinition) != 0) decoder.read_value(statement.definition);
  if ((flags & kHasOptions) != 0) decoder.read_value(statement.options);
  statements.remove_prefix(statements.size() - decoder.get_remaining_size());
  return !decoder.is_truncated();
}

}  // namespace

std::optional<sql::TimeZone> StatementInputs::add_time_zone(std::string_view name) {
  const std::optional<sql::NamedTimeZone> current = sql::find_time_zone(name);
  if (!current) {
    time_zones.push_back({std::string(name)});
    return std::nullopt;
  }
  time_zones.push_back({std::string(name), current->name, current->checksum});
  return current->zone;
}

void append_statement(const ProgramStatement& statement, Bytes& statements) {
  uint8_t flags = 0;
  if (statement.reserves_rows) flags |= kReservesRows;
  if (statement.locks_rows) flags |= kLocksRows;
  if (statement.needs_description) flags |= kNeedsDescription;
  if (!statement.definition.empty()) flags |= kHasDefinition;
  if (statement.options != kDefaultOptions) flags |= kHasOptions;
  if (statement.definition_stamp != 0) flags |= kHasDefinitionStamp;
  statements.append(get_object_bytes(
      StatementHeader{statement.tree.root.value, statement.tree.stamp, statement.id, statement.block.offset,
                      statement.block.size, statement.action, statement.block_kind, flags}));
  if ((flags & kHasDefinitionStamp) != 0) Encoder(statements).write_value(statement.definition_stamp);
  if ((flags & kHasDefinition) != 0) Encoder(statements).write_value(statement.definition);
  if ((flags & kHasOptions) != 0) Encoder(statements).write_value(statement.options);
}

void finish_program(const ProgramHeader& header, ByteSpan statements, Bytes& program) {
  const auto header_offset = static_cast<uint32_t>(program.size());
  Encoder(program).write_value(header);
  program.append(statements).append(get_object_bytes(header_offset));
}

std::optional<DecodedProgram> decode_program(ByteSpan program) {
  if (program.size() < sizeof(uint32_t)) return std::nullopt;
  program.remove_suffix(sizeof(uint32_t));
  const auto header_offset = load_unaligned<uint32_t>(program.data() + program.size());
  if (header_offset > program.size()) return std::nullopt;
  DecodedProgram decoded{.blocks = program.substr(0, header_offset)};
  Decoder decoder(program.substr(header_offset));
  decoder.read_value(decoded.header);
  if (decoder.is_truncated()) return std::nullopt;
  decoded.statements = program.substr(program.size() - decoder.get_remaining_size());
  return decoded;
}

bool take_statement(const DecodedProgram& program, ByteSpan& statements, ProgramStatement& statement) {
  if (statements.size() < sizeof(StatementHeader)) return false;
  // In place, because a copy would be read in other widths than it was written, which stalls the loads.
  const auto& header = *reinterpret_cast<const StatementHeader*>(statements.data());
  statement.id = header.id;
  statement.action = header.action;
  statement.reserves_rows = (header.flags & kReservesRows) != 0;
  statement.locks_rows = (header.flags & kLocksRows) != 0;
  statement.needs_description = (header.flags & kNeedsDescription) != 0;
  statement.block_kind = header.block_kind;
  statement.block = {header.block_offset, header.block_size};
  statement.tree = {{header.tree_root}, header.tree_stamp};
  statements.remove_prefix(sizeof(header));
  const bool changes_optional_fields =
      statement.has_optional_fields || (header.flags & kOptionalFieldFlags) != 0;
  if (changes_optional_fields && !take_optional_fields(header.flags, statements, statement)) return false;
  return uint64_t{header.block_offset} + header.block_size <= program.blocks.size();
}

void append_statement_result(const StatementResult& result, Bytes& output) {
  const bool is_long =
      !result.messages.empty() || !result.lock_decisions.empty() || result.row_count >= kLongResultMarker;
  output.push_back(static_cast<char>(is_long ? kLongResultMarker : result.row_count));
  if (is_long) Encoder(output).write_value(result);
}

StatementResult read_statement_result(Decoder& output) {
  uint8_t short_row_count = 0;
  output.read_value(short_row_count);
  StatementResult result{short_row_count};
  if (short_row_count == kLongResultMarker) output.read_value(result);
  return result;
}

StatementFailure make_statement_failure(const sql::SqlError& error) {
  return {error.code, error.what(), error.detail, error.context, error.source};
}

Bytes make_error_digest(ByteSpan row_digest, const sql::SqlError& error) {
  ResultDigest digest;
  digest.add_row(row_digest);
  digest.add_row(encode_value(make_statement_failure(error)));
  return digest.compute_digest(0);
}

Bytes encode_plan_signature(const sql::Plan& plan) {
  Bytes signature = encode_value(get_type_bytes(plan.parameter_types));
  for (const sql::ResultColumn& column : plan.columns) Encoder(signature).write_value(column);
  return signature;
}

}  // namespace redoguard
