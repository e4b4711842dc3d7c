#include "session/program.h"

#include "base/serialization.h"

namespace redoguard {

void append_plan_signature(const sql::Plan& plan, Bytes& output) {
  Encoder encoder(output);
  encoder.write_value(get_type_bytes(plan.parameter_types));
  for (const sql::ResultColumn& column : plan.columns) encoder.write_value(column);
}

}  // namespace redoguard
