#pragma once

#include <memory>

#include "common/protocol/commit.h"

namespace redoguard {

// The executor of the programs that sessions submit. Each writer needs its own.
[[nodiscard]] std::unique_ptr<ProgramExecutor> make_sql_program_executor();

}  // namespace redoguard
