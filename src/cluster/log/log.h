#pragma once

#include "cluster/log/link_preparer.h"
#include "cluster/log/read_gate.h"
#include "cluster/log/read_validator.h"
#include "cluster/log/submission_queue.h"
#include "cluster/log/wakeup_signal.h"
#include "cluster/shipping/chunk_sender.h"
#include "cluster/shipping/settings.h"
#include "common/protocol/status_messages.h"

namespace redoguard {

class PrimaryLog;
class WriterChannel;

// The writer of the same instance, as the log sees it. Thread-safe.
class WriterEndpoint {
 public:
  virtual ~WriterEndpoint() = default;
  // Starts an incarnation on `channel`, or ends the current one if that is nullptr.
  virtual void attach_channel(std::shared_ptr<WriterChannel> channel) = 0;
  [[nodiscard]] virtual WakeupSignal& get_signal() = 0;
};

// Service::kLog of one instance, on its own loop. It commits while the site is primary, and in every role it
// decides when a read may be answered. All public methods are thread-safe.
class Log {
 public:
  Log(Runtime& runtime, InstanceIdentity identity, LogSettings settings, ShippingSettings shipping_settings,
      WriterEndpoint& writer);
  ~Log();

  void update_state(const InstanceState& state);
  void submit_commit(CommitRequest request, CommitCallback callback);
  // For an instance that waits to join: opens the connections to storage and to the standbys.
  void prepare_redo_connections();
  [[nodiscard]] LinkPreparer& get_link_preparer() { return link_preparer_; }
  [[nodiscard]] ReadGate& get_read_gate() { return read_gate_; }
  [[nodiscard]] const ReadGate& get_read_gate() const { return read_gate_; }
  [[nodiscard]] ReadValidator& get_read_validator() { return read_validator_; }
  // The read gate still follows the rules of a standby, whatever newer state is on its way.
  [[nodiscard]] bool is_standby() const { return is_standby_; }
  [[nodiscard]] TimePoint get_time() const { return loop_.get_time(); }

 private:
  template <typename... Messages>
  void handle_peer_messages();
  [[nodiscard]] MemberLinks* find_links();
  void apply_state(const InstanceState& state);
  // On another thread, while the loop has stalled: answers the clients that wait for it.
  void abandon_requests();
  void accept_requests();
  void start_primary_role();
  void end_primary_role();
  void process_signal();
  [[nodiscard]] CommitResult get_refusal() const;

  EventLoop& loop_;
  EventLoop& planner_loop_;
  InstanceIdentity identity_;
  LogSettings settings_;
  ShippingSettings shipping_settings_;
  WriterEndpoint& writer_;
  RpcServer server_;
  LinkPreparer link_preparer_;
  SiteConnectionsMap site_connections_;
  WakeupSignal signal_;
  CallbackRegistry<CommitResult> commit_callbacks_;
  CallbackRegistry<CommitResult> point_lookup_callbacks_;
  std::atomic<bool> has_abandoned_requests_ = false;  // From abandon_requests until accept_requests.
  bool is_role_abandoned_ = false;                    // `primary_` may hold such requests.
  SubmissionQueue submissions_;
  SubmissionQueue point_lookups_;
  InstanceState state_;
  ReadGate read_gate_;
  ReadValidator read_validator_;
  std::atomic<bool> is_standby_ = false;
  WriterStatus statistics_;
  std::unique_ptr<PrimaryLog> primary_;
};

}  // namespace redoguard
