#include "query/pgwire/commit_search.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include "query/pgwire/field_reader.h"
#include "query/sql/parser/scanner.h"

namespace redoguard {
namespace {

// Limits the memory of a search to about 30 MiB.
constexpr size_t kMaxNameCount = 200'000;

std::optional<bool> classify_query(std::string_view query) {
  const std::vector<sql::Token> tokens = sql::scan_tokens(query);
  const auto keyword = std::ranges::find(tokens, sql::TokenKind::kWord, &sql::Token::kind);
  if (keyword == tokens.end()) return std::nullopt;
  if (keyword->is_word("commit") || keyword->is_word("end")) return true;
  if (keyword->is_word("rollback") || keyword->is_word("abort") || keyword->is_word("copy")) return false;
  const auto may_name_timeout = [](const sql::Token& token) {
    return token.is_word("all") ||
           absl::StrContains(absl::AsciiStrToLower(std::string(token.text)), "statement_timeout");
  };
  if ((keyword->is_word("set") || keyword->is_word("reset")) && std::ranges::any_of(tokens, may_name_timeout))
    return false;
  return std::nullopt;
}

std::optional<bool> classify_prepared_statement(const PreparedStatement* prepared) {
  if (prepared == nullptr) return std::nullopt;  // The timeout may have ended its Parse or Bind.
  // Only the text of a session command matters, and another may be long.
  if (!prepared->statement || prepared->statement->kind < sql::StatementKind::kCopyFrom) return std::nullopt;
  return classify_query(prepared->statement->text);
}

}  // namespace

std::optional<bool> CommitSearch::inspect_message(const FrontendMessage& message) {
  if (message.type == 'D' || message.type == 'C') return std::nullopt;
  if ((message.type != 'P' && message.type != 'B' && message.type != 'E') ||
      statement_answers_.size() + portal_answers_.size() > kMaxNameCount)
    return false;
  FieldReader fields(message.body);
  const std::string name(fields.read_name());
  if (message.type == 'P') {
    statement_answers_[name] = classify_query(fields.read_c_string());
    return std::nullopt;
  }
  if (message.type == 'B') {
    const std::string statement_name(fields.read_name());
    const auto statement = statement_answers_.find(statement_name);
    portal_answers_[name] =
        statement != statement_answers_.end()
            ? statement->second
            : classify_prepared_statement(coordinator_.prepared_statements.find_entry(statement_name).get());
    return std::nullopt;
  }
  if (const auto portal = portal_answers_.find(name); portal != portal_answers_.end()) return portal->second;
  const std::shared_ptr<Portal>& portal = coordinator_.portals.find_entry(name);
  return classify_prepared_statement(portal ? portal->prepared.get() : nullptr);
}

}  // namespace redoguard
