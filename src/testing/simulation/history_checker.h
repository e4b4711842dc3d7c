#pragma once

#include "testing/simulation/history.h"

namespace redoguard {

// Throws Violation unless `history` is explained by one serial order of payments, the SCN order, that ends in
// `final_state`, a scan of all accounts and payments after the last attempt. It uses no knowledge of the
// protocol.
void check_history(const History& history, const QueryResult& final_state);

}  // namespace redoguard
