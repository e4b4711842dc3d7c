#include "query/sql/types/qualified_name.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "query/sql/types/name.h"

namespace redoguard::sql {
namespace {

// Followed by the schemas in hexadecimal, which cannot end the comment.
constexpr std::string_view kSearchPathMarker = "/*search_path";
constexpr size_t kMaxSearchedSchemaCount = 64;

[[noreturn]] void throw_invalid_search_path(std::string_view setting) {
  throw_error(sqlstate::kInvalidParameterValue, R"(invalid value for parameter "search_path": "{}")",
              abbreviate_text(setting));
}

// `rest` starts with a double quote.
std::string take_quoted_schema(std::string_view& rest, std::string_view setting) {
  std::string schema;
  do {
    const size_t end = rest.find('"', 1);
    if (end == std::string_view::npos) throw_invalid_search_path(setting);
    schema.append(rest.substr(1, end));
    rest.remove_prefix(end + 1);
  } while (rest.starts_with('"'));
  schema.pop_back();
  return schema;
}

}  // namespace

std::vector<QualifiedName> SearchPath::list_candidates(const QualifiedName& name) const {
  if (!name.schema.empty()) return {name};
  std::vector<QualifiedName> candidates;
  candidates.reserve(schemas.size());
  for (const std::string& schema : schemas) candidates.push_back({schema, name.name});
  return candidates;
}

SearchPath parse_search_path(std::string_view setting, std::string_view user_schema) {
  add_current_cost(setting.size());
  SearchPath path{.schemas = {}};
  for (std::string_view rest = strip_whitespace(setting); !rest.empty();) {
    std::string schema;
    if (rest.starts_with('"')) {
      schema = take_quoted_schema(rest, setting);
    } else {
      schema = absl::AsciiStrToLower(std::string(rest.substr(0, rest.find_first_of(", \t\n\r"))));
      if (schema.empty()) throw_invalid_search_path(setting);
      rest.remove_prefix(schema.size());
    }
    rest = strip_whitespace(rest);
    if (!rest.empty() && (rest[0] != ',' || rest.size() == 1)) throw_invalid_search_path(setting);
    if (!rest.empty()) rest = strip_whitespace(rest.substr(1));
    schema = std::string(schema == "$user" ? user_schema : truncate_name(schema, kMaxNameSize));
    if (!schema.empty() && !schema.starts_with("pg_") && std::ranges::count(path.schemas, schema) == 0) {
      path.schemas.push_back(std::move(schema));
    }
    if (path.schemas.size() > kMaxSearchedSchemaCount) throw_invalid_search_path(setting);
  }
  return path;
}

std::string make_search_path_prefix(const SearchPath& path) {
  if (path.schemas == SearchPath().schemas) return {};
  std::string prefix(kSearchPathMarker);
  for (const std::string& schema : path.schemas) prefix += ' ' + absl::BytesToHexString(schema);
  return prefix + "*/";
}

std::string_view get_search_path_prefix(std::string_view statement_text) {
  return statement_text.starts_with(kSearchPathMarker)
             ? statement_text.substr(0, statement_text.find("*/") + 2)
             : std::string_view();
}

SearchPath get_search_path(std::string_view statement_text) {
  const std::string_view prefix = get_search_path_prefix(statement_text);
  if (prefix.size() < kSearchPathMarker.size() + 2) return {};
  const std::string schemas(
      prefix.substr(kSearchPathMarker.size(), prefix.size() - kSearchPathMarker.size() - 2));
  SearchPath path{.schemas = {}};
  for (const absl::string_view schema : absl::StrSplit(schemas, ' ', absl::SkipEmpty()))
    path.schemas.push_back(absl::HexStringToBytes(schema));
  return path;
}

}  // namespace redoguard::sql
