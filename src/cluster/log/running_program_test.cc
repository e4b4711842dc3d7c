#include "cluster/log/running_program.h"

#include <gtest/gtest.h>

namespace redoguard {
namespace {

TEST(RunningProgramTest, ReportsOnlyAnUninterruptedRun) {
  const TransactionId id{{2}, 7};
  RunningProgram program;
  TimePoint now;
  for (int slice_index = 0; slice_index < 3; ++slice_index) {
    const auto run = program.record_run(id);
    EXPECT_EQ(program.find_stalled_program(now += RunningProgram::kReportDelay), std::nullopt);
  }
  {
    const auto run = program.record_run(id);
    EXPECT_EQ(program.find_stalled_program(now), std::nullopt);
    EXPECT_EQ(program.find_stalled_program(now += RunningProgram::kReportDelay), id);
  }
  EXPECT_EQ(program.find_stalled_program(now), std::nullopt);
  EXPECT_EQ(program.find_stalled_program(now + RunningProgram::kReportDelay), std::nullopt);
}

}  // namespace
}  // namespace redoguard
