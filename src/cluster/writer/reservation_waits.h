#pragma once

#include <map>

#include "cluster/writer/writer_context.h"

namespace redoguard {

// The writer's part of row reservations, which only the coordinator's executor keeps. There it holds the
// programs that wait for one. Elsewhere it knows the pages whose programs must go there to see them.
class ReservationWaits {
 public:
  explicit ReservationWaits(WriterContext& context) : context_(context) {}

  // Ends the complete `run`, and either suspends or finishes its transaction.
  void finish_run(WriterTransaction& transaction, WriterRun& run, const ProgramOutcome& outcome,
                  ByteSpan output);
  void resume_granted_programs();
  // Answers a suspended transaction with the output of its last run, on which its session submits it again.
  void end_wait(WriterTransaction& transaction);

  void record_reserved_pages(const ReservePages& message);
  void expire_reserved_pages(TimePoint now);
  [[nodiscard]] bool is_any_page_reserved(std::span<const PageId> page_ids) const;

 private:
  struct Wait {
    WriterTransaction* transaction = nullptr;
    Bytes output;
  };

  WriterContext& context_;
  std::multimap<uint64_t, Wait> waits_;  // By wait identifier.
  absl::flat_hash_map<PageId, TimePoint> page_deadlines_;
};

}  // namespace redoguard
