#pragma once

#include <functional>
#include <memory>

#include "query/sql/statement.h"

namespace redoguard {

// The QueryParser of the sessions of one thread. A long query takes tens of milliseconds, so a helper thread
// parses it while the calling fiber waits and the other sessions run. The helper parses one query at a time.
class SessionParser {
 public:
  SessionParser();
  ~SessionParser();

  [[nodiscard]] std::vector<sql::ParsedStatement> parse_simple_query(std::string_view query);
  [[nodiscard]] std::shared_ptr<const sql::Statement> parse_prepared_statement(std::string_view query);

 private:
  struct HelperThread;

  [[nodiscard]] bool should_use_helper(std::string_view query) const;
  // Rethrows what `parse_query` throws.
  void run_on_helper(const std::function<void(sql::QueryParser&)>& parse_query);

  sql::QueryParser parser_;
  sql::QueryParser helper_parser_;
  bool is_helper_running_ = false;
  // Started by the first long query and then kept: libpg_query leaks one of the process's 1,024
  // keys for thread-specific data in each thread that calls it.
  std::unique_ptr<HelperThread> helper_;
};

}  // namespace redoguard
