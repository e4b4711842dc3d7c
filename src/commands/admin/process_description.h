#pragma once

#include "common/protocol/process_messages.h"
#include "platform/config/config.h"

namespace redoguard {

// Omits paths and cores, which belong to one machine, and the initial roles, which no process reads.
[[nodiscard]] ProcessDescription describe_process(const Config& config);

// Answers GetProcessDescription on its own loop.
class ProcessDescriber {
 public:
  ProcessDescriber(Runtime& runtime, const Config& config);

 private:
  RpcServer server_;
};

}  // namespace redoguard
