#pragma once

// The JSON objects that dumps and exports share. docs/formats.md describes the fields.

#include <nlohmann/json.hpp>

#include "query/sql/catalog/table_definition.h"
#include "query/sql/table/row_decoder.h"

namespace redoguard {

[[nodiscard]] nlohmann::ordered_json describe_columns(const std::vector<sql::DecodedColumn>& columns);
// These throw SqlError for an unknown type.
[[nodiscard]] nlohmann::ordered_json describe_definition(const sql::TableDefinition& definition);
[[nodiscard]] nlohmann::ordered_json describe_index(const sql::TableDefinition& table,
                                                    const sql::IndexDefinition& index);
// `user_type` is the enum or domain, if there is one.
[[nodiscard]] std::string describe_type(sql::Type type, const std::optional<sql::QualifiedName>& user_type);
[[nodiscard]] nlohmann::ordered_json describe_check(const sql::CheckDefinition& check);
// Removes the members that are null, false or empty.
[[nodiscard]] nlohmann::ordered_json omit_defaults(const nlohmann::ordered_json& object);
[[nodiscard]] nlohmann::ordered_json describe_optional_text(const std::optional<std::string>& text);
// On one line, with invalid UTF-8 replaced.
[[nodiscard]] std::string format_json(const nlohmann::ordered_json& object);

}  // namespace redoguard
