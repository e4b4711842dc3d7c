#include "query/program/statement_error.h"

#include <gtest/gtest.h>

namespace redoguard {
namespace {

std::string get_sqlstate(ErrorCode code) {
  return std::string(capture_statement_error([code] { throw TreeError(code, "page_id=1"); }).value().code);
}

// A snapshot that had outlived the pages of a dropped table reported corruption.
TEST(StatementErrorTest, TreeErrorsKeepTheirCause) {
  EXPECT_EQ(get_sqlstate(ErrorCode::kSnapshotTooOld), "72000");
  EXPECT_EQ(get_sqlstate(ErrorCode::kLimitExceeded), "54000");
  EXPECT_EQ(get_sqlstate(ErrorCode::kCorruption), "XX001");
}

}  // namespace
}  // namespace redoguard
