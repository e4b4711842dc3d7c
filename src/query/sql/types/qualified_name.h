#pragma once

// The names of objects in schemas, and the search path that completes them.

#include <string>
#include <string_view>
#include <vector>

namespace redoguard::sql {

inline constexpr std::string_view kPublicSchema = "public";

struct QualifiedName {
  // Identifies the object in the catalog, and names it in tools: "schema.name", or only the name in public.
  // No schema contains a period, but a name in public can, so a lookup also compares the stored schema.
  [[nodiscard]] std::string get_key() const {
    return schema.empty() || schema == kPublicSchema ? name : schema + '.' + name;
  }

  std::string schema;  // Empty if the search path decides.
  std::string name;

  friend auto operator<=>(const QualifiedName&, const QualifiedName&) = default;
};

// The inverse of QualifiedName::get_key.
[[nodiscard]] inline std::string_view remove_schema(std::string_view key, std::string_view schema) {
  return schema == kPublicSchema ? key : key.substr(schema.size() + 1);
}

struct SearchPath {
  // What `name` can stand for, in the order of precedence.
  [[nodiscard]] std::vector<QualifiedName> list_candidates(const QualifiedName& name) const;

  std::vector<std::string> schemas{std::string(kPublicSchema)};  // They need not exist.
};

// Parses a value of the variable search_path, and omits pg_catalog. "$user" stands for `user_schema`, unless
// that is empty. Throws 22023.
[[nodiscard]] SearchPath parse_search_path(std::string_view setting, std::string_view user_schema = {});
// The read-only variable with the `user_schema` of a session.
inline constexpr std::string_view kUserSchemaVariable = "user_schema";

// The text of a statement starts with this comment, which is empty for the default path. So the text
// determines the meaning of its names in every cache and on every instance.
[[nodiscard]] std::string make_search_path_prefix(const SearchPath& path);
[[nodiscard]] std::string_view get_search_path_prefix(std::string_view statement_text);
[[nodiscard]] SearchPath get_search_path(std::string_view statement_text);

}  // namespace redoguard::sql
