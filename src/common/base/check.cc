#include "common/base/check.h"

#include <cstdlib>

namespace redoguard {

void abort_on_failed_check(const char* file, int line, const char* condition, std::string_view details) {
  fmt::print(stderr, "{}:{}: check failed: {} {}\n", file, line, condition, details);
  std::abort();
}

}  // namespace redoguard
