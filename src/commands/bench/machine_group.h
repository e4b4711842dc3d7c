#pragma once

#include "commands/bench/connection.h"
#include "commands/bench/report.h"

namespace redoguard::bench {

// One of the processes that drive a run from several machines. They exchange messages through the table
// bench_messages, so they need neither a connection to each other nor synchronized clocks. Machine 1 prepares
// the tables, measures the lag and verifies the run. Each method blocks until the others have done their
// part.
class MachineGroup {
 public:
  explicit MachineGroup(BenchSettings& settings) : settings_(settings), session_(settings, 0) {}

  // On machine 1.
  [[nodiscard]] Result<> announce_run(uint64_t run_id);
  // On the others. Adopts the seed of machine 1, and returns its run_id.
  [[nodiscard]] Result<uint64_t> join_run();
  // On every machine, when its connections are open. Returns on all of them within a few round trips.
  [[nodiscard]] Result<> wait_for_start();
  // On machine 1. Adds the payments of the others, with their times moved to this machine's clock.
  [[nodiscard]] Result<> collect_results(RunMeasurements& measurements);
  [[nodiscard]] Result<> announce_verdict(bool is_passed);
  // On the others. Returns whether the run has passed its checks.
  [[nodiscard]] Result<bool> submit_result(const RunMeasurements& measurements);

 private:
  enum class MessageKind : uint8_t { kAnnouncement, kClaim, kReady, kResult, kVerdict };

  // Keeps an existing message of this machine and kind.
  Result<> send_message(MessageKind kind, ByteSpan message);
  Result<std::optional<Bytes>> find_message(uint32_t machine_number, MessageKind kind);
  Result<Bytes> wait_for_message(uint32_t machine_number, MessageKind kind);
  // Sets `run_id_` to a run that is announced and whose heartbeat advances.
  Result<Bytes> wait_for_announcement();

  BenchSettings& settings_;
  PrimarySession session_;
  uint64_t run_id_ = 0;
};

}  // namespace redoguard::bench
