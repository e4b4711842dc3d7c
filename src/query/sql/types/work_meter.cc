#include "query/sql/types/work_meter.h"

#include <thread>

#include "common/base/time.h"
#include "query/sql/types/sql_error.h"

namespace redoguard::sql {

// The sleep is shorter than the work of one slice, so the thread is as responsive as if it computed.
void WorkMeter::wait_for_poll_interval() {
  std::this_thread::sleep_for(50us);
  end_slice();
}

void WorkMeter::throw_stack_exhausted() {
  throw_error(sqlstate::kStatementTooComplex, "the statement needs more than {} KiB of stack",
              kMaxStackSize >> 10);
}

}  // namespace redoguard::sql
