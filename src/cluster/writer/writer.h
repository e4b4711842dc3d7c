#pragma once

#include "cluster/log/log.h"
#include "cluster/writer/settings.h"

namespace redoguard {

class PrimaryWriter;

// Service::kWriter of one instance, on its own loop. It owns pages and runs programs while its log is
// primary.
class Writer final : public WriterEndpoint {
 public:
  Writer(Runtime& runtime, InstanceIdentity identity, WriterSettings settings, LogSettings log_settings,
         ProgramExecutor& executor);
  ~Writer() override;

  void attach_channel(std::shared_ptr<WriterChannel> channel) override;
  [[nodiscard]] WakeupSignal& get_signal() override { return signal_; }
  [[nodiscard]] LinkPreparer& get_link_preparer() { return link_preparer_; }
  // See Engine::release_locks. Thread-safe.
  void release_locks(uint64_t owner_id);

 private:
  template <typename... Messages>
  void handle_peer_messages();
  [[nodiscard]] MemberLinks* find_links();

  EventLoop& loop_;
  InstanceIdentity identity_;
  WriterSettings settings_;
  LogSettings log_settings_;
  ProgramExecutor& executor_;
  RpcServer server_;
  LinkPreparer link_preparer_;
  WakeupSignal signal_;
  std::unique_ptr<PrimaryWriter> primary_;
};

}  // namespace redoguard
