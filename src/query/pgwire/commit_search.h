#pragma once

#include <absl/container/flat_hash_map.h>

#include "query/pgwire/message_reader.h"
#include "query/session/transaction_coordinator.h"

namespace redoguard {

// Finds out, without parsing or planning statements, whether the next messages commit the current block in
// this round trip and under the same statement_timeout.
class CommitSearch {
 public:
  explicit CommitSearch(const TransactionCoordinator& coordinator) : coordinator_(coordinator) {}

  // Returns the answer, or nullopt if it needs the next message. Throws sql::SqlError for a malformed one.
  [[nodiscard]] std::optional<bool> inspect_message(const FrontendMessage& message);

 private:
  const TransactionCoordinator& coordinator_;
  // The answers that executing the statements and portals of the inspected messages would give, by name.
  absl::flat_hash_map<std::string, std::optional<bool>> statement_answers_;
  absl::flat_hash_map<std::string, std::optional<bool>> portal_answers_;
};

}  // namespace redoguard
