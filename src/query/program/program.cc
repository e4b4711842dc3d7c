#include "query/program/program.h"

#include "common/base/serialization.h"

namespace redoguard {

std::optional<DecodedProgram> decode_program(ByteSpan program) {
  if (program.size() < sizeof(uint32_t)) return std::nullopt;
  program.remove_suffix(sizeof(uint32_t));
  const auto header_offset = load_unaligned<uint32_t>(program.data() + program.size());
  if (header_offset > program.size()) return std::nullopt;
  DecodedProgram decoded{.parameters = program.substr(0, header_offset)};
  Decoder decoder(program.substr(header_offset));
  decoder.read_value(decoded.header);
  if (decoder.is_truncated()) return std::nullopt;
  decoded.statements = program.substr(program.size() - decoder.get_remaining_size());
  return decoded;
}

void append_plan_signature(const sql::Plan& plan, Bytes& output) {
  Encoder encoder(output);
  encoder.write_value(get_type_bytes(plan.parameter_types));
  for (const sql::ResultColumn& column : plan.columns) encoder.write_value(column);
}

}  // namespace redoguard
