#include "session/session_parser.h"

#include <absl/cleanup/cleanup.h>

#include <thread>

#include "base/thread_setup.h"
#include "fiber/await.h"

namespace redoguard {
namespace {

// A shorter query of a new shape parses in a few milliseconds.
constexpr size_t kMinHelperQuerySize = 64 * kKibibyte;

}  // namespace

std::vector<sql::ParsedStatement> SessionParser::parse_simple_query(std::string_view query) {
  if (!should_use_helper(query)) return parser_.parse_simple_query(query);
  std::vector<sql::ParsedStatement> statements;
  run_on_helper([&](sql::QueryParser& parser) { statements = parser.parse_simple_query(query); });
  return statements;
}

std::shared_ptr<const sql::Statement> SessionParser::parse_prepared_statement(std::string_view query) {
  if (!should_use_helper(query)) return parser_.parse_prepared_statement(query);
  std::shared_ptr<const sql::Statement> statement;
  run_on_helper([&](sql::QueryParser& parser) { statement = parser.parse_prepared_statement(query); });
  return statement;
}

bool SessionParser::should_use_helper(std::string_view query) const {
  return query.size() >= kMinHelperQuerySize && !is_helper_running_;
}

void SessionParser::run_on_helper(const std::function<void(sql::QueryParser&)>& parse_query) {
  is_helper_running_ = true;
  const absl::Cleanup release_helper = [this] { is_helper_running_ = false; };
  std::jthread helper;
  const auto error = await_callback<std::exception_ptr>(
      [&](auto callback) {
        helper = std::jthread([this, &parse_query, callback] {
          leave_dedicated_core();
          try {
            parse_query(helper_parser_);
            callback(nullptr);
          } catch (...) {
            callback(std::current_exception());
          }
        });
      },
      [] { return kNoDeadline; });
  if (error) std::rethrow_exception(error);
}

}  // namespace redoguard
