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

  // For the other requests of Service::kProcess.
  [[nodiscard]] RpcServer& get_server() { return server_; }
  [[nodiscard]] EventLoop& get_loop() { return loop_; }

 private:
  EventLoop& loop_;
  RpcServer server_;
};

}  // namespace redoguard
