#pragma once

#include "common/protocol/process_messages.h"
#include "platform/config/config.h"

namespace redoguard {

// Omits paths and cores, which belong to one machine, and the initial roles, which no process reads.
[[nodiscard]] ProcessDescription describe_process(const Config& config,
                                                  const std::string& credentials_digest = "");
[[nodiscard]] std::string get_release_name();

// Answers GetProcessDescription on its own loop.
class ProcessDescriber {
 public:
  explicit ProcessDescriber(Runtime& runtime);

  // Thread-safe.
  void set_description(ProcessDescription description);
  // For the other requests of Service::kProcess.
  [[nodiscard]] RpcServer& get_server() { return server_; }
  [[nodiscard]] EventLoop& get_loop() { return loop_; }

 private:
  EventLoop& loop_;
  RpcServer server_;
  ProcessDescription description_;
};

}  // namespace redoguard
