#include "query/sql/functions/execution_context.h"

#include "query/sql/types/sql_error.h"

namespace redoguard::sql {

void SessionFunctions::add_notice(std::string_view code, std::string_view message) {
  constexpr size_t kMaxNoticeSize = 64 * kMebibyte;
  constexpr size_t kHeaderSize = 32;  // Of a NoticeResponse.
  notice_size_ += kHeaderSize + message.size();
  if (notice_size_ > kMaxNoticeSize)
    throw_error(sqlstate::kProgramLimitExceeded, "the notices of a statement exceed {} MiB",
                kMaxNoticeSize / kMebibyte);
  report_notice(code, message);
  add_current_cost(kHeaderSize + message.size());
}

}  // namespace redoguard::sql
