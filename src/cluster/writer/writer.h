#pragma once

#include <atomic>
#include <mutex>

#include "cluster/shipping/settings.h"
#include "cluster/writer/read_gate.h"
#include "cluster/writer/scn_clock.h"
#include "common/protocol/engine.h"
#include "common/protocol/site_view.h"
#include "common/protocol/status_messages.h"

namespace redoguard {

class ActiveWriter;

// Service::kWriter of one instance, on its own loop. It commits while the site is primary, and in every role
// it decides when a read may be answered. All public methods are thread-safe.
class Writer {
 public:
  Writer(Runtime& runtime, InstanceIdentity identity, WriterSettings settings,
         ShippingSettings shipping_settings, ProgramExecutor& executor);
  ~Writer();

  void update_state(const InstanceState& state);
  void submit_commit(SharedBytes program, const ProgramPlacement& placement, CommitCallback callback);
  [[nodiscard]] ReadGate& get_read_gate() { return read_gate_; }
  // The read gate still follows the rules of a standby, whatever newer state is on its way.
  [[nodiscard]] bool is_standby() const { return is_standby_; }
  [[nodiscard]] TimePoint get_time() const { return loop_.get_time(); }

 private:
  struct Submission {
    SharedBytes program;
    ProgramPlacement placement;
    CommitCallback callback;
  };

  template <typename... Messages>
  void handle_peer_messages();
  void apply_state(const InstanceState& state);
  void take_submissions();

  [[nodiscard]] CommitResult get_refusal() const;

  EventLoop& loop_;
  InstanceIdentity identity_;
  WriterSettings settings_;
  ShippingSettings shipping_settings_;
  ProgramExecutor& executor_;
  RpcServer server_;
  InstanceState state_;
  ScnClock clock_;
  ReadGate read_gate_;
  std::atomic<bool> is_standby_ = false;
  WriterStatus statistics_;
  std::unique_ptr<ActiveWriter> active_;

  std::mutex submission_mutex_;
  std::vector<Submission> submissions_;
  std::vector<Submission> taken_submissions_;
};

}  // namespace redoguard
