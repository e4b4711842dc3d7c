#pragma once

// Programs without statements. Their only block is their encoded arguments, and their output is an
// OutputHeader and their encoded result.

#include "query/program/program.h"
#include "query/sql/value_relocation.h"

namespace redoguard {

struct RelocationArguments {
  ByteSpan table_name;
  TreeId tree;
  std::vector<sql::RelocatedValue> values;
};

[[nodiscard]] SharedBytes build_service_program(ProgramKind kind, Bytes arguments);
// Returns whether the run should commit.
[[nodiscard]] bool execute_service_program(const DecodedProgram& program, const RunContext& run,
                                           Bytes& output);

// `output` has the status kCompleted.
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
