#include "query/session/session_parser.h"

#include <absl/cleanup/cleanup.h>

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <future>
#include <variant>

#include "common/base/thread_setup.h"
#include "common/fiber/await.h"

namespace redoguard {
namespace {

// A shorter query of a new shape parses in a few milliseconds.
constexpr size_t kMinHelperQuerySize = 64 * kKibibyte;

}  // namespace

struct SessionParser::HelperThread {
  HelperThread() { asio::post(pool, leave_dedicated_core); }

  asio::thread_pool pool{1};
};

SessionParser::SessionParser() = default;

SessionParser::~SessionParser() = default;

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
  if (!helper_) helper_ = std::make_unique<HelperThread>();
  std::exception_ptr error;
  std::future<void> completion;
  is_helper_running_ = true;
  const absl::Cleanup release_helper = [&] {
    // If the scheduler stops this fiber, the helper still uses its stack.
    if (completion.valid()) completion.wait();
    is_helper_running_ = false;
  };
  std::ignore = await_callback<std::monostate>(
      [&](auto callback) {
        std::packaged_task<void()> task([&, callback] {
          try {
            parse_query(helper_parser_);
          } catch (...) {
            error = std::current_exception();
          }
          callback({});
        });
        completion = task.get_future();
        asio::post(helper_->pool, [task = std::move(task)]() mutable { task(); });
      },
      [] { return kNoDeadline; });
  if (error) std::rethrow_exception(error);
}

}  // namespace redoguard
