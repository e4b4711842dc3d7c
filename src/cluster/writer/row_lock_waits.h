#pragma once

#include <map>

#include "cluster/writer/writer_context.h"

namespace redoguard {

// Holds the programs that wait for a row lock, and returns those that need one of another instance.
class RowLockWaits {
 public:
  explicit RowLockWaits(WriterContext& context) : context_(context) {}

  // Ends the complete `run`, and either suspends or finishes its transaction.
  void finish_run(WriterTransaction& transaction, WriterRun& run, const ProgramOutcome& outcome,
                  ByteSpan output);
  void resume_granted_programs();
  // Answers a suspended transaction with the output of its last run, on which its session submits it again.
  void end_wait(WriterTransaction& transaction);

 private:
  struct Wait {
    WriterTransaction* transaction = nullptr;
    Bytes output;
  };

  WriterContext& context_;
  std::multimap<uint64_t, Wait> waits_;  // By wait identifier.
};

}  // namespace redoguard
